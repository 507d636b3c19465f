package relay

import (
	"strconv"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardwitness/shardwitness/internal/fanout"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/relay/backlog"
)

// counters are plain atomics, so a batch pays nothing for their being scraped.
type counters struct {
	batches            atomic.Uint64
	entries            atomic.Uint64
	bytes              atomic.Uint64
	turnedAway         atomic.Uint64
	connectionsRefused atomic.Uint64
}

func (c *counters) countBatch(h *chain.Header) {
	c.batches.Add(1)
	c.entries.Add(uint64(h.Count))
	c.bytes.Add(uint64(h.Size))
}

// Stats are a relay's figures.
type Stats struct {
	fanout.Stats
	Backlog       backlog.Stats
	Hosts         int   // that are connected
	Memory        int64 // bytes that open requests take
	OtherBranches int   // cluster files that it has refused, and that are not joined yet (R34)

	// These count from the start.
	Batches            uint64
	Entries            uint64
	Bytes              uint64 // of ciphertext
	TurnedAway         uint64 // requests, for lack of memory
	ConnectionsRefused uint64
}

// Stats returns the present figures.
func (r *Relay) Stats() Stats {
	return Stats{
		Stats:              r.fanout.Stats(),
		Backlog:            r.backlog.Stats(),
		Hosts:              r.sessions.count(),
		Memory:             r.room.Used(),
		OtherBranches:      len(r.known.Load().Others),
		Batches:            r.counters.batches.Load(),
		Entries:            r.counters.entries.Load(),
		Bytes:              r.counters.bytes.Load(),
		TurnedAway:         r.counters.turnedAway.Load(),
		ConnectionsRefused: r.counters.connectionsRefused.Load(),
	}
}

// Describe implements prometheus.Collector.
func (r *Relay) Describe(to chan<- *prometheus.Desc) { prometheus.DescribeByCollect(r, to) }

// Collect implements prometheus.Collector.
func (r *Relay) Collect(to chan<- prometheus.Metric) {
	add := func(kind prometheus.ValueType, name, help string, value float64) {
		description := prometheus.NewDesc("shardwitness_relay_"+name, help, nil, nil)
		to <- prometheus.MustNewConstMetric(description, kind, value)
	}
	gauge := func(name, help string, value int) { add(prometheus.GaugeValue, name, help, float64(value)) }
	counter := func(name, help string, value uint64) { add(prometheus.CounterValue, name, help, float64(value)) }

	s := r.Stats()
	gauge("hosts", "Hosts that are connected, with this as their main relay or their spare.", s.Hosts)
	gauge("servers_connected", "Servers that there is a connection to. A save takes seven.", s.Connected.Len())
	gauge("open_offers", "Checkpoints and batches that wait for seven receipts.", s.OpenOffers)
	gauge("request_memory_bytes", "Memory that open requests take.", int(s.Memory))
	gauge("cluster_version", "Version of the cluster file in force.", int(r.cluster().Version))
	gauge("other_branches", "Cluster files of other branches that it has been shown.", s.OtherBranches)

	counter("batches_total", "Batches that hosts have brought.", s.Batches)
	counter("entries_total", "Entries in those batches.", s.Entries)
	counter("bytes_total", "Ciphertext of those batches.", s.Bytes)
	counter("saved_total", "Checkpoints and batches that have got seven receipts.", s.Saved)
	counter("failed_total", "Checkpoints and batches that four servers have refused for good.", s.Failed)
	counter("refusals_total", "Checkpoints and shares that a server has refused.", s.Refused)
	counter("skipped_shares_total", "Shares of saved batches that a slow server was not sent.", s.Skipped)
	counter("resent_shares_total", "Shares that hosts have resent, and a server has taken.", s.Resent)
	counter("requests_turned_away_total", "Requests that there was no memory for.", s.TurnedAway)
	counter("connections_refused_total", "Connections that failed their handshake, or were not admitted.", s.ConnectionsRefused)

	waiting := prometheus.NewDesc("shardwitness_relay_backlog_bytes", "Shares on the relay's disk that a server has missed, and has yet to store.", []string{"server"}, nil)
	for server, bytes := range s.Backlog.Waiting {
		to <- prometheus.MustNewConstMetric(waiting, prometheus.GaugeValue, float64(bytes), strconv.Itoa(server))
	}
	counter("backlog_replayed_bytes_total", "What servers have pulled of their backlogs.", s.Backlog.Replayed)
	counter("backlog_dropped_bytes_total", "What was dropped from backlogs, for its age or to make room.", s.Backlog.Dropped)
	counter("backlog_unwritten_shares_total", "Missed shares that the relay's disk did not take, or not in time.", s.Backlog.Unwritten+s.Unkept)
}
