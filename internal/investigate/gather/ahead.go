package gather

import (
	"context"
	"errors"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/judge"
)

var errLookedEnough = errors.New("looked far enough ahead")

// A lookahead is what later epochs' notes say of earlier checkpoints. After an
// outage a checkpoint's receipts are sealed as many epochs on as the outage
// lasted, so no fixed distance would do.
type lookahead struct {
	forked  bool   // the last epoch is a fork that nothing settled, or follows one
	through uint32 // the last epoch whose notes were read
	kept    map[chain.Hash][][]chain.Receipt
	room    int  // for more sets in kept
	lossy   bool // some did not fit
	rereads int
}

// settle finds the receipts that decide between d's checkpoints (R21), reading
// on beyond the window if it must. Only a copy of a host's keys can cause that.
//
// It does the same for an epoch below the floor that can still be opened, since only
// its receipts can show that it has not expired (R14).
func (a *lookahead) settle(ctx context.Context, l *life, d *judge.Dossier) error {
	contested := len(d.Branches) > 1 || a.forked || l.opensBelowFloor(d)
	if l.Sealed || !contested {
		return nil
	}
	a.forked = !d.Saved() && !a.lend(d)
	if !a.forked {
		return nil
	}

	reread := a.lossy && a.rereads < maxRereads
	if reread {
		a.rereads++
	}
	if reread || a.through <= d.Epoch {
		a.through = d.Epoch
		a.kept = map[chain.Hash][][]chain.Receipt{}
		a.room = maxKept / l.Among
		a.lossy = false
	}

	read := func(it item) error {
		if it.signed() {
			a.through = it.Epoch
			a.take(d, it.Dossier)
		}
		if !a.forked {
			return errLookedEnough
		}
		return nil
	}
	v := l.panel.view(0)
	head := v.head(l.stream.Life, v.needed)
	for step := uint32(2); a.through < head; step = min(4*step, head) {
		epochs := chain.Range{First: a.through + 1, Last: min(a.through+step, head)}
		err := l.sweep(ctx, epochs, chain.MaxEpochBatches, read)
		if errors.Is(err, errLookedEnough) {
			return nil
		}
		if err != nil {
			return err
		}
		a.through = epochs.Last
	}
	return nil
}

// opensBelowFloor reports whether some of d was decrypted, although four servers say
// that it has expired.
func (l *life) opensBelowFloor(d *judge.Dossier) bool {
	v := l.panel.view(0)
	var attesting disperse.Set
	for server := range v.holders(d.Life).All() {
		if v.answers[server].life(d.Life).Floor > d.Epoch {
			attesting = attesting.With(server)
		}
	}
	if !backed(attesting) {
		return false
	}
	batches, _, _ := d.Opened()
	return batches > 0
}

// lend reports whether receipts that were kept save one of d's checkpoints.
func (a *lookahead) lend(d *judge.Dossier) (saved bool) {
	for _, br := range d.Branches {
		for _, receipts := range a.kept[br.Hash] {
			saved = d.Lend(br.Hash, receipts) || saved
		}
	}
	return saved
}

// take gives d its receipts from a later epoch's notes, and keeps those of the epochs between.
func (a *lookahead) take(d, later *judge.Dossier) {
	for n := range later.LateNotes(d.Epoch) {
		switch {
		case n.Epoch == d.Epoch:
			a.forked = !d.Lend(n.Checkpoint, n.Receipts) && a.forked
		case a.room > 0:
			a.kept[n.Checkpoint] = append(a.kept[n.Checkpoint], n.Receipts)
			a.room--
		default:
			a.lossy = true
		}
	}
}
