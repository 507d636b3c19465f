//go:build integration

package operator

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// try runs a command once, whatever its exit code.
func (p *provisioner) try(identity, stdin string, args ...string) labtest.Output {
	args = append(args, "--cluster", p.File(), "--identity", identity)
	return labtest.Run(p.t, strings.NewReader(stdin), p.Programs.Shardwitness(), args...)
}

// R51. A host is reinstalled on another machine, and its old machine later writes again.
func TestARepeatedRunKeepsNoResultThatRestsOnARefutedRetirement(t *testing.T) {
	p := newProvisioner(t)
	must(t, p.Up(t.Context()))
	p.delegate()
	p.live("web-1", 1, "old machine\n")
	p.live("web-1", 2, "new machine\n")
	hit := p.try(p.Investigator(), "", "search", "-e", "new machine")
	moment, _, _ := strings.Cut(string(hit.Stdout), " ")

	expectKept := func(when string, want bool) {
		for _, command := range [][]string{{"search", "-e", "machine"}, {"rebuild", "--all"}} {
			out := p.try(p.Investigator(), "", append(command, "--since", moment, "--until", moment, "--out", filepath.Join(p.dir, command[0]))...)
			isKept := strings.Contains(string(out.Stderr), "kept from an earlier run")
			if isKept != want || out.Exit != 0 && out.Exit != 5 {
				t.Errorf("%s, %s exits with %d: %s", when, command[0], out.Exit, out.Stderr)
			}
		}
	}
	expectKept("at first", false)
	expectKept("while nothing has changed", true)
	p.as(filepath.Join(p.dir, "web-1-1"), []byte("old machine again\n"), "emit", "--timeout", "5m")
	expectKept("after the old machine has written", false)
	p.live("web-1", 3, "third machine\n")
	expectKept("after an unknown life has written", false)
}
