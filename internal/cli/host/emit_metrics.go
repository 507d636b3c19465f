package host

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// noteUnsaved is for an emitter that was opened at the given time, and has left entries in the spool.
func (o *emitOptions) noteUnsaved(began time.Time) {
	o.unsavedSince.CompareAndSwap(nil, &began)
	if e := o.opened.Load(); e != nil && !e.Stats().LastSave.IsZero() {
		o.unsavedSince.Store(new(e.Stats().LastSave))
	}
}

// stats returns those of the latest emitter. What a closed one has left in the spool goes on ageing until the next save.
func (o *emitOptions) stats() emitter.Stats {
	stats := emitter.Stats{Buffer: o.emitter.Buffer}
	if e := o.opened.Load(); e != nil {
		stats = e.Stats()
	}
	if since := o.unsavedSince.Load(); since != nil && !stats.LastSave.After(*since) {
		stats.OldestUnsaved = time.Since(*since)
	}
	return stats
}

// registerMetrics comes before the first emitter is opened, since a run that waits for an enrollment may never open one.
func (o *emitOptions) registerMetrics(r prometheus.Registerer) {
	const prefix = "shardwitness_emitter_"
	counter := func(name, help string, value func(emitter.Stats) uint64) {
		r.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: prefix + name, Help: help},
			func() float64 { return float64(value(o.stats())) }))
	}
	gauge := func(name, help string, value func(emitter.Stats) float64) {
		r.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help},
			func() float64 { return value(o.stats()) }))
	}
	times := new(saveTimes)
	o.emitter.OnSaved = times.observe
	r.MustRegister(times)
	counter("entries_accepted_total", "Entries sealed.",
		func(s emitter.Stats) uint64 { return s.Accepted })
	counter("entries_saved_total", "Entries for which seven servers have given a receipt.",
		func(s emitter.Stats) uint64 { return s.Saved })
	counter("entries_refused_total", "Entries turned away or dropped, and sealed as such.",
		func(s emitter.Stats) uint64 { return s.Refused })
	findings := func(trouble string, value func(emitter.Stats) uint64) {
		opts := prometheus.CounterOpts{Name: prefix + "findings_total", Help: "Notes sealed of trouble with an input.", ConstLabels: prometheus.Labels{"trouble": trouble}}
		r.MustRegister(prometheus.NewCounterFunc(opts, func() float64 { return float64(value(o.stats())) }))
	}
	findings("cut", func(s emitter.Stats) uint64 { return s.Findings.Cut })
	findings("lost", func(s emitter.Stats) uint64 { return s.Findings.Lost })
	findings("unreadable", func(s emitter.Stats) uint64 { return s.Findings.Unreadable })
	findings("dropped", func(s emitter.Stats) uint64 { return s.Findings.Dropped })
	findings("slowed", func(s emitter.Stats) uint64 { return s.Findings.Slowed })
	gauge("spool_bytes", "Bytes waiting to be saved.",
		func(s emitter.Stats) float64 { return float64(s.UnsavedBytes) })
	gauge("spool_limit_bytes", "Bytes that may wait before inputs are pushed back.",
		func(s emitter.Stats) float64 { return float64(s.Buffer) })
	gauge("oldest_unsaved_seconds", "How long the oldest batch that is not yet saved has waited.",
		func(s emitter.Stats) float64 { return s.OldestUnsaved.Seconds() })
	gauge("servers_connected", "Servers with an open connection, of ten. None while relays serve the host.",
		func(s emitter.Stats) float64 { return float64(s.Connected) })
	gauge("relays_connected", "Relays with an open connection: the main one and a spare.",
		func(s emitter.Stats) float64 { return float64(s.Relays) })
	gauge("fallen_back", "1 while the host goes to the servers directly because its relays saved nothing.",
		func(s emitter.Stats) float64 { return command.OneIf(s.FallenBack) })
	counter("hedges_total", "Batches and checkpoints that went by the spare route too.",
		func(s emitter.Stats) uint64 { return s.Hedges })
	counter("changeovers_total", "Times that the spare route became the main one.",
		func(s emitter.Stats) uint64 { return s.Changeovers })
	gauge("unconfirmed_batches", "Saved batches and checkpoints that some server has yet to show that it holds.",
		func(s emitter.Stats) float64 { return float64(s.Unconfirmed) })
	counter("shares_resent_total", "Shares that were sent again to a server that lacked them.",
		func(s emitter.Stats) uint64 { return s.Resent })
	gauge("other_branches", "Cluster files that it has been shown, and that neither replace the one in force nor are replaced by it.",
		func(s emitter.Stats) float64 { return float64(s.OtherBranches) })
	gauge("over_allowance", "1 if the host has been held to its allowance in the last 15 seconds.",
		func(s emitter.Stats) float64 { return command.OneIf(s.Slowed > 0) })
	gauge("disk_full", "1 while the spool's disk has less room than the emitter wants to set aside.",
		func(s emitter.Stats) float64 { return command.OneIf(s.DiskFull) })
	gauge("inputs_unreadable", "Inputs that cannot be read, or are held back. /readyz names them.",
		func(emitter.Stats) float64 { return float64(o.unreadableInputs()) })
	gauge("awaits_enrollment", "1 while the host has no life in which it may write, and records nothing.",
		func(emitter.Stats) float64 { return command.OneIf(o.awaited.Load() != nil) })
}

func (o *emitOptions) unreadableInputs() int {
	e := o.opened.Load()
	if e == nil {
		return 0
	}
	return len(e.Hosts()[0].UnreadableInputs())
}

// emitterReady says why an entry given now would not be read and saved. e is nil while it is being opened.
func emitterReady(e *emitter.Emitter) error {
	if e == nil {
		return errors.New("starting")
	}
	if err := e.Err(); err != nil {
		return err
	}
	stats := e.Stats()
	if !hasAWorkingWayToSave(stats) {
		return fmt.Errorf("%d servers are connected, and %d must acknowledge", stats.Connected, disperse.Quorum)
	}
	if err := whyNotSaving(stats, time.Now()); err != nil {
		return err
	}
	if names := e.Hosts()[0].UnreadableInputs(); len(names) > 0 {
		return fmt.Errorf("these inputs are not being read, and the log says why: %s", strings.Join(names, ", "))
	}
	return nil
}

// notSavingAfter is how long an emitter may save nothing of what waits, and still be ready.
const notSavingAfter = 10 * time.Second

// whyNotSaving goes by saves, since servers can be in reach and still turn every offer down.
func whyNotSaving(s emitter.Stats, now time.Time) error {
	waited := min(s.OldestUnsaved, now.Sub(s.LastSave))
	if s.LastSave.IsZero() || waited > notSavingAfter {
		return fmt.Errorf("nothing has been saved for %v, although servers or relays are connected: the log has their refusals, if any", waited.Round(time.Second))
	}
	return nil
}

// hasAWayToSave reports whether an emitter is connected to a relay, or to enough servers.
func hasAWayToSave(s emitter.Stats) bool { return s.Relays > 0 || s.Connected >= disperse.Quorum }

// hasAWorkingWayToSave leaves out relays that have failed the host. A relay welcomes it even while it reaches no server.
func hasAWorkingWayToSave(s emitter.Stats) bool {
	hasOnlyFailingRelays := s.RelaysFail && s.Connected < disperse.Quorum
	return hasAWayToSave(s) && !hasOnlyFailingRelays
}
