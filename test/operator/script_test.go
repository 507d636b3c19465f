package operator

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

func TestScripts(t *testing.T) { runScripts(t, "testdata") }

func runScripts(t *testing.T, dir string) {
	t.Parallel()
	programs := labtest.Programs(t)
	testscript.Run(t, testscript.Params{
		Dir: dir,
		Setup: func(env *testscript.Env) error {
			env.Setenv("PATH", string(programs)+":"+env.Getenv("PATH"))
			env.Values[scriptKey{}] = &script{programs: programs}
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exits": exits, "cluster": createCluster, "servers": controlServers, "edit": edit, "junk": junk,
			"appears": appears, "says": says, "ended-grant": giveEndedGrant,
		},
	})
}

type scriptKey struct{}

type script struct {
	programs cluster.Programs
	cluster  *cluster.Cluster
}

// ended-grant DIR gives an investigator a grant that has ended, which no command signs.
func giveEndedGrant(ts *testscript.TestScript, _ bool, args []string) {
	a, err := authority.Open(ts.Value(scriptKey{}).(*script).cluster.Authority())
	ts.Check(err)
	id, err := identity.Load(ts.MkAbs(args[0]))
	ts.Check(err)
	request, err := id.Request()
	ts.Check(err)
	grant, err := a.Grant(request, []string{"*"}, time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))
	ts.Check(err)
	ts.Check(id.Install(identity.EncodeGrant(grant)))
}

// exits CODE ARGS... runs shardwitness, which must end with that exit code.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	code := 0
	err := ts.Exec("shardwitness", args[1:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		code, err = exit.ExitCode(), nil
	}
	if ts.Check(err); strconv.Itoa(code) != args[0] {
		ts.Fatalf("the exit code is %d", code)
	}
}

// cluster [-without-agreement] DIR HOST... makes a cluster, with no server running, for 'servers' to
// act on. It sets $ADDRESS0 to $ADDRESS9.
func createCluster(ts *testscript.TestScript, _ bool, args []string) {
	s := ts.Value(scriptKey{}).(*script)
	create := cluster.Create
	if args[0] == "-without-agreement" {
		create = func(dir string, addresses []string) (*cluster.Cluster, error) {
			return cluster.CreateWith(false, dir, addresses)
		}
		args = args[1:]
	}
	c, err := create(ts.MkAbs(args[0]), nil)
	ts.Check(err)
	c.Programs, s.cluster = s.programs, c
	ts.Defer(func() { c.Down() })
	ts.Check(c.Enroll(context.Background(), args[1:]...))
	for _, n := range cluster.All() {
		ts.Setenv(fmt.Sprint("ADDRESS", n), c.Address(n))
	}
}

// servers up|start|kill|pause|resume|ready N...
func controlServers(ts *testscript.TestScript, _ bool, args []string) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	c := ts.Value(scriptKey{}).(*script).cluster
	var servers []int
	for _, arg := range args[1:] {
		n, err := strconv.Atoi(arg)
		ts.Check(err)
		servers = append(servers, n)
	}
	ts.Check(map[string]func(...int) error{
		"up":     func(...int) error { return c.Up(ctx) },
		"start":  func(servers ...int) error { return c.Start(ctx, servers...) },
		"ready":  func(servers ...int) error { return c.WaitReady(ctx, servers...) },
		"kill":   c.Stop,
		"pause":  c.Pause,
		"resume": c.Resume,
	}[args[0]](servers...))
}

// edit FILE OLD NEW
func edit(ts *testscript.TestScript, _ bool, args []string) {
	text := ts.ReadFile(args[0])
	if !strings.Contains(text, args[1]) {
		ts.Fatalf("%s has no %q", args[0], args[1])
	}
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), []byte(strings.Replace(text, args[1], args[2], 1)), 0o600))
}

// appears FILE [TEXT] waits until the file exists, and has that text.
func appears(ts *testscript.TestScript, _ bool, args []string) {
	ts.Check(eventually(func() error {
		_, err := os.Stat(ts.MkAbs(args[0]))
		if err == nil && len(args) > 1 && !strings.Contains(ts.ReadFile(args[0]), args[1]) {
			return fmt.Errorf("%s has no %q", args[0], args[1])
		}
		return err
	}))
}

// says REGEXP ARGS... runs shardwitness until its output matches, whatever its exit code.
func says(ts *testscript.TestScript, _ bool, args []string) {
	ts.Check(eventually(func() error {
		err := ts.Exec("shardwitness", args[1:]...)
		if _, exited := errors.AsType[*exec.ExitError](err); !exited {
			ts.Check(err)
		}
		if !regexp.MustCompile(args[0]).MatchString(ts.ReadFile("stdout")) {
			return fmt.Errorf("no match for %q", args[0])
		}
		return nil
	}))
}

// junk ADDRESS sends what is not the protocol, and the server must hang up on
// each. It also leaves connections open that never say anything.
func junk(ts *testscript.TestScript, _ bool, args []string) {
	noise := make([]byte, 1<<20)
	rand.Read(noise)
	for _, text := range []string{"GET / HTTP/1.1\r\nHost: x\r\n\r\n", "SSH-2.0-x\r\n", "\x16\x03\x01\x40\x00" + string(noise), string(noise)} {
		conn, err := net.Dial("tcp", args[0])
		ts.Check(err)
		conn.SetDeadline(time.Now().Add(patience))
		io.WriteString(conn, text)
		if _, err := io.Copy(io.Discard, conn); os.IsTimeout(err) {
			ts.Fatalf("the server is still listening to %.20q", text)
		}
		conn.Close()
	}
	for range 50 {
		conn, err := net.Dial("tcp", args[0])
		ts.Check(err)
		ts.Defer(func() { conn.Close() })
	}
}
