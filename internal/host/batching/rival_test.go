package batching

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/host/outbound"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/conflict"
)

// A past is everything that a host wrote.
type past struct {
	items       []*outbound.Item
	checkpoints []*chain.Checkpoint // one for each item
}

func (p *past) write(h *fixture.Host, batches ...int) {
	c := h.Begin()
	head := &outbound.Checkpoint{Epoch: c.Epoch, Hash: c.Hash(), FirstSeq: c.FirstSeq}
	p.items, p.checkpoints = append(p.items, new(Host).checkpointItem(head)), append(p.checkpoints, c)
	for i, count := range batches {
		end := chain.More
		if i == len(batches)-1 && len(batches) > 2 {
			end = chain.Turn
		}
		p.items = append(p.items, &outbound.Item{Checkpoint: head, Header: h.Batch(end, make([][]byte, count)...).SignedHeader})
		p.checkpoints = append(p.checkpoints, c)
	}
}

func (p *past) foreign(own *outbound.Item, newest uint32, i int) bool {
	c, it := p.checkpoints[i], p.items[i]
	known := ownChain(own, newest)
	if known.CannotHaveWritten(conflict.OfCheckpoint(c.Epoch, c.Hash(), c.FirstSeq), nil) {
		return true
	}
	return !it.IsCheckpoint() && known.CannotHaveWritten(conflict.OfBatch(c.Epoch, &it.Header), &it.Header)
}

// R7.
func TestNoPartOfItsOwnPastIsARival(t *testing.T) {
	var p past
	h := fixture.New().Enroll("a", 1)
	for _, batches := range [][]int{{2, 0, 3}, {}, {0}, {1, 1}, {0, 0, 0}, {5, 1, 0}} {
		p.write(h, batches...)
	}
	for _, own := range p.items {
		for i := range p.items {
			if p.foreign(own, 6, i) {
				t.Errorf("epoch %d, index %d is a rival to epoch %d, index %d", p.items[i].Checkpoint.Epoch, p.items[i].Header.Index, own.Checkpoint.Epoch, own.Header.Index)
			}
		}
	}
}

func TestWhatASnapshotWritesHasARival(t *testing.T) {
	var p past
	h := fixture.New().Enroll("a", 1)
	p.write(h, 2, 2)
	snapshot := *h.Epoch
	snapshot.Signer.Key = append(snapshot.Signer.Key[:0:0], snapshot.Signer.Key...)
	p.items = append(p.items, &outbound.Item{Checkpoint: p.items[0].Checkpoint, Header: h.Batch(chain.Turn, nil).SignedHeader})
	p.checkpoints = append(p.checkpoints, p.checkpoints[0])
	p.write(h)

	h.Epoch = &snapshot
	third := &outbound.Item{Checkpoint: p.items[0].Checkpoint, Header: h.Batch(chain.More, []byte("other")).SignedHeader}
	fourth := &outbound.Item{Checkpoint: p.items[0].Checkpoint, Header: h.Batch(chain.More, nil).SignedHeader}
	if !p.foreign(third, 1, 3) || !p.foreign(fourth, 1, 3) || !p.foreign(fourth, 2, 4) || !p.foreign(p.items[1], 1, 4) {
		t.Error("a rival went unnoticed")
	}
}
