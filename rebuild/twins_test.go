package rebuild

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// Each limit of unmarked epochs has a twin: a history in which the servers show the same records, but
// the host and the thief have changed places. These tests demand the same true answer for both.

// A contest has two copies of one host go on after entry 6, and rebuilds what the servers show.
type contest func(before, a, b *script) *outcome

// twinOf plays a contest with a as the host, and with b as the host. It returns the second outcome.
func twinOf(t *testing.T, end chain.End, play contest) *outcome {
	t.Helper()
	world := unmarkedHost(t).World
	copies := func() (before, own, thief *script) {
		before = newScript(world, "web-1").dated(end)
		own, thief = before.thief(), before.thief()
		own.says = before.says
		return before, own, thief
	}
	first := play(copies())
	before, own, thief := copies()
	twin := play(before, thief, own)
	if first.String() != twin.String() {
		t.Errorf("the histories can be told apart:\n%v\n%v", first, twin)
	}
	return twin
}

// Promise 4. The epoch that is shown is the host's, and the four servers that are away have a thief's.
func TestTheTwinOfARivalWhoseHoldersAreAllAway(t *testing.T) {
	twinOf(t, chain.Turn, func(before, hidden, served *script) *outcome {
		onFourServers(hidden.dated(chain.Stop).epochs...)
		shown := before.with(hidden).with(served.dated(chain.Stop))
		shown.silent = 0b1111
		return shown.run(t, chain.Whole, nil)
	}).is(t, "incomplete; valid; unavailable 1-12; unavailable 13; 12 apart")
}

// Promise 2. The batch is the host's, and the checkpoint that is awaited is a thief's.
func TestTheTwinOfAnAwaitedEpochAfterACrash(t *testing.T) {
	twinOf(t, chain.More, func(before, restarted, running *script) *outcome {
		onFourServers(restarted.dated(chain.Stop).epochs...)
		shown := before.with(restarted).with(running.batch(6, chain.Stop))
		shown.silent = 0b1
		return shown.run(t, numbers(7, 9), nil)
	}).is(t, "incomplete; valid 7-9; rejected-share 7; unavailable 7")
}

// Promise 17. The long batch is the host's, and the later epochs are a thief's.
func TestTheTwinOfALongRival(t *testing.T) {
	twinOf(t, chain.More, func(before, restarted, running *script) *outcome {
		restarted.dated(chain.Turn).dated(chain.Turn).dated(chain.Stop)
		return before.with(restarted).with(running.batch(100, chain.More)).run(t, chain.Whole, nil)
	}).is(t, "damaged; valid 1-6; fork 7-106; open-end 107; 118 apart")
}

// Promises 17 and 25. The file is the host's, its batch is lost, and the next epoch is a thief's.
func TestTheTwinOfAThiefsReceiptsFile(t *testing.T) {
	twinOf(t, chain.More, func(before, restarted, running *script) *outcome {
		file := running.batch(2, chain.More).lastSaved()
		return before.with(restarted.dated(chain.Stop)).run(t, chain.Whole, file)
	}).is(t, "damaged; valid 1-6; fork 7-12; open-end 13; 6 apart")
}

// Here the first history is the honest one. In its twin the last batch that is kept is a thief's, and the host's rival of it is purged.
func TestTheTwinOfAnEpochBeforeAPurge(t *testing.T) {
	twinOf(t, chain.More, func(before, running, restarted *script) *outcome {
		shown := before.with(running.batch(3, chain.Turn).dated(chain.Stop)).with(restarted.dated(chain.Stop))
		return shown.without(at(2, 0)).purgedFrom(t, 2).run(t, numbers(7, 9), nil)
	}).is(t, "damaged; valid; purged 7-9; purged 10; 3 apart")
}
