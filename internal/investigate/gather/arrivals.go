package gather

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// noteArrivals has the run paid back for the true shares in answers that have not ended yet.
// Answers that share a narrow link may all take longer than the run's waitingTime lasts.
func (c *chunk) noteArrivals() {
	g := c.reader.gatherer
	if time.Since(later(c.began, c.previewedAt)) < g.patience/looksInPatience || !g.waiting.isCharged() {
		return
	}
	var underWay []*delivery
	for _, f := range c.asked {
		if !f.taken {
			f.arrivalsMu.Lock()
			defer f.arrivalsMu.Unlock()
			underWay = append(underWay, f)
		}
	}
	for _, e := range c.epochs {
		if e.settled != nil {
			continue
		}
		var arrivals []*proof.Arrival
		for _, f := range underWay {
			if arrival := f.arrivals[e.number]; arrival != nil {
				arrivals = append(arrivals, arrival)
			}
		}
		g.waiting.noteShares(e.Preview(arrivals))
		g.waiting.allowForShare(e.LargestMissingShare())
	}
	c.previewedAt = time.Now()
}

// showRun lets the chunk see a run before the answer has ended.
func (f *delivery) showRun(p piece) {
	f.arrivalsMu.Lock()
	defer f.arrivalsMu.Unlock()
	if f.arrivals == nil {
		f.arrivals = map[uint32]*proof.Arrival{}
	}
	arrival := f.arrivals[p.epoch]
	if arrival == nil {
		arrival = &proof.Arrival{Server: f.server}
		f.arrivals[p.epoch] = arrival
	}
	arrival.Runs = append(arrival.Runs, p.bytes)
}

// hideRuns must come before their memory is freed.
func (f *delivery) hideRuns() {
	f.arrivalsMu.Lock()
	defer f.arrivalsMu.Unlock()
	f.arrivals = nil
}
