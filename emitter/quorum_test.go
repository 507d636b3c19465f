package emitter

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A past is everything that a host wrote.
type past struct {
	items       []*item
	checkpoints []*chain.Checkpoint // one for each item
}

func (p *past) write(h *fixture.Host, batches ...int) {
	c := h.Begin()
	head := &head{epoch: c.Epoch, hash: c.Hash(), firstSeq: c.FirstSeq}
	p.items, p.checkpoints = append(p.items, checkpointItem(nil, head)), append(p.checkpoints, c)
	for i, count := range batches {
		end := chain.More
		if i == len(batches)-1 && len(batches) > 2 {
			end = chain.Turn
		}
		p.items = append(p.items, &item{head: head, header: h.Batch(end, make([][]byte, count)...).SignedHeader})
		p.checkpoints = append(p.checkpoints, c)
	}
}

func (p *past) foreign(own *item, newest uint32, i int) bool {
	c, it := p.checkpoints[i], p.items[i]
	return foreignCheckpoint(own, newest, c, c.Hash()) || !it.isCheckpoint() && foreignHeader(own, c.Epoch, &it.header)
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
				t.Errorf("epoch %d, index %d is a rival to epoch %d, index %d", p.items[i].head.epoch, p.items[i].header.Index, own.head.epoch, own.header.Index)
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
	p.items = append(p.items, &item{head: p.items[0].head, header: h.Batch(chain.Turn, nil).SignedHeader})
	p.checkpoints = append(p.checkpoints, p.checkpoints[0])
	p.write(h)

	h.Epoch = &snapshot
	third := &item{head: p.items[0].head, header: h.Batch(chain.More, []byte("other")).SignedHeader}
	fourth := &item{head: p.items[0].head, header: h.Batch(chain.More, nil).SignedHeader}
	if !p.foreign(third, 1, 3) || !p.foreign(fourth, 1, 3) || !p.foreign(fourth, 2, 4) || !p.foreign(p.items[1], 1, 4) {
		t.Error("a rival went unnoticed")
	}
}
