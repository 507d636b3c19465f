package process

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// isTimeToCollect is for a server that has been needed for long.
func isTimeToCollect(moment time.Time, room, wholeRoom, usedInTerm int64) bool {
	plan := collections{neededSince: moment.Add(-time.Hour)}
	plan.note(moment.Add(-shortestTerm), 0, true)
	plan.note(moment, usedInTerm, true)
	return plan.isDue(moment, room, wholeRoom)
}

func TestServersCollectOneAtATimeAndSoNotInAShortOutage(t *testing.T) {
	t.Parallel()
	const wholeRoom, lasts, outage = 8 << 30, time.Minute, 25 * time.Second
	const usedInLook = wholeRoom / int64(lasts/tendEvery)
	start := time.Unix(1_800_000_000, 0)
	for outFrom := 2 * time.Minute; outFrom < 3*time.Minute; outFrom += time.Second {
		collecting := map[time.Duration]int{}
		for server := range disperse.Servers {
			plan := collections{server: server}
			var allocated, garbage int64
			for at := tendEvery; at < outFrom+outage; at += tendEvery {
				allocated += usedInLook
				garbage += usedInLook
				areLiarsSilent := at >= outFrom && (at-outFrom)%(5*time.Second) < time.Second
				plan.note(start.Add(at), allocated, areLiarsSilent)
				if garbage < wholeRoom && !plan.isDue(start.Add(at), wholeRoom-garbage, wholeRoom) {
					continue
				}
				garbage = 0
				collecting[at]++
				if collecting[at] > 1 || at >= outFrom {
					t.Fatalf("server %d collects at %v, as one of %d, and is needed from %v", server, at, collecting[at], outFrom)
				}
			}
		}
	}
}

func TestServersThatStartedApartSoonCollectTogetherAndInTime(t *testing.T) {
	t.Parallel()
	const headroom = 5 << 30
	start := time.Unix(1_800_000_000, 0)
	for _, lasts := range []time.Duration{20 * time.Second, 35 * time.Second, 55 * time.Second, 100 * time.Second} {
		usedInTerm := int64(float64(headroom) * float64(shortestTerm) / float64(lasts))
		collections := func(room int64) (moments []time.Duration) {
			for at := shortestTerm; at < 10*time.Minute; at += shortestTerm {
				room -= usedInTerm
				if at > longestTerm && room < 0 {
					t.Fatalf("room that lasts for %v is used up at %v", lasts, at)
				}
				if isTimeToCollect(start.Add(at), room, headroom, usedInTerm) {
					room = headroom
					moments = append(moments, at)
				}
			}
			return slices.DeleteFunc(moments, func(at time.Duration) bool { return at < 3*longestTerm })
		}
		first := collections(headroom)
		for _, room := range []int64{headroom / 5, headroom / 2, headroom * 4 / 5} {
			if other := collections(room); !slices.Equal(first, other) {
				t.Errorf("with room for %v, one server collects at %v and another at %v", lasts, first, other)
			}
		}
		if gap := first[1] - first[0]; gap < lasts/3 {
			t.Errorf("with room for %v, collections are only %v apart", lasts, gap)
		}
	}
}

func TestAHeapGrowsToItsFloorOrDoubles(t *testing.T) {
	t.Parallel()
	if small, large := goalFor(6<<30, 1<<30), goalFor(6<<30, 5<<30); small != 6<<30 || large != 10<<30 {
		t.Errorf("the goals are %d and %d", small, large)
	}
}

func TestOnlyAServerThatHasItsMachineToItselfMayHaveAFloor(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name                         string
		total, available, own, limit int64 // in GiB
		isShared                     bool
	}{
		{"alone, before it has its floor", 32, 30, 1, 32, false},
		{"alone, with its floor", 32, 18, 12, 32, false},
		{"one of ten", 125, 95, 3, 125, true},
		{"one of ten in a small control group", 512, 490, 2, 64, true},
		{"a kernel that says nothing", 0, 0, 0, 32, true},
	} {
		machine := fmt.Sprintf("MemTotal:   %d kB\nMemFree: 1 kB\nMemAvailable:   %d kB\n", c.total<<20, c.available<<20)
		process := fmt.Sprintf("VmRSS:\t1 kB\nRssAnon:\t  %d kB\n", c.own<<20)
		if isShared := parseMemory(machine, process).isShared(c.limit << 30); isShared != c.isShared {
			t.Errorf("%s: shared is %t", c.name, isShared)
		}
	}
}

func TestAllOfTheLargestFloorCanBePreparedByDefault(t *testing.T) {
	t.Parallel()
	for machine := int64(8 << 30); machine <= 64<<30; machine += 1 << 30 {
		floor := mostFloorOf(budget.Divide(budget.Limits{Memory: memoryOfServer(machine)}).Heap)
		if advised := mostAdvised(machine); advised < floor+floor/8 {
			t.Errorf("a machine of %d GiB prepares %d MiB for a floor of %d", machine>>30, advised>>20, floor>>20)
		}
	}
}

func TestAServerThatIsNeededCollectsOnlyWhenItsRoomIsRunningOut(t *testing.T) {
	t.Parallel()
	const wholeRoom = 8 << 30
	moment := time.Unix(1_800_000_015, 0)
	if isTimeToCollect(moment, wholeRoom/2, wholeRoom, wholeRoom/12) {
		t.Error("a server with a fleet's garbage collects with half of its room left")
	}
	if isTimeToCollect(moment, wholeRoom*4/5, wholeRoom, wholeRoom*5/4) {
		t.Error("a server collects twice in each term")
	}
	if !isTimeToCollect(moment.Add(tendEvery), 0, wholeRoom, wholeRoom*5/4) {
		t.Error("a server without room waits for a round moment")
	}
}

func TestALargeFleetGetsAFloorOnASmallMachineToo(t *testing.T) {
	t.Parallel()
	most := mostFloorOf(budget.Divide(budget.Limits{Memory: 4 << 30}).Heap)
	if small, large := floorFor(fewestHosts-1, most), floorFor(fewestHosts, most); small != 0 || large != most {
		t.Errorf("the floors are %d and %d, and the most is %d", small, large, most)
	}
}
