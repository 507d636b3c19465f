package fetch

import (
	"errors"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A silence lasts from a server's running out of time until it answers again.
//
// Such a server may be down, and then every later question would wait for it in vain. But it may
// also have choked on one epoch that a thief prepared for it, and then the other hosts need it as
// much as ever. A question that takes no work tells the two apart. Only while that one goes
// unanswered do parts fail without being asked.
type silence struct {
	// The server may only be paused, so until then parts wait for the silence to end.
	hopefulUntil time.Time
}

// beginSilence is told of a part that has run out of time. The mutex is held.
func (f *Fetcher) beginSilence(server int, part wire.Part) {
	s := &f.servers[server]
	if s.silence != nil {
		return
	}
	s.silence = &silence{hopefulUntil: time.Now().Add(f.config.Patience)}
	f.running.Go(func() { f.probeUntilAnswered(server, trivialLike(part)) })
}

// trivialLike returns a part like another that takes no work: epochs count from 1.
func trivialLike(part wire.Part) wire.Part {
	stream := chain.Stream{Host: part.About(), Life: 1}
	if part.Kind() == wire.KindFetch {
		return &wire.Fetch{Stream: stream, Epochs: chain.Only(0), Indexes: chain.Only(0), Want: wire.Checkpoints}
	}
	return &wire.AskOutlines{Stream: stream, Epochs: chain.Only(0)}
}

func (f *Fetcher) probeUntilAnswered(server int, trivial wire.Part) {
	for pause := firstProbePause; !f.probe(server, trivial); pause = min(2*pause, longestProbePause) {
		select {
		case <-time.After(pause):
		case <-f.lifetime.Done():
			return
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.servers[server].silence = nil
	f.dispatch(server)
}

// probe reports whether a server answers a trivial part, even by refusing it. That answer may show the stream's cut.
func (f *Fetcher) probe(server int, trivial wire.Part) bool {
	frames := 0
	expectNothing := func(frame wire.Frame) error {
		frames++
		if frame.Kind != wire.KindCut || frames > maxCutsInProbe {
			return ErrJunk
		}
		return nil
	}
	c := f.newCall(Request{Server: server, Part: trivial, Each: expectNothing}, 0)
	c.isProbe = true
	f.run(newQuestion(server, []*call{c}), func() {})
	err := c.result()
	_, isRefusal := errors.AsType[*wire.Error](err)
	return err == nil || isRefusal
}
