package budget

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// takeAllPlaces begins reads until one would have to wait, and returns how many it has begun.
func takeAllPlaces(t *testing.T, c caller, kind ReadKind) (taken int) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	for ; taken < 10_000; taken++ {
		if _, err := c.BeginRead(ctx, kind, "thief"); err != nil {
			break
		}
	}
	return taken
}

func TestOneGrantTakesOnlyTheSparePlacesFromAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(Limits{OpenFiles: 20_000, Memory: MinMemory}, startClock())
		stolen, _ := admit(t, b, Investigator, 0)
		if taken := takeAllPlaces(t, stolen, LongRead); taken != maxReadsByCaller+MinMemory/memoryPerSpareRead {
			t.Errorf("the first grant has %d reads under way", taken)
		}
		for _, class := range []Class{Investigator, Peer} {
			other, _ := admit(t, b, class, 1)
			for kind := range readKinds {
				if taken := takeAllPlaces(t, other, kind); taken != maxReadsByCaller {
					t.Errorf("a caller of class %d has %d reads of kind %d under way", class, taken, kind)
				}
			}
		}
	})
}

func TestOnlyAFewOtherHostsPassOneThatHasAllPlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(Limits{OpenFiles: 20_000, Memory: MinMemory}, startClock())
		peer, _ := admit(t, b, Peer, 0)
		takeAllPlaces(t, peer, Listing)
		mayBegin := func(host string) (end func()) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			end, _ = peer.BeginRead(ctx, Listing, host)
			return end
		}
		endFirst := mayBegin("web-1")
		if endFirst == nil || mayBegin("web-1") != nil {
			t.Fatal("another host does not get exactly one place")
		}
		if mayBegin("web-2") == nil || mayBegin("web-3") != nil {
			t.Fatal("the kept places are not for exactly two hosts")
		}
		endFirst()
		if mayBegin("thief") != nil || mayBegin("web-3") == nil {
			t.Error("the place that was left has not gone to the host without one")
		}
	})
}

// R26. Each grant has places of its own, and what a read holds is not charged for.
func TestTheReadsOfManyGrantsFitIntoMemory(t *testing.T) {
	const grants, memoryOfARead = 50, 1 << 20
	reads := 0
	synctest.Test(t, func(t *testing.T) {
		b := New(Limits{OpenFiles: 20_000, Memory: MinMemory}, startClock())
		for key := range grants {
			stolen, _ := admit(t, b, Investigator, key)
			for kind := range readKinds {
				reads += takeAllPlaces(t, stolen, kind)
			}
		}
	})
	if reads*memoryOfARead > MinMemory {
		t.Errorf("%d grants have %d reads under way", grants, reads)
	}
}

// readForEver has a grant keep one read under way that never ends by itself. It calls again when it is hung up on.
func readForEver(t *testing.T, b *Budget, key int, kind ReadKind) {
	for t.Context().Err() == nil {
		c := arrive(t.Context(), b, 0)
		if _, err := c.Admit(Investigator, keyOf(key)); err != nil {
			t.Error(err)
			return
		}
		if end, err := c.BeginRead(c.ctx, kind, "thief"); err == nil {
			<-c.ctx.Done()
			end()
		}
		c.Close()
	}
}

func TestStolenGrantsLeaveAnHonestOneItsReads(t *testing.T) {
	// The most thieves outnumber the places.
	for thieves, want := range map[int]int{3: maxReadsByCaller, 10: maxReadsByCaller, 100: 1} {
		synctest.Test(t, func(t *testing.T) {
			b := New(Limits{OpenFiles: 20_000, Memory: 2 * MinMemory}, startClock())
			b.grantReads.limit = MinMemory / memoryPerGrantRead // the rest is for the thieves' connections
			for key := range thieves {
				for n := range 2 + 100/thieves {
					go readForEver(t, b, key, ReadKind(n)%readKinds)
				}
			}
			time.Sleep(time.Minute)

			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			var reading []caller
			for range want {
				honest, _ := admit(t, b, Investigator, thieves)
				if _, err := honest.BeginRead(ctx, LongRead, "web-1"); err != nil {
					t.Fatalf("beside %d thieves, read %d cannot begin: %v", thieves, len(reading)+1, err)
				}
				reading = append(reading, honest)
			}
			if want == 1 {
				return
			}
			time.Sleep(time.Minute)
			if slices.ContainsFunc(reading, caller.isEvicted) {
				t.Errorf("%d thieves have ended a read of a grant that has less than its share", thieves)
			}
		})
	}
}

func TestGrantsThatEachHaveSomeReadsWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(Limits{OpenFiles: 20_000, Memory: MinMemory}, startClock())
		for key := range 3 {
			for n := range 30 {
				go readForEver(t, b, key, ReadKind(n)%readKinds)
			}
			time.Sleep(time.Minute)
		}
		if evicted := b.Stats().Evicted; evicted > maxReadsByCaller {
			t.Errorf("three busy grants have cost each other %d connections", evicted)
		}
	})
}

// readBriefly has a grant begin a read at each full second, and end it just before the next.
func readBriefly(t *testing.T, b *Budget, key int, kind ReadKind) {
	for t.Context().Err() == nil {
		c := arrive(t.Context(), b, 0)
		if _, err := c.Admit(Investigator, keyOf(key)); err != nil {
			t.Error(err)
			return
		}
		round, cancel := context.WithTimeout(c.ctx, shortestEvictedRead*9/10)
		if end, err := c.BeginRead(round, kind, "thief"); err == nil {
			<-round.Done()
			end()
		}
		cancel()
		c.Close()
		sleep(t.Context(), shortestEvictedRead/10)
	}
}

// Two stolen grants fill the server with reads that are too young to be ended. A third has none, and asks
// for a place. The only read that is old enough is an honest one over a slow link.
func TestThievesWithBriefReadsCannotEndAnHonestGrantsOnlyRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(Limits{OpenFiles: 20_000, Memory: MinMemory}, startClock())
		honest, _ := admit(t, b, Investigator, 3)
		if _, err := honest.BeginRead(honest.ctx, LongRead, "web-1"); err != nil {
			t.Fatal(err)
		}
		b.grantReads.limit = 1 + 2*int(readKinds)*maxReadsByCaller
		for key := range 2 {
			for n := range int(readKinds) * maxReadsByCaller {
				go readBriefly(t, b, key, ReadKind(n)%readKinds)
			}
		}
		time.Sleep(shortestEvictedRead / 10)
		go readBriefly(t, b, 2, LongRead)

		time.Sleep(time.Minute)
		if honest.isEvicted() {
			t.Error("the grant with one read has lost it, while two others had twelve each")
		}
	})
}

func TestAWatcherTakesNoPlaceFromAnInvestigator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(Limits{OpenFiles: 20_000, Memory: 16 * MinMemory}, startClock())
		stolen, _ := admit(t, b, Watcher, 0)
		for kind := range readKinds {
			if taken := takeAllPlaces(t, stolen, kind); taken < maxReadsByCaller {
				t.Errorf("the watcher has only %d reads of kind %d under way", taken, kind)
			}
		}
		honest, _ := admit(t, b, Investigator, 1)
		if taken := takeAllPlaces(t, honest, LongRead); taken != maxReadsByCaller+16*MinMemory/memoryPerSpareRead {
			t.Errorf("the investigator has %d reads under way", taken)
		}
		if b.guests.greediest(connections).class != Watcher {
			t.Error("the investigator would lose a connection before the watcher")
		}
	})
}
