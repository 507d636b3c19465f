package repair

import (
	"context"
	"errors"
	"time"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const (
	// maxStreams bounds one peer's list of heads.
	maxStreams   = 1 << 20
	headsTimeout = 2 * time.Minute
)

// A frontier is the furthest that any peer claimed each stream to have got when
// this server started. Nothing beyond it can have been saved before then. The
// claims are not checked: one that is too high only costs a question.
type frontier map[chain.Stream]head

type head struct {
	position chain.Position
	nextSeq  uint64
}

func (f frontier) raise(s chain.Stream, h head) {
	old := f[s]
	if old.position.Compare(h.position) > 0 {
		h.position = old.position
	}
	h.nextSeq = max(h.nextSeq, old.nextSeq)
	f[s] = h
}

// learn is the first step of R16. Peers answer from their disks whatever their
// own state, so servers that start together do not wait for each other.
func (r *Repairer) learn(ctx context.Context) bool {
	heads, answered := poll(ctx, r.peers, Witnesses, func(ctx context.Context, peer int) (frontier, error) {
		for pause := 10 * time.Millisecond; ; pause = min(pause*3/2, 200*time.Millisecond) {
			f, err := r.askHeads(ctx, peer)
			if err == nil || !sleep(ctx, pause) {
				return f, err
			}
		}
	})
	if answered.Len() < Witnesses {
		return false
	}
	all := frontier{}
	for peer := range answered.All() {
		for s, h := range heads[peer] {
			all.raise(s, h)
		}
	}
	r.frontier.Store(&all)
	r.Holder.Adopt(r.Client.Cluster()) // revocations and holds are part of what was missed
	close(r.learned)
	r.Logger.Info("learned what the peers hold", "peers", answered.Len(), "streams", len(all))
	return true
}

func (r *Repairer) askHeads(ctx context.Context, peer int) (frontier, error) {
	ctx, cancel := context.WithTimeout(ctx, headsTimeout)
	defer cancel()
	f := frontier{}
	_, err := r.askList(ctx, peer, &wire.AskHeads{}, func(l *wire.Listed) error {
		if len(f) >= maxStreams {
			return errors.New("too many streams")
		}
		h := head{position: chain.Position{Epoch: l.Outline.Epoch, Index: l.Outline.Last()}}
		for i := range l.Outline.Spans {
			h.nextSeq = max(h.nextSeq, l.Outline.Spans[i].NextSeq)
		}
		f.raise(l.Stream, h)
		return nil
	})
	return f, err
}

// askList asks a question that is answered by outlines, and returns the mark
// after them if there is one.
func (r *Repairer) askList(ctx context.Context, peer int, question wire.Message, each func(*wire.Listed) error) (mark *wire.Mark, err error) {
	err = r.Client.Ask(ctx, peer, question, func(f wire.Frame) error {
		if mark != nil {
			return errors.New("more after the end of a list")
		}
		if f.Kind == wire.KindMark {
			mark = new(wire.Mark)
			return f.Decode(mark)
		}
		l := new(wire.Listed)
		if err := f.Decode(l); err != nil {
			return err
		}
		return each(l)
	})
	return mark, err
}

// AwaitLearned reports whether the server may acknowledge, waiting a while if
// it may not yet.
func (r *Repairer) AwaitLearned(ctx context.Context, patience time.Duration) bool {
	select {
	case <-r.learned:
		return true
	default:
	}
	select {
	case <-r.learned:
		return true
	case <-time.After(patience):
	case <-ctx.Done():
	}
	return false
}

// Doubtful reports whether the server may still lack things that it
// acknowledged before it started.
func (r *Repairer) Doubtful() bool { return r.frontier.Load() != nil }

// Contested reports whether a bid must pass Vet before it gets a receipt.
func (r *Repairer) Contested(bid *wire.Bid) bool {
	f := r.frontier.Load()
	if f == nil {
		return false
	}
	h := (*f)[bid.Stream]
	return bid.Position.Compare(h.position) <= 0 || bid.Position.Index == 0 && bid.Seq < h.nextSeq
}
