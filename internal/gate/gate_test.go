package gate

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// With a sync.Mutex in place of the lock, the bubble's clock would never move.
func TestCallersGoInOrderWhileTheHolderSleeps(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var lock Lock
		var callers sync.WaitGroup
		var order []int
		for caller := range 5 {
			callers.Go(func() {
				lock.Lock()
				defer lock.Unlock()
				time.Sleep(time.Second)
				order = append(order, caller)
			})
			synctest.Wait()
		}
		callers.Wait()
		if !slices.Equal(order, []int{0, 1, 2, 3, 4}) {
			t.Errorf("the callers went in the order %v", order)
		}
	})
}

func TestOneCallerAtATime(t *testing.T) {
	t.Parallel()
	const callers, turns = 8, 5000
	var lock Lock
	var all sync.WaitGroup
	count := 0
	for range callers {
		all.Go(func() {
			for range turns {
				lock.Lock()
				count++
				lock.Unlock()
			}
		})
	}
	all.Wait()
	if count != callers*turns {
		t.Errorf("counted %d turns, want %d", count, callers*turns)
	}
}

func TestAWriterWaitsForEarlierReadersAndHoldsUpLaterOnes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var lock RWLock
		var callers sync.WaitGroup
		began := time.Now()
		call := func(enter, leave func(), want time.Duration) {
			callers.Go(func() {
				enter()
				defer leave()
				if waited := time.Since(began); waited != want {
					t.Errorf("a caller waited %v, want %v", waited, want)
				}
				time.Sleep(time.Second)
			})
			synctest.Wait()
		}
		call(lock.RLock, lock.RUnlock, 0)
		call(lock.RLock, lock.RUnlock, 0)
		call(lock.Lock, lock.Unlock, time.Second)
		call(lock.RLock, lock.RUnlock, 2*time.Second)
		callers.Wait()
	})
}

func TestTryLockTakesOnlyAFreeLock(t *testing.T) {
	t.Parallel()
	var lock Lock
	if !lock.TryLock() || lock.TryLock() {
		t.Fatal("the first try must succeed, and the second fail")
	}
	lock.Unlock()
	lock.Lock()
	if lock.TryLock() {
		t.Error("a try succeeds while the lock is held")
	}
}
