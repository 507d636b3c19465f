package agree

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// A Ballot is a record that a server has been offered, and would store if it were agreed.
type Ballot interface {
	// IsWaiting reports whether its offer is still there.
	IsWaiting() bool
	// IsVoted reports whether the server has a synced vote for it. If not, only the word of four will do.
	IsVoted() bool
}

// An Inquirer says when to ask the peers about ballots that echoes have not decided, and when to give up.
//
// A question costs nine peers far more than an echo does. When one server that is needed stalls, all
// batches are late at once, and asking about them all would keep the cluster overloaded long after
// the stall. So questions have a budget. It gets back those that decide an offer which still waits. Where
// servers are offered a record many seconds apart, no echo counts any more, and asking is the only way on.
type Inquirer[B Ballot] struct {
	// Each of these is in the order of its times.
	unasked, asked, expiring []dueBallot[B]

	budget   float64
	budgetAt time.Duration
}

type dueBallot[B Ballot] struct {
	ballot    B
	dueAt     time.Duration
	expiresAt time.Duration
}

// NewInquirer returns an Inquirer with its whole budget.
func NewInquirer[B Ballot]() *Inquirer[B] { return &Inquirer[B]{budget: questionsPerSecond} }

// Add has a ballot asked about as soon as the budget allows, and again until it expires.
func (q *Inquirer[B]) Add(ballot B, now time.Duration) {
	due := dueBallot[B]{ballot: ballot, dueAt: now, expiresAt: now + OfferWaits}
	q.unasked = append(q.unasked, due)
	due.dueAt = due.expiresAt
	q.expiring = append(q.expiring, due)
}

// IsIdle reports whether nothing will be due before more is added.
func (q *Inquirer[B]) IsIdle() bool { return len(q.expiring)+len(q.unasked)+len(q.asked) == 0 }

// TakeExpired returns the ballots whose offers are to be put off.
func (q *Inquirer[B]) TakeExpired(now time.Duration) (expired []B) {
	for len(q.expiring) > 0 {
		isWaiting := q.expiring[0].ballot.IsWaiting()
		if isWaiting && now < q.expiring[0].dueAt {
			break
		}
		first := takeFirst(&q.expiring)
		if isWaiting {
			expired = append(expired, first.ballot)
		}
	}
	return expired
}

// NextInquiry returns at most so many ballots to ask all peers about, or nil. Those that
// were never asked about come first, so that a thief's hopeless ones cannot use up the budget.
func (q *Inquirer[B]) NextInquiry(most int, now time.Duration) *Inquiry[B] {
	q.budget = min(questionsPerSecond, q.budget+(now-q.budgetAt).Seconds()*questionsPerSecond)
	q.budgetAt = now
	most = min(most, int(q.budget))

	due := takeDue(nil, &q.unasked, most, now)
	due = takeDue(due, &q.asked, most, now)
	if len(due) == 0 {
		return nil
	}
	q.budget -= float64(len(due))
	inquiry := &Inquiry[B]{askedAt: now, answers: make([]answers, len(due))}
	for _, d := range due {
		inquiry.Ballots = append(inquiry.Ballots, d.ballot)
		d.dueAt = now + askAgainAfter
		q.asked = append(q.asked, d)
	}
	return inquiry
}

// takeDue moves from the front of a queue what is due, until there are so many. It drops what no longer waits.
func takeDue[B Ballot](taken []dueBallot[B], queue *[]dueBallot[B], most int, now time.Duration) []dueBallot[B] {
	for len(*queue) > 0 {
		first := (*queue)[0]
		isOver := now >= first.expiresAt || !first.ballot.IsWaiting()
		if !isOver && (now < first.dueAt || len(taken) >= most) {
			break
		}
		takeFirst(queue)
		if !isOver {
			taken = append(taken, first)
		}
	}
	return taken
}

func takeFirst[T any](queue *[]T) T {
	first := (*queue)[0]
	clear((*queue)[:1])
	*queue = (*queue)[1:]
	return first
}

// An Inquiry is one question to all peers. Its answers count only with each other, and only for a short time (R36).
type Inquiry[B Ballot] struct {
	Ballots []B
	askedAt time.Duration
	answers []answers
}

type answers struct {
	echoed, stored disperse.Set
	isAgreed       bool
}

// IsFresh reports whether answers to the inquiry still count.
func (i *Inquiry[B]) IsFresh(now time.Duration) bool { return now-i.askedAt < quorum.PeerFreshFor }

// TakeAnswer counts a peer's answer to an inquiry, and returns the ballots that it makes agreed.
func (q *Inquirer[B]) TakeAnswer(inquiry *Inquiry[B], peer int, standings []Standing, now time.Duration) (agreed []B) {
	if !inquiry.IsFresh(now) || len(standings) != len(inquiry.Ballots) {
		return nil
	}
	for i, standing := range standings {
		a := &inquiry.answers[i]
		if standing == Silent || a.isAgreed {
			continue
		}
		a.echoed = a.echoed.With(peer)
		if standing == Stored {
			a.stored = a.stored.With(peer)
		}
		isVouchedFor := a.stored.Len() >= peersToVouch
		hasQuorum := a.echoed.Len() >= peersToEcho && inquiry.Ballots[i].IsVoted()
		a.isAgreed = isVouchedFor || hasQuorum
		if a.isAgreed && inquiry.Ballots[i].IsWaiting() {
			agreed = append(agreed, inquiry.Ballots[i])
			q.budget++
		}
	}
	return agreed
}
