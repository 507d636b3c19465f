//go:build integration && !race

package operator

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// A container runs the installed systemd with the shipped units. It shares the test's network, and booting it takes root.
type container struct {
	t    *testing.T
	root string
	init string // the process id of its systemd
}

// bootScript gives the container a control group of its own, and prints the id of its first process.
// It ends the container once its own input ends, so also if the test is killed.
const bootScript = `
exec 3>&1 >&2
mount -t cgroup2 none /sys/fs/cgroup
group=$(mktemp -d /sys/fs/cgroup/shardwitness-test.XXXXXX)
end() {
	echo 1 > "$group/cgroup.kill"
	until grep -q 'populated 0' "$group/cgroup.events"; do sleep 0.1; done
	find "$group" -depth -type d -exec rmdir {} +
}
trap end EXIT
SYSTEMD_NSPAWN_UNIFIED_HIERARCHY=1 sh -c 'echo 0 > "$0/cgroup.procs" && exec "$@"' "$group" \
	systemd-nspawn --directory "$1" --bind-ro /usr --bind-ro "$2:/usr/local/bin" --keep-unit --register no \
	--console passive --resolv-conf off --timezone off --link-journal no --boot -- --unit sysinit.target 3>&- &
until test -s "$1/booted"; do kill -0 $!; sleep 0.1; done
head -n 1 "$group/payload/init.scope/cgroup.procs" >&3
exec 3>&-
read -r _ || true
`

// bareSystem replaces the units that a boot would otherwise start.
var bareSystem = map[string]string{
	"etc/os-release":                    "ID=test\n",
	"etc/machine-id":                    "0123456789abcdef0123456789abcdef\n",
	"etc/systemd/system/basic.target":   "[Unit]\nDefaultDependencies=no\n",
	"etc/systemd/system/sysinit.target": "[Unit]\nDefaultDependencies=no\nWants=systemd-journald.service booted.service\n",
	"etc/systemd/system/booted.service": "[Unit]\nDefaultDependencies=no\n[Service]\nExecStart=sh -c 'echo yes > /booted'\n",
}

func boot(t *testing.T, c *cluster.Cluster) *container {
	m := &container{t: t, root: t.TempDir()}
	must(t, os.Chmod(m.root, 0o755))
	for name, text := range bareSystem {
		m.write(name, text)
	}
	for _, name := range units {
		m.write("etc/systemd/system/"+name, readFile(t, repository, "deploy/systemd", name))
	}
	m.write("etc/shardwitness/cluster.json", readFile(t, c.File()))
	m.write("programs/shardwitness", readFile(t, c.Programs.Shardwitness()))
	must(t, os.Mkdir(filepath.Join(m.root, "usr"), 0o755))
	for _, name := range []string{"bin", "sbin", "lib", "lib64"} {
		must(t, os.Symlink("usr/"+name, filepath.Join(m.root, name)))
	}
	users := readFile(t, repository, "deploy/systemd/sysusers.conf") + "u root 0\ng adm -\ng systemd-journal -\n"
	tool(t, users, "systemd-sysusers", "--root", m.root, "-")

	var log strings.Builder
	outer := exec.Command("unshare", "--mount", "sh", "-ec", bootScript, "sh", m.root, filepath.Join(m.root, "programs"))
	outer.Stderr = &log
	keepsItRunning, err := outer.StdinPipe()
	must(t, err)
	printed, err := outer.StdoutPipe()
	must(t, err)
	must(t, outer.Start())
	t.Cleanup(func() {
		keepsItRunning.Close()
		if err := outer.Wait(); err != nil {
			t.Errorf("the container ends with %v: %s", err, &log)
		}
	})
	_, err = fmt.Fscan(printed, &m.init)
	must(t, err)
	return m
}

func (m *container) write(name, text string) {
	name = filepath.Join(m.root, name)
	must(m.t, os.MkdirAll(filepath.Dir(name), 0o755))
	must(m.t, os.WriteFile(name, []byte(text), 0o755))
}

// bring copies a folder of the test's into the container.
func (m *container) bring(dir, to string) {
	must(m.t, os.CopyFS(filepath.Join(m.root, to), os.DirFS(dir)))
}

func (m *container) try(script string) labtest.Output {
	return labtest.Run(m.t, nil, "nsenter", "--all", "--target", m.init, "env", "-i", "PATH=/usr/local/bin:/usr/bin:/usr/sbin", "bash", "-ec", script)
}

func (m *container) run(script string) {
	m.t.Helper()
	if out := m.try(script); out.Exit != 0 {
		m.t.Fatalf("%s exits with %d: %s%s", script, out.Exit, out.Stderr, m.try("journalctl --lines 30").Stdout)
	}
}

// passesTheGuard takes the investigator's first steps, as someone does who overlooks all but the last one's answer.
func (m *container) passesTheGuard() (passes bool) {
	beforeRevoking, _, _ := strings.Cut(openGuide(m.t, "investigating.md").text, "shardwitness revoke")
	for _, block := range shellBlock.FindAllStringSubmatch(beforeRevoking, -1) {
		if strings.Contains(block[2], "systemctl") {
			passes = m.try(block[2]).Exit == 0
		}
	}
	return passes
}

func TestTheUnitsUnderARealSystemd(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	_, err := c.EnsureRelays(1)
	must(t, err)
	m := boot(t, c)

	// The container's server is needed for each save.
	must(t, c.Stop(0, 1, 2, 3))
	m.bring(c.Identity(0), "etc/shardwitness/server")
	m.bring(c.Data(0), "var/lib/shardwitness")
	m.write("etc/systemd/system/shardwitness-server.service", m.withAddresses("shardwitness-server.service", ":7400", c.Address(0), ":7401"))
	m.bring(c.RelayIdentity(0), "etc/shardwitness/relay")
	m.write("etc/systemd/system/shardwitness-relay.service", m.withAddresses("shardwitness-relay.service", ":7410", c.RelayAddress(0), ":7411"))
	m.bring(c.Investigator(), "etc/shardwitness/watch")
	m.write("etc/systemd/system/shardwitness-watch.service", m.withAddresses("shardwitness-watch.service", "", "", ":7405"))
	m.bring(c.Host("web-1"), "var/lib/shardwitness-emitter/identity")
	m.write("etc/shardwitness/emit.toml", "syslog = ['unix:///run/shardwitness-emitter/syslog']\nfollow = ['/var/log/auth.log']\n")
	m.write("var/log/auth.log", "")
	m.run("mount --mkdir -t tmpfs tmpfs /var/tmp") // a relay keeps no backlog on a disk that is nearly full, as this machine's may be
	m.run(`chown -R shardwitness: /var/lib/shardwitness; chown -R shardwitness-emitter: /var/lib/shardwitness-emitter
		systemctl daemon-reload; systemctl start shardwitness-{server,relay,watch,emitter}`)

	// This is how a container is given the emitter's sockets.
	m.run(`mkdir /volume; mount --bind /run/shardwitness-emitter /volume
		logger --socket-errors=on --socket /volume/syslog before the restart
		systemctl restart shardwitness-emitter
		logger --socket-errors=on --socket /volume/syslog after the restart
		systemctl stop shardwitness-emitter
		echo the break-in >> /var/log/auth.log`)

	// Three servers are away, so the relay keeps their shares, in files that have no names.
	m.run(`relay=$(systemctl show --value --property MainPID shardwitness-relay)
		for _ in {1..300}; do
			for file in $(find /proc/$relay/fd -lname '/var/tmp/shardwitness-backlog-*'); do test -s $file && exit; done
			sleep 0.1
		done
		exit 1`)

	for harm, undo := range map[string]string{
		"echo x >> /etc/shardwitness/emit.toml":                  "sed -i '$d' /etc/shardwitness/emit.toml",
		"mv /etc/systemd/system/shardwitness-emitter.service /a": "mv /a /etc/systemd/system/shardwitness-emitter.service",
		"mv /var/lib/shardwitness-emitter/identity /b":           "rm -rf /var/lib/shardwitness-emitter/identity; mv /b /var/lib/shardwitness-emitter/identity",
	} {
		m.run(harm + "; systemctl daemon-reload")
		if m.passesTheGuard() {
			t.Errorf("the guide goes on to revoke the host after %q", harm)
		}
		m.run(undo + "; systemctl daemon-reload; systemctl reset-failed")
	}
	if !m.passesTheGuard() {
		t.Errorf("the guide stops at a host that is saved: %s", m.try("journalctl --lines 30").Stdout)
	}

	entries := string(labtest.Rebuild(t, c, "web-1", "--format", "raw").Stdout)
	for _, want := range []string{"before the restart", "after the restart", "the break-in"} {
		if strings.Count(entries, want) != 1 {
			t.Errorf("%q is not saved once:\n%s", want, entries)
		}
	}
	m.run(`for unit in shardwitness-{server,relay,watch}; do
		systemctl is-active $unit; test "$(systemctl show --value --property NRestarts $unit)" = 0
		systemctl stop $unit; test "$(systemctl is-failed $unit)" = inactive
	done`)
}

// Promise 34. The server's record of reads and the watcher's lines are far more than journald takes of other units.
func TestJournaldDropsNothingOfAServerOrAWatcher(t *testing.T) {
	t.Parallel()
	m := boot(t, labtest.Up(t))
	m.write("etc/systemd/journald.conf", "[Journal]\nRateLimitBurst=10\n")
	m.run("systemctl restart systemd-journald")
	const lines = 2000
	for _, name := range []string{"server", "watch"} {
		unit := "shardwitness-" + name + ".service"
		// The unit has to outlive its lines, since journald looks up its limit when it reads them.
		m.write("etc/systemd/system/"+unit+".d/flood.conf", fmt.Sprintf("[Service]\nType=exec\nLoadCredential=\nExecStart=\n"+
			"ExecStart=sh -c 'seq -f %s-%%%%g %d; exec sleep infinity'\n", name, lines))
		m.run(fmt.Sprintf(`systemctl daemon-reload; systemctl start %[1]s
			for _ in {1..300}; do
				test "$(journalctl --output cat --unit %[1]s | grep -c ^%[2]s-)" = %[3]d && exit
				sleep 0.1
			done
			exit 1`, unit, name, lines))
	}
}

// withAddresses returns a unit that listens where the lab expects it, and has its metrics on a port that is free.
func (m *container) withAddresses(unit, listen, at, metrics string) string {
	text := readFile(m.t, repository, "deploy/systemd", unit)
	return strings.NewReplacer("--listen "+listen, "--listen "+at, "--metrics "+metrics, "--metrics 127.0.0.1:0").Replace(text)
}
