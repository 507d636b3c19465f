package commit

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A fleetModel closes the loop: ten real meters set the linger of 40,000 hosts, and their batches take the servers' processors.
type fleetModel struct {
	now     time.Duration
	random  *rand.Rand
	loads   Loads
	servers [disperse.Servers]modelServer
	lingers []float64 // in ms, that the hosts have been told at each commit
}

type modelServer struct {
	meter         loadMeter
	link          linkMeter
	microsOfShare float64
	stolenCores   float64
	isSilent      bool
	mostBatches   float64                       // a second, if a serial stage limits it before its processors do
	queue         float64                       // in seconds
	lie           func(now time.Duration) uint8 // nil if it is honest

	busySum, busyShare float64 // as the kernel's ticks give it, late and coarsely
}

const (
	modelCores  = 8
	modelCommit = 5 * time.Millisecond
	// A new load takes a save and a linger to change the rate of batches.
	commitsUntilHeeded = int(250 * time.Millisecond / modelCommit)
	commitsInASample   = int(200 * time.Millisecond / modelCommit)
)

func newFleetModel(microsOfShare float64) *fleetModel {
	f := &fleetModel{random: rand.New(rand.NewPCG(1, 2)), lingers: slices.Repeat([]float64{64}, commitsUntilHeeded)}
	f.loads.uptime = func() time.Duration { return f.now }
	for i := range f.servers {
		s := &f.servers[i]
		s.microsOfShare = microsOfShare
		s.meter = loadMeter{cores: modelCores, processorTime: func() time.Duration { return 0 }, busyShare: func() float64 { return s.busyShare }}
	}
	return f
}

// batchesAt fits the fleet's 417,000 a second at 64 ms, and 247,000 at 128.
func batchesAt(linger float64) float64 { return 38.8e6 / (linger + 29) }

// busyAt allows a core and a half for the network.
func (s *modelServer) busyAt(linger float64) float64 {
	return (batchesAt(linger)*s.microsOfShare/1e6 + 1.5 + s.stolenCores) / modelCores
}

// play returns the shortest and the longest linger of a time.
func (f *fleetModel) play(length time.Duration) (shortest, longest float64) {
	first := len(f.lingers)
	for range length / modelCommit {
		f.now += modelCommit
		linger := f.lingers[len(f.lingers)-commitsUntilHeeded]
		for i := range f.servers {
			f.commitOn(i, linger)
		}
		f.lingers = append(f.lingers, 64+76*float64(f.loads.InForce())/math.MaxUint8)
	}
	return slices.Min(f.lingers[first:]), slices.Max(f.lingers[first:])
}

func (f *fleetModel) commitOn(server int, linger float64) {
	s := &f.servers[server]
	s.busySum += min(s.busyAt(linger), 1)
	if len(f.lingers)%commitsInASample == 0 {
		s.busyShare = s.busySum/float64(commitsInASample) + 0.02*f.random.NormFloat64()
		s.busySum = 0
	}
	if s.mostBatches > 0 {
		s.queue = max(s.queue+(batchesAt(linger)/s.mostBatches-1)*modelCommit.Seconds(), 0)
	}
	queue := time.Duration(s.queue * float64(time.Second))
	load := max(s.meter.observe(f.now, int(batchesAt(linger)*modelCommit.Seconds()), queue, f.loads.InForce()), s.link.observe(f.now, queue))
	if s.lie != nil {
		load = s.lie(f.now)
	}
	if !s.isSilent {
		f.loads.Note(server, load)
	}
}

// expectToSettleFor demands that the linger comes to rest where one server is just strained.
func (f *fleetModel) expectToSettleFor(t *testing.T, server int) {
	t.Helper()
	f.play(6 * time.Second)
	shortest, longest := f.play(20 * time.Second)
	least, most := f.servers[server].busyAt(longest), f.servers[server].busyAt(shortest)
	t.Logf("the linger is from %.0f to %.0f ms, and server %d is from %.2f to %.2f busy", shortest, longest, server, least, most)
	if least < strainedMachine-0.05 || most > strainedMachine+0.05 {
		t.Error("it has not settled")
	}
}

func TestServersWithRoomLeaveTheWholeFleetAtTheShortestLinger(t *testing.T) {
	if _, longest := newFleetModel(10).play(20 * time.Second); longest != 64 {
		t.Errorf("the linger grows to %.0f ms", longest)
	}
}

func TestTheLingerSettlesWhereTheServersAreJustStrained(t *testing.T) {
	for _, micros := range []float64{14, 17, 21} {
		t.Run(fmt.Sprint(micros), func(t *testing.T) { newFleetModel(micros).expectToSettleFor(t, 0) })
	}
}

func TestTheLingerFollowsStolenTimeAndReturns(t *testing.T) {
	f := newFleetModel(10)
	for i := range 4 {
		f.servers[i].stolenCores = 2.5
	}
	f.expectToSettleFor(t, 0)
	f.servers[0].stolenCores = 0 // and the other three are not needed
	f.play(loadSinksIn)
	if _, longest := f.play(5 * time.Second); longest != 64 {
		t.Errorf("the linger stays at %.0f ms", longest)
	}
}

func TestWithThreeSilentTheLingerFollowsTheWeakestOfSevenWithoutALeap(t *testing.T) {
	f := newFleetModel(10)
	f.servers[0].stolenCores = 2
	if _, longest := f.play(time.Minute); longest != 64 {
		t.Errorf("one server that is not needed makes the linger %.0f ms", longest)
	}
	for i := range disperse.Liars {
		f.servers[7+i].isSilent = true
	}
	if _, longest := f.play(3 * time.Second); longest < 75 || longest > 100 {
		t.Errorf("within three seconds the linger has come to %.0f ms, and 85 would do", longest)
	}
	f.expectToSettleFor(t, 0)
}

func TestAQueueBesideIdleProcessorsComesBackOnlyEveryFewSeconds(t *testing.T) {
	f := newFleetModel(8)
	for i := range f.servers {
		f.servers[i].mostBatches = batchesAt(100)
	}
	f.play(10 * time.Second)
	var queues int
	var longest float64
	for range time.Minute / modelCommit {
		before := f.servers[0].queue
		f.play(modelCommit)
		longest = max(longest, f.servers[0].queue)
		if before == 0 && f.servers[0].queue > 0 {
			queues++
		}
	}
	t.Logf("%d queues in a minute, of up to %.0f ms", queues, 1000*longest)
	if queues > 20 || longest > 0.040 {
		t.Error("the linger swings")
	}
}

func TestThreeLiarsDoNotSteerTheLinger(t *testing.T) {
	for name, lie := range map[string]func(time.Duration) uint8{
		"idle":      func(time.Duration) uint8 { return 0 },
		"exhausted": func(time.Duration) uint8 { return math.MaxUint8 },
		"in turn":   func(now time.Duration) uint8 { return math.MaxUint8 * uint8(now/time.Second%2) },
	} {
		t.Run(name, func(t *testing.T) {
			roomy, strained := newFleetModel(10), newFleetModel(17)
			for i := range disperse.Liars {
				roomy.servers[7+i].lie = lie
				strained.servers[7+i].lie = lie
			}
			if _, longest := roomy.play(20 * time.Second); longest != 64 {
				t.Errorf("beside servers with room, the linger grows to %.0f ms", longest)
			}
			strained.expectToSettleFor(t, 0)
		})
	}
}
