package input

import (
	"os"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
	"github.com/shardwitness/shardwitness/internal/host/descriptors"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// A link on a log's path can lead to another file and back while the follower does not look. That file may be
// anywhere, or gone. But a link cannot be changed, only replaced, so its identity and times show that it has moved (R25).

// linkTimes has what timesOfLinks gave for a log's path.
type linkTimes struct {
	last, saved linkState
	lookedAt    time.Time
}

// A linkState sums up the links on a path. It is zero if there is none.
type linkState struct {
	changes    int64 // the sum of their times of change
	identities int64 // that of their inodes and births
	seenAt     int64 // as files' times go
}

// hasMovedSince tells a link that was replaced, or renamed away and back, from one that has got another owner or a
// second name. A renaming keeps the link's identity, but changes its folder as well.
func (s linkState) hasMovedSince(before linkState, renamedBy int64) bool {
	return s.changes != before.changes && (s.identities != before.identities || renamedBy > before.seenAt)
}

// procDevice is that of /proc, whose links get new times whenever the kernel has forgotten them.
var procDevice = sync.OnceValue(func() uint64 {
	info, err := os.Stat("/proc/self")
	if err != nil {
		return 0
	}
	return inodeOf(info).device
})

// timesOfLinks also returns the latest time at which one of them can have been renamed.
func timesOfLinks(path string) (state linkState, renamedBy int64, _ error) {
	began := time.Now().Add(-fileTimeLag).UnixNano()
	giveBack := descriptors.Borrow()
	_, links, err := walk(path)
	giveBack()
	for _, link := range links {
		if link.Dev != procDevice() {
			state.changes += link.Ctim.Nano()
			state.identities += int64(link.Ino) + link.born
			state.seenAt = began
			renamedBy = max(renamedBy, min(link.Ctim.Nano(), link.folderModified))
		}
	}
	return state, renamedBy, err
}

func (f *follower) linksSource() string { return "links:" + f.path }

func (f *follower) loadLinkTimes() {
	if position := (*batching.Host)(f.out.host).Position(f.linksSource()); position != nil {
		r := codec.NewReader(position)
		f.links.saved = linkState{changes: r.I64(), identities: r.I64(), seenAt: r.I64()}
		f.links.last = f.links.saved
	}
}

// noteMovedLinks comes after a look, and is told whether that has found the same file as the last.
func (f *follower) noteMovedLinks(isSameFile bool) {
	if len(f.gaps) == 0 && time.Since(f.links.lookedAt) < lookEvery && f.links.last == (linkState{}) {
		return
	}
	f.links.lookedAt = time.Now()
	state, renamedBy, err := timesOfLinks(f.path)
	if err != nil {
		return // the look reports a path that leads nowhere
	}
	if f.links.last != (linkState{}) && state.hasMovedSince(f.links.last, renamedBy) && f.wasAway() && isSameFile && f.headHasName() {
		f.note(emitter.SourceLost, "a link to the log was replaced while the emitter did not look: nothing shows whether it has led to another file in between")
	}
	f.links.last = state
}

func (f *follower) saveLinkTimes(isStopping bool) error {
	if len(f.files) == 0 { // a member that retires leaves no position
		f.links.last = linkState{}
	}
	if f.links.last == f.links.saved || !isStopping && f.links.last.changes == f.links.saved.changes {
		return nil
	}
	var position []byte
	if f.links.last != (linkState{}) {
		position = codec.I64(position, f.links.last.changes)
		position = codec.I64(position, f.links.last.identities)
		position = codec.I64(position, f.links.last.seenAt)
	}
	err := f.out.setPosition(moveTo(f.linksSource(), position), isStopping)
	if err == nil {
		f.links.saved = f.links.last
	}
	return err
}
