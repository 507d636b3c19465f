package operate

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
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

func TestNoServerIsReadyOnAComparisonOfAlmostAMinuteAgo(t *testing.T) {
	answers := healthyAnswers()
	answers[0].ComparedAgo = 58 * time.Second
	shown := summarize(trust.Known{Own: fixture.New().Cluster}, answers, 0).Servers[0]
	knownbug.Expect(t, "a comparison counts for a minute, and not for half of one", func(t testing.TB) {
		if shown.State == "ready" {
			t.Errorf("the table has %+v", shown)
		}
	})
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
