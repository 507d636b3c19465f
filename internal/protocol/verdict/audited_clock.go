package verdict

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
)

// This file finds a wrong clock anywhere in an audit's period, which has no receipts to go by (R23).

const sayJumps = "the host's clock jumps ahead by more than two minutes here: it was wrong before or after, or the machine was suspended"

// auditClock takes an epoch whose checkpoint is being accepted.
//
// Nothing reaches four servers before it is sealed, so their dates show a clock that is ahead. One that is
// behind looks like a backlog, and a jump in an idle epoch like an outage. Only a rebuild can tell those apart.
func (l *lifeFold) auditClock(e *proof.SignedEpoch, br *proof.Branch) {
	span, opened := e.Span(), br.Checkpoint.Time
	if !l.edges.mayBeInside(span.MaxTime) {
		return
	}
	if e.Offset.Lead > recording.Skew {
		l.reportSkew(e, br, sayAhead)
	}
	if jumpsAfterAnEntry(br) {
		l.reportSkew(e, br, sayJumps)
	}

	isOverdue := recording.Lead(span.MaxTime, opened) > recording.Skew
	isInDoubt := e.Offset.Lag > recording.Skew || isOverdue
	if !isInDoubt {
		l.record.doubtedEpochs = 0
		return
	}
	// The first and the last stand for a row of such epochs, or an audit would open all of each backlog.
	l.record.doubtedEpochs++
	doubted := &l.outcome.doubtedEpochs
	if l.record.doubtedEpochs > 2 {
		*doubted = (*doubted)[:len(*doubted)-1]
	}
	*doubted = append(*doubted, TimeOf(opened))
}

// jumpsAfterAnEntry goes by this: an epoch that has an entry is closed within a minute, even in an outage.
func jumpsAfterAnEntry(br *proof.Branch) bool {
	first := slices.IndexFunc(br.Batches, func(b *proof.Batch) bool { return b.Count > 0 })
	return first >= 0 && slices.ContainsFunc(br.Batches[first:], func(b *proof.Batch) bool {
		return recording.Lead(b.MaxTime, br.Batches[first].MaxTime) > recording.LongestEpoch+recording.Skew
	})
}

// DoubtedEpochs is for an audit whose fold has finished. It returns when the epochs claim to begin whose receipts could show a wrong clock.
func (f *Fold) DoubtedEpochs() []time.Time { return f.outcome.doubtedEpochs }

// IsOfASkewedClock reports whether f says that the host's clock disagrees with the servers'.
func (f Finding) IsOfASkewedClock() bool { return f.Detail == sayAhead || f.Detail == sayBehind }
