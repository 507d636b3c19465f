package gather

import (
	"context"
	"crypto/rand"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// bulkyHost writes entries of 1,000 bytes. It also returns how many.
func bulkyHost(epochs, batches, entriesInBatch int) (*stream, disk, int) {
	s := &stream{Host: fixture.New().Enroll("web-1", 1)}
	d := disk{}
	entry := make([]byte, 1000)
	rand.Read(entry)
	batch := slices.Repeat([][]byte{entry}, entriesInBatch)
	for range epochs {
		s.seal(chain.More, batch...)
		k := &kept{sealed: s.epochs[len(s.epochs)-1]}
		for range batches - 1 {
			k.more = append(k.more, s.Batch(chain.More, batch...))
		}
		d[1] = append(d[1], k)
	}
	return s, d, epochs * batches * entriesInBatch
}

func behindNarrowLink(server conduct) group {
	return group{1, (&link{bytesPerSecond: 128 << 10}).inFrontOf(server)}
}

// Promise 4. The answers share the link, and none of them ends before the account would be spent.
func TestAHolderWhoseSharesAreArrivingIsNotGivenUpOn(t *testing.T) {
	t.Parallel()
	s, d, entries := bulkyHost(5, 50, 200)
	liar := on(wire.KindAskStatement, claims(1), exceptProbes(trickles))
	for name, servers := range map[string][]group{
		"one narrow link":                   {{3, d.serve}, behindNarrowLink(d.serve), {6, down}},
		"a link of 32 KiB a second":         {{3, d.serve}, {1, (&link{bytesPerSecond: 32 << 10}).inFrontOf(d.serve)}, {6, down}},
		"two narrow links":                  {{2, d.serve}, behindNarrowLink(d.serve), behindNarrowLink(d.serve), {6, down}},
		"beside junk for shares":            {{3, d.serve}, behindNarrowLink(d.serve), {3, onShares(trickles, d.serve)}, {3, empty}},
		"after liars who spend the account": {{3, d.serve}, behindNarrowLink(d.serve), {3, liar}, {3, down}},
	} {
		r := s.newTrial(servers...)
		r.run(t, Job{Window: chain.Whole, Among: 1})
		t.Logf("%s: %v", name, r.took)
		if r.entries != entries {
			t.Errorf("%s: %d of %d entries after %v", name, r.entries, entries, r.took)
		}
	}
}

// Promise 4. A liar has spent the account, and the first share takes longer than the patience.
func TestTheLargestSharesHaveTimeToArrive(t *testing.T) {
	t.Parallel()
	s, d, entries := bulkyHost(5, 2, 2000)
	liar := on(wire.KindAskStatement, claims(1), exceptProbes(trickles))
	r := s.newTrial(group{3, d.serve}, behindNarrowLink(d.serve), group{1, liar}, group{5, down})
	r.run(t, Job{Window: chain.Whole, Among: 1})
	if r.entries != entries {
		t.Errorf("%d of %d entries after %v", r.entries, entries, r.took)
	}
}

// Promise 43.
func TestLiarsCannotHoldARebuildOverALargeBatch(t *testing.T) {
	t.Parallel()
	s, d, _ := bulkyHost(1, 1, 2000)
	r := s.newTrial(group{3, onShares(trickles, d.serve)}, group{3, d.serve}, group{4, down})
	r.run(t, Job{Window: chain.Whole, Among: 1})
	t.Log(r.took)
	if r.took > 3*aboutAMinute {
		t.Errorf("the rebuild took %v", r.took)
	}
	knownbug.Expect(t, "liars get the time that a large share needs on a narrow link", func(t testing.TB) {
		if r.took > aboutAMinute {
			t.Errorf("the rebuild took %v", r.took)
		}
	})
}

// Promise 43.
func TestRepeatedAndFalseSharesEarnNoTime(t *testing.T) {
	t.Parallel()
	s, d, _ := bulkyHost(1, 200, 80)
	const gap = 300 * time.Millisecond // between shares of 20 kB, which is just fast enough
	for name, sendRun := range map[string]func(*call, wire.Frame) error{
		"repeated": func(c *call, f wire.Frame) (err error) {
			for err == nil {
				err = after(gap, func(c *call) error { return c.each(f) })(c)
			}
			return err
		},
		"false": func(c *call, f wire.Frame) error {
			f.Body[len(f.Body)-1]++
			return after(gap, func(c *call) error { return c.each(f) })(c)
		},
	} {
		liar := func(c *call) error {
			altered := *c
			altered.each = func(f wire.Frame) error {
				if f.Kind == wire.KindHeldRun {
					return sendRun(c, f)
				}
				return c.each(f)
			}
			return d.serve(&altered)
		}
		r := s.newTrial(group{3, onShares(liar, d.serve)}, group{3, d.serve}, group{4, down})
		r.run(t, Job{Window: chain.Whole, Among: 1})
		t.Logf("%s: %v", name, r.took)
		if r.took > aboutAMinute {
			t.Errorf("%s shares held the rebuild for %v", name, r.took)
		}
	}
}

// A counterFinder gets at the counters that wire.CountReceived keeps in a context.
type counterFinder struct {
	context.Context
	counters []*atomic.Int64
}

func (f *counterFinder) Value(key any) any {
	value := f.Context.Value(key)
	f.counters, _ = value.([]*atomic.Int64)
	return value
}

// packetByPacket is inFrontOf, but counts the bytes of a frame before it is whole, as a real client does.
func (l *link) packetByPacket(server conduct) conduct {
	return func(c *call) error {
		finder := &counterFinder{Context: c.Context}
		wire.CountReceived(finder, nil)
		each := c.each
		c.each = func(f wire.Frame) error {
			for packet := range slices.Chunk(f.Body, 4<<10) {
				if err := l.carry(c, len(packet)); err != nil {
					return err
				}
				for _, counter := range finder.counters {
					counter.Add(int64(len(packet)))
				}
			}
			return each(f)
		}
		return server(c)
	}
}

// Promise 4. Several of the largest shares are on the link together, and none is whole for over a minute.
func TestTheLargestSharesMayShareAVeryNarrowLink(t *testing.T) {
	t.Parallel()
	s, d, entries := bulkyHost(5, 1, 2000)
	r := s.newTrial(group{3, d.serve}, group{1, (&link{bytesPerSecond: 20 << 10}).packetByPacket(d.serve)}, group{6, down})
	r.run(t, Job{Window: chain.Whole, Among: 1})
	if r.entries != entries {
		t.Errorf("%d of %d entries after %v", r.entries, entries, r.took)
	}
}

// Promise 43. The fourth holder gives every share, but as slowly as a narrow link would.
func TestANeededLiarCannotHoldARebuildWithSlowTrueShares(t *testing.T) {
	t.Parallel()
	s, d, entries := bulkyHost(2, 25, 200)
	r := s.newTrial(group{3, d.serve}, group{1, (&link{bytesPerSecond: 20 << 10}).packetByPacket(d.serve)}, group{6, down})
	r.run(t, Job{Window: chain.Whole, Among: 1})
	if r.entries != entries {
		t.Errorf("%d of %d entries", r.entries, entries)
	}
	knownbug.Expect(t, "true shares earn time without a bound", func(t testing.TB) {
		if r.took > aboutAMinute {
			t.Errorf("the rebuild took %v", r.took)
		}
	})
}
