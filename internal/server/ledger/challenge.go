package ledger

import (
	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/price"
)

// This file answers a question that has a nonce. Only a host of release 42feac1f asks one, about the unmarked
// epochs in its spool. It counts such a word like a receipt, and can save nothing that follows until it has seven.

// AnswerChallenge fills in a word that lists only what is secured (R41), and so is durable.
// A host offers the rest again, which has the peers asked. It may have to read the epoch's headers.
func (s *StreamState) AnswerChallenge(word *chain.Word, epoch uint32, nonce chain.WordNonce, bill *budget.Work) error {
	s.mu.Lock()
	defer s.unlock()
	e, err := s.epochToList(epoch, s.load, bill) // it stays loaded, so the headers are read only once
	if err != nil {
		return err
	}
	secured := e.securedOf(spansUnder(e, word.Checkpoint), nonce)
	if err := s.learnMarks(e, secured, nonce, bill); err != nil {
		return err
	}
	word.SetHeldNow(nonce, secured, e.fingerprints.markAt)
	return nil
}

// securedOf returns the parts of some spans that a nonce asks about, and that are known to be secured.
// That is known only by position, so one at which repair has since brought in a rival is left out.
func (e *EpochState) securedOf(held []chain.Span, nonce chain.WordNonce) (secured []chain.Span) {
	isListed := func(index uint32) bool { return e.secured.has(index) && e.candidates(index) == 1 }
	for _, span := range held {
		asked, isAsked := nonce.Asked(span.Indexes)
		for index := asked.First; isAsked && index <= asked.Last; index++ {
			if !isListed(index) {
				continue
			}
			if index > asked.First && isListed(index-1) {
				secured[len(secured)-1].Indexes.Last = index
				continue
			}
			span.Indexes = chain.Only(index)
			secured = append(secured, span)
		}
	}
	return secured
}

// learnMarks makes e's table complete for what a nonce asks about of some spans. One read does for them all.
func (s *StreamState) learnMarks(e *EpochState, spans []chain.Span, nonce chain.WordNonce, bill *budget.Work) error {
	var unknown []chain.Range
	for i := range spans {
		indexes, isAsked := nonce.Asked(spans[i].Indexes)
		if !isAsked {
			continue
		}
		*bill += price.ListedMark * budget.Work(indexes.Last-indexes.First+1)
		if !e.fingerprints.knowsAll(indexes) {
			unknown = append(unknown, indexes)
		}
	}
	if len(unknown) == 0 {
		return nil
	}
	if err := s.readFingerprints(e, unknown[0].Hull(unknown[len(unknown)-1]), bill); err != nil {
		return err
	}
	for _, indexes := range unknown {
		if !e.fingerprints.knowsAll(indexes) {
			return errLost
		}
	}
	return nil
}
