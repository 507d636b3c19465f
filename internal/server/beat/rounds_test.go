package beat

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachMemberHasOneTurnInABeatUntilItLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var length time.Duration
		rounds := NewRounds(2, func() time.Duration { return length }, func() {})
		for _, length = range []time.Duration{Short, Long} { // they begin again after the last has left
			var members sync.WaitGroup
			for n := range 40 {
				members.Go(func() {
					var turns []time.Time
					rounds.Join(func() bool {
						turns = append(turns, time.Now())
						return len(turns) <= n
					})
					if len(turns) != n+1 || turns[n].Sub(turns[0]) != time.Duration(n)*length {
						t.Errorf("member %d had its turns at %v", n, turns)
					}
					if Wait(turns[0], 0, length) != length/2 {
						t.Errorf("a round began at %v", turns[0])
					}
				})
			}
			members.Wait()
			time.Sleep(time.Second)
		}
	})
}

// A relay can make its own turn last, by running into debt.
func TestSlowMembersKeepNobodyWaitingForMoreThanTwoBeats(t *testing.T) {
	for _, slowTurn := range []time.Duration{Short / 3, Short - 1, Short + 1, 3 * Short, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			rounds := NewRounds(2, func() time.Duration { return Short }, func() {})
			end := time.Now().Add(3 * time.Second)
			var members sync.WaitGroup
			for n := range 40 {
				members.Go(func() {
					lastEnded := time.Now()
					rounds.Join(func() bool {
						if waited := time.Since(lastEnded); waited > 2*Short {
							t.Errorf("beside turns of %v, member %d has waited for %v", slowTurn, n, waited)
							return false
						}
						if n%4 != 0 {
							time.Sleep(slowTurn)
						}
						lastEnded = time.Now()
						return lastEnded.Before(end)
					})
				})
			}
			members.Wait()
			time.Sleep(time.Second)
		})
	}
}

func TestRoundsAreWorthJoiningOnlyWhileMuchArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rounds := NewRounds(2, func() time.Duration { return Short }, func() {})
		for _, inBeat := range []int{1, 4 * manyArrivals, manyArrivals / 2, 2 * manyArrivals} {
			var isBusy bool
			for range 3 * countedBeats * inBeat {
				time.Sleep(Short / time.Duration(inBeat))
				isBusy = rounds.NoteArrival()
			}
			if isBusy != (inBeat >= manyArrivals) {
				t.Errorf("with %d arrivals in a beat, busy is %v", inBeat, isBusy)
			}
		}
		time.Sleep(time.Second)
		if rounds.NoteArrival() {
			t.Error("the first arrival after a silence would wait for a round")
		}
	})
}

func TestARoundEndsWhenItsLastTurnDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ends := make(chan time.Time, 2)
		rounds := NewRounds(2, func() time.Duration { return Long }, func() { ends <- time.Now() })
		began := time.Now().Add(Long / 2)
		for _, turn := range []time.Duration{time.Millisecond, 3 * time.Millisecond} {
			go rounds.Join(func() bool {
				time.Sleep(turn)
				return false
			})
		}
		if took := (<-ends).Sub(began); took != 3*time.Millisecond {
			t.Errorf("the round has ended after %v", took)
		}
		time.Sleep(time.Second)
	})
}
