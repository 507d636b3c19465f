package gather

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A crowd is many hosts of one cluster.
type crowd struct {
	names     []string
	streams   map[string]*stream
	distances [disperse.Servers]time.Duration
}

// behind returns the crowd with its first servers always so much slower than the others.
func (hosts crowd) behind(servers int, distance time.Duration) *crowd {
	for server := range servers {
		hosts.distances[server] = distance
	}
	return &hosts
}

var smallHosts = sync.OnceValue(func() *crowd {
	world := fixture.New()
	hosts := &crowd{streams: map[string]*stream{}}
	for i := range 200 {
		name := fmt.Sprint("web-", i)
		s := &stream{Host: world.Enroll(name, 1)}
		s.seal(chain.Stop, []byte("entry"))
		hosts.names = append(hosts.names, name)
		hosts.streams[name] = s
	}
	return hosts
})

// An outcome is what became of a crowd.
type outcome struct {
	took                time.Duration
	entries, incomplete int
	signedEnds          int
	signedEndsOfLast    int // of the last host alone
	bytesSent           [disperse.Servers]int64
}

// rebuild gathers all hosts, a few at a time, so that a small crowd has as many turns as a fleet.
func (hosts *crowd) rebuild(t *testing.T, jobs int, groups ...group) (o outcome) {
	client := hosts.streams[hosts.names[0]].newTrial(groups...)
	client.distances = hosts.distances
	for server, conduct := range client.servers {
		client.servers[server] = func(c *call) error {
			if c.question.Kind() == wire.KindAskHeads {
				return hosts.listHeads(c, conduct)
			}
			c.stream = hosts.streams[c.question.(wire.Part).About()]
			each := c.each
			c.each = func(f wire.Frame) error {
				atomic.AddInt64(&o.bytesSent[server], int64(len(f.Body)))
				return each(f)
			}
			return conduct(c)
		}
	}
	sinks := make([]*trial, len(hosts.names))
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		g := New(client, patience)
		defer g.Close()
		var running errgroup.Group
		running.SetLimit(jobs)
		for i, name := range hosts.names {
			sinks[i] = hosts.streams[name].newTrial()
			running.Go(func() (err error) {
				job := Job{Host: name, Window: chain.Whole, Among: 1024, Expect: func(uint64) {}}
				sinks[i].heardOnWhereToLook, err = g.Run(t.Context(), job, sinks[i])
				return err
			})
		}
		if err := running.Wait(); err != nil {
			t.Error(err)
		}
		o.took = time.Since(began)
	})
	for _, sink := range sinks {
		o.entries += sink.entries
		o.signedEnds += sink.signedEnds
		o.signedEndsOfLast = sink.signedEnds
		if min(sink.heard, sink.heardOnWhereToLook) < disperse.Quorum {
			o.incomplete++
		}
	}
	return o
}

// listHeads lists the ends that a server's statements would claim. It takes as long as the slowest of those.
func (hosts *crowd) listHeads(c *call, server conduct) error {
	heads := make([][]wire.Message, len(hosts.names))
	var asking errgroup.Group
	for i, name := range hosts.names {
		keep := func(f wire.Frame) error {
			var m wire.Statement
			err := f.Decode(&m)
			for _, life := range m.Lives {
				outline := chain.Outline{Epoch: life.Epochs.Last, Spans: []chain.Span{{Indexes: chain.Range{Last: life.LastIndex}}}}
				heads[i] = append(heads[i], &wire.Listed{Stream: chain.Stream{Host: name, Life: life.Life}, Outline: outline})
			}
			return err
		}
		question := &wire.AskStatement{Question: chain.Question{Host: name, Window: chain.Whole}}
		asking.Go(func() error { return server(&call{c.Context, hosts.streams[name], c.server, question, keep}) })
	}
	if err := asking.Wait(); err != nil {
		return err
	}
	return c.send(append(slices.Concat(heads...), &wire.Mark{State: chain.Ready, ClusterDigest: c.World.Cluster.Digest()})...)
}

// exceptProbes answers at once the questions that take no work, so that it never counts as silent.
func exceptProbes(others conduct) conduct {
	return func(c *call) error {
		fetch, isFetch := c.question.(*wire.Fetch)
		outlines, isOutlines := c.question.(*wire.AskOutlines)
		if isFetch && fetch.Epochs.Last == 0 || isOutlines && outlines.Epochs.Last == 0 {
			return nil
		}
		return others(c)
	}
}

// With three more servers down, every host needs the liars to make seven.
func TestLiarsDelayARunByABoundedTime(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	stalls := after(time.Hour, honest)
	for name, liar := range map[string]conduct{
		"silent":                      stalls,
		"silent, except to probes":    exceptProbes(stalls),
		"true, and just in time":      exceptProbes(after(justInTime, honest)),
		"true, and two seconds late":  exceptProbes(after(2*time.Second, honest)),
		"late with outlines only":     on(wire.KindAskOutlines, exceptProbes(after(justInTime, honest)), honest),
		"boastful, and late with it":  on(wire.KindAskOutlines, boasts, on(wire.KindFetch, exceptProbes(after(justInTime, honest)), honest)),
		"phantoms, and late with all": on(wire.KindAskStatement, claims(1), on(wire.KindAskOutlines, phantoms, exceptProbes(after(justInTime, empty)))),
		"lives that do not exist":     on(wire.KindAskStatement, claims(200), exceptProbes(after(time.Second, honest))),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := hosts.rebuild(t, 4, group{3, liar}, group{3, down}, group{4, after(time.Millisecond, honest)})
			t.Logf("%+v", o)
			if o.took > 90*time.Second || o.entries != len(hosts.names) {
				t.Errorf("%d of %d entries after %v", o.entries, len(hosts.names), o.took)
			}
		})
	}
}

// However little the liars are behind, it adds up over enough hosts.
func TestLiarsWhoAreAlwaysALittleBehindDelayARunByABoundedTime(t *testing.T) {
	t.Parallel()
	for _, distance := range []time.Duration{500 * time.Millisecond, 950 * time.Millisecond} {
		hosts := smallHosts().behind(3, distance)
		o := hosts.rebuild(t, 2, group{7, honest}, group{3, down})
		t.Logf("%v: %+v", distance, o)
		if o.took > 90*time.Second || o.entries != len(hosts.names) {
			t.Errorf("%v behind: %d of %d entries after %v", distance, o.entries, len(hosts.names), o.took)
		}
	}
}

// Each liar is prompt until the one before it has stopped being waited for.
func TestLiarsWhoTakeTurnsShareOneAllowance(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	lateFrom := func(first int) conduct {
		return func(c *call) error {
			if slices.Index(hosts.names, c.Stream().Host) < first {
				return honest(c)
			}
			return exceptProbes(after(2*time.Second, honest))(c)
		}
	}
	o := hosts.rebuild(t, 4, group{1, lateFrom(0)}, group{1, lateFrom(60)}, group{1, lateFrom(120)},
		group{3, down}, group{4, after(time.Millisecond, honest)})
	t.Logf("%+v", o)
	if o.took > 60*time.Second || o.entries != len(hosts.names) {
		t.Errorf("%d of %d entries after %v", o.entries, len(hosts.names), o.took)
	}
}

// Only three honest holders can be reached, so every host lacks a share. The liars list theirs,
// and back their statements with checkpoints, but never give a share.
func TestLiarsWhoWithholdSharesAreNotHeardOutForEveryHost(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	withholds := func(lie conduct) conduct {
		return func(c *call) error {
			q, isFetch := c.question.(*wire.Fetch)
			if isFetch && q.Want&wire.Data != 0 {
				return lie(c)
			}
			return honest(c)
		}
	}
	for name, lie := range map[string]conduct{
		"they stall":             after(time.Hour, honest),
		"they give nothing late": after(justInTime, empty),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := hosts.rebuild(t, 4, group{3, withholds(lie)}, group{3, down}, group{1, empty}, group{3, after(time.Millisecond, honest)})
			t.Logf("%+v", o)
			if o.took > 90*time.Second {
				t.Errorf("it took %v", o.took)
			}
		})
	}
}

// A thief has made the only four holders choke on his hosts. Once three of them are doubted for
// that, the other hosts must still get their shares.
func TestAThiefsHostsCostTheOthersNoShares(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	const stolen = 8
	holder := func(c *call) error {
		q, isFetch := c.question.(*wire.Fetch)
		if isFetch && q.Want&wire.Data != 0 && slices.Index(hosts.names, c.Stream().Host) < stolen {
			return after(time.Hour, honest)(c)
		}
		return after(30*time.Millisecond, honest)(c)
	}
	o := hosts.rebuild(t, 1, group{4, holder}, group{6, empty})
	if o.entries != len(hosts.names)-stolen {
		t.Errorf("%d of %d entries", o.entries, len(hosts.names)-stolen)
	}
}

// listsMegabytes answers with a megabyte of spans that do not exist.
func listsMegabytes(c *call) error {
	q := c.question.(*wire.AskOutlines)
	return c.send(&wire.Listed{Stream: q.Stream, Outline: chain.Outline{Epoch: q.Epochs.First, Spans: manySpans()}})
}

var manySpans = sync.OnceValue(func() (spans []chain.Span) {
	for index := range uint32(chain.MaxEpochBatches) {
		spans = append(spans, chain.Span{Indexes: chain.Only(index + 1), Checkpoint: chain.Hash{1}, Tip: chain.Hash{1}})
	}
	return spans
})

func TestLiarsCannotSendMegabytesForEveryHost(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	for name, servers := range map[string][]group{
		"among seven honest servers": {{7, after(time.Millisecond, honest)}},
		"with three more down":       {{4, after(time.Millisecond, honest)}, {3, down}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			liars := group{3, on(wire.KindAskOutlines, exceptProbes(listsMegabytes), honest)}
			o := hosts.rebuild(t, 4, append([]group{liars}, servers...)...)
			t.Logf("%+v", o)
			if o.bytesSent[0] > 2*spareListBytes || o.entries != len(hosts.names) {
				t.Errorf("%d of %d entries, and a liar has sent %d bytes", o.entries, len(hosts.names), o.bytesSent[0])
			}
		})
	}
}

// With three down, the seventh server is a second and a half behind the others. There are as
// many turns as a round of 40,000 hosts has.
func TestAnHonestServerThatIsAlwaysBehindIsWaitedFor(t *testing.T) {
	t.Parallel()
	hosts := smallHosts().behind(1, 1500*time.Millisecond)
	o := hosts.rebuild(t, 20, group{7, honest}, group{3, down})
	t.Logf("%+v", o)
	if o.incomplete > 0 || o.entries != len(hosts.names) {
		t.Errorf("%d of %d entries, and %d hosts incomplete", o.entries, len(hosts.names), o.incomplete)
	}
}

// Three are down, so each of the others is needed for every host. What keeps some of them
// from answering at once must leave the other hosts complete.
func TestHonestServersAreWaitedForThroughoutARun(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	distant := after(200*time.Millisecond, honest)
	chokesOnOneHost := func(c *call) error {
		if c.Stream().Host == hosts.names[0] && c.question.Kind() == wire.KindAskOutlines {
			return exceptProbes(after(time.Hour, honest))(c)
		}
		return distant(c)
	}
	wakes := sync.OnceValue(func() time.Time { return time.Now().Add(patience * 3 / 2) })
	paused := func(c *call) error { return after(time.Until(wakes()), distant)(c) }

	for name, c := range map[string]struct {
		conduct
		incomplete int
	}{
		"they are far away":            {distant, 0},
		"a thief makes one host slow":  {chokesOnOneHost, 1},
		"they are paused at the start": {paused, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := hosts.rebuild(t, 1, group{3, c.conduct}, group{3, down}, group{4, honest})
			if o.incomplete > c.incomplete || o.entries != len(hosts.names) {
				t.Errorf("%d of %d entries, and %d hosts incomplete", o.entries, len(hosts.names), o.incomplete)
			}
		})
	}
}

// A link carries all servers' answers at one rate, a packet from each in turn.
type link struct {
	bytesPerSecond int

	mu        sync.Mutex
	busyUntil time.Time
	carried   int
}

func (l *link) carry(ctx context.Context, size int) error {
	const packet = 4 << 10
	for ; size > 0; size -= packet {
		l.mu.Lock()
		if now := time.Now(); l.busyUntil.Before(now) {
			l.busyUntil = now
		}
		l.busyUntil = l.busyUntil.Add(time.Duration(min(size, packet)) * time.Second / time.Duration(l.bytesPerSecond))
		l.carried += min(size, packet)
		wait := time.Until(l.busyUntil)
		l.mu.Unlock()
		if err := sleep(ctx, wait); err != nil {
			return err
		}
	}
	return nil
}

func (l *link) inFrontOf(server conduct) conduct {
	return func(c *call) error {
		each := c.each
		c.each = func(f wire.Frame) error {
			if err := l.carry(c, len(f.Body)); err != nil {
				return err
			}
			return each(f)
		}
		return server(c)
	}
}

// What a busy host writes in an epoch.
const busyEntries, busyEntrySize = 3000, 300

func busyHost(world *fixture.World, name string, epochs int) (*stream, disk) {
	s := &stream{Host: world.Enroll(name, 1)}
	d := disk{}
	batch := slices.Repeat([][]byte{bytes.Repeat([]byte{'x'}, busyEntrySize)}, busyEntries/100)
	for range epochs {
		s.seal(chain.More, batch...)
		k := &kept{sealed: s.epochs[len(s.epochs)-1]}
		for range 99 {
			k.more = append(k.more, s.Batch(chain.More, batch...))
		}
		d[1] = append(d[1], k)
	}
	return s, d
}

// Ten honest servers share the investigator's link. However slow that is, none of them
// is at fault, and asking more of them would only slow it further.
func TestARebuildFinishesOnASlowLink(t *testing.T) {
	t.Parallel()
	const epochs = 40
	s, d := busyHost(fixture.New(), "web-1", epochs)
	for _, bytesPerSecond := range []int{1_000_000, 125_000, 30_000} {
		t.Run(fmt.Sprint(bytesPerSecond), func(t *testing.T) {
			l := &link{bytesPerSecond: bytesPerSecond}
			r := s.newTrial(group{10, l.inFrontOf(d.serve)})
			r.run(t, Job{Window: chain.Whole, Among: 1})
			t.Logf("%v, %d bytes", r.took, l.carried)
			if r.entries != epochs*busyEntries || r.heard < disperse.Quorum {
				t.Errorf("%d of %d entries, on the word of %d servers", r.entries, epochs*busyEntries, r.heard)
			}
			if needed := epochs * busyEntries * busyEntrySize; l.carried > needed*3/2 {
				t.Errorf("the link carried %d bytes for entries of %d", l.carried, needed)
			}
		})
	}
}

// The same goes for a round, whose hosts share their questions.
func TestARoundFinishesOnASlowLink(t *testing.T) {
	t.Parallel()
	const count, epochs = 60, 2
	world := fixture.New()
	hosts := &crowd{streams: map[string]*stream{}}
	disks := map[string]disk{}
	for i := range count {
		name := fmt.Sprint("web-", i)
		hosts.names = append(hosts.names, name)
		hosts.streams[name], disks[name] = busyHost(world, name, epochs)
	}
	serve := func(c *call) error { return disks[c.Stream().Host].serve(c) }
	for _, bytesPerSecond := range []int{3_000_000, 125_000} {
		t.Run(fmt.Sprint(bytesPerSecond), func(t *testing.T) {
			l := &link{bytesPerSecond: bytesPerSecond}
			o := hosts.rebuild(t, count, group{10, l.inFrontOf(serve)})
			t.Logf("%v, %d bytes", o.took, l.carried)
			if o.entries != count*epochs*busyEntries || o.incomplete > 0 {
				t.Errorf("%d of %d entries, and %d hosts incomplete", o.entries, count*epochs*busyEntries, o.incomplete)
			}
			if needed := count * epochs * busyEntries * busyEntrySize; l.carried > needed*3/2 {
				t.Errorf("the link carried %d bytes for entries of %d", l.carried, needed)
			}
		})
	}
}
