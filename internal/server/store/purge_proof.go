package store

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// An order names an enrollment, and a share names only its checkpoint. So a record is deleted for a
// purge only once the store has seen that very checkpoint, with an enrollment that an order covers.
//
// Without that proof the record stays, hidden. Its checkpoint may be in a file that is away just now,
// and be that of another enrollment with the same number, which nobody has ordered away.

// noteCheckpoint remembers whose a hidden checkpoint is, since that may be deleted before the last of its shares.
func (t *enrollmentTable) noteCheckpoint(checkpoint chain.Hash, enrollment trust.Digest) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ofCheckpoints == nil || len(t.ofCheckpoints) >= mostNotedCheckpoints {
		t.ofOlderCheckpoints = t.ofCheckpoints
		t.ofCheckpoints = map[chain.Hash]trust.Digest{}
	}
	t.ofCheckpoints[checkpoint] = enrollment
}

func (t *enrollmentTable) ofCheckpoint(checkpoint chain.Hash) (enrollment trust.Digest, isKnown bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	enrollment, isKnown = t.ofCheckpoints[checkpoint]
	if !isKnown {
		enrollment, isKnown = t.ofOlderCheckpoints[checkpoint]
	}
	return enrollment, isKnown
}

// isProvenPurged reports whether a piece may be deleted for a purge. It goes by what provePurged has found.
func (s *Store) isProvenPurged(name chain.Stream, p *segment.Piece) bool {
	orders := s.purges.Load()
	if p.Epoch <= orders.lastUnpurged(name) || orders.unerased[name] {
		return false
	}
	enrollment, isKnown := s.enrollments.ofCheckpoint(p.Span.Checkpoint)
	return isKnown && s.isOrderedPurged(name, p.Epoch, enrollment)
}

// provePurged finds out whose the hidden ones of some pieces are, which may lift the purge. It looks
// in the other files for each checkpoint that is not among them, but never waits for the remote store for that.
func (s *Store) provePurged(d *decoder, pieces []piece) error {
	if err := s.spareOtherEnrollments(d, pieces); err != nil {
		return err
	}
	unpurged := s.lastUnpurged(d.stream)
	var searched uint32 // an epoch
	for i := range pieces {
		p := &pieces[i]
		if p.Epoch <= unpurged || p.Epoch == searched {
			continue
		}
		if _, isKnown := s.enrollments.ofCheckpoint(p.Span.Checkpoint); isKnown {
			continue
		}
		searched = p.Epoch
		if err := againIfRetired(func() error { return s.examineEpoch(d.stream, p.Epoch) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) examineEpoch(name chain.Stream, epoch uint32) error {
	checkpoints, err := s.enrolledCheckpointsIn(name, chain.Only(epoch))
	if err != nil {
		return err
	}
	d := decoder{store: s, stream: name, source: s.readBlock}
	return s.spareOtherEnrollments(&d, slices.DeleteFunc(checkpoints, isEnrollmentOutOfReach))
}
