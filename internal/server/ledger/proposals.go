package ledger

import (
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/beat"
	"github.com/shardwitness/shardwitness/internal/server/commit"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file hands new votes to package voting, which syncs and echoes them.
//
// Desks are handed in in any order, so a ballot's second proposal may overtake its first. Hence each proposal
// brings the vote along until that is synced. Once any proposal has been synced, so is its vote.

// A Proposal is a ballot that has got a vote or an offer. Each arrival of a record is echoed in its own parcel (R46).
type Proposal struct {
	Ballot Ballot
	// Parcel and Place say where its offer stood. Without a parcel it has come alone, and is echoed by its Name.
	Parcel *commit.Parcel
	Name   chain.Hash
	Place  uint8
	// IsOverdue means that its echoes have probably come and gone, so the peers should be asked at once.
	IsOverdue bool
	// OfferedAt is an uptime from before the offer was compared with what the server holds.
	OfferedAt time.Duration

	bringsVote bool
	offerBytes int32 // the memory of its offer, if it has one
	// synced, unless it is nil, is closed once this and all earlier proposals are synced.
	synced chan struct{}
}

func memoryOf(proposals []Proposal) (bytes int) {
	for i := range proposals {
		bytes += max(int(proposals[i].offerBytes), ballotMemory)
	}
	return bytes
}

// propose returns a new proposal for a ballot, which the caller may fill in further.
func (s *StreamState) propose(b *ballot) *Proposal {
	d := s.desk()
	bringsVote := b.isVote() && !b.has(isSynced)
	if bringsVote {
		d.newVotes = b.appendFiled(d.newVotes)
	}
	d.proposals = append(d.proposals, Proposal{Ballot: s.handleOf(b), Name: b.vote.Name, bringsVote: bringsVote})
	return &d.proposals[len(d.proposals)-1]
}

// proposeOffer has a ballot echoed where an offer of its record stands.
func (s *StreamState) proposeOffer(b *ballot, isOverdue bool, offer *Offer, burst *Burst) {
	proposal := s.propose(b)
	proposal.IsOverdue = isOverdue
	s.desk().place(proposal, offer, burst)
}

// proposeSecured is proposeOffer for a marked record that is secured, and so has no ballot.
func (s *StreamState) proposeSecured(offer *Offer, burst *Burst) {
	d := s.desk()
	d.proposals = append(d.proposals, Proposal{Ballot: securedBallot, Name: offer.Vote.Name})
	d.place(&d.proposals[len(d.proposals)-1], offer, burst)
}

func (d *desk) place(proposal *Proposal, offer *Offer, burst *Burst) {
	proposal.OfferedAt = burst.Uptime
	proposal.offerBytes = int32(waitingMemory(offer.Record.Checkpoint, len(offer.Record.Share.Data)))
	if offer.Parcel != nil {
		proposal.Parcel = offer.Parcel
		proposal.Place = uint8(offer.Parcel.PlaceOf(offer.Answer.ID))
	}
	d.isUrgent = d.isUrgent || offer.Answer.Priority == wire.Urgent
}

// proposals wait for the next sync of votes.
type proposals struct {
	wake, paused chan struct{}

	mu        sync.Mutex
	pending   []Proposal
	since     time.Duration // the uptime at which the first of those came
	newVotes  []byte        // of those, as the file keeps them
	areUrgent bool          // they are many, or someone is waiting for one
}

func (p *proposals) add(more []Proposal, newVotes []byte, isUrgent bool, uptime func() time.Duration) {
	if len(more) == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	wereAny := len(p.pending) > 0
	if !wereAny {
		p.since = uptime()
	}
	wereUrgent := p.areUrgent
	p.pending = append(p.pending, more...)
	p.newVotes = append(p.newVotes, newVotes...)
	p.areUrgent = wereUrgent || isUrgent || len(p.pending) >= smallVoteGroup
	if !wereAny || p.areUrgent != wereUrgent {
		signal(p.wake)
	}
}

// Proposed has an element when the results of PendingProposals may have changed.
func (l *Ledger) Proposed() <-chan struct{} { return l.proposals.wake }

// NoteReadingPaused says that no more offers will be read for a while, so their votes need not wait for any. It never waits.
func (l *Ledger) NoteReadingPaused() { signal(l.proposals.paused) }

// ReadingPaused has an element after that.
func (l *Ledger) ReadingPaused() <-chan struct{} { return l.proposals.paused }

// PendingProposals says what has gathered, and whether that is much or someone is waiting for it.
func (l *Ledger) PendingProposals() (pending beat.Gathered, areUrgent bool) {
	p := &l.proposals
	p.mu.Lock()
	defer p.mu.Unlock()
	return beat.Gathered{Records: len(p.pending), Since: p.since}, p.areUrgent
}

// TakeProposals returns all that are pending, and their new votes as the file keeps them. It does that in
// exchange for slices that the caller is done with. From then on the file has to keep those votes.
// Only one goroutine may call it, and has to call NoteSynced before it does so again.
func (l *Ledger) TakeProposals(spare []Proposal, spareBytes []byte) (taken []Proposal, newVotes []byte) {
	clear(spare)
	p := &l.proposals
	p.mu.Lock()
	taken, p.pending = p.pending, spare[:0]
	newVotes, p.newVotes = p.newVotes, spareBytes[:0]
	p.areUrgent = false
	p.mu.Unlock()

	l.filed.addVotesOf(taken)
	return taken, newVotes
}

// NoteSynced is called once the file has the votes of some proposals.
func (l *Ledger) NoteSynced(taken []Proposal) {
	for i := range taken {
		p := &taken[i]
		if p.bringsVote {
			p.Ballot.set(isSynced)
		}
		if p.synced != nil {
			close(p.synced)
		}
	}
	l.unsyncedBytes.add(-memoryOf(taken))
}
