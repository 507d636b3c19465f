package watch

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// This file tells a restart from the last step of a stop (R39).
//
// An emitter that stops in an outage seals one more epoch, for the receipts that came too late for its stop. That epoch
// has no entries, and its own stop bears its checkpoint's time, which no run's does. A thief could sign such a stop
// for a liar to show, so it takes the word of four servers. In doubt, the restart is told.

// A restart is a checkpoint that follows a clean stop.
type restart struct {
	start *chain.Checkpoint // nil unless it is shown, and is still to be told

	calledARun, calledNoRun disperse.Set
	hasWaited               bool // for one look, since the checkpoint may come before its stop
}

func (r *restart) isPending() bool { return r.start != nil }

// hear takes one server's outline of the epoch that the checkpoint opens.
func (r *restart) hear(server int, e *claimedEpoch) {
	span := e.lastSpan()
	isOneInstant := span.MinTime == span.MaxTime && span.FirstSeq == span.NextSeq && !span.Eventful
	switch {
	case !e.isOnePiece():
	case isOneInstant && span.End == chain.Stop:
		r.calledNoRun = r.calledNoRun.With(server)
	case !isOneInstant || e.following != nil:
		r.calledARun = r.calledARun.With(server)
	}
}

// settle follows a reading by seven servers. It returns the checkpoint once, if that is to be told.
func (r *restart) settle() (start *chain.Checkpoint) {
	switch {
	case !r.isPending():
	case quorum.Believed(r.calledNoRun):
		r.start = nil
	case quorum.Believed(r.calledARun) || r.hasWaited:
		start, r.start = r.start, nil
	default:
		r.hasWaited = true
	}
	return start
}
