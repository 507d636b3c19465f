// Package cutting takes the two steps of expiry that need the network (R33): it asks the
// servers what may be cut, and it publishes the cuts that the authority has signed.
//
// Package expiry has the rules, and the step in between:
//
//	asked, err := cutting.Ask(ctx, client, date, patience)
//	plan, err := expiry.NewPlan(cluster, asked.Answers, now)
//	cuts, err := plan.Sign(authorityKey)
//	faults := cutting.Publish(ctx, client, cuts, patience)
//
// Nothing here is trusted. The authority counts the servers' signatures again.
package cutting

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// ErrTooFew means that fewer than seven servers have answered, so that nothing can be cut.
var ErrTooFew = errors.New("fewer than seven servers have answered, so nothing can be cut")

// Asked is the outcome of Ask.
type Asked struct {
	Answers *expiry.Answers
	// Cluster is the newest cluster file that was seen. Only answers that name it were taken.
	Cluster *trust.Cluster
	// Lives counts those that four servers hold, and that the asker may see.
	Lives int
	// Faults says why each server was left out, if it was.
	Faults expiry.Faults
}

// Ask collects the servers' signed consent to cutting each life as far as a date allows.
//
// A server that is silent for as long as patience, or is that much slower than seven others,
// is left out. With ErrTooFew, the result still says what was wrong with each server.
func Ask(ctx context.Context, client *wire.Client, date time.Time, patience time.Duration) (*Asked, error) {
	a := &asker{client: client, date: date, panel: newPanel(patience)}
	reaches := a.askReaches(ctx)
	a.askTokens(ctx)
	asked := &Asked{Answers: &expiry.Answers{Date: date, Moment: a.moment.ID()}, Cluster: client.Cluster(), Lives: len(reaches)}
	a.tally = expiry.NewTally(asked.Cluster, date, a.moment.ID())

	lives := slices.SortedFunc(maps.Keys(reaches), chain.Stream.Compare)
	var searches []*expiry.Search
	for _, life := range lives {
		searches = append(searches, expiry.Searches(life, reaches[life])...)
	}
	// An answer without any consent still says that the date is old by that server's clock.
	a.panel.round(ctx, func(ctx context.Context, server int, _ func()) error { return a.askConsent(ctx, server, nil) })
	agreed := a.runSearches(ctx, searches)
	for _, hold := range expiry.EndedHolds(asked.Cluster, date) {
		a.askBefore(ctx, asked.Cluster, hold)
	}

	asked.Faults = a.panel.faults
	if err := context.Cause(ctx); err != nil {
		return asked, err
	}
	// Seven may have consented to some lives before too many fell silent.
	if a.panel.answering.Len() < disperse.Quorum && len(agreed) == 0 {
		return asked, ErrTooFew
	}
	asked.Answers.Signed = slices.Concat(a.signed[:]...)
	for _, life := range lives {
		highest := agreed[life]
		obstacle, isBlocked := expiry.ObstacleIn(life, reaches[life], highest != 0)
		if isBlocked && highest != trust.WholeLife {
			asked.Answers.Obstacles = append(asked.Answers.Obstacles, obstacle)
		}
	}
	return asked, nil
}

// An asker is the state of one call of Ask.
type asker struct {
	client *wire.Client
	date   time.Time
	panel  *panel
	moment expiry.Moment
	agreed []expiry.Proposal

	mu     sync.Mutex // guards the rest during a round
	tally  *expiry.Tally
	signed [disperse.Servers][]expiry.Answer
}

// askReaches returns each server's reach in each life that any server names.
func (a *asker) askReaches(ctx context.Context) map[chain.Stream]*[disperse.Servers]expiry.Reach {
	var lists [disperse.Servers][]expiry.Reach
	a.panel.round(ctx, func(ctx context.Context, server int, heard func()) (err error) {
		lists[server], err = a.listReaches(ctx, server, heard)
		return err
	})

	// What fewer than four servers name is not worth any memory, and three liars may name much.
	namedBy := map[chain.Stream]int{}
	for server := range a.panel.answering.All() {
		for _, reach := range lists[server] {
			namedBy[reach.Stream]++
		}
	}
	reaches := map[chain.Stream]*[disperse.Servers]expiry.Reach{}
	for server := range a.panel.answering.All() {
		for _, reach := range lists[server] {
			if namedBy[reach.Stream] < disperse.Needed {
				continue
			}
			if reaches[reach.Stream] == nil {
				reaches[reach.Stream] = new([disperse.Servers]expiry.Reach)
			}
			reaches[reach.Stream][server] = reach
		}
	}
	return reaches
}

func (a *asker) listReaches(ctx context.Context, server int, heard func()) ([]expiry.Reach, error) {
	var list []expiry.Reach
	err := a.client.Ask(ctx, server, &wire.AskReach{Date: a.date}, func(frame wire.Frame) error {
		var m wire.Reach
		if err := frame.Decode(&m); err != nil {
			return err
		}
		if len(list) > 0 && list[len(list)-1].Stream.Compare(m.Stream) >= 0 {
			return errors.New("it lists lives out of order")
		}
		if len(list) == maxLives {
			return fmt.Errorf("it lists more than %d lives", maxLives)
		}
		list = append(list, m.Reach)
		heard()
		return nil
	})
	return list, err
}

// askTokens makes the moment that all answers must name. It comes as late as it can, since a
// server that restarts or loses a file from now on is left out.
func (a *asker) askTokens(ctx context.Context) {
	a.panel.round(ctx, func(ctx context.Context, server int, _ func()) error {
		var m wire.Token
		err := a.client.AskOne(ctx, server, &wire.AskToken{}, &m)
		a.moment[server] = m.Token
		return err
	})
}

// runSearches proposes cuts until each search has found one or has given up. It returns each
// life's highest agreed epoch, among the cuts that pass over nothing.
func (a *asker) runSearches(ctx context.Context, searches []*expiry.Search) map[chain.Stream]uint32 {
	agreed := map[chain.Stream]uint32{}
	for len(searches) > 0 && a.panel.answering.Len() >= disperse.Quorum {
		proposals := make([]expiry.Proposal, len(searches))
		for i, search := range searches {
			proposals[i] = search.Proposal()
		}
		a.panel.round(ctx, func(ctx context.Context, server int, heard func()) error {
			return a.propose(ctx, server, proposals, heard)
		})

		var unfinished []*expiry.Search
		for i, p := range proposals {
			consenting := a.tally.Consenting(p)
			if consenting.Len() >= disperse.Quorum {
				a.agreed = append(a.agreed, p)
			}
			switch {
			case consenting.Len() < disperse.Quorum:
				if searches[i].StepBack(consenting, a.panel.answering) {
					unfinished = append(unfinished, searches[i])
				}
			case !p.PassesOver:
				agreed[p.Stream] = max(agreed[p.Stream], p.Epoch)
			}
		}
		searches = unfinished
	}
	return agreed
}

// askBefore asks which of the agreed cuts take nothing from a hold's start on. The authority can
// then date those before the hold, and a rebuild does not call its period expired.
func (a *asker) askBefore(ctx context.Context, cluster *trust.Cluster, hold trust.Hold) {
	held := slices.DeleteFunc(slices.Clone(a.agreed), func(p expiry.Proposal) bool { return !hold.Covers(p.Stream.Host) })
	a.date = hold.Since
	a.tally = expiry.NewTally(cluster, a.date, a.moment.ID())
	a.panel.round(ctx, func(ctx context.Context, server int, heard func()) error {
		return a.propose(ctx, server, held, heard)
	})
}

// propose puts all proposals to one server, a few questions at a time.
func (a *asker) propose(ctx context.Context, server int, proposals []expiry.Proposal, heard func()) error {
	questions, ctx := errgroup.WithContext(ctx)
	questions.SetLimit(questionsAtOnce)
	for some := range slices.Chunk(proposals, proposalsInAQuestion) {
		questions.Go(func() error {
			defer heard()
			return a.askConsent(ctx, server, some)
		})
	}
	return questions.Wait()
}

func (a *asker) askConsent(ctx context.Context, server int, proposals []expiry.Proposal) error {
	var m wire.Consent
	question := &wire.AskConsent{Date: a.date, Moment: a.moment, Proposals: proposals}
	if err := a.client.AskOne(ctx, server, question, &m); err != nil {
		return err
	}
	if err := a.take(server, proposals, m.Answer); err != nil {
		return fmt.Errorf("server %d: %w", server, err)
	}
	return nil
}

// take counts a server's answer to some proposals, and keeps it for the authority.
func (a *asker) take(server int, proposals []expiry.Proposal, answer expiry.Answer) error {
	if int(answer.Server) != server {
		return errors.New("it answers in the name of another server")
	}
	unanswered := proposals
	for _, consent := range answer.Consents {
		at := slices.Index(unanswered, consent.Proposal)
		if at < 0 {
			return errors.New("it answers what was not asked")
		}
		unanswered = unanswered[at+1:]
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	if err := a.tally.Count(&answer); err != nil {
		return err
	}
	if len(answer.Consents) > 0 || len(proposals) == 0 {
		a.signed[server] = append(a.signed[server], answer)
	}
	return nil
}
