package operate

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func answersOf(states string) (answers []answer) {
	for _, state := range states {
		answers = append(answers, map[rune]answer{
			'r': {Status: wire.Status{State: chain.Ready}},
			'c': {Status: wire.Status{State: chain.CatchingUp, BehindEntries: 1001, TimeToGo: 100100 * time.Millisecond}},
			'u': {Status: wire.Status{State: chain.Ready, Unsettled: 1}},
			'b': {Status: wire.Status{State: chain.Ready, BehindEntries: 1}},
			's': {Status: wire.Status{State: chain.Starting}},
			'f': {Status: wire.Status{State: chain.Ready, DiskFull: true}},
			'w': {Status: wire.Status{State: chain.Ready}, voting: wire.Voting{Waits: true, Hears: disperse.Everyone}},
			'e': {Status: wire.Status{State: chain.Ready}, voting: wire.Voting{Waits: true, Hears: 0b11111}},
			'h': {Status: wire.Status{State: chain.Ready}, voting: wire.Voting{LivesOffering: 6, LivesHeldBack: 4}},
			'l': {Status: wire.Status{State: chain.Ready}, voting: wire.Voting{LivesOffering: 6, LivesHeldBack: 3}},
			'o': {Status: wire.Status{State: chain.Ready}}, // it does not know of the switch
			'-': {err: errors.New("down")},
			'd': {err: &wire.Error{Code: wire.CodeDenied, Text: "revoked"}},
		}[state])
		if voting := &answers[len(answers)-1].voting; !voting.Waits {
			voting.Waits, voting.Hears = state != 'o', disperse.Everyone
		}
	}
	return answers
}

func TestMargins(t *testing.T) {
	cluster := fixture.New().Cluster
	for states, want := range map[string]margin{
		"rrrrrrrrrr": {3, 3, 3}, "rrrrrrr---": {0, 0, 3}, "rrrrrrrccc": {3, 0, 0}, "rrrrrrsf-d": {-1, -1, 3}, "rrrccccccc": {3, -4, -4},
		"rrrrrrrrub": {3, 1, 3},
		"wwwwwwwwww": {3, 3, 3}, "wwwwwweeee": {-1, 3, 3}, "llllllhhhh": {-1, 3, 3}, "oooooooooo": {-7, 3, 3},
		"wwwwwwwooo": {0, 3, 3}, "wwwwwwoooo": {-1, 3, 3}, "wwwooooooo": {-4, 3, 3},
	} {
		if got := summarize(trust.Known{Own: cluster}, answersOf(states), 0).Margin; got != want {
			t.Errorf("%s: margin %+v, want %+v", states, got, want)
		}
	}
}

// A server on another branch may refuse a life that the others admit.
func TestTheMarginOfWritesCountsTheServersOfOneBranch(t *testing.T) {
	world := fixture.New()
	branch := func(retention uint32) *trust.Cluster {
		next := world.Cluster.Successor()
		next.RetentionDays = retention
		if err := next.Sign(world.Authority); err != nil {
			t.Fatal(err)
		}
		return next
	}
	ours, theirs := branch(100), branch(200)
	digests := map[rune]trust.Digest{'o': ours.Digest(), 't': theirs.Digest(), 'b': world.Cluster.Digest()}
	for files, want := range map[string]int{"tttooooooo": -1, "oottttttto": 0, "tbbooooooo": 1, "tttttttttt": 2} {
		answers := answersOf("rrrrrrrrr-")
		for i, file := range files {
			answers[i].ClusterDigest = digests[file]
		}
		if got := summarize(trust.Known{Own: ours, Others: []*trust.Cluster{theirs}}, answers, 0).Margin.Writes; got != want {
			t.Errorf("%s, of which the last is down: a margin of %d, want %d", files, got, want)
		}
	}
}

// The server has tried and failed to get a saved batch, or does not hear one of its holders.
func TestAServerThatMayLackSavedEntriesIsNotShownAsBehindInNothing(t *testing.T) {
	servers := summarize(trust.Known{Own: fixture.New().Cluster}, answersOf("urrrrrrrrr"), 0).Servers
	if s := servers[0]; s.BehindEntries == 0 || s.SecondsToGo != nil {
		t.Errorf("an unsettled server is shown as %+v", s)
	}
	if s := servers[1]; s.BehindEntries != 0 || s.SecondsToGo == nil {
		t.Errorf("a level server is shown as %+v", s)
	}
}

func TestThreeLiarsCannotEndTheSurvey(t *testing.T) {
	if err := deniedByFour(answersOf("dddrrrrrrr")); err != nil {
		t.Error(err)
	}
	if deniedByFour(answersOf("dddd------")) == nil {
		t.Error("four denials were not believed")
	}
}

func TestTableWithstandsALiar(t *testing.T) {
	answers := answersOf("crrrrrrrrr")
	answers[1].Status = wire.Status{State: chain.CatchingUp, BehindEntries: math.MaxUint64, TimeToGo: math.MaxInt64, DiskFree: math.MaxUint64}
	answers[2].err = errors.New("\x1b[2J\n3\tsite\tready")
	var table strings.Builder
	if err := summarize(trust.Known{Own: fixture.NewWith(true).Cluster}, answers, 0).writeTable(&table); err != nil {
		t.Fatal(err)
	}
	if got := table.String(); !strings.Contains(got, " 1m41s ") || strings.Contains(got, "\x1b") || strings.Contains(got, " -") || strings.Count(got, "\n") != 15 {
		t.Errorf("the table is:\n%s", got)
	}
}

func TestTheTableSaysWhatIsLeftOfTheUpgrade(t *testing.T) {
	tableOf := func(agreement bool, states string) string {
		var table strings.Builder
		if err := summarize(trust.Known{Own: fixture.NewWith(agreement).Cluster}, answersOf(states), 0).writeTable(&table); err != nil {
			t.Fatal(err)
		}
		return table.String()
	}
	if got := tableOf(false, "oooooooooo"); !strings.Contains(got, "take no writes") || !strings.Contains(got, "run 'shardwitness switch-to-agreement'") {
		t.Errorf("before the switch, the table is:\n%s", got)
	}
	if got := tableOf(true, "wwwwwwwwwe"); strings.Contains(got, "IS DUE") || strings.Count(got, "hears the echoes of 5 peers") != 1 {
		t.Errorf("after the switch, the table is:\n%s", got)
	}
}

func TestTheTableSaysHowOldEachClaimIs(t *testing.T) {
	answers := answersOf("wwwwwwwwww")
	answers[4].ComparedAgo = 28500 * time.Millisecond
	var table strings.Builder
	if err := summarize(trust.Known{Own: fixture.NewWith(true).Cluster}, answers, 0).writeTable(&table); err != nil {
		t.Fatal(err)
	}
	if row := strings.Split(table.String(), "\n")[5]; !strings.Contains(row, " 29s ago ") {
		t.Errorf("the row of a server that compared itself 28.5 s ago is %q", row)
	}
}
