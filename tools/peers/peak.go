package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/shardwitness/shardwitness/internal/lab/check"
)

const (
	limitMillis = 250 // for the p99

	// The search ends when it knows the highest load to within this part of it.
	closeEnoughOneIn = 8

	leastHosts    = 50
	mostHosts     = 16_000 // each is an open file of this process
	hostsPerRelay = 1000
)

// A contender is a system, set up in one way. It plays the bench's workload, and reads all back.
type contender struct {
	name string
	save func(context.Context, *bench) (*check.Summary, error)
}

var contenders = []contender{
	{"ShardWitness", func(ctx context.Context, b *bench) (*check.Summary, error) {
		return b.saveOurs(ctx, max(2, b.workload.Hosts/hostsPerRelay))
	}},
	{"NATS, one stream", func(ctx context.Context, b *bench) (*check.Summary, error) { return b.saveNATS(ctx, 1) }},
	{"NATS, ten streams", func(ctx context.Context, b *bench) (*check.Summary, error) { return b.saveNATS(ctx, 10) }},
}

// comparePeaks finds how many hosts each system carries within the limit. Each host keeps its average rate.
func (b *bench) comparePeaks(ctx context.Context, system string, firstHosts int) error {
	chosen := slices.DeleteFunc(slices.Clone(contenders), func(c contender) bool { return !strings.HasPrefix(c.name, system) })
	if len(chosen) == 0 {
		return fmt.Errorf("no system's name begins with %q: try ShardWitness or NATS", system)
	}
	_, err := exec.LookPath(b.natsServer)
	if err != nil {
		return err
	}
	// The clients of NATS run in this process.
	out, err := exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", b.loadCores, fmt.Sprint(os.Getpid())).CombinedOutput()
	if err != nil {
		return fmt.Errorf("moving to the cores %s: %w\n%s", b.loadCores, err, out)
	}
	fmt.Printf("%s, for %v a run: servers and relays on the cores %s, hosts on %s\n\n", b.workload.Name, b.workload.Duration.Duration(), b.serverCores, b.loadCores)
	fmt.Println("| run | hosts | entries/s | p50 ms | p99 ms | refused | servers' CPU s a million | relays' |")
	fmt.Println("|---|---|---|---|---|---|---|---|")
	peaks := make([]int, len(chosen))
	for i, c := range chosen {
		peaks[i], err = highest(firstHosts, func(hosts int) (bool, error) { return b.scaledTo(hosts).holds(ctx, c) })
		if err != nil {
			return fmt.Errorf("%s: %w", c.name, err)
		}
	}
	fmt.Printf("\n| the most within %d ms | hosts | entries/s |\n|---|---|---|\n", limitMillis)
	for i, c := range chosen {
		fmt.Printf("| %s | %d | %.0f |\n", c.name, peaks[i], b.scaledTo(peaks[i]).workload.Rate)
	}
	fmt.Printf("\nThe search goes from %d to %d hosts.\n", leastHosts, mostHosts)
	return nil
}

func (b bench) scaledTo(hosts int) *bench {
	b.workload.Rate *= float64(hosts) / float64(b.workload.Hosts)
	b.workload.Hosts = hosts
	b.workload.SharedChecks = true // or the hosts' cores would be full before the servers' are
	return &b
}

// holds plays the workload once, prints the result, and reports whether all was saved within the limit.
func (b *bench) holds(ctx context.Context, c contender) (bool, error) {
	w := &b.workload
	s, err := c.save(ctx, b)
	if errors.Is(err, errNotSaved) {
		fmt.Printf("| %s | %d | %.0f | | | %v | | |\n", c.name, w.Hosts, w.Rate, err)
		return false, nil
	}
	if err != nil {
		return false, err
	}
	millions := float64(s.Saved) / 1e6
	fmt.Printf("| %s | %d | %.0f | %.0f | %.0f | %d | %.1f | %.1f |\n", c.name, w.Hosts, w.Rate, s.SavedMillis.P50, s.SavedMillis.P99, s.Refused,
		s.ServerCPU/millions, s.RelayCPU/millions)
	return s.Refused == 0 && s.SavedMillis.P99 <= limitMillis, nil
}

// highest returns the most hosts that are held, or zero if not even the least are. It doubles
// their number until that is too many, and then halves the gap.
func highest(first int, holds func(hosts int) (bool, error)) (int, error) {
	held, missed := 0, 0
	for hosts := min(max(first, leastHosts), mostHosts); hosts >= leastHosts; {
		isHeld, err := holds(hosts)
		if err != nil {
			return 0, err
		}
		if isHeld {
			held = hosts
		} else {
			missed = hosts
		}
		switch {
		case held == mostHosts:
			return held, nil
		case missed == 0:
			hosts = min(2*held, mostHosts)
		case missed-held <= held/closeEnoughOneIn:
			return held, nil
		default:
			hosts = (held + missed) / 2
		}
	}
	return held, nil
}

// onCores returns a command line that runs a program on some cores, or on any if none are given.
func onCores(cores string, args ...string) []string {
	if cores == "" {
		return args
	}
	return append([]string{"taskset", "--cpu-list", cores}, args...)
}
