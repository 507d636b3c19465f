package command

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

var expiresMetric = prometheus.NewDesc("shardwitness_credential_expires_seconds",
	"The time left until a grant or a registrar's delegation ends.", []string{"kind", "holder"}, nil)

// WatchEnds exports the time left on credentials of one kind. At each scrape, ends returns them by their holders.
func (m *Monitor) WatchEnds(kind string, ends func() map[string]time.Time) {
	m.Registry.MustRegister(endsCollector{kind, ends})
}

// WatchGrant is WatchEnds for the command's own grant.
func (m *Monitor) WatchGrant(holder string, end time.Time) {
	m.WatchEnds("grant", func() map[string]time.Time { return map[string]time.Time{holder: end} })
}

type endsCollector struct {
	kind string
	ends func() map[string]time.Time
}

func (c endsCollector) Describe(to chan<- *prometheus.Desc) { to <- expiresMetric }

func (c endsCollector) Collect(to chan<- prometheus.Metric) {
	for holder, end := range c.ends() {
		to <- prometheus.MustNewConstMetric(expiresMetric, prometheus.GaugeValue, time.Until(end).Seconds(), c.kind, holder)
	}
}
