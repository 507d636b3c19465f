package investigate

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardwitness/shardwitness/internal/investigate/watch"
)

// eventLasts is how long a host's event keeps its series, and so its alert.
const eventLasts = 15 * time.Minute

var (
	eventsMetric    = prometheus.NewDesc("shardwitness_watch_events_total", "Events that hosts have signed.", []string{"event"}, nil)
	hostEventMetric = prometheus.NewDesc("shardwitness_watch_host_event", "1 for 15 minutes after a host's event, for 1,000 hosts of each kind.", []string{"host", "event"}, nil)
)

func (w *watching) tellEvents(events []watch.Event) error {
	return writeAsLines(w.out, events)
}

func writeAsLines[Value any](out *lineWriter, values []Value) error {
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	for _, value := range values {
		if err := encoder.Encode(value); err != nil {
			return err
		}
	}
	return out.write(lines.Bytes())
}

// recentEvents goes by the watcher's own clock, since a thief chooses the time of an event.
type recentEvents struct {
	mu     sync.Mutex
	counts map[watch.EventKind]float64
	seen   map[hostEvent]time.Time
}

type hostEvent struct {
	host string
	kind watch.EventKind
}

func (r *recentEvents) add(events []watch.Event, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.seen == nil {
		r.counts, r.seen = map[watch.EventKind]float64{}, map[hostEvent]time.Time{}
	}
	maps.DeleteFunc(r.seen, func(_ hostEvent, at time.Time) bool { return now.Sub(at) > eventLasts })
	for _, event := range events {
		r.counts[event.Kind]++
		r.seen[hostEvent{event.Host, event.Kind}] = now
	}
}

// Describe is for prometheus.Collector.
func (r *recentEvents) Describe(to chan<- *prometheus.Desc) {
	to <- eventsMetric
	to <- hostEventMetric
}

// Collect is for prometheus.Collector. The same hosts get the series at each scrape, so that their alerts do not flap.
func (r *recentEvents) Collect(to chan<- prometheus.Metric) {
	r.mu.Lock()
	counts, seen := maps.Clone(r.counts), maps.Clone(r.seen)
	r.mu.Unlock()
	hosts := map[watch.EventKind][]string{}
	for event := range seen {
		hosts[event.kind] = append(hosts[event.kind], event.host)
	}
	for _, kind := range watch.EventKinds {
		to <- prometheus.MustNewConstMetric(eventsMetric, prometheus.CounterValue, counts[kind], string(kind))
		slices.Sort(hosts[kind])
		for _, host := range hosts[kind][:min(len(hosts[kind]), maxHostSeries)] {
			to <- prometheus.MustNewConstMetric(hostEventMetric, prometheus.GaugeValue, 1, host, string(kind))
		}
	}
}
