package input

import (
	"os"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// A link on a log's path can lead to another file and back while the follower does not look. That file may be
// anywhere, or gone. But a link cannot be changed, only replaced, so its own time shows that it has moved (R25).

// linkTimes has what timesOfLinks gave for a log's path.
type linkTimes struct {
	last, saved int64
	lookedAt    time.Time
}

// procDevice is that of /proc, whose links get new times whenever the kernel has forgotten them.
var procDevice = sync.OnceValue(func() uint64 {
	info, err := os.Stat("/proc/self")
	if err != nil {
		return 0
	}
	return inodeOf(info).device
})

// timesOfLinks returns a number that changes when any link on a path is replaced. It is zero if there is none.
func timesOfLinks(path string) (sum int64, _ error) {
	_, links, err := walk(path)
	for _, link := range links {
		if link.Dev != procDevice() {
			sum += link.Ctim.Nano()
		}
	}
	return sum, err
}

func (f *follower) linksSource() string { return "links:" + f.path }

func (f *follower) loadLinkTimes() {
	if position := (*batching.Host)(f.out.host).Position(f.linksSource()); position != nil {
		f.links.saved = codec.NewReader(position).I64()
		f.links.last = f.links.saved
	}
}

// noteMovedLinks comes after a look, and is told whether that has found the same file as the last.
func (f *follower) noteMovedLinks(isSameFile bool) {
	if len(f.gaps) == 0 && time.Since(f.links.lookedAt) < lookEvery && f.links.last == 0 {
		return
	}
	f.links.lookedAt = time.Now()
	times, err := timesOfLinks(f.path)
	if err != nil {
		return // the look reports a path that leads nowhere
	}
	wasAway := len(f.gaps) > 0 || time.Since(f.glancedAt) > longestGap
	if f.links.last != 0 && times != f.links.last && wasAway && isSameFile && f.headHasName() {
		f.note(emitter.SourceLost, "a link to the log was replaced while the emitter did not look: nothing shows whether it has led to another file in between")
	}
	f.links.last = times
}

func (f *follower) saveLinkTimes(isStopping bool) error {
	if len(f.files) == 0 { // a member that retires leaves no position
		f.links.last = 0
	}
	if f.links.last == f.links.saved {
		return nil
	}
	var position []byte
	if f.links.last != 0 {
		position = codec.I64(nil, f.links.last)
	}
	err := f.out.setPosition(moveTo(f.linksSource(), position), isStopping)
	if err == nil {
		f.links.saved = f.links.last
	}
	return err
}
