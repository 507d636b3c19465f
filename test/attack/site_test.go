package attack

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/lab/pipes"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// patience is how long anything may take before a test calls it a hang.
const patience = 3 * time.Minute

const everyone = disperse.Everyone

func servers(indexes ...int) (s disperse.Set) {
	for _, i := range indexes {
		s = s.With(i)
	}
	return s
}

// A site is ten real servers. Each has a front, which passes everything on
// until a test gives it a story for some caller. So many tests share one site.
type site struct {
	*fixture.World
	dir, file  string
	ring       hostile.Ring
	nodes      [disperse.Servers]node
	idle       chan *investigator
	probation  time.Duration // of the servers that are started from now on
	limits     budget.Limits // likewise
	isCrashing atomic.Bool   // servers may end with an error

	office     machine.Machine       // where hosts and investigators run
	now        func() time.Time      // the servers' clock; nil is the test's
	newMachine func() *pipes.Machine // only on simulated time
	machines   [disperse.Servers]machine.Machine
	listen     func(address string) (net.Listener, error)

	mu      sync.Mutex
	stories map[audience]*hostile.Story
	vouched sync.Map // of each host's name, the disperse.Set that vouches for it

	isBeforeTheSwitch atomic.Bool
}

type node struct {
	*server.Server
	stop func()
}

// An audience is whom one server tells a story: the holder of a key about any
// host, or its peers about one.
type audience struct {
	server int
	caller trust.Key
	host   string
}

const anyHost = "*"

// Most tests only add hosts and stories, and share two sites that live as long as
// the process: one where the accomplices pool their keys, and one where all ten do.
var shared struct {
	sync.Mutex
	sites map[kindOfSite]*site
}

func TestMain(m *testing.M) {
	shared.sites = map[kindOfSite]*site{}
	m.Run()
	for _, s := range shared.sites {
		s.close()
	}
	if err := secondOpinion(); err != nil {
		fmt.Println("FAIL: the two verifiers:", err)
		os.Exit(1)
	}
}

// The rules of a site are those of marked epochs, as in a new cluster, or those from before agreement (R37).
// No server keeps the old rules any more. So there all fronts vouch for everything until the switch, which has a
// server store what it alone is offered. That is how a test leaves the rivals that an old store may have.
type rules bool

const (
	marked   rules = true
	unmarked rules = false
)

// underBothRules is for a promise that other code keeps in unmarked epochs.
func underBothRules(t *testing.T, test func(*testing.T, rules)) {
	t.Run("marked", func(t *testing.T) { test(t, marked) })
	t.Run("unmarked", func(t *testing.T) { test(t, unmarked) })
}

type kindOfSite struct {
	rules rules
	ring  disperse.Set
}

// sharedSite returns the running site in which the members of ring pool their keys.
func sharedSite(t *testing.T, ring disperse.Set) *site { return marked.sharedSite(t, ring) }

func (r rules) sharedSite(t *testing.T, ring disperse.Set) *site {
	t.Helper()
	shared.Lock()
	defer shared.Unlock()
	kind := kindOfSite{rules: r, ring: ring}
	if shared.sites[kind] == nil {
		shared.sites[kind] = layOut(t, r, ring)
		shared.sites[kind].start(t, everyone)
		shared.sites[kind].waitReady(t, everyone)
	}
	return shared.sites[kind]
}

// ownSite returns a running site for a test that stops servers or floods them.
// Only a few exist at a time: each takes a thousand files and much memory.
func ownSite(t *testing.T, ring disperse.Set) *site { return marked.ownSite(t, ring) }

func (r rules) ownSite(t *testing.T, ring disperse.Set) *site {
	t.Helper()
	s := r.stoppedSite(t, ring)
	s.start(t, everyone)
	s.waitReady(t, everyone)
	return s
}

var (
	ownSites = make(chan struct{}, min(3, (runtime.GOMAXPROCS(0)+1)/2))
	subtests = make(chan struct{}, 8)
)

// hold takes one of some places until the test ends. The test must not have subtests.
func hold(t *testing.T, places chan struct{}) {
	places <- struct{}{}
	t.Cleanup(func() { <-places })
}

func layOut(t *testing.T, r rules, ring disperse.Set) *site {
	// An address of its own keeps a stopped server's port free for its return.
	ip := fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))
	var addresses []string
	for i := range disperse.Servers {
		addresses = append(addresses, fmt.Sprintf("%s:%d", ip, 7400+i))
	}
	dir, err := os.MkdirTemp("", "attack")
	check(t, err)
	s := &site{World: fixture.New(addresses...), dir: dir, file: filepath.Join(dir, "cluster.json"),
		idle: make(chan *investigator, cap(subtests)), stories: map[audience]*hostile.Story{}, probation: time.Nanosecond}
	s.HasOldHosts = r == unmarked
	s.isBeforeTheSwitch.Store(r == unmarked)
	s.office = machine.Real{}
	s.listen = func(address string) (net.Listener, error) { return net.Listen("tcp", address) }
	for i := range s.machines {
		s.machines[i] = machine.Real{}
	}
	check(t, os.WriteFile(s.file, s.Cluster.Marshal(), 0o600))
	for i := range ring.All() {
		s.ring.Add(i, s.Servers[i])
	}
	return s
}

func (s *site) close() {
	for len(s.idle) > 0 {
		(<-s.idle).Close()
	}
	s.stop(everyone)
	os.RemoveAll(s.dir)
}

func (s *site) data(i int) string { return filepath.Join(s.dir, fmt.Sprint("data-", i)) }

func (s *site) start(t *testing.T, which disperse.Set) {
	t.Helper()
	for i := range which.All() {
		real, err := server.Open(server.Config{Cluster: s.Cluster, Identity: s.Servers[i], Data: s.data(i),
			Machine: s.machines[i], Logger: slog.New(slog.DiscardHandler), Probation: s.probation, Limits: s.limits, Now: s.now})
		check(t, err)
		l, err := s.listen(s.Cluster.Servers[i].Address)
		check(t, err)
		front := hostile.NewFrontOn(s.machines[i], real, s.Servers[i], &s.ring, func(c *wire.Caller, host string) *hostile.Story { return s.story(i, c, host) })
		front.Vouches = func(host string) bool {
			by, _ := s.vouched.LoadOrStore(host, disperse.Set(0))
			return by.(disperse.Set).Has(i) || s.isBeforeTheSwitch.Load()
		}
		ctx, cancel := context.WithCancel(context.Background())
		done := make(chan error)
		go func() { done <- front.Serve(ctx, l) }()
		s.nodes[i] = node{real, sync.OnceFunc(func() {
			cancel()
			served, closed := <-done, real.Close()
			if (served != nil || closed != nil) && !s.isCrashing.Load() {
				panic(fmt.Sprintf("server %d: serving: %v; closing: %v", i, served, closed)) // the test may have ended
			}
		})}
	}
}

func (s *site) stop(which disperse.Set) {
	var wg sync.WaitGroup
	for i := range which.All() {
		if s.nodes[i].stop != nil {
			wg.Go(s.nodes[i].stop)
		}
	}
	wg.Wait()
}

func (s *site) waitReady(t *testing.T, which disperse.Set) {
	t.Helper()
	for i := range which.All() {
		eventually(t, fmt.Sprintf("server %d is ready", i), func() bool { return s.nodes[i].Status().State == chain.Ready })
	}
}

func (s *site) story(server int, c *wire.Caller, host string) *hostile.Story {
	s.mu.Lock()
	defer s.mu.Unlock()
	if story := s.stories[audience{server: server, caller: c.Key}]; story != nil || c.Role != wire.RolePeer {
		return story
	}
	if story := s.stories[audience{server: server, host: host}]; story != nil {
		return story
	}
	return s.stories[audience{server: server, host: anyHost}]
}

// tell has servers tell a story to the holder of a key. Nil is the truth.
func (s *site) tell(liars disperse.Set, caller trust.Key, story *hostile.Story) {
	s.set(liars, audience{caller: caller}, story)
}

// tellPeers has servers tell their peers a story about a host.
func (s *site) tellPeers(liars disperse.Set, host string, story *hostile.Story) {
	s.set(liars, audience{host: host}, story)
}

func (s *site) set(liars disperse.Set, a audience, story *hostile.Story) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for a.server = range liars.All() {
		s.stories[a] = story
	}
}

// vouch has servers tell their peers that they have stored whatever of a host's they are asked about. If all do, a
// server stores what it alone is offered. Three liars can bring that about too, once three more have voted.
func (s *site) vouch(which disperse.Set, host string) { s.vouched.Store(host, which) }

// switchToAgreement ends the old rules: hosts mark their next epochs, and honest servers tell their peers the truth.
func (s *site) switchToAgreement() {
	s.HasOldHosts = false
	s.isBeforeTheSwitch.Store(false)
}

// noRepair keeps a host's batches on the servers that first took them, as the
// network can for as long as it likes.
func (s *site) noRepair(host string) { s.tellPeers(everyone, host, denyAll) }

var (
	denyAll = rewriting(func(e *hostile.Epoch) { e.Drop(chain.Everything) })
	down    = &hostile.Story{Manner: hostile.Always(hostile.HangUp)}
)

func rewriting(lie func(*hostile.Epoch)) *hostile.Story { return &hostile.Story{Epoch: lie} }

// inEpoch returns the story that lies about one epoch only.
func inEpoch(number uint32, lie func(*hostile.Epoch)) *hostile.Story {
	return rewriting(func(e *hostile.Epoch) {
		if e.Number == number {
			lie(e)
		}
	})
}

func (s *site) named(t *testing.T, how string, server int) *hostile.Story {
	story, err := hostile.Named(how, &s.ring, server)
	check(t, err)
	return story
}

// enroll makes a host's identity folder, for the real emitter.
func (s *site) enroll(t *testing.T, name string) (dir string, key trust.Key) {
	name = unique(name)
	dir = filepath.Join(t.TempDir(), name)
	id, request, err := identity.CreateOn(s.office.Disk(), dir, identity.Host, name)
	check(t, err)
	e := &trust.Enrollment{Host: name, Life: 1, Root: request.Root, Link: request.Link}
	check(t, e.Sign(s.Cluster, s.Authority))
	check(t, id.Install(identity.EncodeEnrollment(e)))
	return dir, request.Link
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("after %v it is still not so that %s", patience, what)
		}
	}
}

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

// run runs a parallel subtest.
func run(t *testing.T, name string, f func(*testing.T)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		hold(t, subtests)
		f(t)
	})
}

// unique returns a host name that no other test, nor an earlier run of this one, has used.
func unique(name string) string {
	return fmt.Sprint(strings.ReplaceAll(name, " ", "-"), "-", names.Add(1))
}

var names atomic.Int64

// wipe restarts a server with an empty disk.
func (s *site) wipe(t *testing.T, i int) {
	t.Helper()
	s.stop(servers(i))
	if simulated, isSimulated := s.machines[i].(*pipes.Machine); isSimulated {
		simulated.FS = faultfs.New()
	} else {
		check(t, os.RemoveAll(s.data(i)))
	}
	s.start(t, servers(i))
}
