package investigate

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardwitness/shardwitness/internal/investigate/tail"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/rebuild"
)

var (
	tailLagMetric      = prometheus.NewDesc("shardwitness_tail_lag_seconds", "The age of the last look at the servers whose entries are all delivered.", nil, nil)
	tailServersMetric  = prometheus.NewDesc("shardwitness_tail_servers", "Servers that say where the hosts end.", nil, nil)
	tailLivesMetric    = prometheus.NewDesc("shardwitness_tail_lives", "Lives that are followed.", nil, nil)
	tailWaitingMetric  = prometheus.NewDesc("shardwitness_tail_waiting_lives", "Lives that wait at a hole which may still fill.", nil, nil)
	tailEntriesMetric  = prometheus.NewDesc("shardwitness_tail_entries_total", "Entries that were proven, whether or not they matched.", nil, nil)
	tailFindingsMetric = prometheus.NewDesc("shardwitness_tail_findings_total", "Findings by their kind.", []string{"kind"}, nil)
	tailDamageMetric   = prometheus.NewDesc("shardwitness_tail_damage_total", "Findings that make a verdict damaged.", nil, nil)
	tailFailuresMetric = prometheus.NewDesc("shardwitness_tail_post_failures_total", "Requests that the receiver has not answered with 2xx.", nil, nil)
)

// tailMetrics is a prometheus.Collector.
type tailMetrics struct {
	tail   *tail.Tail
	poster *tail.Poster // nil without --post
}

func (m tailMetrics) checkReady() error {
	if servers := m.tail.Status().Servers; !quorum.HeardEnough(servers) {
		return fmt.Errorf("only %d servers answer", servers)
	}
	return nil
}

func (m tailMetrics) Describe(to chan<- *prometheus.Desc) {
	all := []*prometheus.Desc{tailLagMetric, tailServersMetric, tailLivesMetric, tailWaitingMetric, tailEntriesMetric, tailFindingsMetric, tailDamageMetric, tailFailuresMetric}
	for _, metric := range all {
		to <- metric
	}
}

func (m tailMetrics) Collect(to chan<- prometheus.Metric) {
	gauge := func(metric *prometheus.Desc, value float64) {
		to <- prometheus.MustNewConstMetric(metric, prometheus.GaugeValue, value)
	}
	counter := func(metric *prometheus.Desc, value uint64, labels ...string) {
		to <- prometheus.MustNewConstMetric(metric, prometheus.CounterValue, float64(value), labels...)
	}
	status := m.tail.Status()
	gauge(tailLagMetric, time.Since(status.CompleteUpTo).Seconds())
	gauge(tailServersMetric, float64(status.Servers))
	gauge(tailLivesMetric, float64(status.Lives))
	gauge(tailWaitingMetric, float64(status.Waiting))
	counter(tailEntriesMetric, status.Entries)

	var damage, failures uint64
	for kind, count := range status.Findings {
		counter(tailFindingsMetric, count, string(kind))
		if kind.Verdict() == rebuild.Damaged {
			damage += count
		}
	}
	counter(tailDamageMetric, damage)
	if m.poster != nil {
		failures = m.poster.Failures()
	}
	counter(tailFailuresMetric, failures)
}
