package input

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

func TestAPatternFindsWhatTheShellFinds(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"auth.log", "debug.log", "app-1.log", "app_2.log", "App].log", "app[.log", "!.log", ".hidden.log"} {
		check(t, os.WriteFile(dir+"/"+name, nil, 0o600))
	}
	for _, pattern := range []string{
		"*.log", ".*.log", "?hidden.log", "[!d]*.log", "[^d]*.log", "*[[:digit:]].log", "app[-_]*.log", "app[_-]?.log", "app[-_]1.log",
		"[[:upper:]d]*", "[![:lower:]]*", "*[]].log", "*[!]].log", "app[*", "app[[].log", `app\[*`, "[a-c]*", "[a!]*", "*[[:punct:]].log", `*[\]].log`,
	} {
		shell := exec.Command("bash", "-O", "nullglob", "-c", "echo "+dir+"/"+pattern)
		shell.Env = []string{"LC_ALL=C"}
		out, err := shell.Output()
		check(t, err)
		g := glob(dir + "/" + pattern)
		got, _, err := g.expand(new(folders))
		check(t, err)
		if want := strings.Fields(string(out)); !g.isPattern() || g.check() != nil || !slices.Equal(got, want) {
			t.Errorf("%s finds %q, and in the shell %q", pattern, got, want)
		}
	}
}

func TestAPatternThatWouldMeanSomethingElseIsRefused(t *testing.T) {
	for _, pattern := range []string{"**/a.log", "*.{log,txt}", "{1..3}*", "!(debug)*.log", "[[:number:]].log", "[[=a=]]*", "[z-a].log", `*.log\`} {
		if _, err := Open(Config{Follow: []string{"/var/log/" + pattern}}); err == nil {
			t.Errorf("%s is taken", pattern)
		}
	}
}
