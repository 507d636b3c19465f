package ledger

import (
	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A server that cannot see a position does not vote on it (R43).
//
// The search for rivals goes by outlines, and those leave out what is on a disk or in a bucket that is
// away. The peers cannot make up for that (R16) if theirs are away too, as after a power cut. But the
// indexes are still here, and a span is enough to find every rival but one at a batch's own position.
// There the server takes only a batch from which the chain of fingerprints leads to the span's tip.

var errUnseen = &wire.Error{Code: wire.CodeLater, Text: "what this server holds at that position is on a disk or in a remote store that is away"}

// A clearance is a record that lies beyond all that has been away, and has no rival there. The same then
// holds for each later record that is no rival of it, since numbers rise with positions. So a host that
// writes on costs one look at the indexes, and not one for each batch.
type clearance struct {
	absences uint64 // the store's count before that look
	record   agree.Vote
}

// isKnownToBeClear reports whether memory shows that a record would pass checkUnseen.
func (s *StreamState) isKnownToBeClear(record *agree.Vote) bool {
	absences := s.ledger.store.Absences()
	if absences == 0 {
		return true
	}
	if s.cleared == nil || s.cleared.absences != absences {
		return false
	}
	isNoEarlier := record.Position.Compare(s.cleared.record.Position) >= 0
	return isNoEarlier && !agree.Rivals(&s.cleared.record, record)
}

// checkUnseen returns errUnseen if a search may have missed a rival of a record, whose own epoch is e.
// It must come after that search, so that it covers an object which has gone missing meanwhile.
func (s *StreamState) checkUnseen(e *EpochState, record *agree.Vote, bill *budget.Work) error {
	return s.compareWithUnseen(e, record, bill, func() {})
}

// checkUnseenOffer is checkUnseen for a record whose fingerprint this server has worked out itself.
func (s *StreamState) checkUnseenOffer(e *EpochState, offer *Offer, bill *budget.Work) error {
	return s.compareWithUnseen(e, &offer.Vote, bill, func() {
		offer.IsAtMissingPosition = true
		s.ledger.links.add(&offer.Vote) // even if it is held again, since those before it may not be
	})
}

// compareWithUnseen calls atMissingPosition before it compares a batch with a span that has its position.
//
// Like findRival, it looks no further than the nearest epochs on either side.
func (s *StreamState) compareWithUnseen(e *EpochState, record *agree.Vote, bill *budget.Work, atMissingPosition func()) (err error) {
	if s.isKnownToBeClear(record) {
		return nil
	}
	files := s.ledger.store
	absences := files.Absences()
	*bill += s.lookUpPrice()
	epochs := chain.Range{First: e.number(), Last: chain.Everything.Last}
	if record.IsForCheckpoint() {
		epochs.First, err = files.Before(s.id, e.number())
		if err != nil {
			return err
		}
	}

	isBeyondAll := true
	err = files.SpansOnceAway(s.id, epochs, func(epoch uint32, span *chain.Span) error {
		if _, hasRival := agree.RivalIn(span, epoch, record); hasRival {
			return errUnseen
		}
		index := record.Position.Index
		if epoch == e.number() && span.Indexes.Has(index) && !record.IsForCheckpoint() {
			atMissingPosition()
			wasCompared := e.candidates(index) > 0 // repair has brought it back
			if !wasCompared && !s.ledger.links.showIn(span, record) {
				return errUnseen
			}
		}
		end := chain.Position{Epoch: epoch, Index: span.Indexes.Last}
		isBeyondAll = isBeyondAll && end.Compare(record.Position) < 0
		if epoch > e.number() {
			return errEnough
		}
		return nil
	})
	if err != nil && err != errEnough {
		return err
	}
	// Only its checkpoint compares a batch with earlier epochs, and that may have lost to a rival there.
	wasComparedWithEarlier := record.IsForCheckpoint() || s.hasOrAwaitsCheckpoint(e, record)
	if isBeyondAll && wasComparedWithEarlier {
		s.cleared = &clearance{absences: absences, record: *record}
	}
	return nil
}
