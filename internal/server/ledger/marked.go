package ledger

import "github.com/shardwitness/shardwitness/internal/protocol/chain"

// newestMarked has the hashes of a stream's newest checkpoints that are known to be marked. A hash covers the
// mark, so nothing here can become untrue. Even and odd epochs each have a place.
type newestMarked [2]struct {
	epoch uint32
	hash  chain.Hash
}

func (m *newestMarked) note(c *chain.Checkpoint) {
	if place := &m[c.Epoch%2]; c.Marked && c.Epoch >= place.epoch {
		place.epoch, place.hash = c.Epoch, c.Hash()
	}
}

func (m *newestMarked) has(epoch uint32, hash chain.Hash) bool { return m[epoch%2].hash == hash }

// noteIfMarked takes the lock itself.
func (s *StreamState) noteIfMarked(c *chain.Checkpoint) {
	s.mu.Lock()
	defer s.unlock()
	s.marked.note(c)
}

// HoldsAgreed is a [catchup.HoldsAgreed], from memory.
func (l *Ledger) HoldsAgreed(id chain.Stream, epoch, through uint32, tip chain.Hash) bool {
	s := l.find(id)
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.unlock()
	e := s.fromMemory(epoch)
	if e == nil || len(e.outline.Spans) != 1 {
		return false
	}
	span := &e.outline.Spans[0]
	if span.Indexes.First > 0 || through > span.Indexes.Last || !s.marked.has(epoch, span.Checkpoint) {
		return false
	}
	canCompare := tip != chain.Hash{} && (through == span.Indexes.Last || e.fingerprints.count(through) > 0)
	return !canCompare || e.isKnownToHold(span.Checkpoint, through, tip)
}
