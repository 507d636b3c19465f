package callers

import (
	"context"
	"flag"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// The defaults keep the tests quick. To measure, add -parallel 1 and -v.
var (
	connections = flag.Int("connections", 1500, "that the attacker keeps open")
	length      = flag.Duration("for", 2*time.Second, "how long each attack lasts, at least")
	settle      = flag.Duration("settle", 0, "how long it has gone on before anything is measured")
	burst       = flag.Int64("burst", trust.MinAllowanceBurst, "of a stolen host's allowance")
	memoryLimit = flag.Int64("memory", 512<<20, "that the server under attack may use")
	cores       = flag.Int("cores", 4, "that the server under attack may use")
)

const (
	target      = 0
	stolenHosts = 100
	// lowRate is an allowance that all of them can exceed at once on one machine.
	lowRate = 1 << 20
	// patience is how long anything may take before a test calls it a hang.
	patience = 3 * time.Minute
)

var (
	others = []int{1, 2, 3, 4, 5, 6}
	silent = []int{7, 8, 9}
)

// A rig is seven running servers, and the keys that the attacker has stolen.
type rig struct {
	*testing.T
	cluster *cluster.Cluster
	world   *fixture.World
	pid     int // of the target

	hosts []*fixture.Host
	peers []*wire.Credentials
}

// rigs keeps the test within its own limit on open files.
var rigs = make(chan struct{}, 3)

// newRig starts the servers. The target may open so many files, or all that the
// test may if that is zero. The stolen hosts may write at the default rate.
func newRig(t *testing.T, openFiles int) *rig {
	return newRigAllowing(t, openFiles, trust.DefaultAllowance().BytesPerSecond)
}

func newRigAllowing(t *testing.T, openFiles int, stolenRate int64) *rig {
	t.Parallel()
	rigs <- struct{}{}
	t.Cleanup(func() { <-rigs })

	r := &rig{T: t, cluster: labtest.Create(t, "newcomer")}
	r.must(r.cluster.Allow(trust.Allowance{Hosts: "stolen-*", BytesPerSecond: stolenRate, Burst: *burst}))
	r.world = &fixture.World{Authority: r.identity(r.cluster.Authority()).Link(), Cluster: r.cluster.Trust}
	for i := range stolenHosts {
		r.hosts = append(r.hosts, r.world.Enroll(fmt.Sprint("stolen-", i), 1))
	}
	for _, n := range silent {
		r.peers = append(r.peers, wire.AsServer(r.identity(r.cluster.Identity(n)).Link()))
	}
	r.startTarget(openFiles)
	// The attacker and the bystander make their offers to the target alone. Six peers vouch for those, so that it stores them and signs.
	const truthful = 3
	r.must(r.cluster.Start(r.patient(), others[:truthful]...))
	r.must(r.cluster.StartHostile(r.patient(), hostile.Vouch, others[truthful:]...))
	r.must(r.cluster.StartHostile(r.patient(), hostile.OnlyVouch, silent...))
	r.must(r.cluster.WaitReady(r.patient(), append([]int{target}, others...)...))
	return r
}

func (r *rig) startTarget(openFiles int) {
	script := `exec "$@"`
	if openFiles > 0 {
		script = fmt.Sprintf("ulimit -n %d && %s", openFiles, script)
	}
	c := r.cluster
	cmd := labtest.Command(r.Context(), "sh", "-c", script, "sh", c.Programs.Shardwitness(), "serve",
		"--cluster", c.File(), "--identity", c.Identity(target), "--data", c.Data(target),
		"--metrics", c.MetricsAddress(target), "--pprof", "--memory-limit", fmt.Sprint(*memoryLimit))
	log, err := os.Create(c.Log(target))
	r.must(err)
	defer log.Close()
	cmd.Stderr, cmd.Env = log, append(os.Environ(), fmt.Sprint("GOMAXPROCS=", *cores))
	r.must(cmd.Start())
	r.Cleanup(func() { cmd.Wait() })
	r.pid = cmd.Process.Pid
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) patient() context.Context {
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	r.Cleanup(cancel)
	return ctx
}

func (r *rig) identity(dir string) *identity.Identity {
	id, err := identity.Load(dir)
	r.must(err)
	return id
}

func credentials(h *fixture.Host) *wire.Credentials { return wire.AsEmitter(h.Key, h.Enrollment) }

func (r *rig) dial(ctx context.Context, me *wire.Credentials) (*wire.Conn, error) {
	conn, _, err := wire.Dial(ctx, r.world.Cluster, target, me)
	return conn, err
}

// metric returns one of the target's, by its name without the common prefix.
func (r *rig) metric(name string) float64 {
	r.Helper()
	for line := range strings.SplitSeq(r.scrape(), "\n") {
		if text, ok := strings.CutPrefix(line, "shardwitness_server_"+name+" "); ok {
			value, err := strconv.ParseFloat(text, 64)
			r.must(err)
			return value
		}
	}
	r.Fatalf("there is no metric %s", name)
	return 0
}

// peakMemory returns the most that the target has had resident, in bytes.
func (r *rig) peakMemory() (bytes int64) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", r.pid))
	r.must(err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(rest, &bytes)
	r.must(err) // it has none once it has died
	return bytes << 10
}

func (r *rig) processorTime() time.Duration {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", r.pid))
	r.must(err)
	var user, system time.Duration
	_, err = fmt.Sscan(strings.Join(strings.Fields(string(stat))[13:15], " "), &user, &system)
	r.must(err)
	return (user + system) * 10 * time.Millisecond
}

// A bystander is an honest host that was connected before the attack began. It must
// get a receipt for every batch, on that one connection.
type bystander struct {
	*fixture.Host
	conn *wire.Conn
	// What it has written so far. Liars are given the checkpoint too.
	checkpoint *chain.Checkpoint
}

func (r *rig) newBystander() *bystander {
	b := &bystander{Host: r.world.Enroll("bystander", 1)}
	conn, err := r.dial(r.patient(), credentials(b.Host))
	r.must(err)
	r.Cleanup(func() { conn.Close() })
	b.conn, b.checkpoint = conn, b.Begin()
	r.must(b.offer(offerOfCheckpoint(b.checkpoint, wire.Live)))
	// There is then more to fetch than a socket holds.
	for range 12 {
		r.must(b.offer(offerOfBatch(b.Batch(chain.More, make([]byte, chain.MaxEntry)), wire.Live)))
	}
	return b
}

func (b *bystander) offer(m wire.Message) error {
	b.conn.SetDeadline(time.Now().Add(patience))
	if err := b.conn.Send(m); err != nil {
		return err
	}
	f, err := b.conn.Receive()
	if refusal := new(wire.Refusal); err == nil && f.Decode(refusal) == nil {
		return &refusal.Reason
	} else if err != nil {
		return err
	}
	return f.Decode(new(wire.Ack))
}

// write offers a batch every 20 ms until ctx ends, and returns the 99th percentile
// of its waits. That is for the log: no test asserts a speed.
func (b *bystander) write(ctx context.Context) (time.Duration, error) {
	var waits []time.Duration
	for len(waits) == 0 || cluster.Sleep(ctx, 20*time.Millisecond) == nil {
		if b.Epoch.Sealer.LastBatch() {
			if err := b.offer(offerOfCheckpoint(b.Begin(), wire.Live)); err != nil {
				return 0, err
			}
		}
		offer, began := offerOfBatch(b.Batch(chain.More, make([]byte, 300)), wire.Live), time.Now()
		if err := b.offer(offer); err != nil {
			return 0, err
		}
		waits = append(waits, time.Since(began))
	}
	slices.Sort(waits)
	return waits[len(waits)*99/100], nil
}

// offerOfCheckpoint and offerOfBatch use the same slot for every epoch.
func offerOfCheckpoint(c *chain.Checkpoint, priority wire.Priority) wire.Message {
	return offers.Checkpoint(0, priority, c)
}

func offerOfBatch(b *chain.Batch, priority wire.Priority) wire.Message {
	return offers.Batches(0, priority, target, b)
}

// carriesOn checks the three things that the attack must not stop: a new host saves,
// a restarted server becomes ready, and a rebuild ends. Each needs the target.
func (r *rig) carriesOn() (took string) {
	r.Helper()
	const entries = "one\ntwo\nthree\n"
	began := time.Now()
	emitted := labtest.Emit(r, r.cluster, "newcomer", strings.NewReader(entries), "--timeout", patience.String())
	if emitted.Exit != 0 {
		r.Fatalf("a new host exits with %d:\n%s", emitted.Exit, emitted.Stderr)
	}
	saved := time.Now()
	r.must(r.cluster.Start(r.patient(), others[0]))
	r.waitReady(others[0])
	ready := time.Now()
	rebuilt := labtest.Rebuild(r, r.cluster, "newcomer", "--format", "raw")
	if rebuilt.Exit != 0 || string(rebuilt.Stdout) != entries {
		r.Fatalf("a rebuild exits with %d, and gives %q:\n%s", rebuilt.Exit, rebuilt.Stdout, rebuilt.Stderr)
	}
	return fmt.Sprintf("emit %.1fs, restart %.1fs, rebuild %.1fs", saved.Sub(began).Seconds(), ready.Sub(saved).Seconds(), time.Since(ready).Seconds())
}
