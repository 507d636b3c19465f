package voting

import (
	"context"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Vouchers is for a server that has lost the key to an epoch, and so can check none of its tickets (R10).
// Such a server votes for a record only once four peers have it, as a vote or as a record.
//
// One of four is honest. That one has checked the ticket, or had the word of four before. So the first honest
// server to have the record has checked its ticket, and a thief's rival of an earlier batch gets no honest vote.
// That was so once and stays so, which is why a peer's word needs no date here.
//
// Each peer is asked about all waiting records at once, and a slow peer holds up no other.
type Vouchers struct {
	client *wire.Client
	peers  disperse.Set
	wake   [disperse.Servers]chan struct{}

	mu      sync.Mutex
	waiting []*unvouched // oldest first
}

type unvouched struct {
	vote      agree.Vote
	vouchers  disperse.Set // guarded by Vouchers.mu
	isVouched chan struct{}
}

// NewVouchers returns the Vouchers of the given server.
func NewVouchers(client *wire.Client, server int) *Vouchers {
	v := &Vouchers{client: client, peers: disperse.Everyone.Without(server)}
	for peer := range v.wake {
		v.wake[peer] = make(chan struct{}, 1)
	}
	return v
}

// Await reports whether four peers have had a record before ctx has ended.
func (v *Vouchers) Await(ctx context.Context, vote agree.Vote) bool {
	record := &unvouched{vote: vote, isVouched: make(chan struct{})}
	v.mu.Lock()
	v.waiting = append(v.waiting, record)
	v.mu.Unlock()
	for peer := range v.peers.All() {
		select {
		case v.wake[peer] <- struct{}{}:
		default:
		}
	}

	defer func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.waiting = slices.DeleteFunc(v.waiting, func(other *unvouched) bool { return other == record })
	}()
	select {
	case <-record.isVouched:
		return true
	case <-ctx.Done():
		return false
	}
}

// Run asks the peers until ctx ends.
func (v *Vouchers) Run(ctx context.Context) {
	var askers sync.WaitGroup
	for peer := range v.peers.All() {
		askers.Go(func() { v.keepAsking(ctx, peer) })
	}
	askers.Wait()
}

func (v *Vouchers) keepAsking(ctx context.Context, peer int) {
	for ctx.Err() == nil {
		records := v.unvouchedBy(peer)
		if len(records) == 0 {
			select {
			case <-ctx.Done():
			case <-v.wake[peer]:
			}
			continue
		}
		hasVouched, err := v.ask(ctx, peer, records)
		if err != nil {
			sleep(ctx, askAbsentVoucherEvery, nil)
		} else if !hasVouched {
			sleep(ctx, askVoucherEvery, nil)
		}
	}
}

// unvouchedBy returns the oldest records for which a peer's word is still wanted, as many as fit in a question.
func (v *Vouchers) unvouchedBy(peer int) (records []*unvouched) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, record := range v.waiting {
		isWanted := !record.vouchers.Has(peer) && !quorum.Believed(record.vouchers)
		if isWanted && len(records) < wire.MaxVotesListed {
			records = append(records, record)
		}
	}
	return records
}

// ask reports whether the peer has any of the records.
func (v *Vouchers) ask(ctx context.Context, peer int, records []*unvouched) (hasVouched bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, agree.OfferWaits)
	defer cancel()
	var question wire.AskHoldings
	for _, record := range records {
		question.Votes = append(question.Votes, record.vote)
	}
	var answer wire.Holdings
	err = v.client.AskOne(ctx, peer, &question, &answer)
	if err != nil || len(answer.Holdings) != len(records) {
		return false, err
	}

	v.mu.Lock()
	defer v.mu.Unlock()
	for i, record := range records {
		if !answer.Holdings[i].Has() || quorum.Believed(record.vouchers) {
			continue
		}
		hasVouched = true
		record.vouchers = record.vouchers.With(peer)
		if quorum.Believed(record.vouchers) {
			close(record.isVouched)
		}
	}
	return hasVouched, nil
}
