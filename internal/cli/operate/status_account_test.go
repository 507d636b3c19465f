package operate

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func healthyAnswers() []answer {
	answers := answersOf("wwwwwwwwww")
	for i := range answers {
		answers[i].account = &wire.Account{LevelAgo: time.Second}
	}
	return answers
}

func TestTheTableTheMarginAndReadyzAgree(t *testing.T) {
	known := trust.Known{Own: fixture.New().Cluster}
	for _, c := range []struct {
		name    string
		change  func(*answer)
		state   chain.State
		isReady bool
	}{
		{"healthy", func(*answer) {}, chain.Ready, true},
		{"not refilled", func(a *answer) { a.Unsettled, a.account.LevelAgo = 1, wire.Never }, chain.Ready, false},
		{"not searched for holes", func(a *answer) { a.account.LevelAgo = wire.Never }, chain.Ready, false},
		{"fails to fetch", func(a *answer) { a.Unsettled, a.Unrepaired = 1, 1 }, chain.Ready, false},
		{"lacks lost entries", func(a *answer) { a.account.Lost = 1 }, chain.Ready, false},
		{"awaits files", func(a *answer) { a.Unsettled, a.account.AwaitsFiles = 1, true }, chain.CatchingUp, false},
		{"has an old comparison", func(a *answer) { a.ComparedAgo = 61 * time.Second }, chain.CatchingUp, false},
	} {
		answers := healthyAnswers()
		c.change(&answers[0])
		status := summarize(known, answers, 0)
		shown := status.Servers[0]
		looksWhole := shown.State == "ready" && shown.BehindEntries == 0
		readyz := answers[0].checkReady()
		if shown.State != c.state.String() || looksWhole != c.isReady || status.allReady() != c.isReady || (readyz == nil) != c.isReady {
			t.Errorf("%s: /readyz says %v, the margin is %+v, and the table has %+v", c.name, readyz, status.Margin, shown)
		}
	}
}

func TestAComparisonCountsForAMinuteAndStatusSaysHowOldItIs(t *testing.T) {
	for age, want := range map[time.Duration]string{58 * time.Second: "ready", 61 * time.Second: "catching-up"} {
		answers := healthyAnswers()
		answers[0].ComparedAgo, answers[0].account.LevelAgo = age, age
		status := summarize(trust.Known{Own: fixture.New().Cluster}, answers, 0)
		shown := status.Servers[0]
		isConfirmed := shown.Standing == confirmed
		if shown.State != want || shown.ComparedAgo != age.Seconds() || isConfirmed != (want == "ready") {
			t.Errorf("after %v the table has %+v", age, shown)
		}
		if isConfirmed && status.levelAgo != age {
			t.Errorf("the margin rests on a comparison of %v ago, and speaks of all that is %v old", age, status.levelAgo)
		}
	}
}

func TestSavedEntriesAreAtRiskOnlyIfFourServersAreKnownToLackSome(t *testing.T) {
	known := trust.Known{Own: fixture.New().Cluster}
	for _, c := range []struct {
		name   string
		change func(*answer)
		want   standing
	}{
		{"is on probation", func(a *answer) { a.IsOnProbation, a.Unsettled, a.account.LevelAgo = true, 1, wire.Never }, unconfirmed},
		{"is starting", func(a *answer) { a.State, a.account.LevelAgo = chain.Starting, wire.Never }, unconfirmed},
		{"does not answer", func(a *answer) { *a = answer{err: errors.New("down")} }, unconfirmed},
		{"fails to fetch what four claim", func(a *answer) { a.Unsettled, a.Unrepaired, a.account.LevelAgo = 1, 1, wire.Never }, unconfirmed},
		{"fetches what is a second old", func(a *answer) { a.BehindEntries, a.TimeToGo, a.Unsettled = 50, time.Second, 1 }, unconfirmed},
		{"has not read its disk since a boot", func(a *answer) { a.UnverifiedBytes = 1 << 40 }, unconfirmed},
		{"has doubts to clear", func(a *answer) { a.BehindEntries, a.account.LevelAgo = 50, wire.Never }, unconfirmed},
		{"refills", func(a *answer) { a.BehindEntries, a.TimeToGo, a.account.LevelAgo = 50, time.Hour, wire.Never }, lacking},
		{"lacks lost entries", func(a *answer) { a.account.Lost = 1 }, lacking},
		{"cannot log reads", func(a *answer) { a.account.RefusesReads = true }, unconfirmed},
		{"has lost keys", func(a *answer) { a.account.LacksKeys, a.account.LevelAgo = true, wire.Never }, lacking},
		{"cannot fetch what is a second old", func(a *answer) { a.Unsettled, a.Unrepaired, a.account.CannotFetch = 1, 1, true }, unconfirmed},
		{"cannot fetch what was saved", func(a *answer) { a.account.CannotFetch, a.account.LevelAgo = true, wire.Never }, lacking},
		{"misses files", func(a *answer) { a.account.AwaitsFiles = true }, lacking},
	} {
		for servers := 3; servers <= 4; servers++ {
			answers := healthyAnswers()
			for i := range servers {
				c.change(&answers[i])
			}
			status := summarize(known, answers, 0)
			want := margin{Writes: status.Margin.Writes, Saved: 3 - servers, SavedAtBest: 3}
			if c.want == lacking {
				want.SavedAtBest = want.Saved
			}
			if got := status.Servers[0].Standing; got != c.want || status.Margin != want {
				t.Errorf("one of %d that %s is %s, and the margin is %+v", servers, c.name, got, status.Margin)
			}
			text := status.Margin.describeSaved()
			saysAtRisk, saysUnconfirmed := strings.Contains(text, "AT RISK"), strings.Contains(text, "cannot be confirmed: wipe no disk")
			if saysAtRisk != (servers == 4 && c.want == lacking) || saysUnconfirmed != (servers == 4 && c.want == unconfirmed) {
				t.Errorf("with %d of which each %s: %s", servers, c.name, text)
			}
		}
	}
}

func TestAnUnreadDiskHoldsUpNoRestart(t *testing.T) {
	answers := healthyAnswers()
	answers[0].UnverifiedBytes = 1 << 40
	status := summarize(trust.Known{Own: fixture.New().Cluster}, answers, time.Minute)
	if err := answers[0].checkReady(); err != nil || !status.allReady() || status.Margin.Saved != 2 {
		t.Errorf("/readyz says %v, a wait succeeds: %t, and the margin is %+v", err, status.allReady(), status.Margin)
	}
}

func TestAWaitCountsAServerThatLacksOnlyWhatWasSavedSince(t *testing.T) {
	known := trust.Known{Own: fixture.New().Cluster}
	answers := healthyAnswers()
	answers[9].BehindEntries, answers[9].Unsettled = 200, 8
	answers[9].account.LevelAgo = 3 * time.Second
	for waited, want := range map[time.Duration]int{0: 2, 2 * time.Second: 2, 4 * time.Second: 3} {
		if got := summarize(known, answers, waited).Margin.Saved; got != want {
			t.Errorf("after %v the margin is %d, want %d", waited, got, want)
		}
	}
}

func TestTheMarginOfWritesAllowsForCutLinks(t *testing.T) {
	cluster := fixture.New().Cluster
	for i, site := range "aaaabbbccc" {
		cluster.Servers[i].Site = string(site)
	}
	const siteA, siteB, siteC disperse.Set = 0b1111, 0b111 << 4, 0b111 << 7
	deafen := func(answers []answer, servers, to disperse.Set) {
		for i := range servers.All() {
			answers[i].voting.Hears &^= to
		}
	}
	detour := func(answers []answer, servers, to disperse.Set) {
		for i := range servers.All() {
			answers[i].account.Detoured = to
		}
	}
	for _, c := range []struct {
		name   string
		cut    func([]answer)
		margin int
	}{
		{"no cut", func([]answer) {}, 3},
		{"two sites depend on the third", func(a []answer) { detour(a, siteA, siteB); detour(a, siteB, siteA) }, 2},
		{"two sites depend on the largest", func(a []answer) { detour(a, siteC, siteB); detour(a, siteB, siteC) }, 3},
		{"nobody can call a site", func(a []answer) { deafen(a, siteA|siteB, siteC) }, 0},
		{"a pair is cut apart", func(a []answer) { deafen(a, 0b11, 0b11) }, 2},
		{"a pair is cut apart, and three are full", func(a []answer) {
			deafen(a, 0b11, 0b11)
			a[7].DiskFull, a[8].DiskFull, a[9].DiskFull = true, true, true
		}, -1},
	} {
		answers := healthyAnswers()
		c.cut(answers)
		if got := marginOfWrites(trust.Known{Own: cluster}, answers); got != c.margin {
			t.Errorf("%s: the margin is %d, want %d", c.name, got, c.margin)
		}
	}
}
