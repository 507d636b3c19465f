package gather

import (
	"context"
	"errors"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/rebuild/internal/judge"
)

const (
	// maxKept bounds the sets of receipts that are kept for forks yet to come.
	maxKept = 1 << 14
	// maxRereads bounds how often, in one life, epochs are read again because
	// their notes did not all fit. A thief could otherwise ask that for each fork.
	maxRereads = 4
)

var errLookedEnough = errors.New("looked far enough ahead")

// A lookahead is what later epochs' notes say of earlier checkpoints. After an
// outage a checkpoint's receipts are sealed as many epochs on as the outage
// lasted, so no fixed distance would do.
type lookahead struct {
	forked  bool   // the last epoch is a fork that nothing settled, or follows one
	through uint32 // the last epoch whose notes were read
	kept    map[chain.Hash][][]chain.Receipt
	size    int
	lossy   bool // some did not fit
	rereads int
}

// settle finds the receipts that decide between d's checkpoints (R21), reading
// on beyond the window if it must. Only a copy of a host's keys can cause that.
func (l *life) settle(ctx context.Context, d *judge.Dossier) error {
	a := &l.ahead
	if l.Sealed || len(d.Branches) == 1 && !a.forked {
		return nil
	}
	if a.forked = !d.Saved() && !a.lend(d); !a.forked {
		return nil
	}
	if again := a.lossy && a.rereads < maxRereads; again || a.through <= d.Epoch {
		if again {
			a.rereads++
		}
		a.through, a.kept, a.size, a.lossy = d.Epoch, map[chain.Hash][][]chain.Receipt{}, 0, false
	}
	v, fruitless := l.panel.view(), 0
	read := func(it item) error {
		defer it.free()
		if fruitless += it.dense; len(it.Branches) > 0 {
			fruitless, a.through = 0, it.Epoch
			a.take(d, it.Dossier)
		}
		if !a.forked || fruitless > maxFruitless {
			return errLookedEnough
		}
		return nil
	}
	head := v.head(l.stream.Life, v.needed)
	for step := uint32(2); a.through < head; step = min(4*step, head) {
		epochs := chain.Range{First: a.through + 1, Last: min(a.through+step, head)}
		if err := l.sweep(ctx, epochs, chain.MaxEpochBatches, read); errors.Is(err, errLookedEnough) {
			return nil
		} else if err != nil {
			return err
		}
		a.through = epochs.Last
	}
	return nil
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
		case a.size < maxKept:
			a.kept[n.Checkpoint], a.size = append(a.kept[n.Checkpoint], n.Receipts), a.size+1
		default:
			a.lossy = true
		}
	}
}
