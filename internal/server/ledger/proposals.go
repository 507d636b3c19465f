package ledger

import (
	"context"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/commit"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file hands new votes to package voting, which syncs and echoes them. It also knows which
// votes the file has to keep, without taking any stream's lock.

// A Proposal is a ballot that has got a vote or an offer. Each arrival of a record is echoed in its own parcel (R46).
type Proposal struct {
	Ballot *Ballot
	// IsNewVote means that the vote has to be written. Any other has been in an earlier Proposal.
	IsNewVote bool
	// IsOverdue means that its echoes have probably come and gone, so the peers should be asked at once.
	IsOverdue bool
	// Parcel and Place say where its offer stood. Without a parcel, it has come alone.
	Place  uint8
	Parcel *commit.Parcel
	// OfferedAt is an uptime from before the offer was compared with what the server holds.
	OfferedAt time.Duration
	// synced, unless it is nil, is closed once the vote is synced.
	synced chan struct{}
}

// proposeOffer has a ballot echoed where an offer of its record stands.
func (s *StreamState) proposeOffer(proposal Proposal, offer *Offer, burst *Burst) {
	proposal.OfferedAt = burst.Uptime
	if offer.Parcel != nil {
		proposal.Parcel = offer.Parcel
		proposal.Place = uint8(offer.Parcel.PlaceOf(offer.Answer.ID))
	}
	s.ledger.proposals.add(proposal, offer.Answer.Priority == wire.Urgent)
}

// proposals wait in the lanes. Those are emptied with all their locks held, so a proposal is
// never synced later than one that was added after it.
type proposals struct {
	lanes   *[lanes]lane
	backlog *backlog
	wake    chan struct{}

	// pressure counts the proposals until it is smallVoteGroup, and an urgent one counts as that many.
	// It changes only while a lane is locked.
	pressure atomic.Int32

	// Only the goroutine that takes them uses these.
	emptied [lanes]pending
	counted int // of those that were last taken, in the backlog
}

// add expects the lock of the ballot's stream to be held.
func (p *proposals) add(proposal Proposal, isUrgent bool) {
	lane := &p.lanes[proposal.Ballot.stream.lane]
	lane.mu.Lock()
	defer lane.mu.Unlock()
	lane.proposals = append(lane.proposals, proposal)
	if proposal.IsNewVote {
		lane.newVotes = proposal.Ballot.AppendFiled(lane.newVotes)
	}
	if len(lane.proposals)%proposalsCountedAtOnce == 0 {
		p.backlog.add(weightOfProposal * proposalsCountedAtOnce)
	}
	if p.pressure.Load() >= smallVoteGroup {
		return
	}
	weight := int32(1)
	if isUrgent {
		weight = smallVoteGroup
	}
	pressure := p.pressure.Add(weight)
	if pressure == 1 || pressure >= smallVoteGroup {
		signal(p.wake)
	}
}

// Proposed has an element when the results of PendingProposals may have changed.
func (l *Ledger) Proposed() <-chan struct{} { return l.proposals.wake }

// PendingProposals reports whether there are any, and whether they are many or someone is waiting for one.
func (l *Ledger) PendingProposals() (areAny, areUrgent bool) {
	pressure := l.proposals.pressure.Load()
	return pressure > 0, pressure >= smallVoteGroup
}

// take appends all that are pending, and their new votes.
func (p *proposals) take(taken []Proposal, newVotes []byte) ([]Proposal, []byte) {
	for i := range p.lanes {
		p.lanes[i].mu.Lock()
	}
	p.pressure.Store(0)
	p.counted = 0
	for i := range p.lanes {
		lane := &p.lanes[i]
		lane.pending, p.emptied[i] = p.emptied[i], lane.pending
		lane.mu.Unlock()
	}
	for i := range p.emptied {
		some := &p.emptied[i]
		taken = append(taken, some.proposals...)
		newVotes = append(newVotes, some.newVotes...)
		p.counted += len(some.proposals) - len(some.proposals)%proposalsCountedAtOnce
		clear(some.proposals)
		some.proposals = some.proposals[:0]
		some.newVotes = some.newVotes[:0]
	}
	return taken, newVotes
}

// TakeProposals returns all that are pending, and their new votes as the file keeps them. It does that in
// exchange for slices that the caller is done with. From then on the file has to keep those votes.
// Only one goroutine may call it, and has to call NoteSynced before it does so again.
func (l *Ledger) TakeProposals(spare []Proposal, spareBytes []byte) (taken []Proposal, newVotes []byte) {
	clear(spare)
	taken, newVotes = l.proposals.take(spare[:0], spareBytes[:0])

	l.filed.mu.Lock()
	defer l.filed.mu.Unlock()
	for i, p := range taken {
		if ahead := i + warmedAtOnce; ahead < len(taken) {
			taken[ahead].Ballot.Warm()
		}
		if p.IsNewVote && !p.Ballot.isLoaded {
			l.filed.ballots = append(l.filed.ballots, p.Ballot)
		}
	}
	return taken, newVotes
}

// NoteSynced is called once the file has the votes of some proposals.
func (l *Ledger) NoteSynced(taken []Proposal) {
	for _, p := range taken {
		if p.IsNewVote {
			p.Ballot.isSynced.Store(true)
		}
		if p.synced != nil {
			close(p.synced)
		}
	}
	l.backlog.add(-weightOfProposal * l.proposals.counted)
}

// filedVotes are those that the file has to keep, in no order, and some that it need not keep any more.
type filedVotes struct {
	mu      sync.Mutex
	ballots []*Ballot
	next    int // for PruneFiled
}

func (f *filedVotes) add(b *Ballot) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.ballots = append(f.ballots, b)
}

func (b *Ballot) isSettledOnDisk(committer *commit.Committer) bool {
	settledIn := b.settledIn.Load()
	return settledIn > 0 && committer.IsDurable(settledIn-1)
}

// PruneFiled looks at so many of the filed votes, in turn, and forgets those that are settled on the disk.
// It returns how many are left.
func (l *Ledger) PruneFiled(looks int) (left int) {
	f := &l.filed
	f.mu.Lock()
	defer f.mu.Unlock()
	for range min(looks, len(f.ballots)) {
		if f.next >= len(f.ballots) {
			f.next = 0
		}
		if !f.ballots[f.next].isSettledOnDisk(l.committer) {
			f.next++
			continue
		}
		last := len(f.ballots) - 1
		f.ballots[f.next] = f.ballots[last]
		f.ballots[last] = nil
		f.ballots = f.ballots[:last]
	}
	return len(f.ballots)
}

// Filed returns the votes that the file has to keep.
func (l *Ledger) Filed() (filed []*Ballot) {
	l.filed.mu.Lock()
	defer l.filed.mu.Unlock()
	for _, b := range l.filed.ballots {
		if !b.isSettledOnDisk(l.committer) {
			filed = append(filed, b)
		}
	}
	return filed
}

// AppendAllFiled appends those votes as the file keeps them.
func (l *Ledger) AppendAllFiled(to []byte) []byte {
	l.filed.mu.Lock()
	defer l.filed.mu.Unlock()
	for some := range slices.Chunk(l.filed.ballots, warmedAtOnce) {
		for _, b := range some {
			b.Warm()
		}
		for _, b := range some {
			prefetch.String(b.vote.Stream.Host)
		}
		for _, b := range some {
			if !b.isSettledOnDisk(l.committer) {
				to = b.AppendFiled(to)
			}
		}
	}
	return to
}

// OpenVotes returns the votes that the file has, as they are at the call. Each stays among them until the store's files show what has settled it.
// So whoever reads this list, and then the store's, misses nothing (R16).
func (l *Ledger) OpenVotes() iter.Seq[agree.Vote] {
	filed := l.Filed()
	return func(yield func(agree.Vote) bool) {
		for _, b := range filed {
			isListed := b.isSynced.Load() || b.isLoaded
			if isListed && !yield(b.vote) {
				return
			}
		}
	}
}

// CountOpenVotes returns how many records have a vote or an offer here, and are not stored.
func (l *Ledger) CountOpenVotes() int64 { return l.openBallots.exactly() }

// WaitingBytes returns the memory of the offers that are not agreed yet.
func (l *Ledger) WaitingBytes() int64 { return l.waitingBytes.exactly() }

// AppendFiled appends the vote as the file keeps it.
func (b *Ballot) AppendFiled(to []byte) []byte {
	to = codec.Bool(to, b.origin == copied)
	to = codec.Bool(to, b.isKnownAsMarked)
	return b.vote.Append(to)
}

func readFiled(r *codec.Reader) *Ballot {
	b := new(Ballot)
	if isCopied := r.Bool(); isCopied {
		b.origin = copied
	}
	b.isKnownAsMarked = r.Bool()
	b.vote.Read(r)
	b.wasChecked = b.origin == cast
	b.isLoaded = true
	return b
}

// A backlog counts the offers that wait for this server's own work: for their votes to be synced, or to be stored.
// Those that wait for the peers do not count, so a thief's cannot hold up a carrier.
type backlog struct {
	offers atomic.Int64

	mu       sync.Mutex
	shrunken chan struct{} // closed when there are fewer; nil unless someone waits
}

func (b *backlog) add(offers int) {
	after := b.offers.Add(int64(offers))
	if offers >= 0 || after >= MaxBacklog {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.shrunken != nil {
		close(b.shrunken)
		b.shrunken = nil
	}
}

// whenShrunken returns nil if the backlog is short already.
func (b *backlog) whenShrunken() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.offers.Load() < MaxBacklog {
		return nil
	}
	if b.shrunken == nil {
		b.shrunken = make(chan struct{})
	}
	return b.shrunken
}

// AddToBacklog counts other work of this server's own as so many offers. The caller takes them off again once it is done.
func (l *Ledger) AddToBacklog(offers int) { l.backlog.add(offers) }

// AwaitRoom waits while the server is behind with its votes. After a stall, the fleet's backlog thus waits
// in the sockets. In memory it would grow late, be asked about, and put the server further behind.
func (l *Ledger) AwaitRoom(ctx context.Context) error {
	for l.backlog.offers.Load() >= MaxBacklog {
		shrunken := l.backlog.whenShrunken()
		if shrunken == nil {
			break
		}
		select {
		case <-shrunken:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
