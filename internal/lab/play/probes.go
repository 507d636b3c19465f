package play

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/check"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/holdings"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// The load runs many hosts in one process, and the checker many rebuilds. Probes run the
// product's own commands instead, so that their time and memory are those that a user would see.

func probeHost(probe int) string { return fmt.Sprint("probe-", probe) }

func (r *run) probeHosts() (names []string) {
	for i, p := range r.workload.Probes {
		if p.Do == workload.NewHost || p.Do == workload.Emit {
			names = append(names, probeHost(i))
		}
	}
	return names
}

func (r *run) productCommand(ctx context.Context, command, identity string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, r.cluster.Programs.Shardwitness(), command, "--cluster", r.cluster.File(), "--identity", identity)
	cmd.Args = append(cmd.Args, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	return cmd
}

func (r *run) emitCommand(ctx context.Context, host string) *exec.Cmd {
	return r.productCommand(ctx, "emit", r.cluster.Host(host))
}

func (r *run) rebuildCommand(ctx context.Context, args ...string) *exec.Cmd {
	return r.productCommand(ctx, "rebuild", r.cluster.Investigator(), args...)
}

// probe plays probe i. One that fails, or does not end within its period, is a violation.
func (r *run) probe(ctx context.Context, i int) {
	p := r.workload.Probes[i]
	if r.sleepUntil(ctx, p.At) != nil {
		return
	}
	limited, cancel := context.WithDeadline(ctx, r.start.Add(p.End().Duration()))
	defer cancel()
	outcome := &r.probes[i]
	outcome.At, outcome.Do = p.At, p.Do
	began := time.Now()
	var err error
	switch p.Do {
	case workload.NewHost:
		err = r.probeNewHost(limited, probeHost(i), outcome)
	case workload.Emit:
		err = r.probeEmit(limited, probeHost(i), p, outcome)
	case workload.RebuildProbe:
		err = r.probeRebuild(limited, i, outcome)
	case workload.Restart:
		err = r.servers[p.Server].restart(ctx)
		if err == nil {
			err = r.cluster.WaitReady(limited, p.Server)
		}
	}
	if outcome.Took == 0 {
		outcome.Took = seconds(time.Since(began))
	}
	if err != nil {
		outcome.Took = -1
		r.result.Violate(check.Progress, "probe %d (%s) did not succeed within %g s: %v", i, p.Do, p.For, err)
	}
	limit := float64(emitMemory)
	if p.Do == workload.RebuildProbe {
		limit = rebuildMemory
	}
	if outcome.PeakRSS > limit {
		r.result.Violate(check.Memory, "probe %d (%s) held %g MB, and may hold %g", i, p.Do, outcome.PeakRSS, limit)
	}
	r.say("probe %d (%s) took %g s", i, p.Do, outcome.Took)
}

// runProbe runs a command to its end, and notes its memory.
func runProbe(cmd *exec.Cmd, outcome *check.Probe) error {
	return runProbeBeside(cmd, outcome, func() error { return nil })
}

// runProbeBeside is runProbe, and calls meanwhile once the command has started.
func runProbeBeside(cmd *exec.Cmd, outcome *check.Probe, meanwhile func() error) error {
	messages := &tail{limit: 2000}
	cmd.Stderr = messages
	if err := cmd.Start(); err != nil {
		return err
	}
	stopWatching := cluster.WatchPeakRSS(cmd.Process.Pid)
	err := meanwhile()
	err = errors.Join(err, cmd.Wait())
	outcome.PeakRSS = check.Ratio(stopWatching(), 1e6)
	if err != nil {
		return fmt.Errorf("%w:\n%s", err, messages.kept)
	}
	return nil
}

// probeNewHost times a whole 'emit' of one entry: its start, the save, and the clean stop.
// The entry is posted to it, since that input answers once the entry is saved.
func (r *run) probeNewHost(ctx context.Context, host string, outcome *check.Probe) error {
	address, err := r.freeAddress()
	if err != nil {
		return err
	}
	cmd := r.emitCommand(ctx, host)
	cmd.Args = append(cmd.Args, "--http", address)
	began := time.Now()
	return runProbeBeside(cmd, outcome, func() error {
		defer cmd.Process.Signal(syscall.SIGTERM)
		err := postFirstEntry(ctx, address)
		if err == nil {
			outcome.SavedAfter = seconds(time.Since(began))
		}
		return err
	})
}

// freeAddress returns an unused port on the cluster's own loopback address.
func (r *run) freeAddress() (string, error) {
	ip, _, err := net.SplitHostPort(r.cluster.Address(0))
	if err != nil {
		return "", err
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(ip, "0"))
	if err != nil {
		return "", err
	}
	defer listener.Close()
	return listener.Addr().String(), nil
}

// postFirstEntry waits until an emitter listens, and returns once it has saved one entry.
func postFirstEntry(ctx context.Context, address string) error {
	for {
		entry := strings.NewReader(`{"message": "the first entry of a new host"}` + "\n")
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address, entry)
		if err != nil {
			return err
		}
		request.Header.Set("Content-Type", "application/x-ndjson")
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		if errors.Is(err, syscall.ECONNREFUSED) && cluster.Sleep(ctx, 5*time.Millisecond) == nil {
			continue
		}
		if err != nil {
			return err
		}
		response.Body.Close()
		if response.StatusCode >= http.StatusMultipleChoices {
			return fmt.Errorf("its first entry was answered with %s", response.Status)
		}
		return nil
	}
}

// probeEmit leaves the last tenth of its period for saving the rest.
func (r *run) probeEmit(ctx context.Context, host string, p workload.Probe, outcome *check.Probe) error {
	const every, size = 20 * time.Millisecond, 300
	input, feed := io.Pipe()
	defer input.Close()
	go func() {
		defer feed.Close()
		line := strings.Repeat("x", size) + "\n"
		for r.now() < p.At+0.9*p.For && cluster.Sleep(ctx, every) == nil {
			io.WriteString(feed, line) // if emit has ended, its exit code says why
		}
	}()
	cmd := r.emitCommand(ctx, host)
	cmd.Stdin = input
	return runProbe(cmd, outcome)
}

// probeRebuild rebuilds all the workload's hosts while they write. It counts the
// entries, and leaves comparing their bytes to the checker at the end.
func (r *run) probeRebuild(ctx context.Context, i int, outcome *check.Probe) error {
	out := filepath.Join(r.cluster.Dir, probeHost(i))
	defer os.RemoveAll(out)
	began := time.Now()
	args := append(workload.HostNames(r.workload.AllHosts()), "--out", out)
	err := runProbe(r.rebuildCommand(ctx, args...), outcome)
	outcome.Took = seconds(time.Since(began))

	// Running hosts have no sealed end. With three servers away, the last moments may be incomplete.
	const incomplete, open = 3, 5
	exit, ended := errors.AsType[*exec.ExitError](err)
	gaveAnswer := err == nil || ended && (exit.ExitCode() == incomplete || exit.ExitCode() == open)
	if !gaveAnswer {
		return err
	}
	saves, err := holdings.ReadSaves(r.records)
	if err != nil {
		return err
	}
	var errs []error
	for host, saved := range saves {
		var owed uint64
		for _, s := range saved {
			if s.Time < began.UnixMicro() {
				owed = max(owed, s.First+s.Count-1)
			}
		}
		lines, _ := os.ReadFile(filepath.Join(out, "hosts", workload.HostName(host), "entries.jsonl"))
		rebuilt := uint64(bytes.Count(lines, []byte("\n")))
		outcome.Entries += rebuilt
		if rebuilt < owed && len(errs) < 3 {
			errs = append(errs, fmt.Errorf("%s had saved %d entries, and %d came back", workload.HostName(host), owed, rebuilt))
		}
	}
	return errors.Join(errs...)
}

// restart kills a server and starts it again, unless a fault is upon it.
func (s *server) restart(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.faults) > 0 {
		return fmt.Errorf("the workload has a fault on server %d at that time", s.n)
	}
	s.crashed() // which must not go unreported
	s.past.changes++
	s.past.started = time.Now()
	return s.cluster.Start(ctx, s.n)
}
