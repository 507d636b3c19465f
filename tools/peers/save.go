package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"

	"github.com/shardwitness/shardwitness/internal/lab/check"
)

func (b *bench) compareSaving(ctx context.Context) error {
	w := &b.workload
	fmt.Printf("%s: %d hosts, %.0f entries/s, %v\n\n", w.Name, w.Hosts, w.Rate, w.Duration.Duration())
	fmt.Println("| saving | entries | batches | p50 ms | p99 ms | p99.9 ms | flushed p99 ms | servers' CPU s a million | relays' | stored bytes a byte |")
	fmt.Println("|---|---|---|---|---|---|---|---|---|---|")
	var ours *check.Summary
	for _, relays := range []int{2, 0} {
		var err error
		ours, err = b.saveOurs(ctx, relays)
		if err != nil {
			return err
		}
		printSaving(fmt.Sprintf("ShardWitness, relays: %d", relays), ours)
	}
	// One stream is one Raft group with one leader. Ten spread that work.
	for _, streams := range []int{1, 10} {
		theirs, err := b.saveNATS(ctx, streams)
		if err != nil {
			return fmt.Errorf("NATS with %d streams: %w", streams, err)
		}
		if theirs.Saved != ours.Saved || theirs.SavedBytes != ours.SavedBytes {
			return fmt.Errorf("NATS saved %d entries and ShardWitness %d: try a lighter workload", theirs.Saved, ours.Saved)
		}
		printSaving(fmt.Sprintf("NATS, streams: %d", streams), theirs)
	}
	return nil
}

func printSaving(name string, s *check.Summary) {
	millions := float64(s.Saved) / 1e6
	fmt.Printf("| %s | %d | %d | %.0f | %.0f | %.0f | %.0f | %.1f | %.1f | %.2f |\n", name, s.Saved, s.Batches,
		s.SavedMillis.P50, s.SavedMillis.P99, s.SavedMillis.P999, s.UrgentMillis, s.ServerCPU/millions, s.RelayCPU/millions, s.StoredPerByte)
}

// saveOurs leaves the work to the lab, which fails unless every entry comes back. Each host has
// a whole emitter.
func (b *bench) saveOurs(ctx context.Context, relays int) (*check.Summary, error) {
	w := b.workload
	w.HostsPerEmitter = 1
	w.Relays = relays
	file := b.path("workload.json")
	if err := os.WriteFile(file, w.Marshal(), 0o600); err != nil {
		return nil, err
	}
	var messages bytes.Buffer
	args := onCores(b.serverCores, b.programs.Swlab(), "run", file, "--linger", linger.String(),
		"--dir", b.dir, "--hosts-dir", b.hostsDir, "--load-cores", b.loadCores)
	lab := exec.CommandContext(ctx, args[0], args[1:]...)
	lab.Stderr, lab.Cancel = &messages, func() error { return lab.Process.Signal(os.Interrupt) }
	out, err := lab.Output()
	if err != nil {
		return nil, fmt.Errorf("swlab run: %w\n%s%s", err, &messages, out)
	}
	out = bytes.TrimSpace(out)
	s := new(check.Summary)
	return s, json.Unmarshal(out[bytes.LastIndexByte(out, '\n')+1:], s)
}
