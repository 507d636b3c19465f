package play

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/lab/check"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

const (
	// By default a load process takes this many entries a second, and this many
	// emitters: each has ten connections, and a process only so many files.
	processRate     = 25_000
	processEmitters = 500

	openPatience = 10 * time.Minute
	headStart    = 200 * time.Millisecond
)

// A loadProcess is 'swlab load' for one part of the hosts, through all its starts.
type loadProcess struct {
	*run
	group  int
	slice  workload.Slice
	faults []int // that kill it or stop it

	mu      sync.Mutex
	holding int                // how many of them are upon it
	stops   []workload.Seconds // the times of the clean stops that are still to come
	current *child
}

// A child is one start.
type child struct {
	cmd    *exec.Cmd
	stdin  io.WriteCloser
	stdout *bufio.Reader
	killed atomic.Bool
	done   chan struct{}
}

func (r *run) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, r.cluster.Programs.Swlab(), args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	return cmd
}

func (r *run) profileFlag(name string) []string {
	if r.Profiles == "" {
		return nil
	}
	return []string{"--cpu-profile", filepath.Join(r.Profiles, name+".pprof")}
}

// startLoads starts the load processes, and once all are ready tells them when to begin.
func (r *run) startLoads(ctx context.Context) error {
	w, processes := r.workload, r.Processes
	if processes <= 0 {
		processes = min(int(math.Ceil(w.Rate/processRate)), runtime.GOMAXPROCS(0)/4)
		if w.HostsPerEmitter > 0 {
			processes = max(processes, 1+w.Hosts/w.HostsPerEmitter/processEmitters)
		}
	}
	for i, g := range w.Groups() {
		of := min(max(processes*len(g.Hosts)/w.Hosts, 1), len(g.Hosts))
		for index := range of {
			l := &loadProcess{run: r, group: i, slice: workload.Slice{Index: index, Of: of}}
			l.expect(g.Faults)
			if err := l.launch(ctx, "-"); err != nil {
				return err
			}
			r.loads = append(r.loads, l)
		}
	}
	for _, l := range r.loads {
		stuck := time.AfterFunc(openPatience, l.kill)
		_, err := l.current.stdout.ReadString('\n')
		if stuck.Stop(); err != nil {
			return errors.Join(ctx.Err(), fmt.Errorf("the load of %s did not get ready:\n%s", l.name(), cluster.Tail(l.logName())))
		}
	}
	r.start = time.Now().Add(headStart).Round(time.Microsecond)
	for _, l := range r.loads {
		if _, err := fmt.Fprintln(l.current.stdin, r.start.Format(time.RFC3339Nano)); err != nil {
			return err
		}
	}
	return nil
}

// expect notes the faults that end the process. It sets its own clock, and fills its own disk.
func (l *loadProcess) expect(faults []int) {
	for _, i := range faults {
		f := l.workload.Faults[i]
		if f.Do == workload.Kill || f.Do == workload.Stop {
			l.faults = append(l.faults, i)
		}
		if f.Do == workload.Stop {
			l.stops = append(l.stops, f.At)
		}
	}
}

func (l *loadProcess) name() string    { return l.slice.Part(l.group) }
func (l *loadProcess) logName() string { return l.path(l.name() + ".log") }

func (l *loadProcess) launch(ctx context.Context, start string) error {
	cmd := l.command(ctx, "load", l.cluster.Dir, l.path("workload.json"), "--record", l.records, "--start", start,
		fmt.Sprint("--group=", l.group), fmt.Sprint("--slice=", l.slice), fmt.Sprint("--buffer-record=", len(l.faults) == 0),
		fmt.Sprint("--linger=", l.Linger), fmt.Sprint("--buffer=", l.Buffer), fmt.Sprint("--patience=", l.Patience))
	if len(l.stops) > 0 {
		cmd.Args = append(cmd.Args, fmt.Sprint("--stop-at=", max(slices.Min(l.stops).Duration(), time.Nanosecond)))
	}
	cmd.Args = append(cmd.Args, l.profileFlag("load-"+l.name())...)
	if l.LoadCores != "" {
		cmd.Path, cmd.Err = exec.LookPath("taskset")
		cmd.Args = append([]string{"taskset", "--cpu-list", l.LoadCores}, cmd.Args...)
	}
	log, err := os.OpenFile(l.logName(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stderr = log
	stdin, inErr := cmd.StdinPipe()
	stdout, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	c := &child{cmd: cmd, stdin: stdin, stdout: bufio.NewReader(stdout), done: make(chan struct{})}
	l.current = c
	go func() {
		defer close(c.done)
		if err := cmd.Wait(); err != nil && !c.killed.Load() && ctx.Err() == nil {
			l.result.Violate(check.Progress, "the load of %s failed (%v):\n%s", l.name(), err, cluster.Tail(l.logName()))
		}
	}()
	return nil
}

// kill sends SIGKILL, and waits until the process is gone.
func (l *loadProcess) kill() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.holding++
	l.current.killed.Store(true)
	l.current.cmd.Process.Kill()
	<-l.current.done
}

// awaitStop waits until the process has made the clean stop that it was launched with.
func (l *loadProcess) awaitStop(at workload.Seconds) {
	l.mu.Lock()
	l.holding++
	i := slices.Index(l.stops, at)
	l.stops = slices.Delete(l.stops, i, i+1)
	stopping := l.current
	l.mu.Unlock()
	<-stopping.done
}

// interrupt kills or stops the process for a fault's period. It comes back unless the
// run is over by then.
func (l *loadProcess) interrupt(ctx context.Context, f workload.Fault) error {
	if f.Do == workload.Stop {
		l.awaitStop(f.At)
	} else {
		l.kill()
	}
	if f.End() >= l.workload.Duration || l.sleepUntil(ctx, f.End()) != nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.holding--; l.holding > 0 {
		return nil
	}
	return l.launch(ctx, l.start.Format(time.RFC3339Nano))
}

// awaitLoads returns once the arrivals are over and every load process has ended.
func (r *run) awaitLoads(ctx context.Context) error {
	if err := r.sleepUntil(ctx, r.workload.Duration); err != nil {
		return err
	}
	for slices.ContainsFunc(r.loads, (*loadProcess).busy) {
		if err := cluster.Sleep(ctx, 20*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// busy reports whether the process is running, or is still to come back.
func (l *loadProcess) busy() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-l.current.done:
	default:
		return true
	}
	isGoneForGood := slices.ContainsFunc(l.faults, func(i int) bool {
		f := l.workload.Faults[i]
		return f.End() >= l.workload.Duration && f.At <= l.now()
	})
	return l.holding > 0 && !isGoneForGood
}

// profile fetches each server's and each relay's CPU profile for most of the run. Those
// that a fault ends meanwhile have none.
func (r *run) profile(ctx context.Context) error {
	addresses := map[string]string{}
	for _, n := range cluster.All() {
		addresses[fmt.Sprint("server-", n)] = r.cluster.MetricsAddress(n)
	}
	for n := range r.relays {
		addresses[fmt.Sprint("relay-", n)] = r.cluster.RelayMetricsAddress(n)
	}
	var group errgroup.Group
	for name, address := range addresses {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, r.workload.Duration.Duration()+steady)
			defer cancel()
			url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", address, max(1, int(r.workload.Duration)))
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
			if err != nil {
				return err
			}
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return nil
			}
			defer response.Body.Close()
			profile, err := io.ReadAll(response.Body)
			if err != nil {
				return nil
			}
			return os.WriteFile(filepath.Join(r.Profiles, name+".pprof"), profile, 0o644)
		})
	}
	return group.Wait()
}
