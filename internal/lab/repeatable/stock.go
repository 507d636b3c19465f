//go:build !exactreplay

package repeatable

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/sim/overlay"
)

// Test is synctest.Test in a process of its own, which has the runtime that repeats and seeded randomness.
// That process runs the caller again from its first line. Test calls t.Parallel, and no test around it may.
func Test(t *testing.T, _ func(*testing.T)) {
	t.Parallel()
	program, err := build(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	child := exec.CommandContext(t.Context(), program, "-test.v", "-test.run="+only(t.Name()))
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			child.Args = append(child.Args, "-"+f.Name+"="+f.Value.String())
		}
	})
	// With one thread, and no collector that starts by itself, only the program decides which goroutine runs next.
	child.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=6GiB")
	output, err := child.CombinedOutput()
	t.Logf("%s", output)
	if err != nil || !bytes.Contains(output, []byte("--- PASS: "+t.Name()+" ")) {
		t.Errorf("it did not pass on the runtime that repeats: %v", err)
	}
}

// build makes the test program of the package in the working directory.
func build(dir string) (program string, _ error) {
	files, err := overlay.Runtime()
	if err != nil {
		return "", err
	}
	index, err := files.Write(dir)
	if err != nil {
		return "", err
	}
	program = filepath.Join(dir, "repeatable.test")
	command := exec.Command("go", "test", "-c", "-vet=off", "-trimpath", "-overlay="+index, "-tags=exactreplay,slow", "-o", program)
	command.Env = append(os.Environ(), "CGO_ENABLED=0", "GOEXPERIMENT=") // as for the simulator, which then has filled the cache
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building the test on the runtime that repeats: %w\n%s", err, output)
	}
	return program, nil
}

// only returns the pattern for -test.run that matches one test or case.
func only(name string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^") + "$"
}
