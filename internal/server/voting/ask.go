package voting

import (
	"context"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file asks the peers about what echoes have not decided, and gives up on what they do not decide either.
// Each peer has a queue of its own, so a slow one holds up no question to another.

type question struct {
	inquiry *agree.Inquiry[ledger.Ballot]
	message *wire.AskEchoes
}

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

	for {
		inquiry, isIdle := v.takeDue()
		if inquiry != nil {
			q := question{inquiry: inquiry, message: new(wire.AskEchoes)}
			for _, b := range inquiry.Ballots {
				q.message.Votes = append(q.message.Votes, *b.Vote())
				q.message.Marked = append(q.message.Marked, b.IsKnownAsMarked())
			}
			v.asked.Add(uint64(len(inquiry.Ballots)))
			for peer := range v.peers.All() {
				select {
				case queues[peer] <- q:
				default: // what is still undecided will be asked about again
				}
			}
		}
		if !v.restBetweenLooks(ctx, isIdle) {
			return
		}
	}
}

// takeDue has the ledger put off what has expired, and returns what to ask about, if anything.
func (v *Voter) takeDue() (inquiry *agree.Inquiry[ledger.Ballot], isIdle bool) {
	now := v.lockCount()
	v.count.NoteAnswered(int(v.answered.Swap(0)))
	allLate := v.count.TakeLate(now)
	isCountIdle := v.count.IsIdle()
	v.unlockCount()

	now = v.lockInquirer()
	defer v.inquiring.Unlock()
	for _, late := range allLate {
		if late.IsWaiting() {
			v.inquirer.AddUnlessAsked(late, now)
		}
	}
	v.ledger.NoteExpired(v.inquirer.TakeExpired(now))
	inquiry = v.inquirer.NextInquiry(wire.MaxAskedEchoes, now)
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
func (v *Voter) ask(ctx context.Context, peer int, queue <-chan question) {
	for {
		var q question
		select {
		case <-ctx.Done():
			return
		case q = <-queue:
		}
		if !slices.ContainsFunc(q.inquiry.Ballots, ledger.Ballot.IsWaiting) {
			continue
		}
		standings, err := v.standingsOf(ctx, peer, q)
		if err != nil {
			continue
		}
		now := v.lockInquirer()
		agreed, secured := v.inquirer.TakeAnswer(q.inquiry, peer, standings, now)
		v.ledger.NoteAgreed(agreed)
		v.ledger.NoteSecured(secured)
		v.inquiring.Unlock()
		v.answered.Add(int64(len(agreed) + len(secured)))
	}
}

func (v *Voter) standingsOf(ctx context.Context, peer int, q question) ([]agree.Standing, error) {
	ctx, stop := context.WithTimeout(ctx, linkPatience)
	defer stop()
	var answer wire.Standings
	err := v.config.Client.AskOne(ctx, peer, q.message, &answer)
	return answer.Standings, err
}
