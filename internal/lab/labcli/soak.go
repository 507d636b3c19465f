package labcli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/lab/check"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

func newSoakCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "soak",
		Short: "Play many random fault schedules, and check every promise in each",
		Long: `Play small workloads with random faults, each drawn from a seed. Any number of
servers may be silent, but at most three lie or lose data at a time, so every
promise has to hold. A failure is printed with its workload, which 'swlab run'
can play again, and its records and logs are kept.`,
		Example: "  swlab soak --runs 200\n  swlab soak --seed 1234 --runs 1",
		Args:    cobra.NoArgs,
	}
	s, flags := new(soak), cmd.Flags()
	runs := flags.Int64("runs", 200, "how many")
	seed := flags.Int64("seed", 0, "of the first run; the others count up from it (default: from the clock)")
	parallel := flags.Int("parallel", max(1, runtime.GOMAXPROCS(0)/4), "runs at once")
	flags.StringVar(&s.dir, "dir", "", "work under this `folder` (default: that for temporary files)")
	// The disks show what each server held. They are not kept by default, because every failed run would leave ten.
	// Turn this on when repeating a seed that fails. The gain was not measured. No journal entry is about this switch;
	// the nearest is journal/lab.md.
	flags.BoolVar(&s.keep, "keep", false, "also keep the servers' disks of a run that fails")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if s.out = cmd.OutOrStdout(); !flags.Changed("seed") {
			*seed = time.Now().UnixMilli()
		}
		var group errgroup.Group
		group.SetLimit(max(*parallel, 1))
		for i := int64(0); i < *runs && cmd.Context().Err() == nil; i++ {
			group.Go(func() error { return s.play(cmd.Context(), workload.Random(*seed+i)) })
		}
		err := group.Wait()
		fmt.Fprintf(s.out, `{"first_seed": %d, "runs": %d, "failed": %d, "faults": %d, "saved": %d, "rebuilt": %d}`+"\n", *seed, s.runs, s.failed, s.faults, s.saved, s.rebuilt)
		if err == nil && s.failed > 0 {
			return fmt.Errorf("%d of %d runs failed", s.failed, s.runs)
		}
		return err
	}
	return cmd
}

type soak struct {
	dir  string
	keep bool

	mu                   sync.Mutex
	out                  io.Writer
	runs, failed, faults int
	saved, rebuilt       uint64
}

// play runs one schedule in a process of its own, since its proxies can need thousands of files.
func (s *soak) play(ctx context.Context, w *workload.Workload) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp(s.dir, "swlab-"+w.Name+"-")
	if err != nil {
		return err
	}
	file := filepath.Join(dir, "workload.json")
	if err := os.WriteFile(file, w.Marshal(), 0o644); err != nil {
		return err
	}
	args := append([]string{"run", file}, soakFlags(w.Seed)...)
	cmd := exec.CommandContext(ctx, self, append(args, "--dir", dir, "--record", filepath.Join(dir, "record"), fmt.Sprint("--keep=", s.keep))...)
	var messages bytes.Buffer
	cmd.Stderr, cmd.SysProcAttr = &messages, &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGTERM}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	line, err := cmd.Output()
	if ctx.Err() != nil {
		return errors.Join(ctx.Err(), os.RemoveAll(dir))
	}
	var summary check.Summary
	err = errors.Join(err, json.Unmarshal(line, &summary))

	s.mu.Lock()
	defer s.mu.Unlock()
	s.runs, s.faults, s.saved, s.rebuilt = s.runs+1, s.faults+summary.Faults, s.saved+summary.Saved, s.rebuilt+summary.Rebuilt
	if err == nil {
		fmt.Fprintf(s.out, "seed %d: ok, %d faults, %d saved, %d refused, %d in doubt\n", w.Seed, summary.Faults, summary.Saved, summary.Refused, summary.InDoubt)
		return os.RemoveAll(dir)
	}
	s.failed++
	fmt.Fprintf(s.out, "seed %d: FAILED\n%sworkload: %sagain: swlab %s\n", w.Seed, &messages, w.Marshal(), strings.Join(args, " "))
	return nil
}

// soakFlags varies what a workload does not say.
func soakFlags(seed int64) (flags []string) {
	if seed%3 == 0 {
		flags = append(flags, "--hosts-per-emitter=1")
	}
	if seed%5 == 0 {
		flags = append(flags, fmt.Sprint("--buffer=", 4<<20)) // small enough for an outage to fill
	}
	return flags
}
