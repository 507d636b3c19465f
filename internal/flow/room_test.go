package flow

import (
	"math/rand/v2"
	"testing"
	"time"
)

// R26. Keys take and release at random, with and without the room moving.
func TestAKeysOwnRoomIsSafeAndTheTotalIsBounded(t *testing.T) {
	const keys = 20
	terms := Terms{Own: 10, Most: 300, Shared: 1000}
	random := rand.New(rand.NewPCG(1, 2))
	var room Room[int]
	var requests [keys][]int64
	var held [keys]int64
	var now time.Duration
	dropNewest := func(key int) int64 {
		last := len(requests[key]) - 1
		size := requests[key][last]
		requests[key] = requests[key][:last]
		held[key] -= size
		room.Release(key, size, now)
		return size
	}
	gaveWay := 0
	giveWay := func(key int) int64 {
		if held[key] <= terms.Own {
			t.Fatalf("a key that holds %d has to give way", held[key])
		}
		gaveWay++
		return dropNewest(key)
	}
	for range 50_000 {
		now += time.Duration(random.IntN(100)) * time.Millisecond
		terms.IsMoving = random.IntN(2) == 0
		key, size := random.IntN(keys), 1+random.Int64N(1<<random.IntN(9))
		if held[key] > 0 && random.IntN(3) == 0 {
			dropNewest(key)
		} else if room.Take(key, size, terms, now, giveWay) {
			requests[key] = append(requests[key], size)
			held[key] += size
		} else if held[key]+size <= terms.Own {
			t.Fatal("a key is refused its own room")
		}
		if held[key] > terms.Most || room.Used() > terms.Shared+keys*terms.Own {
			t.Fatalf("one key holds %d, and all hold %d", held[key], room.Used())
		}
	}

	for key := range keys {
		for held[key] > 0 {
			dropNewest(key)
		}
	}
	room.ForgetIdle(now + time.Hour)
	if gaveWay == 0 || room.Used() != 0 || len(room.uses)+len(room.holding) != 0 {
		t.Errorf("keys gave way %d times, and %d bytes of %d keys are left", gaveWay, room.Used(), len(room.uses))
	}
}
