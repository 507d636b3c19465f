package server

import "github.com/shardwitness/shardwitness/internal/protocol/chain"

// This file keeps from investigators what a cut or a purge hides. Until that may be erased the
// store has it like anything else, and the peers are shown it, so that it is repaired (R33).

// shown returns those of some epochs that the caller may hear of.
func (r *response) shown(id chain.Stream, epochs chain.Range) chain.Range {
	if r.to.isPeer() {
		return epochs
	}
	return r.server.store.Shown(id, epochs)
}

// highestShown returns the outline of the highest epoch that the caller may hear of, which is empty if there is none.
func (r *response) highestShown(id chain.Stream) (chain.Outline, error) {
	s := r.server
	outline, err := s.ledger.HighestOutline(id)
	last := r.shown(id, chain.Everything).Last
	if err != nil {
		return outline, err
	}
	if len(outline.Spans) == 0 && s.store.Last(id) >= max(s.store.Cut(id).FirstKept(), 1) {
		last = min(last, s.store.Last(id)) // a purge may have erased the end before a hold suspended it
	} else if outline.Epoch <= last {
		return outline, nil
	}
	epoch, err := s.store.Before(id, last+1)
	if err != nil {
		return chain.Outline{}, err
	}
	return s.shownOutline(id, epoch)
}

// shownOutline is empty if the epoch is hidden, or is not held.
func (s *Server) shownOutline(id chain.Stream, epoch uint32) (outline chain.Outline, err error) {
	err = s.store.Outlines(id, s.store.Shown(id, chain.Only(epoch)), func(o chain.Outline) error {
		outline = o
		return nil
	})
	return outline, err
}
