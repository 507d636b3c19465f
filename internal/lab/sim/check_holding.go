package sim

import (
	"bytes"
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// askStateEvery is how often each server is asked whether it is ready.
const askStateEvery = 50 * time.Millisecond

// watchReadiness checks R24 until the schedule ends. A server that says "ready"
// must hold its share of every batch that was saved before it last started or
// lost a stored file, unless it also says that it has tried to get some and failed.
func (w *world) watchReadiness(n *node) {
	var checkedUpTo time.Time
	for ; !w.ended; w.sleep(askStateEvery) {
		w.sleepThroughOutage()
		owedUpTo := n.lastDoubt()
		if owedUpTo.Equal(checkedUpTo) || !n.isOpen() {
			continue
		}
		status, ok := n.status()
		claimsAll := ok && status.State == chain.Ready && status.Unrepaired == 0
		if !claimsAll || n.lie != "" || n.losses.isRecentWhileRunning() {
			continue
		}
		w.saw("a claim to be ready was checked")
		if lacking := n.firstLacking(owedUpTo); lacking != nil {
			w.violated("R24", "%s says that it is ready, and lacks %v, which was saved %v before it started or lost a file",
				n.name, lacking, owedUpTo.Sub(lacking.savedAt).Round(time.Millisecond))
		}
		checkedUpTo = owedUpTo
	}
}

// lastDoubt returns when n last had a reason to compare itself with its peers.
func (n *node) lastDoubt() time.Time {
	if n.losses.toCompare.After(n.started) {
		return n.losses.toCompare
	}
	return n.started
}

// firstLacking returns a batch that was saved before a time and that n does not account for, or nil.
func (n *node) firstLacking(savedBefore time.Time) *item {
	for _, batch := range n.world.record.saved {
		if batch.savedAt.Before(savedBefore) && !n.accountsFor(batch) {
			return batch
		}
	}
	return nil
}

// awaitConvergence checks that every honest server comes to be ready, and to hold
// all that is saved, in a world that has healed.
func (w *world) awaitConvergence() {
	for _, n := range w.nodes {
		if n.lie == "" && !w.await(healingTime, func() bool { return n.whyNotConverged() == "" }) {
			w.violated("convergence", "%v after healing, %s %s", healingTime, n.name, n.whyNotConverged())
		}
	}
}

func (n *node) whyNotConverged() string {
	if !n.isOpen() {
		return "is not running"
	}
	if status, _ := n.status(); status.State != chain.Ready {
		return fmt.Sprintf("is not ready: %+v", status)
	}
	if lacking := n.firstLacking(time.Now()); lacking != nil {
		return fmt.Sprintf("lacks %v", lacking)
	}
	if s := n.firstCutLacking(); s != nil {
		return "lacks the cut of " + s.name
	}
	return ""
}

// checkServes asks n for all that it has. Bytes on a disk are worth nothing unless
// the server can also find them.
func (w *world) checkServes(n *node) {
	served := map[chain.Hash][]byte{}
	note := func(f wire.Frame) error {
		if f.Kind == wire.KindCut {
			return nil
		}
		if f.Kind == wire.KindHeldCheckpoint {
			return noteCheckpoint(f, n.index, served)
		}
		return noteRun(f, served)
	}
	for _, s := range w.streams {
		parts := wire.Checkpoints | wire.KeyShares | wire.Headers | wire.Data
		fetch := &wire.Fetch{Stream: s.id, Epochs: chain.Everything, Indexes: chain.Everything, Want: parts}
		if err := w.ask(w.credentials, n, fetch, note); err != nil {
			w.violated("convergence", "%s does not serve %s: %v", n.name, s.name, err)
		}
	}
	for _, batch := range w.record.saved {
		for _, it := range []*item{batch.opening, batch} {
			if !n.mayLack(it) && !bytes.Equal(served[it.hash], it.parts[n.index]) {
				w.violated("convergence", "%s does not serve its share of %v", n.name, it)
			}
			if it.checkpoint.Epoch < it.stream.published && served[it.hash] != nil {
				w.violated("R33", "%s still serves %v, which is cut off", n.name, it)
			}
		}
	}
}

// noteCheckpoint counts a checkpoint as served only if its key share comes with it.
func noteCheckpoint(f wire.Frame, server int, served map[chain.Hash][]byte) error {
	var held wire.HeldCheckpoint
	if err := f.Decode(&held); err != nil {
		return err
	}
	c, err := chain.ParseCheckpoint(held.Checkpoint)
	if err == nil && held.KeyShare != nil && c.IsKeyShare(server, held.KeyShare) {
		served[c.Hash()] = c.KeyShares[server].Ciphertext[:]
	}
	return err
}

func noteRun(f wire.Frame, served map[chain.Hash][]byte) error {
	var held wire.HeldRun
	if err := f.Decode(&held); err != nil {
		return err
	}
	shares, err := chain.ParseRun(nil, bytes.Clone(held.Run))
	for _, share := range shares {
		served[share.Fingerprint] = share.Data
	}
	return err
}
