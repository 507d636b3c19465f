package play

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestWhatAReadyServerOwes(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	cases := []struct {
		name           string
		past           past
		owed, judgedAt int64 // at second 100
	}{
		{"it has just started", past{started: at(99), lifted: at(99)}, 99, 99},
		{"it has just been woken", past{started: at(1), lifted: at(99)}, 90, 1},
		{"it was woken long ago", past{started: at(1), lifted: at(50)}, 50, 1},
		{"it was damaged while it ran", past{started: at(1), damaged: at(88), lifted: at(88)}, 88, 98},
		{"it was damaged while it was stopped", past{damaged: at(98), started: at(99), lifted: at(99)}, 99, 99},
	}
	for _, c := range cases {
		owed, judgedAt := c.past.owed(at(100)).Unix(), c.past.mayNotKnowUntil().Unix()
		if owed != c.owed || judgedAt != c.judgedAt {
			t.Errorf("%s: it owes the saves before %d, and is judged from %d on; want %d and %d", c.name, owed, judgedAt, c.owed, c.judgedAt)
		}
	}
}

// The server has missed some saves 5 s after its last lists, and the load has ended 10 s after those.
func TestALargeFleetsServersAreJudgedOnlyOnceTheyHaveComparedAnew(t *testing.T) {
	statusAfter := func(sinceLoad time.Duration) wire.Status {
		const nextLists = 20 * time.Second
		status := wire.Status{State: chain.Ready, ComparedAgo: sinceLoad - nextLists}
		switch {
		case sinceLoad < nextLists:
			status.ComparedAgo = sinceLoad + 10*time.Second
		case sinceLoad < 25*time.Second:
			status.BehindEntries, status.Unsettled = 2549, 2549
		case sinceLoad < 30*time.Second:
			status.Unrepaired, status.Unsettled = 1, 1
		}
		return status
	}
	for f, want := range map[fleet]time.Duration{
		{hosts: 40_000}:                   30 * time.Second,
		{hosts: 40_000, hasThieves: true}: 25 * time.Second,
		{hosts: 2000}:                     0,
	} {
		synctest.Test(t, func(t *testing.T) {
			loadEnded := time.Now()
			askStatus := func() (wire.Status, error) { return statusAfter(time.Since(loadEnded)), nil }
			err := f.awaitComparison(t.Context(), loadEnded, askStatus)
			if waited := time.Since(loadEnded); waited != want || err != nil {
				t.Errorf("%+v: the lab has waited %v, want %v: %v", f, waited, want, err)
			}
		})
	}
}

func TestAServerIsHeldToTheAgeThatItGivesForItsComparison(t *testing.T) {
	askedAt := time.Unix(100, 0)
	status := wire.Status{State: chain.Ready, ComparedAgo: 2 * time.Second}
	if until := vouchedUntil(&status, askedAt); until.Unix() != 98 {
		t.Errorf("a settled server vouches until %v", until)
	}
	status.Unsettled = 1
	if until := vouchedUntil(&status, askedAt); !until.IsZero() {
		t.Errorf("an unsettled server vouches until %v", until)
	}
}
