// Package history writes months of one host's stream in minutes, through the
// real emitter and servers, and measures what its age costs a rebuild.
package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Config describes a run.
type Config struct {
	Dir           string // an empty folder
	Programs      cluster.Programs
	Days, Entries int
	Logger        *slog.Logger
}

// Result is the last line of 'swlab history'.
type Result struct {
	Entries          int     `json:"entries"`
	Violations       int     `json:"violations"`
	FirstHourMS      int64   `json:"first_hour_ms"`
	LastHourMS       int64   `json:"last_hour_ms"`
	ColdPerS         int64   `json:"cold_per_s"`
	WarmPerS         int64   `json:"warm_per_s"`
	RebuildCPUS      float64 `json:"rebuild_cpu_s"` // of the warm rebuild
	RebuildPeakRSSMB int64   `json:"rebuild_peak_rss_mb"`
	ServerStartMS    int64   `json:"server_start_ms"` // all ten at once, cold, until all are ready
	ServerPeakRSSMB  int64   `json:"server_peak_rss_mb"`

	ServerStartRSSMB int64   `json:"server_start_rss_mb"`
	ServerCPUS       float64 `json:"server_cpu_s"` // of the warm rebuild, all ten summed
	Epochs           int     `json:"epochs"`
	WriteS           float64 `json:"write_s"`
	StoredBytes      int64   `json:"stored_bytes"`
}

// A verdict reports whether a rebuild has ended as it must.
type verdict func(exitCode int, messages string) bool

func intact(exitCode int, _ string) bool { return exitCode == 0 }

// openAtItsStart demands that a rebuild's only doubt is about what came before the
// place at which it began to read.
func openAtItsStart(exitCode int, messages string) bool {
	const exitOpen = 5
	hasOneOpenEnd := strings.Count(messages, "open-end:") == 1
	return exitCode == exitOpen && hasOneOpenEnd && strings.Contains(messages, "not proven before this number")
}

// The liars include two of the four servers whose shares need no decoding.
var liars = []int{0, 2, 9}

// A digest stands for a stream of bytes. Its seed is random and never leaves
// the process, so nothing under test can aim at a collision.
type digest struct {
	maphash.Hash
	entries int
}

var seed = maphash.MakeSeed()

// Run writes the history and rebuilds it. It leaves no server running.
func Run(ctx context.Context, config Config) (_ *Result, err error) {
	if config.Days < 1 || config.Entries < 0 {
		return nil, errors.New("a history has at least one day")
	}
	config.Entries = max(config.Entries, 120*perMinute)
	c, err := cluster.Create(config.Dir, nil)
	if err != nil {
		return nil, err
	}
	c.Programs = config.Programs
	// The servers count an allowance by the real clock, in which these days pass in minutes.
	if err := c.Allow(trust.LargestAllowance()); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, c.Down()) }()
	w := &writer{Config: &config, random: rand.New(rand.NewPCG(rand.Uint64(), 0))}
	w.start = time.Now().Truncate(time.Minute).Add(-time.Duration(w.minutes()) * time.Minute)
	for _, d := range []*digest{&w.first, &w.doubtful, &w.last, &w.whole} {
		d.SetSeed(seed)
	}
	if err := errors.Join(c.Enroll(ctx, hosts()...), stopClocksAt(c, w.at(serversWaitAt)), c.Up(ctx)); err != nil {
		return nil, err
	}
	began := time.Now()
	if err := w.write(ctx, c); err != nil {
		return nil, fmt.Errorf("writing the history: %w", err)
	}
	r := &run{Cluster: c, log: config.Logger, Result: Result{Entries: w.whole.entries, Epochs: w.minutes(), WriteS: time.Since(began).Seconds()}}
	if err := r.settle(ctx); err != nil {
		return nil, err
	}
	return &r.Result, r.measure(ctx, w)
}

type run struct {
	*cluster.Cluster
	Result
	log *slog.Logger
}

// settle waits until every server has everything and has finished rewriting it,
// as it long would have for data this old.
func (r *run) settle(ctx context.Context) error {
	if err := r.WaitReady(ctx, cluster.All()...); err != nil {
		return err
	}
	for before, calm := int64(0), 0; calm < 4 && ctx.Err() == nil; calm++ {
		time.Sleep(time.Second)
		written := r.Usage().Written
		if written-before > 4<<20 {
			calm = 0
		}
		before = written
	}
	for _, n := range cluster.All() {
		size, err := cluster.DiskUsage(r.Data(n))
		if err != nil {
			return err
		}
		r.StoredBytes += size
	}
	return nil
}

func (r *run) measure(ctx context.Context, w *writer) error {
	if err := errors.Join(r.Down(), r.chill()); err != nil {
		return err
	}
	for _, n := range cluster.All() {
		if err := r.EndTrouble(n); err != nil {
			return err
		}
	}
	began := time.Now()
	if err := r.Up(ctx); err != nil {
		return err
	}
	r.ServerStartMS = time.Since(began).Milliseconds()
	if fresh, err := cluster.Open(r.Dir); err == nil {
		r.ServerStartRSSMB = fresh.Usage().PeakRSS >> 20
	}
	// The first hour is read from the start of the life, which shows that nothing else was
	// truly sealed in it. The last is proven by its receipts, as an ordinary host's would be.
	first, err1 := r.rebuild(ctx, true, &w.first, intact, w.window(0, 60)...)
	last, err2 := r.rebuild(ctx, true, &w.last, intact, w.window(w.minutes()-60, w.minutes())...)
	// This begins in the middle of the life, where the host's clock is hours behind the
	// servers'. Earlier entries could then truly belong in it, so "intact" is wrong (R25).
	_, errDoubtful := r.rebuild(ctx, false, &w.doubtful, openAtItsStart, w.window(doubtfulFrom, 60)...)
	cold, err3 := r.rebuild(ctx, true, &w.whole, intact)
	before := r.Usage().CPU
	warm, err4 := r.rebuild(ctx, false, &w.whole, intact)
	r.ServerCPUS = (r.Usage().CPU - before).Seconds()
	r.FirstHourMS, r.LastHourMS = first.Milliseconds(), last.Milliseconds()
	r.ColdPerS, r.WarmPerS = int64(float64(r.Entries)/cold.Seconds()), int64(float64(r.Entries)/warm.Seconds())
	r.ServerPeakRSSMB = r.Usage().PeakRSS >> 20
	return errors.Join(err1, err2, errDoubtful, err3, err4)
}

// chill drops the data folders from the page cache.
func (r *run) chill() error {
	return filepath.WalkDir(filepath.Join(r.Dir, "servers"), func(name string, d fs.DirEntry, err error) error {
		if err != nil || !d.Type().IsRegular() {
			return err
		}
		f, err := os.Open(name)
		if err != nil {
			return err
		}
		return errors.Join(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close())
	})
}

// rebuild times the real command, from its start to its exit, and compares
// what it writes. For a cold one the servers are restarted, which empties their
// own caches too.
func (r *run) rebuild(ctx context.Context, cold bool, want *digest, isRightVerdict verdict, flags ...string) (time.Duration, error) {
	if cold {
		if err := errors.Join(r.Down(), r.chill(), r.Up(ctx), r.StartHostile(ctx, "mixed", liars...)); err != nil {
			return time.Hour, err
		}
	}
	out, in, err := os.Pipe()
	if err != nil {
		return time.Hour, err
	}
	defer out.Close()
	unix.FcntlInt(in.Fd(), unix.F_SETPIPE_SZ, 1<<20) // only speed depends on it
	var messages bytes.Buffer
	cmd := exec.CommandContext(ctx, r.Programs.Shardwitness(),
		append([]string{"rebuild", "--cluster", r.File(), "--identity", r.Investigator(), "--format", "raw", host}, flags...)...)
	cmd.Stdout, cmd.Stderr = in, &messages
	began := time.Now()
	if err := errors.Join(cmd.Start(), in.Close()); err != nil {
		return time.Hour, err
	}
	var got maphash.Hash
	got.SetSeed(seed)
	size, err := io.CopyBuffer(&got, struct{ io.Reader }{out}, make([]byte, 1<<20))
	exit := cmd.Wait()
	took := time.Since(began)
	if !isRightVerdict(cmd.ProcessState.ExitCode(), messages.String()) || got.Sum64() != want.Sum64() {
		r.Violations++
		r.log.Error("wrong answer", "flags", flags, "exit", exit, "bytes", size, "same", got.Sum64() == want.Sum64(), "messages", messages.String())
	}
	r.RebuildCPUS = (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds()
	r.RebuildPeakRSSMB = max(r.RebuildPeakRSSMB, cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10)
	r.log.Info("rebuilt", "entries", want.entries, "cold", cold, "took", took)
	return took, errors.Join(err, ctx.Err())
}
