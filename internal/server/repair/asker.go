package repair

import (
	"context"
	"time"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// An asker puts one part to more and more peers through the fetcher, and hands over their
// answers one at a time.
type asker struct {
	repairer *Repairer
	workload *workload // to which its waits do not count
	part     wire.Part
	size     int // that an answer is expected to have
	patience time.Duration
	began    time.Time

	ctx    context.Context
	cancel context.CancelFunc
	hedge  *fetch.Hedge
	late   <-chan struct{}  // nil once the hedge has run out
	giveUp <-chan time.Time // nil until then

	asked, waiting disperse.Set
	ended          chan endedAnswer
}

type endedAnswer struct {
	peer int
	err  error
}

func (v *visit) newAsker(ctx context.Context, part wire.Part, size int) *asker {
	a := v.repairer.newAsker(ctx, v.repairer.fetcher, part, size)
	a.workload, a.patience = &v.repairer.workload, v.patience()
	return a
}

// newAsker returns one that belongs to no visit.
func (r *Repairer) newAsker(ctx context.Context, through *fetch.Fetcher, part wire.Part, size int) *asker {
	a := &asker{
		repairer: r,
		workload: new(workload),
		part:     part,
		size:     size,
		patience: firstPatience,
		began:    time.Now(),
		hedge:    through.NewHedge(),
		ended:    make(chan endedAnswer, disperse.Servers),
	}
	a.ctx, a.cancel = context.WithCancel(ctx)
	a.late = a.hedge.Late()
	return a
}

// ask puts the part to those of some peers that have not been asked yet. It gives their
// frames to each, which must be quick, and is called for several peers at once.
func (a *asker) ask(peers disperse.Set, each func(peer int, frame wire.Frame) error) {
	peers &^= a.asked
	a.asked |= peers
	a.waiting |= peers
	for peer := range peers.All() {
		go func() {
			var cut latestCut
			request := fetch.Request{Server: peer, Part: a.part, Size: a.size}
			request.Each = cut.setAsideFrom(func(frame wire.Frame) error { return each(peer, frame) })
			err := a.hedge.Ask(a.ctx, request)
			if err == nil {
				err = cut.passTo(a.repairer.holder, peer)
			}
			a.ended <- endedAnswer{peer: peer, err: err}
		}()
	}
}

// A development is what an asker has to report next.
type development int

const (
	answered  development = iota // a peer's answer is complete
	failed                       // a peer's answer has broken off
	overdue                      // the peers that are waited for are slower than the others
	exhausted                    // nobody is waited for, or the visit's patience is over
)

// next waits for something to happen. It names a peer only if that one's answer has ended.
func (a *asker) next() (development, int) {
	if a.waiting == 0 {
		return exhausted, -1
	}
	// An answer that came while this server was busy storing another is not late.
	if len(a.ended) > 0 {
		return a.note(<-a.ended)
	}
	a.workload.stop()
	defer a.workload.start()
	for {
		select {
		case end := <-a.ended:
			return a.note(end)
		case <-a.late:
			a.late = nil
			a.beginGivingUp()
			return overdue, -1
		case <-a.giveUp:
			if a.hedge.IsLinkSlow() {
				a.giveUp = time.After(a.patience)
				continue
			}
			owed := a.hedge.TimeOwed(a.patience)
			if owed == 0 {
				return exhausted, -1
			}
			a.giveUp = time.After(owed)
		}
	}
}

// beginGivingUp sets the end of the wait. If the others took long too, the parts have stood in this server's own queues.
func (a *asker) beginGivingUp() { a.giveUp = time.After(a.patience + time.Since(a.began)) }

func (a *asker) note(end endedAnswer) (development, int) {
	a.waiting &^= disperse.Set(0).With(end.peer)
	if end.err != nil {
		return failed, end.peer
	}
	return answered, end.peer
}

func (a *asker) isOverdue() bool { return a.late == nil }

// awaitsOnlyStragglers reports whether the answers are overdue, and all that are missing could be liars'.
func (a *asker) awaitsOnlyStragglers() bool {
	return a.isOverdue() && a.waiting != 0 && a.waiting.Len() <= disperse.Liars
}

// close gives up the answers that are still on their way. No frame is passed on after it.
func (a *asker) close() {
	a.cancel()
	for range a.waiting.Len() {
		<-a.ended
	}
}
