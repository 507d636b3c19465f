// Package images tests --image on the folders that real servers have left.
package images

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

var all = []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type rig struct {
	*testing.T
	c *cluster.Cluster
}

func lines(first, last int) []byte {
	var b []byte
	for n := first; n <= last; n++ {
		b = fmt.Appendf(b, "line %d %x\n", n, sha256.Sum256(fmt.Append(nil, n)))
	}
	return b
}

// isAmong reports whether some lines are all among others, and in their order.
func isAmong(some, others []byte) bool {
	for line := range bytes.Lines(some) {
		_, after, isFound := bytes.Cut(others, line)
		if !isFound {
			return false
		}
		others = after
	}
	return true
}

// emit returns once all ten servers hold the lines.
func (r rig) emit(host string, first, last int) {
	r.Helper()
	if out := labtest.Emit(r, r.c, host, bytes.NewReader(lines(first, last))); out.Exit != 0 {
		r.Fatalf("emit exits with %d: %s", out.Exit, out.Stderr)
	}
	r.awaitLevel()
}

func (r rig) awaitLevel() {
	r.Helper()
	if out := r.run("status", "--identity", r.c.Investigator(), "--wait", "2m"); out.Exit != 0 {
		r.Fatalf("status exits with %d: %s%s", out.Exit, out.Stdout, out.Stderr)
	}
}

func (r rig) run(command string, args ...string) labtest.Output {
	return labtest.Run(r, nil, r.c.Programs.Shardwitness(), append([]string{command, "--cluster", r.c.File()}, args...)...)
}

// seize kills all servers, and returns a copy of each one's folders, as --image takes it.
func (r rig) seize() (images []string) {
	r.Helper()
	must(r, r.c.Stop(all...))
	for _, n := range all {
		images = append(images, r.copyOf(r.c.Identity(n)+","+r.c.Data(n)))
	}
	return images
}

func (r rig) copyOf(image string) string {
	r.Helper()
	var copies []string
	for folder := range strings.SplitSeq(image, ",") {
		copied := filepath.Join(r.TempDir(), filepath.Base(folder))
		if out := labtest.Run(r, nil, "cp", "-a", "--sparse=always", folder, copied); out.Exit != 0 {
			r.Fatalf("cannot copy %s: %s", folder, out.Stderr)
		}
		copies = append(copies, copied)
	}
	return strings.Join(copies, ",")
}

func dataOf(image string) string { return strings.Split(image, ",")[1] }

// describe returns all that a change of some images would alter.
func (r rig) describe(images []string) map[string]string {
	found := map[string]string{}
	for folder := range strings.SplitSeq(strings.Join(images, ","), ",") {
		filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
			if err != nil {
				return nil // a slip has named no folder
			}
			info, err := entry.Info()
			must(r, err)
			var contents []byte
			if info.Mode().IsRegular() {
				contents, err = os.ReadFile(path)
				must(r, err)
			}
			found[path] = fmt.Sprint(info.Mode(), info.Sys().(*syscall.Stat_t).Ctim, sha256.Sum256(contents))
			return nil
		})
	}
	return found
}

// read runs a command on some images, and fails if that changes them.
func (r rig) read(images []string, command string, args ...string) labtest.Output {
	r.Helper()
	for _, image := range images {
		args = append(args, "--image", image)
	}
	before := r.describe(images)
	out := r.run(command, args...)
	if !maps.Equal(before, r.describe(images)) {
		r.Errorf("%s has changed an image", command)
	}
	return out
}

// An answer is what a rebuild has said.
type answer struct {
	labtest.Output
	rebuild.Report
}

// rebuilt asks the running servers if there are no images.
func (r rig) rebuilt(images []string, host string, args ...string) answer {
	r.Helper()
	report := filepath.Join(r.TempDir(), "report.json")
	args = append(args, host, "--format", "raw", "--report", report)
	if images == nil {
		args = append(args, "--identity", r.c.Investigator())
	}
	a := answer{Output: r.read(images, "rebuild", args...)}
	text, err := os.ReadFile(report)
	if err != nil {
		r.Fatalf("rebuild exits with %d, and leaves no report: %s", a.Exit, a.Stderr)
	}
	must(r, json.Unmarshal(text, &a.Report))
	return a
}

// findings leaves out tampering that was healed.
func (a answer) findings() (found []string) {
	for _, f := range a.Findings {
		if f.Kind != rebuild.RejectedShare {
			found = append(found, fmt.Sprint(f.Kind, f.Life, f.First, f.Last))
		}
	}
	return found
}

func (r rig) expectSame(what string, got, want answer) {
	r.Helper()
	if got.Exit != want.Exit || !bytes.Equal(got.Stdout, want.Stdout) || !slices.Equal(got.findings(), want.findings()) {
		r.Errorf("%s give:\n%s\nand the running servers:\n%s", what, got.Stderr, want.Stderr)
	}
}

func (r rig) expect(out labtest.Output, exit int, text string) {
	r.Helper()
	if out.Exit != exit || !strings.Contains(string(out.Stdout)+string(out.Stderr), text) {
		r.Errorf("the exit code is %d, and should be %d with %q:\n%.2000s%s", out.Exit, exit, text, out.Stdout, out.Stderr)
	}
}
