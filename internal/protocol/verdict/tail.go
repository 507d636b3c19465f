package verdict

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// This file finds how much of a life's tail had been saved, by the host's own headers (R35).
//
// A header says that without being opened, so one server is enough to show it. As for any hole, it
// proves a loss only if it was sealed before the servers were asked. That is known of the
// headers up to the horizon, and of those that came before anything was read.

// A signedEnd is a checkpoint with some headers, which a server showed before its life was read, or when the reading had ended below the horizon.
type signedEnd struct {
	checkpoint *chain.Checkpoint
	hash       chain.Hash     // of that
	last       frontier       // of all that it has
	saved      chain.Position // as far as it shows
	savedBelow uint64         // the numbers below this one lie at or before that position
	headers    []chain.SignedHeader
}

// SignedEnd takes what a server has shown of the end of a life. It comes before all lives, or
// else it is of the current one, and then shows what was saved only up to the horizon.
func (f *Fold) SignedEnd(e *proof.SignedEpoch) error {
	l := f.current
	if l != nil && l.number != e.Life || !f.params.asksFor(e.Life) {
		return ErrOrder
	}
	if err := f.checkNamed(e); err != nil {
		return err
	}
	for _, br := range e.Branches {
		if br.Lack == proof.None {
			return ErrOrder // a secret here would be left out of what the evidence is said to disclose
		}
		if l != nil {
			l.signedEnds = append(l.signedEnds, signedEndOf(br, l.horizon))
		} else {
			everything := chain.Position{Epoch: e.Epoch, Index: chain.MaxEpochBatches}
			f.signedEnds[e.Life] = append(f.signedEnds[e.Life], signedEndOf(br, everything))
		}
	}
	return nil
}

func signedEndOf(br *proof.Branch, horizon chain.Position) signedEnd {
	c := br.Checkpoint
	alone := proof.SignedEpoch{Epoch: c.Epoch, Branches: []*proof.Branch{br}}
	end := signedEnd{checkpoint: c, hash: br.Hash, saved: alone.SavedThrough(horizon)}
	start := chain.Position{Epoch: c.Epoch}
	end.last.add(start, false)
	if start.Compare(end.saved) <= 0 {
		end.savedBelow = c.FirstSeq
	}
	for _, b := range br.Batches {
		end.savedBelow = max(end.savedBelow, numbersSaved(c.Epoch, b, end.saved))
		end.headers = append(end.headers, b.SignedHeader)
		// A stop with entries of its own lies beyond what it shows to be saved.
		isStop := b.EndsRun() && b.Count == 0
		end.last.add(chain.Position{Epoch: c.Epoch, Index: b.Index}, isStop)
	}
	return end
}

// numbersSaved returns the number below which a header places all entries at or before a saved position, or 0.
func numbersSaved(epoch uint32, b *proof.Batch, saved chain.Position) uint64 {
	own := chain.Position{Epoch: epoch, Index: b.Index}
	before := chain.Position{Epoch: epoch, Index: b.Index - 1}
	switch {
	case own.Compare(saved) <= 0:
		return b.NextSeq()
	case before.Compare(saved) <= 0:
		return b.FirstSeq
	}
	return 0
}

// keptEnds returns the life's signed ends, less those that were rightly deleted.
func (l *lifeFold) keptEnds() []signedEnd {
	return slices.DeleteFunc(slices.Clone(l.signedEnds), func(end signedEnd) bool {
		return l.isPurged(end.checkpoint) || l.hasExpired(end.checkpoint.Epoch)
	})
}

// dropSignedEnds forgets the signed ends under a checkpoint of which something is set apart. Their
// headers may be a copy's, and what they call saved may be just what was found and not accepted.
func (l *lifeFold) dropSignedEnds(br *proof.Branch) {
	l.signedEnds = slices.DeleteFunc(l.signedEnds, func(end signedEnd) bool { return end.hash == br.Hash })
}

// liesAhead reports whether a position is one that the fold has yet to account for. Nothing
// follows the close of an epoch, whose index an audit may not know, and nothing is owed below a cut.
func (l *lifeFold) liesAhead(at chain.Position) bool {
	followsClose := at.Epoch == l.place.position.Epoch && l.place.end != chain.More
	return l.place.position.Compare(at) < 0 && !followsClose && !l.hasExpired(at.Epoch)
}

// noteSavedBelow takes numbers in the hole, as given by something signed that did not open.
func (l *lifeFold) noteSavedBelow(next uint64) {
	if l.liesAhead(l.savedThrough) {
		l.hole.savedBelow = max(l.hole.savedBelow, next)
	}
}
