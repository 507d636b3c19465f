package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file gets back the votes that the server may have lost (R16).
//
// Each follower deals with the votes that its own peer lists, with one question at a time. So the
// peers take turns, and a liar that invents votes holds up only its own list. That list's stretches
// are not read until all its votes have been asked about, so until then the peer counts as not heard.

var errEndlessVotes = errors.New("lists more open votes than any fleet has")

// restoreVotes copies those of the peer's open votes that four peers have. It returns the lives in
// which some were neither copied nor ruled out, each with the peers that have not answered.
func (f *follower) restoreVotes(ctx context.Context, askedAt time.Duration) (undecided map[chain.Stream]disperse.Set, err error) {
	r := f.repairer
	if askedAt < f.lapsedAt || r.lacking().IsNone() {
		return nil, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := time.AfterFunc(listPatience, cancel)
	defer patience.Stop()

	undecided = map[chain.Stream]disperse.Set{}
	listed := 0
	err = r.client.Ask(ctx, f.peer, &wire.AskOpenVotes{}, func(frame wire.Frame) error {
		// The peer is not to blame for the time that this server takes.
		patience.Stop()
		defer patience.Reset(listPatience)

		var part wire.OpenVotes
		if err := frame.Decode(&part); err != nil {
			return err
		}
		// Under load nearly all the votes in a list are for records that are about to be stored here too.
		if listed == 0 && !sleep(ctx, r.timeInFlight()) {
			return ctx.Err()
		}
		listed += wire.MaxVotesListed // so that small parts come to an end too
		if listed > maxVotesListed || len(undecided) > r.spareStretches+r.holder.StreamCount() {
			return errEndlessVotes
		}
		if r.lacking().IsNone() {
			return wire.ErrEnough
		}
		return f.decideVotes(ctx, part.Votes, undecided)
	})
	if err != nil {
		return nil, err
	}
	f.undecidedRuns++
	if len(undecided) == 0 {
		f.undecidedRuns = 0
	}
	return undecided, nil
}

// lacking returns the lives for which the probation's comparison has yet to succeed.
func (r *Repairer) lacking() catchup.Lives { return r.published.Load().probation.Lacking }

// decideVotes deals with one part of a list, and adds to undecided.
func (f *follower) decideVotes(ctx context.Context, listed []agree.Vote, undecided map[chain.Stream]disperse.Set) error {
	r := f.repairer
	r.holder.PayForComparing(len(listed))
	lacking := r.lacking()
	listed = slices.DeleteFunc(listed, func(vote agree.Vote) bool { return !lacking.Has(vote.Stream) })
	votes, err := r.neededOf(listed)
	if len(votes) == 0 || err != nil {
		return err
	}

	if !sleep(ctx, time.Until(f.nextPollAt)) {
		return ctx.Err()
	}
	f.nextPollAt = time.Now().Add(pollEvery)
	const mostDoublings = 8
	polls := r.poll(ctx, votes, firstVotesGrace<<min(f.undecidedRuns, mostDoublings))
	var copies []agree.Vote
	for i, vote := range votes {
		if polls[i].MustCopy() {
			copies = append(copies, vote)
		}
		if !polls[i].IsDecided() {
			undecided[vote.Stream] |= r.peers &^ polls[i].Answered()
		}
	}
	return r.holder.CopyVotes(copies)
}

// neededOf returns those of some votes that the server lacks.
func (r *Repairer) neededOf(votes []agree.Vote) (needed []agree.Vote, err error) {
	for i := range votes {
		if r.isKnownToHold(&votes[i]) {
			continue
		}
		r.holder.PayForLookUp(votes[i].Stream)
		isNeeded, err := r.holder.NeedsVote(&votes[i])
		if err != nil {
			return nil, err
		}
		if isNeeded {
			needed = append(needed, votes[i])
		}
	}
	return needed, nil
}

// isKnownToHold reports whether memory shows a vote's record in the store's files. That may be a copy
// with another signature, in an unmarked epoch. It has the same numbers, and so keeps the same rivals out.
func (r *Repairer) isKnownToHold(vote *agree.Vote) bool {
	span := vote.Span()
	if !r.holder.Remembers(vote.Stream, vote.Position.Epoch, &span) {
		return false
	}
	own, err := r.holder.Stretches(vote.Stream)
	return err == nil && catchup.HoldsUnbroken(own, vote.Position.Epoch, vote.Position)
}

type holdingsOfPeer struct {
	peer     int
	holdings []agree.Holding // nil if its answer has failed
}

// poll asks all peers about some votes, until each is decided or the answers are overdue.
// The last three peers may be liars, so they get only some grace after the first six.
func (r *Repairer) poll(ctx context.Context, votes []agree.Vote, grace time.Duration) []catchup.Poll {
	var asking sync.WaitGroup
	defer asking.Wait()
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, quorum.PeerFreshFor)
	defer cancel()
	answers := make(chan holdingsOfPeer, disperse.Servers)
	for peer := range r.peers.All() {
		asking.Go(func() { answers <- holdingsOfPeer{peer: peer, holdings: r.askHoldings(ctx, peer, votes)} })
	}

	polls := make([]catchup.Poll, len(votes))
	isUndecided := func(p catchup.Poll) bool { return !p.IsDecided() }
	answered := 0
	var graceEnds <-chan time.Time
	for range r.peers.Len() {
		var answer holdingsOfPeer
		select {
		case answer = <-answers:
		case <-graceEnds:
			return polls
		}
		if time.Since(began) >= quorum.PeerFreshFor {
			break // the timer of ctx may be late
		}
		if answer.holdings == nil {
			continue
		}
		for i, holding := range answer.holdings {
			polls[i].Count(answer.peer, holding)
		}
		if !slices.ContainsFunc(polls, isUndecided) {
			break
		}
		answered++
		if answered == catchup.Witnesses {
			graceEnds = time.After(grace)
		}
	}
	return polls
}

// askHoldings returns one answer for each vote, or nil.
func (r *Repairer) askHoldings(ctx context.Context, peer int, votes []agree.Vote) []agree.Holding {
	var answer wire.Holdings
	err := r.client.AskOne(ctx, peer, &wire.AskHoldings{Votes: votes}, &answer)
	if err != nil || len(answer.Holdings) != len(votes) {
		return nil
	}
	return answer.Holdings
}
