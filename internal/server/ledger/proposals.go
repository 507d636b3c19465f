package ledger

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/commit"
)

// This file hands new votes to package voting, which syncs and echoes them. It also knows which
// votes the file has to keep, without taking any stream's lock.

// A Proposal is a ballot that has got a vote or an offer.
type Proposal struct {
	Ballot *Ballot
	// IsNewVote means that the vote has to be written. Any other has been in an earlier Proposal.
	IsNewVote bool
	// IsOverdue means that its echoes have probably come and gone, so the peers should be asked at once.
	IsOverdue bool
	// synced, unless it is nil, is closed once the vote is synced.
	synced chan struct{}
}

type proposals struct {
	backlog *backlog
	wake    chan struct{}

	mu       sync.Mutex
	pending  []Proposal
	isUrgent bool
}

func (p *proposals) add(proposal Proposal, isUrgent bool) {
	p.backlog.add(1)
	p.mu.Lock()
	p.pending = append(p.pending, proposal)
	isUrgent = isUrgent || len(p.pending) >= smallVoteGroup
	isNews := len(p.pending) == 1 || isUrgent && !p.isUrgent
	p.isUrgent = p.isUrgent || isUrgent
	p.mu.Unlock()
	if isNews {
		signal(p.wake)
	}
}

// Proposed has an element when the results of PendingProposals may have changed.
func (l *Ledger) Proposed() <-chan struct{} { return l.proposals.wake }

// PendingProposals reports whether there are any, and whether they are many or someone is waiting for one.
func (l *Ledger) PendingProposals() (areAny, areUrgent bool) {
	l.proposals.mu.Lock()
	defer l.proposals.mu.Unlock()
	return len(l.proposals.pending) > 0, l.proposals.isUrgent
}

// TakeProposals returns all that are pending, in exchange for a slice that the caller is done with.
// From then on their votes are among those that the file has to keep.
func (l *Ledger) TakeProposals(spare []Proposal) []Proposal {
	clear(spare)
	l.proposals.mu.Lock()
	taken := l.proposals.pending
	l.proposals.pending = spare[:0]
	l.proposals.isUrgent = false
	l.proposals.mu.Unlock()

	l.filed.mu.Lock()
	defer l.filed.mu.Unlock()
	for _, p := range taken {
		if p.IsNewVote && !p.Ballot.isLoaded {
			l.filed.ballots = append(l.filed.ballots, p.Ballot)
		}
	}
	return taken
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
	l.backlog.add(-len(taken))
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
func (l *Ledger) CountOpenVotes() int64 { return l.openBallots.Load() }

// WaitingBytes returns the memory of the offers that are not agreed yet.
func (l *Ledger) WaitingBytes() int64 { return l.waitingBytes.Load() }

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

// unagreedNames are of the records that are stored without agreement, before the switch (R37).
// Such a record is its own vote, and is echoed once it is durable.
type unagreedNames struct {
	wake chan struct{}

	mu    sync.Mutex
	names StoredNames
}

// StoredNames are the names of records that were stored without agreement.
type StoredNames struct {
	Names []chain.Hash
	Since time.Duration // the uptime at which the first of them was found to have no rival
	Group uint64        // the commit that makes them all durable
}

func (u *unagreedNames) add(name *chain.Hash, group uint64, now time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.names.Names) == 0 {
		u.names.Since = now
		signal(u.wake)
	}
	u.names.Names = append(u.names.Names, *name)
	u.names.Group = max(u.names.Group, group)
}

// AwaitStoredNames returns the records that have been stored without agreement since the last call, once they are durable.
func (l *Ledger) AwaitStoredNames(ctx context.Context) (StoredNames, error) {
	u := &l.unagreed
	select {
	case <-u.wake:
	case <-ctx.Done():
		return StoredNames{}, ctx.Err()
	}
	u.mu.Lock()
	stored := u.names
	u.names = StoredNames{}
	u.mu.Unlock()
	return stored, l.committer.AwaitDurable(stored.Group)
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
	if offers >= 0 || after >= maxBacklog {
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
	if b.offers.Load() < maxBacklog {
		return nil
	}
	if b.shrunken == nil {
		b.shrunken = make(chan struct{})
	}
	return b.shrunken
}

// AwaitRoom waits while the server is behind with its votes. After a stall, the fleet's backlog thus waits
// in the sockets. In memory it would grow late, be asked about, and put the server further behind.
func (l *Ledger) AwaitRoom(ctx context.Context) error {
	for l.backlog.offers.Load() >= maxBacklog {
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
