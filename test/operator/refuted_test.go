//go:build integration

package operator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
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

// R51. Seven servers that deny a life show that it was never saved. Seven images may only be older than it.
func TestOldImagesDoNotDenyARegistrarsLaterLife(t *testing.T) {
	p := newProvisioner(t)
	seize := func(servers []int) (flags []string) {
		p.as(p.Investigator(), nil, "status", "--wait", "2m")
		must(t, p.Stop(cluster.All()...))
		for _, n := range servers {
			data := filepath.Join(t.TempDir(), "data")
			must(t, os.CopyFS(data, os.DirFS(p.Data(n))))
			flags = append(flags, "--image", p.Identity(n)+","+data)
		}
		return flags
	}
	must(t, p.Up(t.Context()))
	p.delegate()
	p.live("web-1", 1, "old\n")
	old := seize(cluster.All()[:7])
	must(t, p.Up(t.Context()))
	p.live("web-1", 2, "new\n")
	p.live("web-2", 1, "new\n")
	mixed := append(old, seize(cluster.All()[7:])...)

	for command, said := range map[string]string{"hosts": "life 1 of web-2", "search -e new": "life 1 of web-2", "rebuild web-1": "life 2 of web-1", "rebuild web-2": "life 1 of web-2"} {
		out := p.try(p.Investigator(), "", append(strings.Fields(command), mixed...)...)
		if out.Exit != 3 || !strings.Contains(string(out.Stderr), "servers [7 8 9], hold "+said) {
			t.Errorf("%s exits with %d: %s", command, out.Exit, out.Stderr)
		}
	}
}
