package voting

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file asks the peers about what echoes have not decided, and gives up on what they do not decide either.
// Each peer has a queue of its own, so a slow one holds up no question to another.
//
// Questions go only as fast as they are answered. Peers that are short of time would otherwise be asked about
// the same records again and again, before they have got to the first question.

type question struct {
	inquiry *agree.Inquiry[ledger.Ballot]
	message *wire.AskEchoes
	replies *atomic.Int32 // the peers that have answered, have failed to, or will not be asked
}

// isAwaited counts four replies as enough, so that three silent peers hold up nothing, and three quick ones hurry nothing.
func (q question) isAwaited() bool { return q.replies.Load() <= disperse.Liars }

// askAboutLate looks for late ballots for as long as there may be any, until ctx ends.
func (v *Voter) askAboutLate(ctx context.Context) {
	var askers sync.WaitGroup
	defer askers.Wait()
	var queues [disperse.Servers]chan question
	for peer := range v.peers.All() {
		queues[peer] = make(chan question, maxQueuedQuestions)
		for range questionsAtOnce {
			askers.Go(func() { v.ask(ctx, peer, queues[peer]) })
		}
	}

	var awaited []question
	for {
		awaited = slices.DeleteFunc(awaited, func(q question) bool { return !q.isAwaited() })
		inquiry, isIdle := v.takeDue(len(awaited) < questionsAtOnce)
		if inquiry != nil {
			q := question{inquiry: inquiry, message: new(wire.AskEchoes), replies: new(atomic.Int32)}
			awaited = append(awaited, q)
			q.message.Votes = make([]agree.Vote, 0, len(inquiry.Ballots))
			for _, b := range inquiry.Ballots {
				q.message.Votes = append(q.message.Votes, *b.Vote())
				q.message.Marked = append(q.message.Marked, b.IsKnownAsMarked())
			}
			v.asked.Add(uint64(len(inquiry.Ballots)))
			for peer := range v.peers.All() {
				select {
				case queues[peer] <- q:
				default: // what is still undecided will be asked about again
					q.replies.Add(1)
				}
			}
		}
		if !v.restBetweenLooks(ctx, isIdle) {
			return
		}
	}
}

// takeDue has the ledger put off what has expired, and returns what to ask about, if anything.
func (v *Voter) takeDue(mayAsk bool) (inquiry *agree.Inquiry[ledger.Ballot], isIdle bool) {
	load := v.config.Loads.OfHelpers()
	isQueueing := load >= quorum.Overloaded-1
	now := v.lockCount()
	v.count.NoteQueueing(isQueueing)
	v.count.NoteAnswered(int(v.answered.Swap(0)))
	v.config.Loads.NoteBystanders(v.count.Bystanders(now) & v.peers)
	securedRate := v.count.SecuredRate()
	allLate := v.count.TakeLate(now)
	isCountIdle := v.count.IsIdle()
	v.unlockCount()

	now = v.lockInquirer()
	defer v.inquiring.Unlock()
	v.inquirer.NoteQueueing(isQueueing)
	v.inquirer.NoteOverload(load == quorum.Overloaded, securedRate)
	for _, late := range allLate {
		if late.IsWaiting() {
			v.inquirer.AddUnlessAsked(late, now)
		}
	}
	for _, checkpoint := range v.ledger.TakeMissedCheckpoints() {
		v.inquirer.AddFirst(checkpoint, now)
	}
	v.ledger.NoteExpired(v.inquirer.TakeExpired(now))
	if mayAsk {
		inquiry = v.inquirer.NextInquiry(wire.MaxAskedEchoes, now)
	}
	return inquiry, isCountIdle && v.inquirer.IsIdle()
}

// restBetweenLooks reports false if ctx has ended.
func (v *Voter) restBetweenLooks(ctx context.Context, isIdle bool) bool {
	if !sleep(ctx, lookForLateEvery, nil) {
		return false
	}
	if isIdle {
		select {
		case <-ctx.Done():
			return false
		case <-v.asking:
		}
	}
	return true
}

// ask puts questions to one peer until ctx ends. A failure needs no handling, since silence counts for nothing.
//
// All that have queued go in one round trip. A far or slow peer would otherwise get each only when it is stale.
func (v *Voter) ask(ctx context.Context, peer int, queue <-chan question) {
	var taken []question
	var together wire.AskEchoes
	for ctx.Err() == nil {
		taken = takeQueued(ctx, taken, queue)
		together.Votes, together.Marked = together.Votes[:0], together.Marked[:0]
		fitting := 0
		for _, q := range taken {
			if len(together.Votes)+len(q.message.Votes) > wire.MaxAskedEchoes {
				break
			}
			together.Votes = append(together.Votes, q.message.Votes...)
			together.Marked = append(together.Marked, q.message.Marked...)
			fitting++
		}
		if fitting == 0 {
			continue
		}

		standings, err := v.standingsOf(ctx, peer, &together)
		isAnswered := err == nil && len(standings) == len(together.Votes)
		for _, q := range taken[:fitting] {
			q.replies.Add(1)
			if isAnswered {
				v.takeAnswer(q, peer, standings[:len(q.message.Votes)])
				standings = standings[len(q.message.Votes):]
			}
		}
		taken = slices.Delete(taken, 0, fitting)
	}
}

// takeQueued adds a peer's queued questions to those that are left over, and waits if there are none at all.
// It drops those that have been decided meanwhile.
func takeQueued(ctx context.Context, taken []question, queue <-chan question) []question {
	if len(taken) == 0 {
		select {
		case <-ctx.Done():
			return nil
		case q := <-queue:
			taken = append(taken, q)
		}
	}
	for isEmpty := false; !isEmpty && len(taken) < maxQueuedQuestions; {
		select {
		case q := <-queue:
			taken = append(taken, q)
		default:
			isEmpty = true
		}
	}
	return slices.DeleteFunc(taken, func(q question) bool {
		isDecided := !slices.ContainsFunc(q.inquiry.Ballots, ledger.Ballot.IsWaiting)
		if isDecided {
			q.replies.Add(1)
		}
		return isDecided
	})
}

func (v *Voter) takeAnswer(q question, peer int, standings []agree.Standing) {
	now := v.lockInquirer()
	defer v.inquiring.Unlock()
	agreed, secured := v.inquirer.TakeAnswer(q.inquiry, peer, standings, now)
	v.ledger.NoteAgreed(agreed)
	v.ledger.NoteSecured(secured)
	v.answered.Add(int64(len(agreed) + len(secured)))
}

func (v *Voter) standingsOf(ctx context.Context, peer int, votes *wire.AskEchoes) ([]agree.Standing, error) {
	ctx, stop := context.WithTimeout(ctx, linkPatience)
	defer stop()
	ctx, forget := v.config.Router.OnPresentWay(ctx, peer)
	defer forget()
	var answer wire.Standings
	err := v.config.Client.AskOne(ctx, peer, votes, &answer)
	return answer.Standings, err
}
