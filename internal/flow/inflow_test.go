package flow

import (
	"math"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
)

// A fluidLink is a link of which live writes take a part, and whose queue shows only after a lag.
type fluidLink struct {
	width, live float64   // in bytes a second
	wanted      []float64 // by each source, likewise
	lag         time.Duration

	inflow Inflow
	now    time.Duration
	queued float64 // bytes
	looks  []Look  // that are on their way
}

// run returns the longest queue of some time, and the mean rate of each source.
func (l *fluidLink) run(length time.Duration) (longest time.Duration, rates []float64) {
	const step = 20 * time.Millisecond
	rates = make([]float64, len(l.wanted))
	for len(l.looks) < int(l.lag/step) {
		l.looks = append(l.looks, Look{Lag: l.lag, Live: l.live, Sources: make([]Source, len(l.wanted))})
	}
	for range length / step {
		l.now += step
		next := Look{Lag: l.lag, Live: l.live}
		arriving := l.live
		for i, grant := range l.inflow.Grant(l.looks[0], l.now) {
			used := min(grant, l.wanted[i])
			next.Sources = append(next.Sources, Source{Used: used})
			rates[i] += used * step.Seconds() / length.Seconds()
			arriving += used
		}
		l.queued = max(l.queued+(arriving-l.width)*step.Seconds(), 0)
		next.Queue = time.Duration(l.queued / l.width * float64(time.Second))
		longest = max(longest, next.Queue)
		l.looks = append(l.looks[1:], next)
	}
	return longest, rates
}

func fourOfTen() []float64 {
	all := math.Inf(1)
	return []float64{all, all, all, all, 0, 0, 0, 0, 0, 0}
}

func TestSourcesUseWhatALinkHasToSpareWithoutALongQueue(t *testing.T) {
	for name, c := range map[string]struct {
		width, live float64
		lag, queue  time.Duration
	}{
		"a fleet's":              {1100e6, 310e6, 100 * time.Millisecond, 25 * time.Millisecond},
		"a fleet's, nearly full": {340e6, 310e6, 100 * time.Millisecond, 25 * time.Millisecond},
		"the scale model's":      {3.3e6, 2.3e6, 100 * time.Millisecond, 25 * time.Millisecond},
		"an idle and narrow one": {125e3, 0, 200 * time.Millisecond, time.Second},
		"an idle and wide one":   {400e6, 0, 200 * time.Millisecond, time.Second},
		"one across the world":   {200e6, 0, 900 * time.Millisecond, 2 * time.Second},
		"a satellite's":          {50e6, 0, 1800 * time.Millisecond, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			link := &fluidLink{width: c.width, live: c.live, lag: c.lag, wanted: fourOfTen()}
			if atFirst, _ := link.run(100 * c.lag); atFirst >= 5*time.Second {
				t.Errorf("it began with a queue of %v, in which a ping runs out of time", atFirst)
			}
			longest, rates := link.run(1000 * c.lag)
			if used := 4 * rates[0] / (c.width - c.live); used < 0.9 || longest > c.queue {
				t.Errorf("%.2f of what is to spare was used, and the queue reached %v", used, longest)
			}
		})
	}
}

func TestTheFirstGrowthOnABusyLinkAcrossTheWorldIsHeldBack(t *testing.T) {
	link := &fluidLink{width: 8.25e6, live: 2.3e6, lag: 900 * time.Millisecond, wanted: fourOfTen()}
	if longest, _ := link.run(30 * time.Second); longest > 2*link.lag/3 {
		t.Errorf("the queue reached %v", longest)
	}
}

func TestSourcesGiveWayToLiveWritesButNeverStop(t *testing.T) {
	link := &fluidLink{width: 445e6, live: 310e6, lag: 100 * time.Millisecond, wanted: fourOfTen()}
	link.run(10 * time.Second)
	link.live = 430e6
	if longest, _ := link.run(10 * time.Second); longest > 100*time.Millisecond {
		t.Errorf("when live writes grew, the queue reached %v", longest)
	}
	link.live = 500e6
	link.run(5 * time.Second)
	if _, rates := link.run(10 * time.Second); 4*rates[0] < link.live/100 || 4*rates[0] > link.live/25 {
		t.Errorf("on a link that is overfull, each source has %.0f bytes a second", rates[0])
	}
}

func TestASourceThatWantsLittleGetsItAll(t *testing.T) {
	link := &fluidLink{width: 445e6, live: 310e6, lag: 100 * time.Millisecond, wanted: fourOfTen()}
	link.run(10 * time.Second)
	link.wanted[9] = 10e6
	if _, rates := link.run(10 * time.Second); rates[9] < 9.5e6 {
		t.Errorf("the rates are %.0f", rates)
	}
}

// A busy machine delays every ping, however little is sent.
func TestAShortQueueThatNeverGoesDoesNotMakeASmallClusterCrawl(t *testing.T) {
	var inflow Inflow
	look := Look{Queue: 20 * time.Millisecond, Lag: 40 * time.Millisecond, Live: 500e3, Sources: make([]Source, 1)}
	for now := time.Duration(0); now < 10*time.Second; now += 20 * time.Millisecond {
		look.Sources[0].Used = inflow.Grant(look, now)[0]
	}
	if inflow.Total() < 5*look.Live {
		t.Errorf("the source has %.0f bytes a second", inflow.Total())
	}
}

func TestATotalThatIsFarTooWideFallsOnlyToWhatIsUsed(t *testing.T) {
	link := &fluidLink{width: 2e9, lag: 100 * time.Millisecond, wanted: fourOfTen()}
	link.run(10 * time.Second)
	link.wanted = []float64{100e6, 0, 0, 0, 0, 0, 0, 0, 0, 0}
	link.run(time.Second)
	if _, rates := link.run(20 * time.Second); rates[0] < 99e6 {
		t.Errorf("the source has had %.0f bytes a second", rates[0])
	}
}

func TestALinkBySatelliteIsSoonUsed(t *testing.T) {
	link := &fluidLink{width: 8e6, lag: 1800 * time.Millisecond, wanted: fourOfTen()}
	_, rates := link.run(10 * time.Second)
	knownbug.Expect(t, "the grants grow slowly between sites that are very far apart", func(t testing.TB) {
		if used := 4 * rates[0] / link.width; used < 0.5 {
			t.Errorf("%.2f of the link was used in the first ten seconds", used)
		}
	})
}
