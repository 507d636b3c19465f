package expiry_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func onDay(n int) time.Time { return time.Date(2027, 1, n, 0, 0, 0, 0, time.UTC) }

func cutAt(epoch uint32, date time.Time) trust.Cut {
	return trust.Cut{Host: "web-1", Life: 1, Enrollment: trust.Digest{1}, Date: date, Epoch: epoch, Checkpoint: [32]byte{byte(epoch)}, FirstSeq: uint64(epoch)}
}

func seenAt(epoch uint32, taken time.Time) *expiry.Sighting {
	return &expiry.Sighting{Taken: taken, Cuts: []trust.Cut{cutAt(epoch, taken)}}
}

func TestACutGoesNoFurtherThanASightingThatIsOldEnough(t *testing.T) {
	weekly := []*expiry.Sighting{seenAt(10, onDay(1)), seenAt(20, onDay(8)), seenAt(30, onDay(15))}
	weekly = slices.Clip(weekly)
	ofATwin := seenAt(20, onDay(1))
	ofATwin.Cuts[0].Enrollment = trust.Digest{2}
	hold := func(since, until time.Time) []trust.Hold {
		return []trust.Hold{{Name: "case", Hosts: "WEB-*", Since: since, Until: until}}
	}
	empty := func(day int) *expiry.Sighting { return &expiry.Sighting{Taken: onDay(day)} }
	var open time.Time

	for name, c := range map[string]struct {
		sightings      []*expiry.Sighting
		holds          []trust.Hold
		proposed, want uint32
	}{
		"the newest that is old enough":       {weekly, nil, 40, 20},
		"the servers' cut, if that is lower":  {weekly, nil, 15, 15},
		"not a whole life that is seen later": {append(weekly, seenAt(trust.WholeLife, onDay(22))), nil, trust.WholeLife, 20},
		"a whole life that was seen in time":  {append(weekly, seenAt(trust.WholeLife, onDay(9))), nil, trust.WholeLife, trust.WholeLife},
		"none is old enough":                  {weekly[2:], nil, 40, 0},
		"another enrollment's":                {[]*expiry.Sighting{ofATwin}, nil, 40, 0},
		"the first of an older cluster":       {[]*expiry.Sighting{seenAt(35, expiry.Undated), seenAt(50, onDay(15))}, nil, 40, 35},
		"the last before a hold":              {weekly, hold(onDay(5), open), 40, 10},
		"the last before a hold with an end":  {weekly, hold(onDay(5), onDay(6)), 40, 10},
		"none under a hold without a start":   {append(weekly, seenAt(5, expiry.Undated)), hold(open, open), 40, 0},
		"a life that may begin within a hold": {append(weekly[1:], empty(1)), hold(onDay(2), onDay(6)), 40, 0},
		"a life that begins after a hold":     {append(weekly[1:], empty(1), empty(7)), hold(onDay(2), onDay(6)), 40, 20},
		"a hold that ended before any":        {weekly[1:], hold(onDay(2), onDay(6)), 40, 20},
	} {
		date := onDay(14)
		plan := &expiry.Plan{Cluster: &trust.Cluster{Holds: c.holds}, Date: date, Cuts: []trust.Cut{cutAt(c.proposed, date)}}
		err := plan.LimitTo(func(yield func(*expiry.Sighting, error) bool) {
			for _, s := range c.sightings {
				yield(s, nil)
			}
		})
		var want []trust.Cut
		if c.want > 0 {
			want = append(want, cutAt(c.want, date))
		}
		if len(c.holds) > 0 && c.holds[0].Since.Equal(onDay(5)) {
			want[0].Date = onDay(5).Add(-time.Second) // that hold has stopped the cut
		}
		if err != nil || !slices.Equal(plan.Cuts, want) || len(plan.Unsighted) != 1-len(want) {
			t.Errorf("%s: the cuts are %+v, and %v are unsighted (%v)", name, plan.Cuts, plan.Unsighted, err)
		}
	}
}

// Servers sign for a sighting whatever is young or on hold.
func TestAnswersForASightingNeverMakeACut(t *testing.T) {
	w := fixture.New()
	answers := answersOf(w, 10, consentAt(5))
	answers.Date = expiry.SightingDate
	for i := range answers.Signed {
		answers.Signed[i].Date = expiry.SightingDate
		answers.Signed[i].Sign(w.Cluster.ID(), w.Servers[i].Link())
	}
	if seen := expiry.NewSighting(w.Cluster, answers, onDay(1)); len(seen.Cuts) != 1 {
		t.Fatalf("the sighting has %+v", seen.Cuts)
	}
	if _, err := expiry.NewPlan(w.Cluster, answers, onDay(1).AddDate(1000, 0, 0)); err == nil {
		t.Error("they make a plan, a thousand years later")
	}
	answers.Date = onDay(1)
	plan, err := expiry.NewPlan(w.Cluster, answers, onDay(1).AddDate(1, 0, 0))
	if err != nil || len(plan.Cuts) > 0 {
		t.Errorf("under another date they give %+v (%v)", plan, err)
	}
}

func TestNoChangeOfASightingsFilePasses(t *testing.T) {
	seen := seenAt(10, onDay(1))
	file := seen.Marshal()
	read, err := expiry.ParseSighting(file)
	if err != nil || !read.Taken.Equal(seen.Taken) || !slices.Equal(read.Cuts, seen.Cuts) {
		t.Fatalf("it comes back as %+v (%v)", read, err)
	}
	for i := range file {
		changed := slices.Clone(file)
		changed[i] ^= 1
		for _, damaged := range [][]byte{changed, file[:i]} {
			if _, err := expiry.ParseSighting(damaged); err == nil {
				t.Fatalf("damage at byte %d passes", i)
			}
		}
	}
}

func TestASightingRaisesACutOnlyIfAllClocksCallItOld(t *testing.T) {
	old, young := date.Add(-time.Hour), date.Add(time.Hour)
	type history struct {
		taken              time.Time
		earlyClocks, fresh int // the servers that date the sighting as old, and those that answer today
		holds              []trust.Hold
		isGone             bool
	}
	for name, c := range map[string]struct {
		history
		isCut bool
	}{
		"seven then and seven now":           {history{taken: old, earlyClocks: 7, fresh: 7}, true},
		"the authority's clock was behind":   {history{taken: old, earlyClocks: 6, fresh: 10}, false},
		"the authority's clock is ahead":     {history{taken: old, earlyClocks: 10, fresh: 6}, false},
		"the servers' clocks were behind":    {history{taken: young, earlyClocks: 10, fresh: 10}, false},
		"the authority did not date it":      {history{taken: expiry.Undated, earlyClocks: 10, fresh: 10}, false},
		"a hold names the host":              {history{taken: old, earlyClocks: 10, fresh: 10, holds: []trust.Hold{{Name: "case", Hosts: "WEB*"}}}, false},
		"nothing of the life is left to cut": {history{taken: old, earlyClocks: 10, fresh: 10, isGone: true}, false},
	} {
		w := fixture.New()
		w.Cluster.Holds = c.holds
		if err := w.Cluster.Sign(w.Authority); err != nil {
			t.Fatal(err)
		}
		sighted := answersOf(w, 10, consentAt(5))
		for i := range sighted.Signed {
			answer := &sighted.Signed[i]
			answer.Date, answer.Clock = expiry.SightingDate, young
			if i < c.earlyClocks {
				answer.Clock = old
			}
			answer.Sign(w.Cluster.ID(), w.Servers[i].Link())
		}
		then := expiry.NewSighting(w.Cluster, sighted, c.taken)
		today := then
		if c.isGone {
			today = &expiry.Sighting{}
		}
		plan := planOf(t, w, answersOf(w, c.fresh))
		err := plan.RaiseTo(func(yield func(*expiry.Sighting, error) bool) { yield(then, nil) }, today)
		var want []trust.Cut
		if c.isCut {
			want = planOf(t, w, answersOf(w, 7, consentAt(5))).Cuts
		}
		if err != nil || !slices.Equal(plan.Cuts, want) {
			t.Errorf("%s: the cuts are %+v (%v)", name, plan.Cuts, err)
		}
	}
}
