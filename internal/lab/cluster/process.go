package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	startTimeout = 2 * time.Minute
	stopTimeout  = time.Minute // a process inside fsync outlives SIGKILL
	poll         = 5 * time.Millisecond
)

// Start starts honest servers, and returns once they listen.
func (c *Cluster) Start(ctx context.Context, servers ...int) error {
	return c.StartHostile(ctx, "", servers...)
}

// StartHostile starts servers that lie in the given way, or honest ones if how
// is empty. A server that is still running is killed first.
func (c *Cluster) StartHostile(ctx context.Context, how string, servers ...int) error {
	return each(servers, func(n int) error {
		if err := c.stop(n); err != nil {
			return err
		}
		return c.start(ctx, n, how)
	})
}

// command returns the command line of server n.
func (c *Cluster) command(n int, how string) []string {
	troubleFile := c.serverPath(n, "trouble")
	_, err := os.Stat(troubleFile)
	mayHaveTrouble := err == nil
	var args []string
	switch {
	case how != "":
		args = []string{c.Programs.Swlab(), "hostile", "--how", how, "--collusion", c.collusion()}
	case mayHaveTrouble:
		args = []string{c.Programs.Swlab(), "troubled", "--trouble", troubleFile}
	default:
		args = []string{c.Programs.Shardwitness(), "serve", "--metrics", c.MetricsAddress(n), "--pprof"}
		args = append(args, c.diskFlags(n)...)
		if c.ListsAsInAFleet {
			args = append(args, "--lists-as-in-a-fleet")
		}
	}
	if c.MemoryLimit > 0 && how == "" {
		args = append(args, fmt.Sprint("--memory-limit=", c.MemoryLimit))
	}
	if c.OpenFiles > 0 && how == "" {
		lower := fmt.Sprintf(`ulimit -n %d && exec "$@"`, c.OpenFiles)
		args = append([]string{"/bin/sh", "-c", lower, "sh"}, args...)
	}
	return append(args, "--cluster", c.File(), "--identity", c.Identity(n), "--data", c.Data(n), "--listen", c.listenAddress(n))
}

// collusion returns the folder in which hostile servers and relays meet.
func (c *Cluster) collusion() string { return filepath.Join(c.Dir, "collusion") }

func (c *Cluster) server(n int) process {
	return process{name: fmt.Sprint("server ", n), dir: c.serverPath(n, ""), listen: c.listenAddress(n)}
}

func (c *Cluster) start(ctx context.Context, n int, how string) error {
	return c.server(n).start(ctx, c.command(n, how), c.Detached)
}

// PID returns the process of server n, if it is running.
func (c *Cluster) PID(n int) (pid int, running bool) { return c.server(n).pid() }

// Stop kills servers with SIGKILL, and returns once they are gone.
func (c *Cluster) Stop(servers ...int) error { return each(servers, c.stop) }

// Down stops all servers and relays, and leaves their folders.
func (c *Cluster) Down() (err error) {
	if c.network != nil {
		err = c.network.shutDown()
	}
	return errors.Join(err, c.downRelays(), c.Stop(All()...))
}

func (c *Cluster) stop(n int) error {
	last, err := c.server(n).stop()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ended.add(last)
	return err
}

// Pause freezes servers, and returns once all their threads stand still.
func (c *Cluster) Pause(servers ...int) error {
	return each(servers, func(n int) error { return c.server(n).signal(syscall.SIGSTOP, "TZ") })
}

// Resume wakes paused servers.
func (c *Cluster) Resume(servers ...int) error {
	return each(servers, func(n int) error { return c.server(n).signal(syscall.SIGCONT, "") })
}

// A process is a server or a relay, whether or not it is running.
type process struct {
	name   string
	dir    string // has its identity, its log and its pid
	listen string
}

func (p process) path(name string) string { return filepath.Join(p.dir, name) }

// start returns once the process listens.
func (p process) start(ctx context.Context, args []string, detached bool) error {
	cmd := exec.Command(args[0], args[1:]...)
	log, err := os.OpenFile(p.path("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if !detached {
		cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("%s: %w; 'make build' puts both programs in one folder", p.name, err)
	}
	exited := make(chan error, 1)
	go func() { exited <- cmd.Wait() }()
	err = os.WriteFile(p.path("pid"), fmt.Appendln(nil, cmd.Process.Pid), 0o644)
	if err == nil {
		err = p.awaitListening(ctx, exited)
	}
	if err != nil {
		cmd.Process.Kill()
	}
	return err
}

func (p process) awaitListening(ctx context.Context, exited <-chan error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		// A call has no deadline of its own, since a busy caller could be late for every one.
		if conn, err := new(net.Dialer).DialContext(ctx, "tcp", p.listen); err == nil {
			return conn.Close()
		}
		select {
		case err := <-exited:
			return fmt.Errorf("%s ended before it listened (%v):\n%s", p.name, err, Tail(p.path("log")))
		case <-ctx.Done():
			return fmt.Errorf("%s is not listening: %w\n%s", p.name, ctx.Err(), Tail(p.path("log")))
		case <-time.After(poll):
		}
	}
}

// pid checks the command line, since a number left in a file may have gone to a stranger.
func (p process) pid() (pid int, running bool) {
	b, _ := os.ReadFile(p.path("pid"))
	pid, err := strconv.Atoi(strings.TrimSpace(string(b)))
	if err != nil || pid <= 1 {
		return 0, false
	}
	command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return pid, bytes.Contains(command, []byte("\x00--identity\x00"+p.path("identity")+"\x00"))
}

// stop kills the process, if it is running, and returns what it had cost.
func (p process) stop() (Usage, error) {
	pid, running := p.pid()
	if !running {
		return Usage{}, nil
	}
	last := usageOf(pid)
	if err := signal(pid, syscall.SIGKILL, "Z"); err != nil {
		return Usage{}, fmt.Errorf("%s: %w", p.name, err)
	}
	return last, os.Remove(p.path("pid"))
}

func (p process) signal(sig syscall.Signal, states string) error {
	pid, running := p.pid()
	if !running {
		return fmt.Errorf("%s is not running:\n%s", p.name, Tail(p.path("log")))
	}
	return signal(pid, sig, states)
}

// signal sends sig and, if states are given, waits until each of the process's
// threads is gone or in one of them.
func signal(pid int, sig syscall.Signal, states string) error {
	if err := syscall.Kill(pid, sig); err != nil && !errors.Is(err, syscall.ESRCH) {
		return err
	}
	for deadline := time.Now().Add(stopTimeout); states != "" && !threadsIn(pid, states); time.Sleep(poll) {
		if time.Now().After(deadline) {
			return fmt.Errorf("process %d does not react to the signal %q", pid, sig)
		}
	}
	return nil
}

// threadsIn takes the number of threads from the process itself, since a
// listing can end early when a thread exits, while others still hold its files.
func threadsIn(pid int, states string) bool {
	const threadsField = 17
	process := statFields(fmt.Sprintf("/proc/%d/stat", pid))
	if len(process) <= threadsField {
		return true
	}
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	threads = slices.DeleteFunc(threads, func(name string) bool {
		fields := statFields(name)
		return len(fields) == 0 || !strings.Contains(states, fields[0])
	})
	return strconv.Itoa(len(threads)) == process[threadsField]
}

// statFields returns the fields that follow the program's name, from the state on.
func statFields(name string) []string {
	b, _ := os.ReadFile(name)
	return strings.Fields(string(b[bytes.LastIndexByte(b, ')')+1:]))
}

// Tail returns the end of a log, for an error message.
func Tail(name string) string {
	b, _ := os.ReadFile(name)
	return string(b[max(0, len(b)-3000):])
}
