//go:build slow

package server_test

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/lab/repeatable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// These are the links of the scale model, in bytes a second.
const (
	liveRate  = 2_300_000
	tightLink = 3_300_000
	wideLink  = 8_250_000
)

// busyLinks are those of all servers, 30 ms apart, and each carries live writes.
type busyLinks struct {
	links [disperse.Servers]*narrowLink

	mu     sync.Mutex
	queues []time.Duration // that live writes have met
}

func (b *bench) behindBusyLinks(bytesPerSecond int, roundTrip time.Duration) *busyLinks {
	busy := new(busyLinks)
	for i := range busy.links {
		busy.links[i] = &narrowLink{Machine: b.machine, bytesPerSecond: bytesPerSecond, live: liveRate, window: 16 << 20, roundTrip: cmp.Or(roundTrip, 30*time.Millisecond)}
	}
	b.tune = func(i int, c *server.Config) {
		c.Machine = busy.links[i]
		c.ListsAsInAFleet = true
		c.Limits.Cores = 32 // a server paces itself by them, so they must not be those of the test's machine
	}
	return busy
}

// carryLiveWrites tells the servers of their live writes, and notes the queues that those meet, until ctx ends.
func (busy *busyLinks) carryLiveWrites(ctx context.Context, servers [disperse.Servers]*server.Server) {
	const timesASecond = 100
	for began := time.Now(); ctx.Err() == nil; time.Sleep(time.Second / timesASecond) {
		for i, link := range busy.links {
			servers[i].NoteLive(liveRate/timesASecond, 0)
			if time.Since(began) < 1500*time.Millisecond {
				continue // a server takes no offers before it has its first lists
			}
			queue := time.Until(link.enqueue(0)) - link.roundTrip
			busy.mu.Lock()
			busy.queues = append(busy.queues, queue)
			busy.mu.Unlock()
		}
	}
}

func (busy *busyLinks) p99() time.Duration {
	busy.mu.Lock()
	defer busy.mu.Unlock()
	slices.Sort(busy.queues)
	return busy.queues[len(busy.queues)*99/100]
}

// skewedClock answers pings by a clock that runs at some multiple of the true speed. A slow one feigns a queue, and a fast one hides one.
func skewedClock(speed float64) func() *hostile.Story {
	return func() *hostile.Story {
		began := time.Now()
		return &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
			if question.Kind() != wire.KindAllow {
				return nil
			}
			return []wire.Message{&wire.Allowed{SentAt: time.Duration(speed * float64(time.Since(began)))}}
		}}
	}
}

func hangingOnFetches() *hostile.Story {
	began := time.Now()
	return &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
		if question.Kind() == wire.KindFetch {
			time.Sleep(time.Minute - time.Since(began))
		}
		return nil
	}}
}

// R17, on the links of those who catch up, and of those who make their shares.
func TestRepairFillsWhatLinksHaveToSpareAndNoMore(t *testing.T) {
	for name, c := range map[string]struct {
		link, takers, hosts, batches int
		liars                        func() *hostile.Story
		roundTrip                    time.Duration
	}{
		"across the world":               {link: wideLink, takers: 1, hosts: 70, batches: 700, roundTrip: 300 * time.Millisecond},
		"three return to tight links":    {link: tightLink, takers: 3, hosts: 120, batches: 100},
		"small holes":                    {link: tightLink, takers: 1, hosts: 400, batches: 25},
		"long holes":                     {link: wideLink, takers: 1, hosts: 70, batches: 700},
		"three liars feign a queue":      {link: tightLink, takers: 1, hosts: 50, batches: 200, liars: skewedClock(0.5)},
		"three liars would hide a queue": {link: tightLink, takers: 1, hosts: 50, batches: 200, liars: skewedClock(2)},
		"three liars hang":               {link: tightLink, takers: 1, hosts: 200, batches: 100, liars: hangingOnFetches},
	} {
		t.Run(name, func(t *testing.T) {
			repeatable.Test(t, withPipedBench(func(t *testing.T, b *bench) {
				holders, takers := all[:len(all)-c.takers], all[len(all)-c.takers:]
				p := &past{b: b}
				lacking := 0
				for _, e := range p.miss(holders, c.hosts, c.batches, 300) {
					lacking += len(e.checkpoint.Append(nil)) + len(chain.AppendRun(nil, e.pieceFor(taker).shares))
				}
				if c.liars != nil {
					story := c.liars()
					b.stories = map[int]*hostile.Story{0: story, 1: story, 2: story}
				}
				busy := b.behindBusyLinks(c.link, c.roundTrip)
				p.start(holders...)

				began := time.Now()
				b.start(takers...)
				go busy.carryLiveWrites(t.Context(), b.servers)
				for _, i := range takers {
					b.eventually("all is repaired", func() bool { return b.servers[i].RepairedEntries() == uint64(5*c.hosts*c.batches) })
				}
				took := time.Since(began)
				least := time.Duration(lacking) * time.Second / time.Duration(c.link-liveRate)
				t.Logf("it has taken %v, the link allows %v, and the p99 of the queues is %v", took, least, busy.p99())
				// A queue grows by as much as the grants exceed what is to spare.
				longest := 150 * time.Millisecond * time.Duration(c.link-liveRate) / time.Duration(c.link)
				// Far apart, it takes about twenty round trips until the first piece, and as many until the grants have grown.
				if took > 4*time.Second+2*least+40*c.roundTrip || busy.p99() > longest {
					t.Error("that is too slow, or too long a queue")
				}
			}))
		})
	}
}

// R31. A host resends nothing to a server that gives no word.
func TestAServerThatIsFarBehindGivesNoWordUntilItHasRepairedAStream(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		p, h := &past{b: b}, b.Enroll("web-1", 1)
		checkpoint := h.Begin()
		var batches []*chain.Batch
		for range 100 {
			batches = append(batches, h.Batch(chain.More, make([][]byte, 1000)...))
		}
		p.add(h, all[:taker], checkpoint, batches...)
		p.add(h, []int{taker}, checkpoint)
		p.start(all[:taker]...)
		b.tune = b.behindANarrowLink
		b.start(taker)
		b.eventually("it knows that it is behind", func() bool { return b.servers[taker].Status().BehindEntries > 0 })

		l := b.dial(h, taker)
		l.takes(checkpoint)
		answer := func() wire.Kind {
			unsent := l.conn.Send(&wire.AskHeld{})
			frame, err := l.conn.Receive()
			if unsent != nil || err != nil {
				t.Fatal(unsent, err)
			}
			return frame.Kind
		}
		if answer() != wire.KindRefusal {
			t.Error("it invites the host to resend what repair is fetching")
		}
		b.level(taker)
		if answer() != wire.KindHeld {
			t.Error("it is level, and gives no word")
		}
	})
}

// R17. Every save may be waiting for this server.
func TestAServerWhoseOffersQueueBeginsNoRepair(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		p := &past{b: b}
		p.miss(all[:taker], 20, 10, 300)
		b.behindBusyLinks(wideLink, 0)
		p.start(all[:taker]...)
		b.start(taker)
		for range 1000 {
			b.servers[taker].NoteLive(liveRate, time.Second)
			time.Sleep(10 * time.Millisecond)
		}
		if repaired := b.servers[taker].RepairedEntries(); repaired > 0 {
			t.Errorf("it has repaired %d entries meanwhile", repaired)
		}
		b.level(taker)
	})
}
