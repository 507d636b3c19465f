package orders

import (
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// disputes is for signed orders that may be out of date: a cut that a hold contests, or the retirement of a life
// that may have written since. Such an order counts once four peers have shown it, or a higher one of that life.
// One of those is honest, and has obeyed already.
//
// A restart forgets all this, and the peers show it again before the server votes.
type disputes struct {
	mu     sync.Mutex
	byLife map[chain.Stream]dispute
}

type dispute struct {
	showings expiry.Showings
	fence    *trust.Cut // the highest cut that four peers have confirmed, or nil
}

func (d *disputes) of(life chain.Stream) dispute {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.byLife[life]
}

// confirm notes who has shown an order whose signature is good, and reports whether four peers have.
// A publisher is no witness, and never gets a disputed order obeyed.
func (d *disputes) confirm(from Source, life chain.Stream, epoch uint32) bool {
	if !from.isPeer() {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.byLife == nil {
		d.byLife = map[chain.Stream]dispute{}
	}
	shown := d.byLife[life]
	shown.showings.Note(from.peer, epoch)
	d.byLife[life] = shown
	return shown.showings.Confirm(epoch)
}

// isRepeated reports whether a peer has shown so high an order before, and four still have not.
// That is known without a signature, so a peer cannot have one checked again and again.
func (d *disputes) isRepeated(from Source, life chain.Stream, epoch uint32) bool {
	shown := d.of(life).showings
	return from.isPeer() && epoch <= shown[from.peer] && !shown.Confirm(epoch)
}

// highestShown returns zero if no peer has shown a disputed order of a life.
func (d *disputes) highestShown(life chain.Stream) uint32 {
	shown := d.of(life).showings
	return slices.Max(shown[:])
}

// raiseFence is for a cut that has been confirmed.
func (d *disputes) raiseFence(cut *trust.Cut) {
	d.mu.Lock()
	defer d.mu.Unlock()
	life := chain.StreamOf(cut)
	shown := d.byLife[life]
	if cut.Epoch > shown.fence.FirstKept() {
		shown.fence = cut
		d.byLife[life] = shown
	}
}

// isFenced reports whether four peers have confirmed a cut that is at least as high.
func (d *disputes) isFenced(cut *trust.Cut) bool {
	return cut.Epoch <= d.of(chain.StreamOf(cut)).fence.FirstKept()
}

// forget is for a life whose retirement is in force.
func (d *disputes) forget(life chain.Stream) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.byLife, life)
}
