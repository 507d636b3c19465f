package retiring

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// LongestJourney is how far an answer's clock may be from the authority's. The asker
// could otherwise keep the answers about a host that was down, and use them once it is back.
const LongestJourney = 3 * 24 * time.Hour

// ErrStale is why such an answer does not count.
var ErrStale = errors.New("its answer about retirements is more than three days from this machine's clock: check the clock, or ask again")

// A Plan is the orders that the servers' answers allow, before they are signed.
//
// # The invariant
//
// A plan stops no life that still writes. Either the life is refused already, or seven servers,
// at one moment and a day after its notice, held no later epoch than the notice names. Any seven
// include an honest holder of whatever was saved by then: see [expiry.Moment]. A running host begins
// an epoch each minute. So neither a registrar's thief, nor the asker, nor three liars can have it stopped.
type Plan struct {
	Orders []trust.Retirement // in the order of their lives
	// Waiting has the lives that four servers would have retired, and whose order is not due or not agreed.
	Waiting []chain.Stream
	Faults  expiry.Faults
}

// A word is an end, with the clock of the server that has signed it.
type word struct {
	End
	clock time.Time
}

// NewPlan judges answers by the authority's own cluster file and clock.
func NewPlan(cluster *trust.Cluster, answers *Answers, now time.Time) *Plan {
	plan := new(Plan)
	words := map[chain.Stream][]word{}
	heard := map[chain.Stream]disperse.Set{}
	for i := range answers.Signed {
		answer := &answers.Signed[i]
		server := int(answer.Server)
		err := answer.Check(cluster, answers.Moment)
		if err == nil && now.Sub(answer.Clock).Abs() > LongestJourney {
			err = ErrStale
		}
		if err != nil {
			plan.Faults.Note(server, err)
			continue
		}
		for _, end := range answer.Ends {
			if !heard[end.Stream].Has(server) {
				heard[end.Stream] = heard[end.Stream].With(server)
				words[end.Stream] = append(words[end.Stream], word{End: end, clock: answer.Clock})
			}
		}
	}
	for _, life := range slices.SortedFunc(maps.Keys(words), chain.Stream.Compare) {
		last, date, isAgreed := endByNotice(words[life], now)
		if !isAgreed {
			last, date, isAgreed = endByRefusal(words[life])
		}
		if !isAgreed {
			plan.Waiting = append(plan.Waiting, life)
			continue
		}
		plan.Orders = append(plan.Orders, trust.Retirement{
			Host:       life.Host,
			Life:       life.Life,
			Enrollment: last.Enrollment,
			Epoch:      last.Epoch,
			Checkpoint: last.Checkpoint,
			Date:       date,
		})
	}
	return plan
}

func lastOf(notice *trust.Retirement) Last {
	return Last{Enrollment: notice.Enrollment, Epoch: notice.Epoch, Checkpoint: notice.Checkpoint}
}

// endByNotice confirms a notice that four servers hold. One of them is honest, and has checked
// its signature and its date. A repeated notice has a later date, so the fourth earliest counts.
func endByNotice(words []word, now time.Time) (last Last, date time.Time, isAgreed bool) {
	for _, candidate := range words {
		if candidate.Notice == nil {
			continue
		}
		last = lastOf(candidate.Notice)
		var dates []time.Time
		for _, w := range words {
			if w.Notice != nil && lastOf(w.Notice) == last {
				dates = append(dates, w.Notice.Date)
			}
		}
		if len(dates) < disperse.Needed {
			continue
		}
		slices.SortFunc(dates, time.Time.Compare)
		date = dates[disperse.Needed-1]

		due := date.Add(trust.NoticePeriod)
		silent := 0
		for _, w := range words {
			if w.Epoch <= last.Epoch && !w.clock.Before(due) {
				silent++
			}
		}
		if silent >= disperse.Quorum && !now.Before(due) {
			return last, date, true
		}
	}
	return Last{}, time.Time{}, false
}

// endByRefusal ends a life that seven servers refuse, at a checkpoint that four name and none of
// the seven has passed. The date is one by which seven refused it, so nothing was saved after that.
func endByRefusal(words []word) (last Last, date time.Time, isAgreed bool) {
	for _, candidate := range words {
		if candidate.Epoch <= last.Epoch {
			continue
		}
		naming := 0
		var clocks []time.Time
		for _, w := range words {
			if w.Last == candidate.Last {
				naming++
			}
			if w.IsRefused && w.Epoch <= candidate.Epoch {
				clocks = append(clocks, w.clock)
			}
		}
		if naming >= disperse.Needed && len(clocks) >= disperse.Quorum {
			slices.SortFunc(clocks, time.Time.Compare)
			last, date, isAgreed = candidate.Last, clocks[disperse.Quorum-1], true
		}
	}
	return last, date, isAgreed
}
