package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// A sample is the log that every verifier is given.
type sample struct {
	*bench
	text    []byte // a line for each entry
	entries int
}

func (b *bench) compareVerifying(ctx context.Context, entries int) error {
	for _, program := range []string{"slogverify", "journalctl", journalRemote, "taskset", "unshare"} {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("%w: install syslog-ng-mod-slog and systemd-journal-remote, or use -only save", err)
		}
	}
	s := b.newSample(entries)
	fmt.Printf("%d lines of %d bytes on average, on one core\n\n", entries, len(s.text)/entries-1)
	fmt.Println("| verifying | entries/s | CPU s a million |")
	fmt.Println("|---|---|---|")
	for _, verify := range []func(context.Context) error{s.verifyOurs, s.verifySyslogNG, s.verifyJournal} {
		if err := verify(ctx); err != nil {
			return err
		}
	}
	fmt.Println()
	return nil
}

// newSample takes the workload's sizes, but as text: the peers deal in lines.
func (b *bench) newSample(entries int) *sample {
	w := b.workload
	w.Hosts, w.Payload.Kind, w.Duration = 1, "text", workload.Seconds(2*float64(entries)/w.Rate+10)
	s, plan := &sample{bench: b, entries: entries}, w.Plan()
	for schedule := plan.Schedule(0); schedule.N <= uint64(entries); schedule.Next() {
		s.text = append(append(s.text, plan.Entry(nil, 0, schedule.Arrival)...), '\n')
	}
	return s
}

// verifyOurs takes both ends of the range of batch sizes, since much of our cost is for each batch.
func (s *sample) verifyOurs(ctx context.Context) (err error) {
	c, err := cluster.Create(s.path("cluster"), nil)
	if err != nil {
		return err
	}
	c.Programs = s.programs
	defer func() { err = errors.Join(err, c.Down(), os.RemoveAll(c.Dir)) }()
	hosts := []struct {
		name, label string
		perBatch    int
	}{{"ordinary", "5 entries a batch", 5}, {"busy", "full batches", s.entries}}
	if err := errors.Join(c.Enroll(ctx, hosts[0].name, hosts[1].name), c.Up(ctx)); err != nil {
		return err
	}
	for _, h := range hosts {
		if err := s.emit(ctx, c, h.name, h.perBatch); err != nil {
			return err
		}
	}
	if err := errors.Join(c.WaitReady(ctx, cluster.All()...), c.StartHostile(ctx, "mixed", 2, 4, 8)); err != nil {
		return err
	}
	for _, h := range hosts {
		out, evidence, product := s.path("out"), s.path(h.name+".evidence"), s.programs.Shardwitness()
		rebuild := []string{product, "rebuild", h.name, "--cluster", c.File(), "--identity", c.Investigator(), "--format", "raw"}
		verify := []string{product, "verify", evidence, "--cluster", c.File(), "--format", "raw"}
		if _, err := s.command(ctx, append(rebuild, "--evidence", evidence)...); err != nil {
			return err
		}
		for _, args := range [][]string{rebuild, verify} {
			if err := s.time(ctx, fmt.Sprintf("`shardwitness %s`, %s", args[1], h.label), args...); err != nil {
				return err
			}
			if err := s.compare(out, 0); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *sample) emit(ctx context.Context, c *cluster.Cluster, name string, perBatch int) error {
	e, err := emitter.Open(ctx, emitter.Config{ClusterFile: c.File(), Identities: []string{c.Host(name)}})
	if err != nil {
		return err
	}
	host, n := e.Hosts()[0], 0
	for line := range bytes.Lines(s.text) {
		if _, err = host.AppendWait(ctx, line[:len(line)-1]); err != nil {
			break
		}
		if n++; n%perBatch == 0 {
			host.Flush()
		}
	}
	return errors.Join(err, e.Close(ctx))
}

// command runs a program in the temporary folder, with its output in the file "out".
func (s *sample) command(ctx context.Context, args ...string) (*os.ProcessState, error) {
	out, err := os.Create(s.path("out"))
	if err != nil {
		return nil, err
	}
	defer out.Close()
	var messages bytes.Buffer
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = s.dir, out, &messages
	if err := cmd.Run(); err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", strings.Join(args, " "), err, &messages)
	}
	return cmd.ProcessState, nil
}

// time runs a verifier on one core, and prints its row if it finds nothing wrong.
func (s *sample) time(ctx context.Context, name string, args ...string) error {
	if err := os.RemoveAll(s.path("out")); err != nil { // freeing the last output takes time
		return err
	}
	began := time.Now()
	state, err := s.command(ctx, append([]string{"taskset", "--cpu-list", "0"}, args...)...)
	if err != nil {
		return err
	}
	n, cpu := float64(s.entries), state.UserTime()+state.SystemTime()
	fmt.Printf("| %s | %.0f | %.1f |\n", name, n/time.Since(began).Seconds(), cpu.Seconds()*1e6/n)
	return nil
}

// compare checks that a file has the sample's lines, each after a prefix of a fixed length.
func (s *sample) compare(file string, prefix int) error {
	text, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	rest, same := s.text, true
	for line := range bytes.Lines(text) {
		if rest, same = bytes.CutPrefix(rest, line[min(prefix, len(line)):]); !same {
			break
		}
	}
	if !same || len(rest) > 0 {
		return fmt.Errorf("the verifier's output differs from what was logged, after %d bytes", len(s.text)-len(rest))
	}
	return nil
}
