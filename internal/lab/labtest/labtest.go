// Package labtest gives tests the two programs, built as they are released, and
// clusters of real processes that are cleaned up afterwards.
package labtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
)

// Programs returns the folder of shardwitness and swlab. It builds them once, unless tools/queue has.
func Programs(t testing.TB) cluster.Programs {
	t.Helper()
	if built := os.Getenv("SHARDWITNESS_TEST_PROGRAMS"); built != "" {
		return cluster.Programs(built)
	}
	programs, err := buildOnce()
	if err != nil {
		t.Fatal(err)
	}
	return programs
}

var buildOnce = sync.OnceValues(func() (cluster.Programs, error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	dir := filepath.Join(root, "bin", "test")
	if err := errors.Join(os.MkdirAll(dir, 0o755), dependOnSources(root)); err != nil {
		return "", err
	}
	lock, err := lockFolder(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	build := exec.Command("go", "build", "-trimpath", "-buildvcs=false", "-o", dir+"/", "./cmd/...")
	build.Dir, build.Env = root, append(os.Environ(), "CGO_ENABLED=0", "GOEXPERIMENT=runtimesecret", "GOARCH="+runtime.GOARCH)
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building the programs: %w\n%s", err, out)
	}
	return cluster.Programs(dir), nil
})

// S3Server returns the path of a real S3 server's program, versitygw.
func S3Server(t testing.TB) string {
	t.Helper()
	program, err := buildS3ServerOnce()
	if err != nil {
		t.Fatal(err)
	}
	return program
}

var buildS3ServerOnce = sync.OnceValues(func() (string, error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	dir := filepath.Join(root, "tools", "s3")
	lock, err := lockFolder(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	build := exec.Command("go", "tool", "-n", "versitygw")
	build.Dir, build.Stderr, build.Env = dir, os.Stderr, append(os.Environ(), "CGO_ENABLED=0", "GOFLAGS=")
	program, err := build.Output()
	if err != nil {
		return "", fmt.Errorf("building the S3 server: %w", err)
	}
	return strings.TrimSpace(string(program)), nil
})

func moduleRoot() (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("finding the module with go: %w", err)
	}
	return filepath.Dir(strings.TrimSpace(string(module))), nil
}

// lockFolder makes other processes wait until the result is closed. The tests of several
// packages run at once, and each would otherwise compile the same program.
func lockFolder(dir string) (io.Closer, error) {
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		lock.Close()
		return nil, err
	}
	return lock, nil
}

// dependOnSources opens the programs' source folders. That is how go test
// learns that a cached result is stale when they change.
func dependOnSources(root string) (err error) {
	for _, dir := range []string{"cmd", "emitter", "internal", "rebuild"} {
		err = errors.Join(err, filepath.WalkDir(filepath.Join(root, dir), func(string, fs.DirEntry, error) error { return nil }))
	}
	return err
}

// Create makes a cluster with the given hosts enrolled, and starts nothing.
// When the test ends, its servers are stopped and its folder is removed.
func Create(t testing.TB, hosts ...string) *cluster.Cluster {
	t.Helper()
	c, err := cluster.CreateWith(true, t.TempDir(), nil)
	if err != nil {
		t.Fatal(err)
	}
	c.Programs = Programs(t)
	t.Cleanup(func() {
		if err := c.Down(); err != nil {
			t.Error(err)
		}
		for _, n := range cluster.All() {
			if t.Failed() {
				t.Logf("end of the log of server %d:\n%s", n, cluster.Tail(c.Log(n)))
			}
		}
	})
	if err := c.Enroll(t.Context(), hosts...); err != nil {
		t.Fatal(err)
	}
	return c
}

// Up is Create, and returns once all ten servers are ready.
func Up(t testing.TB, hosts ...string) *cluster.Cluster {
	t.Helper()
	c := Create(t, hosts...)
	if err := c.Up(t.Context()); err != nil {
		t.Fatal(err)
	}
	return c
}

// Output is what a program left.
type Output struct {
	Stdout, Stderr []byte
	Exit           int
}

// Run runs a program to its end. Stdin may be nil.
func Run(t testing.TB, stdin io.Reader, program string, args ...string) Output {
	t.Helper()
	var stdout, stderr bytes.Buffer
	cmd := Command(t.Context(), program, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = stdin, &stdout, &stderr
	if err := cmd.Run(); cmd.ProcessState == nil {
		t.Fatal(err)
	}
	return Output{stdout.Bytes(), stderr.Bytes(), cmd.ProcessState.ExitCode()}
}

// Command returns a command that does not outlive ctx or the test's process.
func Command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// Emit runs 'shardwitness emit' for a host of c.
func Emit(t testing.TB, c *cluster.Cluster, host string, stdin io.Reader, flags ...string) Output {
	t.Helper()
	return Run(t, stdin, c.Programs.Shardwitness(), append([]string{"emit", "--cluster", c.File(), "--identity", c.Host(host)}, flags...)...)
}

// Rebuild runs 'shardwitness rebuild' for a host of c.
func Rebuild(t testing.TB, c *cluster.Cluster, host string, flags ...string) Output {
	t.Helper()
	return Run(t, nil, c.Programs.Shardwitness(), append([]string{"rebuild", "--cluster", c.File(), "--identity", c.Investigator(), host}, flags...)...)
}
