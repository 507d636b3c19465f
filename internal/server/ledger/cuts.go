package ledger

import (
	"fmt"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// AddCuts refuses all offers below some cuts from now on, and then has the store keep
// the cuts and hide what lies there (R33). The caller has checked their signatures.
//
// The order matters. Once an epoch is hidden its positions look free, and a rival of what
// was saved there would get a receipt (R9). A search for rivals holds its stream's lock,
// so it has either ended before anything is hidden, or it begins by seeing the cut.
func (l *Ledger) AddCuts(cuts []trust.Cut, mayErase bool) error {
	for _, cut := range cuts {
		l.Stream(chain.StreamOf(&cut)).raiseCut(&cut)
	}
	if !mayErase {
		return l.store.AddCutsWithoutErasing(cuts)
	}
	return l.store.AddCuts(cuts)
}

// Fence refuses all offers below a cut from now on, and hides nothing.
func (l *Ledger) Fence(cut *trust.Cut) { l.Stream(chain.StreamOf(cut)).raiseCut(cut) }

// raiseCut takes the lock itself.
func (s *StreamState) raiseCut(cut *trust.Cut) {
	s.mu.Lock()
	defer s.unlock()
	if cut.Epoch > s.cut.FirstKept() {
		s.cut = cut
	}
}

// CheckNotCut returns the refusal for an epoch that is below the stream's cut, or nil.
// It takes the lock itself.
func (s *StreamState) CheckNotCut(epoch uint32) error {
	s.mu.Lock()
	defer s.unlock()
	return s.checkCut(epoch, nil)
}

// checkCut returns the refusal for a record that the stream's cut rules out, or nil. The
// checkpoint is nil if the record is a share.
//
// A cut also says whose the stream is. A rebuild reads nothing below it, so a second
// enrollment with the same number could never be rebuilt from its beginning.
func (s *StreamState) checkCut(epoch uint32, checkpoint *chain.Checkpoint) error {
	switch {
	case s.cut == nil:
		return nil
	case checkpoint != nil && !s.cut.Names(&checkpoint.Enrollment):
		return s.refuseByCut("the number of this life belongs to another enrollment, which has been cut")
	case s.cut.Epoch == trust.WholeLife:
		return s.refuseByCut("all of this life has expired")
	case epoch < s.cut.Epoch:
		return s.refuseByCut(fmt.Sprintf("the epochs below %d have expired", s.cut.Epoch))
	}
	return nil
}

func (s *StreamState) refuseByCut(text string) *Refusal {
	return &Refusal{Reason: wire.Error{Code: wire.CodeExpired, Text: text}, Cut: s.cut}
}
