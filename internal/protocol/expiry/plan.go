package expiry

import (
	"cmp"
	"crypto/ed25519"
	"maps"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file is the authority's part of R33.

// A Plan is the cuts that the servers' answers allow, before they are signed.
type Plan struct {
	Cluster *trust.Cluster
	Date    time.Time

	// Cuts has the highest cut of each life, in the order of the lives.
	Cuts []trust.Cut
	// Faults names the servers of which an answer was left out.
	Faults Faults
	// Answered has the servers of which an answer was counted. By their clocks, Date is a retention ago.
	Answered disperse.Set

	// Obstacles are the asker's, less those that a sighting has overcome.
	Obstacles []Obstacle

	// These are the lives that the servers would cut, and the authority does not.
	Unsighted   []chain.Stream // for want of a sighting that is old enough
	QuietlyHeld []chain.Stream
	// Spared has the cuts that the servers would make of the latter.
	Spared []trust.Cut

	// beforeWhole has the next highest cut of each life that the servers would cut whole.
	beforeWhole map[chain.Stream]trust.Cut
}

// NewPlan judges answers by the authority's own cluster file and clock.
//
// Whoever asked the servers is not trusted. Only what seven servers have signed counts, so
// the asker can leave a life uncut, and nothing else.
func NewPlan(cluster *trust.Cluster, answers *Answers, now time.Time) (*Plan, error) {
	if err := CheckDate(answers.Date, cluster, now); err != nil {
		return nil, err
	}
	plan := countAnswers(cluster, answers.Date, answers)
	plan.Obstacles = slices.Clone(answers.Obstacles)
	plan.dateByLastingHolds()
	plan.dateByEndedHolds(answers)
	return plan, nil
}

func countAnswers(cluster *trust.Cluster, date time.Time, answers *Answers) *Plan {
	plan := &Plan{Cluster: cluster, Date: date, beforeWhole: map[chain.Stream]trust.Cut{}}
	tally := NewTally(cluster, date, answers.Moment)
	endedHolds := EndedHolds(cluster, date)
	for i := range answers.Signed {
		answer := &answers.Signed[i]
		if slices.ContainsFunc(endedHolds, func(hold trust.Hold) bool { return hold.Since.Equal(answer.Date) }) {
			continue // see dateByEndedHolds
		}
		if err := tally.Count(answer); err != nil {
			plan.Faults.Note(int(answer.Server), err)
			continue
		}
		plan.Answered = plan.Answered.With(int(answer.Server))
	}

	// Each life's proposals come lowest first, so a later one replaces an earlier one.
	highest := map[chain.Stream]trust.Cut{}
	for _, proposal := range slices.SortedFunc(maps.Keys(tally.votes), compareProposals) {
		cut, isAgreed := tally.Agreed(proposal)
		if !isAgreed {
			continue
		}
		tally.noteDissent(proposal, &plan.Faults)
		life := proposal.Stream
		if cut.LacksEnding() && !date.Equal(SightingDate) {
			continue // the life keeps its last epoch, which shows how it ended, until seven servers say that
		}
		if cut.Epoch == highest[life].Epoch {
			continue // the same cut is agreed without passing over anything
		}
		if lower, isAgreed := highest[life]; isAgreed && cut.Epoch == trust.WholeLife {
			plan.beforeWhole[life] = lower
		}
		highest[life] = cut
	}
	plan.setCuts(highest)
	return plan
}

// compareProposals orders by life, then by epoch, and puts last one that passes over.
func compareProposals(a, b Proposal) int {
	order := cmp.Or(a.Stream.Compare(b.Stream), cmp.Compare(a.Epoch, b.Epoch))
	switch {
	case order != 0 || a.PassesOver == b.PassesOver:
		return order
	case a.PassesOver:
		return 1
	}
	return -1
}

// Sign returns the plan's cuts, signed.
func (p *Plan) Sign(authority ed25519.PrivateKey) ([]trust.Cut, error) {
	cuts := slices.Clone(p.Cuts)
	for i := range cuts {
		if err := cuts[i].Sign(p.Cluster, authority); err != nil {
			return nil, err
		}
	}
	return cuts, nil
}
