package catchup

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// threadTime returns the processor time of the calling thread. Unlike the time of day,
// it does not depend on what else the machine has to do.
func threadTime(t *testing.T) time.Duration {
	var used unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used); err != nil {
		t.Fatal(err)
	}
	return time.Duration(used.Nano())
}

// A server is refilling a fleet of 40,000 hosts. Three liars each list 128 stretches for as many of
// those hosts as a follower has room for. The tracker's owner takes a step of two seconds for a pause,
// and begins a new round, in which it reads the same lists. So liars must not make a step much longer.
func TestThreeLiarsCannotMakeAStepAsLongAsAPause(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	const hosts = 40_000
	const room = 1<<16 + 2*hosts // as in package repair
	own := &Holdings{Keepable: chain.Everything}
	stream := func(i int) chain.Stream { return chain.Stream{Host: fmt.Sprint("web-", i), Life: 1} }
	honestList := func(int) map[chain.Stream]*Claim {
		claims := map[chain.Stream]*Claim{}
		whole := []chain.Stretch{{Epochs: chain.Range{First: 1, Last: 100_000}, Whole: true, Tip: chain.Hash{1}, FirstSeq: 1, NextSeq: 1000}}
		for i := range hosts {
			claims[stream(i)] = own.Claim(whole)
		}
		return claims
	}
	splinteredList := func(liar int) map[chain.Stream]*Claim {
		var splinters []chain.Stretch
		for i := range uint32(chain.MaxStretches) {
			splinters = append(splinters, chain.Stretch{Epochs: chain.Only(10*i + 2*uint32(liar) + 1), Tip: chain.Hash{2}})
		}
		claims := map[chain.Stream]*Claim{}
		for left := room; left > 0; {
			claim := own.Claim(splinters)
			claims[stream(len(claims))] = claim
			left -= len(claim.Stretches)
		}
		return claims
	}
	longestStep := func(listOfFirstThree func(int) map[chain.Stream]*Claim) (longest time.Duration) {
		tracker := NewTracker(9)
		for peer := range 7 {
			list := honestList
			if peer < 3 {
				list = listOfFirstThree
			}
			event := ListRead{Round: tracker.Round(), Peer: peer, Claims: list(peer)}
			began := threadTime(t)
			tracker.Step(event, 0)
			tracker.View()
			longest = max(longest, threadTime(t)-began)
		}
		return longest
	}

	usual, withLiars := longestStep(honestList), longestStep(splinteredList)
	t.Logf("the longest step takes %v, and %v with liars", usual, withLiars)
	if withLiars > 5*usual {
		t.Error("liars make a step more than five times as long")
	}
}

// One liar says that a host has got to the last epoch there is. Once all nine have been heard, eight
// say otherwise, and a saved batch would have four holders.
func TestOneLiarCannotPutAllLaterEpochsInDoubt(t *testing.T) {
	own := &Holdings{Keepable: chain.Everything}
	stream := chain.Stream{Host: "web-1", Life: 1}
	tracker := NewTracker(9)
	for peer := range 9 {
		listed := chain.Stretch{Epochs: chain.Range{First: 1, Last: 10}, Whole: true, Index: 5, Tip: chain.Hash{1}, FirstSeq: 1, NextSeq: 1000}
		if peer == 0 {
			listed.Epochs.Last = 1 << 27
		}
		tracker.Step(ListRead{Round: tracker.Round(), Peer: peer, Claims: map[chain.Stream]*Claim{stream: own.Claim([]chain.Stretch{listed})}}, 0)
	}
	if tracker.mayLack(stream, 11) {
		t.Error("an epoch beyond all that eight peers hold is in doubt")
	}
}

// Four honest peers hold a saved batch. The five others claim less, and any three may be unheard.
func TestLowClaimsNeverTakeASavedBatchOutOfTheFrontier(t *testing.T) {
	holders := peers(0, 3)
	saved := chainOf(1, 5)
	saved.Index, saved.NextSeq = 7, 1000
	for heard := range peers(0, 8) + 1 {
		if heard.Len() < Witnesses {
			continue
		}
		b := newBench(t)
		b.listAt(heard&^holders, 0, chainOf(1, 2))
		b.listAt(heard&holders, 0, saved)
		if !b.mayLack(web, 5) {
			t.Fatalf("with heard %09b, its epoch is not in doubt", heard)
		}
	}
}

// Four honest peers hold a saved batch, and three liars claim less. One of the four has met a rival
// in that epoch and has had no time to read it again, so its list does not say how far the epoch goes.
func TestAVagueListDoesNotTakeASavedBatchOutOfTheFrontier(t *testing.T) {
	const epoch, last = 5, 7
	var held chain.Holdings
	span := chain.Span{Checkpoint: chain.Hash{1}, Indexes: chain.Range{Last: last - 2}, Tip: chain.Hash{2}, NextSeq: 50}
	held.Add(epoch, &span)
	vague := held.Clone()
	vague.Add(epoch, &chain.Span{Checkpoint: span.Checkpoint, Indexes: chain.Only(last - 2), Tip: chain.Hash{3}})
	rest := chain.Span{Checkpoint: span.Checkpoint, Indexes: chain.Range{First: last - 1, Last: last}, Prev: span.Tip, Tip: chain.Hash{4}, FirstSeq: 50, NextSeq: 70}
	held.Add(epoch, &rest)
	vague.Add(epoch, &rest)

	b := newBench(t)
	b.listAt(peers(0, 2), 0, held.Stretches()...)
	b.listAt(peers(3, 3), 0, vague.Stretches()...)
	b.listAt(peers(4, 6), 0, chainOf(1, 2))
	b.listAt(peers(7, 8), 0)
	if !b.mayLack(web, epoch) {
		t.Errorf("the saved batch is not missed, when one of its holders lists %+v", vague.Stretches())
	}
}
