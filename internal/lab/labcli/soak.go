package labcli

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/lab/play"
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
	flags.StringVar(&s.options.Dir, "dir", "", "work under this `folder` (default: that for temporary files)")
	flags.BoolVar(&s.keep, "keep", false, "also keep the servers' disks of a run that fails")
	tuningFlags(cmd, &s.options.Tuning)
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
	options play.Options
	keep    bool

	mu                   sync.Mutex
	out                  io.Writer
	runs, failed, faults int
	saved, rebuilt       uint64
}

func (s *soak) play(ctx context.Context, w *workload.Workload) error {
	dir, err := os.MkdirTemp(s.options.Dir, "swlab-"+w.Name+"-")
	if err != nil {
		return err
	}
	var messages messageLog
	o := s.options
	o.Dir, o.Record, o.Keep, o.Messages = dir, filepath.Join(dir, "record"), s.keep, &messages
	if o.HostsPerEmitter == 0 && w.Seed%3 == 0 {
		o.HostsPerEmitter = 1
	}
	if o.Buffer == 0 && w.Seed%5 == 0 {
		o.Buffer = 4 << 20 // small enough for an outage to fill
	}
	result, _, err := play.Run(ctx, w, o)
	s.mu.Lock()
	defer s.mu.Unlock()
	if ctx.Err() != nil {
		os.RemoveAll(dir)
		return ctx.Err()
	}
	s.runs, s.faults = s.runs+1, s.faults+len(w.Faults)
	if err == nil {
		s.saved, s.rebuilt = s.saved+result.Saved, s.rebuilt+result.Rebuilt
		if err = broken(result); err == nil {
			fmt.Fprintf(s.out, "seed %d: ok, %d faults, %d saved, %d refused, %d in doubt\n", w.Seed, len(w.Faults), result.Saved, result.Refused, result.InDoubt)
			return os.RemoveAll(dir)
		}
		err = fmt.Errorf("%w\n%s", err, strings.Join(result.Examples, "\n"))
	}
	s.failed++
	fmt.Fprintf(s.out, "seed %d: FAILED: %v\n%sworkload: %srecords and logs: %s\n", w.Seed, err, messages.text, w.Marshal(), dir)
	return nil
}

// A messageLog holds a run's messages until it is known whether they are of interest.
type messageLog struct {
	mu   sync.Mutex
	text []byte
}

func (m *messageLog) Write(b []byte) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.text = append(m.text, b...)
	return len(b), nil
}
