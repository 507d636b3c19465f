//go:build integration

package operator

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// tool runs a program in deploy/, and returns all that it printed.
func tool(t *testing.T, stdin, program string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir, cmd.Stdin = filepath.Join(repository, "deploy"), strings.NewReader(stdin)
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, out)
	}
	return string(out)
}

// These scripts mount small disks, in a namespace of their own.
func TestScriptsWithRealDisks(t *testing.T) { runScripts(t, "testdata/disks") }

func TestPromtoolAcceptsTheRulesAndTheMetrics(t *testing.T) {
	t.Parallel()
	tool(t, "", "promtool", "check", "config", "prometheus/prometheus.yml")
	tool(t, "", "promtool", "test", "rules", "prometheus/alerts_test.yml")
	s := deploy(t, 2)
	_, metrics := s.on("each server")[0].get(7401, "/metrics")
	tool(t, metrics, "promtool", "check", "metrics")
	_, metrics = s.on("each host")[0].get(7402, "/metrics")
	tool(t, metrics, "promtool", "check", "metrics")
	s.follow(openGuide(t, "relays.md"), "Restarting a relay")
	_, metrics = s.on("each relay")[0].get(7411, "/metrics")
	tool(t, metrics, "promtool", "check", "metrics")
}

var units = []string{"shardwitness-server.service", "shardwitness-relay.service", "shardwitness-emitter.service", "shardwitness-watch.service", "shardwitness-tail.service"}

func TestSystemdAcceptsTheUnits(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for _, name := range units {
		text, unit := readFile(t, repository, "deploy/systemd", name), filepath.Join(dir, name)
		for _, setting := range []string{"LimitCORE=0", "MemorySwapMax=0"} {
			if !strings.Contains(text, "\n"+setting+"\n") {
				t.Errorf("%s lacks %s", name, setting)
			}
		}
		if strings.Contains(text, "\nSuccessExitStatus=") {
			t.Errorf("%s passes a failure off as a success", name)
		}
		must(t, os.WriteFile(unit, []byte(strings.Replace(text, "/usr/local/bin", string(labtest.Programs(t)), 1)), 0o644))
		// A setting that systemd does not know is only a warning.
		if out := tool(t, "", "systemd-analyze", "verify", unit); strings.Contains(out, "shardwitness") {
			t.Error(out)
		}
		tool(t, "", "systemd-analyze", "security", "--offline=true", "--threshold=20", unit)
	}
	tool(t, readFile(t, repository, "deploy/systemd/sysusers.conf"), "systemd-sysusers", "--dry-run", "--root", dir, "-")
}

// Units stop in the reverse of their order, and rsyslog forgets what is unanswered when it ends.
func TestTheEmittersUnitStopsAfterRsyslog(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/systemd/shardwitness-emitter.service")
	must(t, err)
	if !strings.Contains(string(unit), "\nBefore=rsyslog.service\n") {
		t.Error("the emitter may stop while rsyslog is still sending")
	}
}
