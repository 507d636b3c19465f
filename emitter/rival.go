package emitter

import (
	"fmt"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// liarRest is how many times as long as it took to check a server's claim that
// server then has to wait, so that claims cost a small share of one core.
const liarRest = 20

// meetRival stops h for good if a server has shown something that was signed
// with h's keys and that this emitter cannot have written (R7).
func (h *Host) meetRival(refused *item, rival *wire.Rival) {
	e := h.e
	c, err := chain.ParseCheckpoint(rival.Checkpoint)
	if err != nil || c.Stream() != h.stream() || c.Enrollment.Root != h.identity.Enrollment.Root {
		return
	}
	e.mu.Lock()
	newest := h.erased // nothing of a later epoch has left this process
	e.mu.Unlock()
	hash := c.Hash()
	foreign := foreignCheckpoint(refused, newest, c, hash) ||
		rival.Header != nil && foreignHeader(refused, c.Epoch, rival.Header) && rival.Header.SignedUnder(c, hash)
	if !foreign || c.Verify(e.cluster.Load(), nil) != nil {
		return
	}
	err = fmt.Errorf("%w, in epoch %d of %s: this machine is a clone, runs from an old disk or snapshot, or its keys were stolen. Keep its folders as evidence, %s",
		ErrRival, c.Epoch, h.stream(), reenroll)
	e.mu.Lock()
	h.state.Stopped, h.dirty = err.Error(), true
	e.mu.Unlock()
	e.untidy.raise()
	h.stop(err)
}

// foreignCheckpoint reports whether c cannot be in one chain with own.
func foreignCheckpoint(own *item, newest uint32, c *chain.Checkpoint, hash chain.Hash) bool {
	switch {
	case c.Epoch == own.head.epoch:
		return hash != own.head.hash
	case c.Epoch < own.head.epoch:
		return c.FirstSeq > own.head.firstSeq
	}
	return c.Epoch > newest || c.FirstSeq < own.header.NextSeq()
}

// foreignHeader reports whether h, of the given epoch, cannot be in one chain
// with own.
func foreignHeader(own *item, epoch uint32, h *chain.SignedHeader) bool {
	switch (chain.Position{Epoch: epoch, Index: h.Index}).Compare(chain.Position{Epoch: own.head.epoch, Index: own.header.Index}) {
	case 0:
		return h.Fingerprint != own.header.Fingerprint
	case -1:
		return h.NextSeq() > own.header.FirstSeq || epoch < own.head.epoch && h.NextSeq() > own.head.firstSeq ||
			epoch == own.head.epoch && h.Index+1 == own.header.Index && h.Fingerprint != own.header.Prev
	}
	return h.FirstSeq < own.header.NextSeq() || epoch == own.head.epoch && own.header.End != chain.More
}
