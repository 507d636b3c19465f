package server

import (
	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file is the server's part in a refill of votes, be that a peer's or its own (R16, R36).

// term tells a peer whether this server still stands by its lists.
func (r *response) term() error {
	if !r.to.isPeer() {
		return errPeersOnly
	}
	r.isPressing = true
	return r.send(&wire.Term{Term: r.server.repairer.Term()}, 0)
}

// openVotes lists the votes whose records the store's files do not show yet.
func (r *response) openVotes() error {
	if !r.to.isPeer() {
		return errPeersOnly
	}
	r.isPressing = true // it comes from memory, and the peer's next list of stretches waits for it
	if err := r.holdMemory(price.VotesMemory + price.ListedVoteMemory*int(r.server.ledger.CountOpenVotes())); err != nil {
		return err
	}
	var part wire.OpenVotes
	sendPart := func() error {
		if len(part.Votes) == 0 {
			return nil
		}
		err := r.send(&part, price.ListedVote*budget.Work(len(part.Votes)))
		part.Votes = part.Votes[:0]
		return err
	}
	for vote := range r.server.ledger.OpenVotes() {
		part.Votes = append(part.Votes, vote)
		if len(part.Votes) < wire.MaxVotesListed {
			continue
		}
		if err := sendPart(); err != nil {
			return err
		}
	}
	return sendPart()
}

// holdings tells a peer which of some votes this server has, as a vote or as a record.
func (r *response) holdings(q *wire.AskHoldings) error {
	if !r.to.isPeer() {
		return errPeersOnly
	}
	r.isPressing = true // the answer counts only for a few seconds
	answer := wire.Holdings{Holdings: make([]agree.Holding, len(q.Votes))}
	for i := range q.Votes {
		work := price.ListedVote
		// However many connections a liar has, it gets to hold one stream's lock at a time.
		r.to.rivalSearch.Lock()
		answer.Holdings[i] = r.server.holdingOf(&q.Votes[i], &work)
		r.to.rivalSearch.Unlock()
		if err := r.charge(work); err != nil {
			return err
		}
	}
	return r.send(&answer, 0)
}

// holdingOf denies nothing of an epoch of which a missing object had something, or an unread file may have.
func (s *Server) holdingOf(vote *agree.Vote, bill *budget.Work) agree.Holding {
	mayAwait := func() bool {
		awaited, err := s.store.FirstAwaitedIn(vote.Stream, chain.Only(vote.Position.Epoch))
		return awaited != nil || err != nil || s.store.MayHoldMore()
	}
	// An object may go missing, or come back, while the ledger looks.
	wasAwaiting := mayAwait()
	holding := s.ledger.Has(vote, bill)
	if holding == agree.Lacks && (wasAwaiting || mayAwait()) {
		return agree.Unknown
	}
	return holding
}

func (h *holder) NeedsVote(vote *agree.Vote) (bool, error) { return h.server.ledger.Needs(vote) }
func (h *holder) RoomForVotes(id chain.Stream) int         { return h.server.ledger.RoomForVotes(id) }

func (h *holder) CopyVotes(votes []agree.Vote) error {
	return h.server.ledger.CopyVotes(h.server.ctx, votes)
}
