package host

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardwitness/shardwitness/emitter"
)

var saveTimesMetric = prometheus.NewDesc("shardwitness_emitter_save_seconds",
	"From an entry's arrival until it is saved. Each counts with the time of the oldest in its batch.", nil, nil)

// saveBounds include the target and the aim, so that the share of entries within each is exact. Each costs a series for each host.
var saveBounds = [...]float64{0.025, 0.05, 0.1, 0.15, 0.25, 0.5, 1, 2.5, 10, 60}

// saveTimes is a histogram of entries. The library's own would take a call for each of them.
type saveTimes struct {
	mu      sync.Mutex
	entries uint64
	seconds float64
	within  [len(saveBounds)]uint64
}

func (h *saveTimes) observe(batch emitter.Saved) {
	took := max(time.Since(batch.Oldest).Seconds(), 0)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.entries += batch.Count
	h.seconds += took * float64(batch.Count)
	for i, bound := range saveBounds {
		if took <= bound {
			h.within[i] += batch.Count
		}
	}
}

// Describe is for prometheus.Collector.
func (h *saveTimes) Describe(to chan<- *prometheus.Desc) { to <- saveTimesMetric }

// Collect is for prometheus.Collector.
func (h *saveTimes) Collect(to chan<- prometheus.Metric) { to <- h.snapshot() }

func (h *saveTimes) snapshot() prometheus.Metric {
	h.mu.Lock()
	defer h.mu.Unlock()
	buckets := map[float64]uint64{}
	for i, bound := range saveBounds {
		buckets[bound] = h.within[i]
	}
	return prometheus.MustNewConstHistogram(saveTimesMetric, h.entries, h.seconds, buckets)
}
