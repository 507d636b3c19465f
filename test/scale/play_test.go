package scale

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/lab/repeatable"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/relay"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// settlesIn is for the servers to become ready, and again for the hosts to save their first checkpoints.
const settlesIn = 2 * time.Second

// A second is what came of the entries that arrived in it, and what the fullest link carried meanwhile.
type second struct {
	toSaved, flushed []time.Duration
	batches          int
	saved            int     // entries, in this second, whenever they arrived
	link             float64 // in MB/s, at the fleet's size
	behind           uint64  // entries, on the server that lacks most
}

// A run plays one workload. Of its faults, it knows only those that kill or pause servers, and the lie "ack-and-drop".
type run struct {
	t    *testing.T
	plan *workload.Plan
	*cluster.Cluster
	network network
	disks   [disperse.Servers]*faultfs.FS
	kill    [disperse.Servers]func()
	servers [disperse.Servers]atomic.Pointer[server.Server]

	// These are for playWith.
	hasSites  bool
	linger    time.Duration // of each host, unless it is zero
	processor float64       // the bytes of work that each server does in a second, unless it is zero

	began   time.Time
	mu      sync.Mutex
	seconds []second
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// play plays a workload, the same way every time, and gives the result to judge.
func play(t *testing.T, w *workload.Workload, judge func(t *testing.T, seconds []second)) {
	playWith(t, w, nil, judge)
}

// playWith is play with a trouble of the test's own, which is set up before the nodes start. Relays and hosts are then in all three sites.
func playWith(t *testing.T, w *workload.Workload, trouble func(*run), judge func(t *testing.T, seconds []second)) {
	repeatable.Test(t, func(t *testing.T) {
		chain.ShareChecks()
		t.Chdir(t.TempDir()) // whose random name would otherwise be in every path
		r := &run{t: t, plan: w.Plan(), Cluster: must(cluster.Create("lab", addresses())), seconds: make([]second, int(w.Duration))}
		must(r.EnsureRelays(w.Relays))
		var names []string
		for host := range w.Hosts {
			names = append(names, workload.HostName(host))
		}
		check(r.Enroll(t.Context(), names...))

		t.Cleanup(func() { time.Sleep(10 * time.Minute) }) // lets all that still waits for a timer end
		r.began = time.Now().Add(3 * settlesIn)            // and a little later, once the relays have started
		if trouble != nil {
			r.hasSites = true
			trouble(r)
		}
		r.startNodes()
		time.Sleep(settlesIn)
		if r.processor > 0 {
			time.Sleep(time.Minute) // the servers end the probation of their start
		}
		r.began = time.Now().Add(2 * settlesIn)
		var playing sync.WaitGroup
		for host := range w.Hosts {
			playing.Go(func() { r.playHost(host) })
		}
		for _, fault := range w.Faults {
			playing.Go(func() { r.playFault(fault) })
		}
		r.watchLinks()
		r.endStarvation()
		playing.Wait()
		t.Log("\n" + describe(r.seconds))
		judge(t, r.seconds)
	})
}

// addresses returns those of the servers. They are only names in a network in memory.
func addresses() (all []string) {
	for n := range disperse.Servers {
		all = append(all, fmt.Sprint("127.0.0.1:", 10000+n))
	}
	return all
}

// Servers and relays pace themselves by their cores, so those must not be the ones of the test's machine.
var limits = budget.Limits{Cores: 32}

var printsLogs = flag.Bool("logs", false, "print the logs of servers and relays; the load begins at 00:00:06")

func (r *run) logOf(kind string, n int) *slog.Logger {
	if !*printsLogs {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(r.t.Output(), nil)).With("of", fmt.Sprint(kind, n))
}

func (r *run) sleepUntil(at time.Duration) { time.Sleep(time.Until(r.began.Add(at))) }

func (r *run) startNodes() {
	r.network.crossing = time.Duration(r.plan.RoundTrip * float64(time.Millisecond) / 2)
	r.network.nodes = map[string]*node{}
	for n := range disperse.Servers {
		r.network.nodes[r.Address(n)] = &node{network: &r.network, site: cluster.SiteOf(n), rate: r.widthOf(n) * r.plan.FleetLink * 1e6 * r.plan.PartOfFleet()}
		r.disks[n] = faultfs.New()
	}
	for n, listed := range r.Trust.Relays {
		if r.hasSites {
			r.network.nodes[listed.Address] = &node{network: &r.network, site: n % 3}
		}
	}
	for n := range disperse.Servers {
		r.startServer(n, false)
	}
	for n, listed := range r.Trust.Relays {
		time.Sleep(rand.N(10 * time.Millisecond)) // or all would keep one beat
		config := relay.Config{Identity: must(identity.Load(r.RelayIdentity(n))), ClusterFile: r.File(), Machine: cmp.Or(r.network.nodes[listed.Address], &node{network: &r.network}), Limits: limits, Log: r.logOf("relay", n)}
		go must(relay.Open(config)).Serve(r.t.Context(), r.network.Listen(listed.Address))
	}
}

// unevenLinks are the ten links of some real machines, as parts of the seventh widest.
var unevenLinks = [disperse.Servers]float64{1.32, 0.91, 1, 1.35, 0.74, 1.51, 0.82, 1.09, 1.57, 1.14}

// widthOf returns how many times the stated width a server's link has. The workload's name says whether they are uneven.
func (r *run) widthOf(server int) float64 {
	if r.plan.Name == "uneven" {
		return unevenLinks[server]
	}
	return 1
}

func (r *run) startServer(n int, lies bool) {
	at := r.network.nodes[r.Address(n)]
	config := server.Config{
		Cluster: r.Trust, Identity: must(identity.Load(r.Identity(n))), Data: r.Data(n),
		Machine: at, Store: store.Options{FS: r.disks[n]}, ListsAsInAFleet: true, Limits: limits,
		Logger: r.logOf("server", n),
	}
	if r.processor > 0 {
		at.rate, at.isProcessor = r.processor, true
		config.Store.FS = workingDisk{FS: r.disks[n], node: at}
		config.BusyShare = at.watchBusyShare(r.t.Context())
	}
	if lies {
		config.Machine = &node{network: new(network)} // it reaches no peer, and so repairs nothing that it has dropped
	}
	s := must(server.Open(config))
	serve := s.Serve
	if lies {
		story := must(hostile.Named("ack-and-drop", new(hostile.Ring), n))
		serve = hostile.NewFrontOn(config.Machine, s, config.Identity, new(hostile.Ring), func(*wire.Caller, string) *hostile.Story { return story }).Serve
	}
	ctx, cancel := context.WithCancel(context.Background())
	listener := r.network.Listen(r.Address(n))
	var serving sync.WaitGroup
	serving.Go(func() { serve(ctx, listener) })
	r.servers[n].Store(s)
	r.kill[n] = sync.OnceFunc(func() {
		r.servers[n].Store(nil)
		cancel()
		serving.Wait()
		s.Close()
	})
	r.t.Cleanup(r.kill[n])
}

func (r *run) playFault(fault workload.Fault) {
	r.sleepUntil(fault.At.Duration())
	if fault.Do == workload.Pause {
		for _, n := range fault.Servers {
			r.network.nodes[r.Address(n)].stall(fault.For.Duration())
		}
		return
	}
	var killing sync.WaitGroup
	for _, n := range fault.Servers {
		killing.Go(r.kill[n])
	}
	if fault.Do == workload.Hostile {
		killing.Wait()
		for _, n := range fault.Servers {
			r.startServer(n, true)
		}
	}
	if fault.At+fault.For >= r.plan.Duration {
		return
	}
	r.sleepUntil((fault.At + fault.For).Duration())
	for _, n := range fault.Servers {
		if fault.Do == workload.Hostile {
			r.kill[n]()
		}
		r.startServer(n, false)
	}
}

func (r *run) watchLinks() {
	for s := -1; s < len(r.seconds); s++ {
		r.sleepUntil(time.Duration(s+1) * time.Second)
		for n := range r.servers {
			if running := r.servers[n].Load(); running != nil && s >= 0 {
				r.seconds[s].behind = max(r.seconds[s].behind, running.Status().BehindEntries)
			}
		}
		for _, n := range r.network.nodes {
			if bytes := n.takeReceived(); s >= 0 {
				r.seconds[s].link = max(r.seconds[s].link, float64(bytes)/1e6/r.plan.PartOfFleet())
			}
		}
	}
}

func (r *run) playHost(host int) {
	var unsaved []workload.Arrival // guarded by r.mu
	onSaved := func(saved emitter.Saved) {
		now := time.Since(r.began)
		r.mu.Lock()
		defer r.mu.Unlock()
		for i, arrival := range unsaved[:saved.Count] {
			s := &r.seconds[arrival.At/time.Second]
			s.toSaved = append(s.toSaved, now-arrival.At)
			if arrival.Urgent {
				s.flushed = append(s.flushed, now-arrival.At)
			}
			if i == 0 {
				s.batches++
			}
		}
		unsaved = unsaved[saved.Count:]
		if at := int(now / time.Second); now >= 0 && at < len(r.seconds) {
			r.seconds[at].saved += int(saved.Count)
		}
	}
	time.Sleep(rand.N(settlesIn))
	at, site := &node{network: &r.network}, ""
	if r.hasSites {
		at.site, site = host%3, cluster.SiteName(host%3)
	}
	e := must(emitter.Open(r.t.Context(), emitter.Config{
		ClusterFile: r.File(), Identities: []string{r.Host(workload.HostName(host))}, Machine: at, Site: site, Linger: r.linger, OnSaved: onSaved,
		Logger: slog.New(slog.DiscardHandler), // or each would say that this build erases no keys
	}))
	h := e.Hosts()[0]
	for arrivals := r.plan.Schedule(host); arrivals.At < r.plan.Duration.Duration(); arrivals.Next() {
		r.sleepUntil(arrivals.At)
		r.mu.Lock()
		unsaved = append(unsaved, arrivals.Arrival)
		r.mu.Unlock()
		must(h.Append(make([]byte, arrivals.Size)))
		if arrivals.Urgent {
			h.Flush()
		}
	}
	r.sleepUntil(r.plan.Duration.Duration() + time.Second)
	check(e.Close(r.t.Context()))
}

// quantile is in milliseconds.
func quantile(part float64, times []time.Duration) int64 {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[int(part*float64(len(times)-1))].Milliseconds()
}

func together(seconds []second) (all second) {
	for _, s := range seconds {
		all.toSaved = append(all.toSaved, s.toSaved...)
		all.flushed = append(all.flushed, s.flushed...)
		all.batches += s.batches
		all.saved += s.saved
		all.link += s.link / float64(len(seconds))
	}
	all.batches /= len(seconds)
	all.saved /= len(seconds)
	return all
}

// describe has a column for each second, and a last one for all.
func describe(seconds []second) string {
	p99, flush, link, batches := "p99 ms      ", "flush p50 ms", "link MB/s   ", "batches     "
	behind, saved := "1000s behind", "saved       "
	for _, s := range append(seconds, together(seconds)) {
		p99 += fmt.Sprintf("%6d", quantile(0.99, s.toSaved))
		flush += fmt.Sprintf("%6d", quantile(0.5, s.flushed))
		link += fmt.Sprintf("%6.0f", s.link)
		behind += fmt.Sprintf("%6d", s.behind/1000)
		saved += fmt.Sprintf("%6d", s.saved)
		batches += fmt.Sprintf("%6d", s.batches)
	}
	return p99 + "\n" + flush + "\n" + link + "\n" + batches + "\n" + saved + "\n" + behind
}
