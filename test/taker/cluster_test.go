package taker

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	labcluster "github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/lab/rig"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// taker is the server that is refilled, and also the number of its peers.
const taker = disperse.Servers - 1

// A cluster is ten processes on loopback.
type cluster struct {
	*fixture.World
	dir       string
	programs  labcluster.Programs
	metrics   [disperse.Servers]string // addresses
	processes [disperse.Servers]*exec.Cmd
}

// prepared is what a later run needs to know of a folder that was kept.
type prepared struct {
	Authority ed25519.PrivateKey
	Missed    past
}

// openCluster returns a cluster whose taker has missed something. Sealing that takes longer than a refill.
func openCluster(b *testing.B) (c *cluster, missed past) {
	c = &cluster{World: fixture.New(), dir: cmp.Or(*keep, b.TempDir())}
	for n := range disperse.Servers {
		c.metrics[n] = labtest.FreeAddress(b)
		b.Cleanup(func() { c.kill(n) })
	}
	if _, err := os.Stat(c.file("prepared.json")); err != nil {
		c.create(b)
	}
	text, err := os.ReadFile(c.file("prepared.json"))
	must(err)
	var earlier prepared
	must(json.Unmarshal(text, &earlier))
	c.Authority = earlier.Authority
	c.Cluster, err = identity.LoadCluster(c.file("cluster.json"))
	must(err)
	must(os.WriteFile(c.file("trouble"), fmt.Appendf(nil, `{"sync_delay_ns": %d}`, *syncDelay), 0o600))
	return c, earlier.Missed
}

func (c *cluster) create(b *testing.B) {
	for n := range disperse.Servers {
		id, _, err := identity.Create(c.identity(n), identity.Server, fmt.Sprint("server-", n))
		must(err)
		keys := &c.Cluster.Servers[n].Keys[0]
		keys.Sign = trust.PublicKey(id.Link())
		keys.Unwrap = trust.Key(id.Keys[0].Unwrap.PublicKey().Bytes())
		c.Cluster.Servers[n].Address = labtest.FreeAddress(b)
	}
	must(c.Cluster.Sign(c.Authority))
	must(os.WriteFile(c.file("cluster.json"), c.Cluster.Marshal(), 0o600))
	text, err := json.Marshal(prepared{Authority: c.Authority, Missed: c.writePast()})
	must(err)
	must(os.WriteFile(c.file("prepared.json"), text, 0o600))
}

func (c *cluster) file(name string) string { return filepath.Join(c.dir, name) }

func (c *cluster) identity(n int) string { return c.file(fmt.Sprint("identity-", n)) }

func (c *cluster) data(n int) string {
	if n == taker && *takersFolder != "" {
		return filepath.Join(*takersFolder, fmt.Sprint("taker-", os.Getpid()))
	}
	return c.file(fmt.Sprint("data-", n))
}

func (c *cluster) start(n int) {
	common := []string{"--cluster", "cluster.json", "--identity", c.identity(n), "--data", c.data(n), "--memory-limit", fmt.Sprint(16 << 30)}
	process := exec.Command(c.programs.Shardwitness(), "serve", "--log-level", "error", "--metrics", c.metrics[n], "--pprof")
	process.Stderr = os.Stderr
	if n == taker && *syncDelay > 0 {
		process = exec.Command(c.programs.Swlab(), "troubled", "--trouble", "trouble")
	}
	process.Args = append(process.Args, common...)
	process.Dir = c.dir
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(process.Start())
	c.processes[n] = process
}

func (c *cluster) kill(n int) {
	if process := c.processes[n]; process != nil {
		process.Process.Kill()
		process.Wait()
		c.processes[n] = nil
	}
}

// await returns once a server's status is as wanted.
func (c *cluster) await(ctx context.Context, n int, isWanted func(*wire.Status) bool) {
	ctx, cancel := context.WithTimeout(ctx, *patience)
	defer cancel()
	client := wire.NewClient(c.Cluster, wire.AsInvestigator(c.Investigator("*")))
	defer client.Close()
	for {
		var status wire.Status
		err := client.Ask(ctx, n, &wire.AskStatus{}, func(frame wire.Frame) error {
			if frame.Kind != wire.KindStatus {
				return nil
			}
			return frame.Decode(&status)
		})
		if err == nil && isWanted(&status) {
			return
		}
		must(ctx.Err())
		time.Sleep(50 * time.Millisecond)
	}
}

func isLevel(status *wire.Status) bool {
	return status.State == chain.Ready && status.BehindEntries == 0 && status.UnverifiedBytes == 0
}

func hasStarted(status *wire.Status) bool { return status.State != chain.Starting }

func (c *cluster) spentByPeers() rig.Spent {
	sum := rig.Spent{}
	for _, process := range c.processes[:taker] {
		for name, value := range rig.SpentBy(process.Process.Pid) {
			sum[name] += value
		}
	}
	return sum
}

// writeLive has a new host write to all ten until ctx ends. Repair is paced only while somebody does (R17).
func (c *cluster) writeLive(ctx context.Context) {
	h := c.Enroll(fmt.Sprint("live-", time.Now().UnixNano()), 1)
	checkpoint := h.Begin()
	var conns [disperse.Servers]*wire.Conn
	for n := range conns {
		conn, _, err := wire.Dial(ctx, c.Cluster, n, wire.AsEmitter(h.Key, h.Enrollment))
		must(err)
		defer conn.Close()
		go discardAnswers(conn)
		must(conn.Send(offers.Checkpoint(0, wire.Live, checkpoint)))
		conns[n] = conn
	}
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		batch := h.Batch(chain.More, make([]byte, 300))
		for n, conn := range conns {
			must(conn.Send(offers.Batches(0, wire.Live, n, batch)))
		}
	}
}

func discardAnswers(conn *wire.Conn) {
	for {
		if _, err := conn.Receive(); err != nil {
			return
		}
	}
}

// profile does nothing unless profiles were asked for.
func (c *cluster) profile(n int) {
	if *profiles == "" {
		return
	}
	for _, query := range []string{fmt.Sprint("profile?seconds=", *profiled), "allocs", "goroutine"} {
		response, err := http.Get(fmt.Sprintf("http://%s/debug/pprof/%s", c.metrics[n], query))
		must(err)
		profile, err := io.ReadAll(response.Body)
		must(err)
		must(response.Body.Close())
		must(os.WriteFile(filepath.Join(*profiles, fmt.Sprintf("%.6s-%d.pprof", query, n)), profile, 0o644))
	}
}
