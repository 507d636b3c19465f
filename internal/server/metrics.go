package server

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// counters are plain atomics, so the write path pays nothing for being scraped.
type counters struct {
	shares, entries, bytes atomic.Uint64
	repaired, keyShares    atomic.Uint64
	strangers              atomic.Uint64
	refused                [wire.LastCode + 1]atomic.Uint64
	commits                prometheus.Histogram
}

func newCommitHistogram() prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "shardwitness_server_commit_seconds", Help: "From the first offer of a group commit to its receipts.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
	})
}

// sums are what one group adds to the counters.
type sums struct{ count, entries, data int }

func (s *sums) add(share *chain.Share) {
	s.count, s.entries, s.data = s.count+1, s.entries+int(share.Count), s.data+len(share.Data)
}

func (c *counters) committed(s sums, waited time.Duration) {
	c.shares.Add(uint64(s.count))
	c.entries.Add(uint64(s.entries))
	c.bytes.Add(uint64(s.data))
	c.commits.Observe(waited.Seconds())
}

func (s *Server) register(r prometheus.Registerer) {
	opts := func(name, help string, labels prometheus.Labels) prometheus.Opts {
		return prometheus.Opts{Namespace: "shardwitness", Subsystem: "server", Name: name, Help: help, ConstLabels: labels}
	}
	counter := func(name, help string, labels prometheus.Labels, v *atomic.Uint64) {
		r.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts(opts(name, help, labels)), func() float64 { return float64(v.Load()) }))
	}
	gauge := func(name, help string, value func() float64) {
		r.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts(opts(name, help, nil)), value))
	}
	c := &s.counters
	r.MustRegister(c.commits)
	counter("records_total", "Checkpoints and shares stored.", nil, &c.shares)
	counter("entries_total", "Entries whose shares were stored.", nil, &c.entries)
	counter("share_bytes_total", "Bytes of shares stored.", nil, &c.bytes)
	counter("repaired_entries_total", "Entries whose shares were rebuilt from peers.", nil, &c.repaired)
	counter("key_shares_opened_total", "Key shares opened for investigators.", nil, &c.keyShares)
	counter("connections_refused_total", "Connections that failed the handshake or were not admitted.", nil, &c.strangers)
	for code, reason := range [...]string{"invalid", "denied", "need-checkpoint", "rival", "expired", "later", "failed", "over-allowance"} {
		counter("refusals_total", "Offers turned down.", prometheus.Labels{"reason": reason}, &c.refused[code])
	}
	damaged := opts("damaged_files_total", "Files of the store that were found damaged, cut or deleted.", nil)
	r.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts(damaged), func() float64 { return float64(s.store.Stats().Damaged) }))
	gauge("backlog_bytes", "Bytes in logs that are not yet rewritten into segments.", func() float64 { return float64(s.store.Stats().Backlog) })
	gauge("local_bytes", "Bytes in local segments.", func() float64 { st := s.store.Stats(); return float64(st.FreshBytes + st.MergedBytes) })
	gauge("remote_bytes", "Bytes in segments that have moved to the object store.", func() float64 { return float64(s.store.Stats().RemoteBytes) })
	gauge("expiry_paused", "1 while nothing expires because the clock has jumped.", func() float64 {
		if s.store.Stats().ExpiryPaused {
			return 1
		}
		return 0
	})
	gauge("hosts_over_allowance", "Lives that were refused in the last minute for writing more than their allowance.",
		func() float64 { return float64(s.ledger.census.overAllowance.Load()) })
	gauge("hosts_held_back", "Lives that were refused in the last minute to leave what remains of the disk to others.",
		func() float64 { return float64(s.ledger.census.heldBack.Load()) })
	gauge("epoch_memory_bytes", "Memory of the epochs that are in use.", func() float64 { return float64(s.ledger.census.memory.Load()) })

	gauge("connections", "Admitted connections.", func() float64 { return float64(s.budget.Stats().Admitted) })
	gauge("handshakes", "Connections that have not yet shown a key.", func() float64 { return float64(s.budget.Stats().Strangers) })
	gauge("connection_memory_bytes", "Memory that connections are charged for.", func() float64 { return float64(s.budget.Stats().Memory) })
	total := func(name, help string, value func() uint64) {
		r.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts(opts(name, help, nil)), func() float64 { return float64(value()) }))
	}
	total("connections_evicted_total", "Connections that were closed to make room for others.", func() uint64 { return s.budget.Stats().Evicted })
	total("callers_turned_away_total", "Callers with good keys for whom there was no file or no memory.", func() uint64 { return s.budget.Stats().TurnedAway })
	total("overdrafts_total", "Requests whose caller had used up its processor time.", func() uint64 { return s.budget.Stats().Waits })
}
