package verdict

import (
	"errors"

	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
)

// ErrUnnamed means that a fold was given what only a registrar vouches for. No rebuild does that.
var ErrUnnamed = errors.New("it has an epoch under a registrar's enrollment that no four servers have named")

// checkNamed keeps a registrar's key and a grant from being enough to forge a bundle (R51).
func (f *Fold) checkNamed(e *proof.SignedEpoch) error {
	for _, br := range e.Branches {
		if !f.named.Admits(&br.Checkpoint.Enrollment) {
			return ErrUnnamed
		}
	}
	return nil
}

// dateRegisteredLife takes a checkpoint that is about to be accepted.
func (l *lifeFold) dateRegisteredLife(br *proof.Branch) {
	window := l.params.timeWindow()
	if l.isShownToHaveBegun || !window.HasUntil || !br.Checkpoint.Enrollment.IsRegistrars() {
		return
	}
	witnessedAt, isSaved := br.Receipts.WitnessedTime()
	l.isShownToHaveBegun = isSaved && witnessedAt <= window.Until+recording.Skew
}

// reportBackdating opens a window that a registrar's life reaches only by its own clock.
//
// A host's thief cannot write into the past, since the host's true entries come before his. A registrar's
// thief begins a life that has none. An honest backlog looks the same, if all that was read lies in one outage.
func (l *lifeFold) reportBackdating() {
	window := l.params.timeWindow()
	claimsWindow := window.HasUntil && l.edges.entered && recording.Clamp(l.record.span.First) <= window.Until
	if claimsWindow && l.record.isRegistrars() && !l.isShownToHaveBegun && !l.options.HeadersOnly {
		l.outcome.reportDoubt(l.window, l.number, OpenEnd, 1, sayBackdated)
	}
}
