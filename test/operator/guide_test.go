package operator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// A guide is a document whose sh blocks are run. The first line of each says where.
type guide struct {
	name, text string
	done       int // bytes of text
}

func openGuide(t testing.TB, name string) *guide {
	return &guide{name: name, text: readFile(t, repository, "docs", name)}
}

// goTo has the guide go on from a heading.
func (g *guide) goTo(heading string) { g.done = strings.Index(g.text, "# "+heading+"\n") }

var shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)\n(.*?)```")

// A site is all the machines of the guides: each is a folder and a loopback address.
type site struct {
	t        testing.TB
	dir      string
	network  string // the first three numbers of every address
	machines []*machine
}

type machine struct {
	site       *site
	name, root string
	address    string
	runtime    string // for the emitter's sockets, whose paths have to be short
	service    *exec.Cmd
	exitStatus int // of the last service that was stopped
}

func newSite(t testing.TB) *site {
	s := &site{t: t, dir: t.TempDir(), network: fmt.Sprintf("127.%d.%d", 1+rand.IntN(254), rand.IntN(255))}
	var names []string
	for _, n := range cluster.All() {
		names = append(names, fmt.Sprint("witness-", n))
	}
	deploy, err := filepath.Abs(filepath.Join(repository, "deploy"))
	must(t, err)
	for i, name := range append(names, "web-1", "web-2", "authority", "operator", "investigator", "relay-a", "relay-b", "provisioning") {
		m := &machine{site: s, name: name, root: filepath.Join(s.dir, name), address: fmt.Sprint(s.network, ".", 10+i)}
		must(t, os.MkdirAll(filepath.Join(m.root, "media", "backup"), 0o700))
		must(t, os.Symlink(labtest.Programs(t).Shardwitness(), filepath.Join(m.root, "shardwitness")))
		must(t, os.Symlink(deploy, filepath.Join(m.root, "deploy")))
		m.runtime, err = os.MkdirTemp("", "run")
		must(t, err)
		t.Cleanup(func() { os.RemoveAll(m.runtime) })
		s.machines = append(s.machines, m)
		t.Cleanup(m.powerOff)
	}
	return s
}

// on returns the machines that the first line of a block names.
func (s *site) on(place string) []*machine {
	machines := map[string][]*machine{
		"every machine": s.machines, "each server": s.machines[:10], "server 3": s.machines[3:4], "each host": s.machines[10:12],
		"the authority": s.machines[12:13], "the operator's machine": s.machines[13:14], "the investigator's machine": s.machines[14:15],
		"each relay": s.machines[15:17], "relay-b": s.machines[16:17], "web-2": s.machines[11:12], "the provisioning machine": s.machines[17:],
		"each host that was taken": s.machines[10:12],
	}[place]
	if machines == nil {
		s.t.Fatalf("there is no machine for %q", place)
	}
	return machines
}

// follow runs g's blocks from where it left off until a heading, or for "" to its end.
func (s *site) follow(g *guide, until string) {
	s.t.Helper()
	text, found := g.text[g.done:], true
	if until != "" {
		text, _, found = strings.Cut(text, "# "+until+"\n")
	}
	blocks := shellBlock.FindAllStringSubmatch(text, -1)
	if !found || len(blocks) == 0 {
		s.t.Fatalf("%s has no commands that lead up to %q", g.name, until)
	}
	for _, block := range blocks {
		for _, m := range s.on(strings.TrimPrefix(block[1], "# On ")) {
			m.run(block[2])
		}
	}
	g.done += len(text)
}

// localize turns the paths and addresses of the guides into m's.
func (m *machine) localize(text string) string {
	pairs := []string{"/media/exchange", m.site.dir + "/exchange", "127.0.0.1:", m.address + ":", "0.0.0.0:", m.address + ":", " :74", " " + m.address + ":74"}
	pairs = append(pairs, "/run/shardwitness-emitter", m.runtime, "/media/seized", m.site.dir+"/seized")
	for _, dir := range []string{"/etc/", "/var/lib/", "/usr/local/", "/media/backup"} {
		pairs = append(pairs, dir, m.root+dir)
	}
	for _, other := range m.site.machines {
		pairs = append(pairs, other.name+".example.net", other.address)
	}
	return strings.NewReplacer(pairs...).Replace(text)
}

var systemctl = regexp.MustCompile(`(?m)^systemctl (enable --now|start|stop) (\S+)\n\z`)

var askForExitStatus = regexp.MustCompile(`systemctl show --value --property ExecMainStatus [a-z-]+`)

// run runs a block, which may end with systemctl, and returns its output.
func (m *machine) run(block string) string {
	t := m.site.t
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	script := strings.Replace(systemctl.ReplaceAllString(block, ""), "systemd-sysusers\n", "", 1)
	script = askForExitStatus.ReplaceAllString(script, fmt.Sprint("echo ", m.exitStatus))
	if strings.Contains(script, "systemctl") {
		t.Fatalf("this would reach the real systemd:\n%s", script)
	}
	// The block opens and locks its outputs itself, so only what it has started can keep them locked.
	outputs := t.TempDir()
	redirect := fmt.Sprintf("exec >>'%s/out' 2>>'%[1]s/err'; flock 1; flock 2; ", outputs)
	cmd := labtest.Command(ctx, "bash", "-euo", "pipefail", "-c", redirect+m.localize(script))
	cmd.Dir = m.root
	cmd.Env = []string{"PATH=" + m.root + "/usr/local/bin:" + os.Getenv("PATH"), "HOME=" + m.root, "HOSTNAME=" + m.name, "N=" + strings.TrimPrefix(m.name, "witness-")}
	err := errors.Join(cmd.Run(), checkClosed(outputs+"/out"), checkClosed(outputs+"/err"))
	stdout := readFile(t, outputs, "out")
	if err != nil {
		t.Fatalf("on %s: %v\n%s\n%.3000s%s", m.name, err, block, stdout, readFile(t, outputs, "err"))
	}
	if call := systemctl.FindStringSubmatch(block); call != nil && call[1] == "stop" {
		m.stop()
	} else if call != nil && m.service == nil {
		m.start(call[2])
	}
	return stdout
}

// checkClosed fails if a block that has ended has left a process behind that keeps an output open for over a second.
func checkClosed(output string) error {
	file, err := os.Open(output)
	if err != nil {
		return err
	}
	defer file.Close()
	if syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
		return nil
	}
	time.Sleep(time.Second)
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("the block has left a process behind that keeps its output open: %w", err)
	}
	return nil
}

func TestABlockMayLeaveNoProcessBehind(t *testing.T) {
	t.Parallel()
	output := filepath.Join(t.TempDir(), "out")
	child := labtest.Command(t.Context(), "bash", "-c", `exec 3<&0 >>"$0"; flock 1; cat <&3 &`, output)
	stdin, keepsItRunning, err := os.Pipe()
	must(t, err)
	defer stdin.Close()
	defer keepsItRunning.Close()
	child.Stdin = stdin
	must(t, child.Run())
	if checkClosed(output) == nil {
		t.Error("a process that keeps the output open is not noticed")
	}
}

// settingsOf returns each value that a unit gives a key.
func settingsOf(unit, key string) (values []string) {
	for line := range strings.SplitSeq(unit, "\n") {
		if value, isOfKey := strings.CutPrefix(line, key+"="); isOfKey {
			values = append(values, value)
		}
	}
	return values
}

// start runs the ExecStart of an installed unit, and waits until it reports that it is ready.
func (m *machine) start(unit string) {
	t := m.site.t
	text := strings.ReplaceAll(m.localize(readFile(t, m.root, "etc/systemd/system", unit+".service")), "\\\n", " ")
	setting := func(key string) string { return strings.Join(settingsOf(text, key), " ") }
	state := filepath.Join(m.root, "var/lib", setting("StateDirectory"))
	must(t, os.MkdirAll(state, 0o700))
	credentials := t.TempDir()
	for _, credential := range settingsOf(text, "LoadCredential") {
		name, source, _ := strings.Cut(credential, ":")
		must(t, os.WriteFile(filepath.Join(credentials, name), []byte(readFile(t, source)), 0o400))
	}
	args := strings.Fields(os.Expand(setting("ExecStart"), func(name string) string {
		return map[string]string{"CREDENTIALS_DIRECTORY": credentials, "STATE_DIRECTORY": state}[name]
	}))
	socket, err := net.ListenPacket("unixgram", "@shardwitness-"+m.address)
	must(t, err)
	defer socket.Close()
	log, err := os.OpenFile(filepath.Join(m.root, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	must(t, err)
	defer log.Close()
	m.service = labtest.Command(t.Context(), args[0], args[1:]...)
	m.service.Env, m.service.Stderr = []string{"NOTIFY_SOCKET=" + socket.LocalAddr().String()}, log
	must(t, m.service.Start())
	socket.SetDeadline(time.Now().Add(patience))
	message := make([]byte, 100)
	if n, _, err := socket.ReadFrom(message); string(message[:n]) != "READY=1" {
		t.Fatalf("%s on %s said %q: %v", unit, m.name, message[:n], err)
	}
}

// stop sends SIGTERM, on which the service must end cleanly.
func (m *machine) stop() {
	service := m.service
	m.service = nil
	must(m.site.t, service.Process.Signal(syscall.SIGTERM))
	defer time.AfterFunc(patience, func() { service.Process.Kill() }).Stop()
	err := service.Wait()
	m.exitStatus = service.ProcessState.ExitCode()
	if err != nil {
		m.site.t.Fatalf("stopping the service on %s: %v", m.name, err)
	}
}

// awaitFailure waits until the service ends by itself, with an error that has the given text.
func (m *machine) awaitFailure(text string) {
	service := m.service
	m.service = nil
	defer time.AfterFunc(patience, func() { service.Process.Kill() }).Stop()
	err := service.Wait()
	if log := readFile(m.site.t, m.root, "log"); service.ProcessState.ExitCode() != 1 || !strings.Contains(log, text) {
		m.site.t.Fatalf("the service on %s ended with %v, and should have said %q:\n%s", m.name, err, text, log)
	}
}

func (m *machine) powerOff() {
	if m.service != nil {
		m.service.Process.Kill()
		m.service.Wait()
		m.service = nil
	}
	if log := cluster.Tail(filepath.Join(m.root, "log")); m.site.t.Failed() && log != "" {
		m.site.t.Logf("end of the log of %s:\n%s", m.name, log[max(0, len(log)-600):])
	}
}
