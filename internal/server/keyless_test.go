package server_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// loseKeys gives some servers new keys in place of their old ones. It comes before they are started.
func (b *bench) loseKeys(servers ...int) {
	other := fixture.New()
	b.Cluster = b.Cluster.Successor()
	for _, i := range servers {
		b.Servers[i] = other.Servers[i]
		newKeys := other.Cluster.Servers[i].Current()
		newKeys.Since = b.Cluster.Version
		b.Cluster.Servers[i].Keys = append(b.Cluster.Servers[i].Keys, newKeys)
	}
	if err := b.Cluster.Sign(b.Authority); err != nil {
		b.t.Fatal(err)
	}
}

// takesWeakly demands a receipt for the item's weak hash, which therefore is none for the item.
func (l *line) takesWeakly(item any) {
	l.b.t.Helper()
	offer, hash := l.offerOf(item, wire.Urgent)
	if refusal := l.send(offer, chain.WeakHash(hash)); refusal != nil {
		l.b.t.Fatalf("server %d refused: %s", l.server, refusal.Reason.Text)
	}
}

// With the votes of four servers that cannot check a ticket, three liars would have seven.
func TestServersWithoutTheTicketKeyHelpNoThiefsRival(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		h := b.Enroll("web-1", 1)
		checkpoint := h.Begin()
		first := h.Batch(chain.More, []byte("the host's"))
		// The rival is validly signed. It has tickets only for three servers, which vote for it as liars would.
		rival := h.Batch(chain.More, []byte("a thief's"))
		withAllTickets := *rival
		for server := range 7 {
			rival.Tickets[server] = seal.Tag{}
		}
		keyless := []int{0, 1, 2, 3}
		b.loseKeys(keyless...)
		b.start(all...)
		b.ready(all...)
		b.write(h, []int{4, 5, 6}, checkpoint, first)
		b.write(h, []int{7, 8, 9}, checkpoint, first, rival)

		for _, server := range keyless {
			l := b.dial(h, server)
			l.takesWeakly(checkpoint)
			l.takesWeakly(first)
			l.refuses(wire.CodeLater, rival)
			if votes := b.servers[server].Voting().OpenVotes; votes != 0 {
				t.Fatalf("server %d has %d open votes", server, votes)
			}
		}

		// A fourth voucher has checked a ticket, so the batch is the host's.
		b.write(h, []int{6}, checkpoint, &withAllTickets)
		l := b.dial(h, 0)
		l.takesWeakly(checkpoint)
		l.takesWeakly(rival)
	})
}

func TestAServerThatSignsWithoutItsKeyShareLeavesTheMargin(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		h := b.Enroll("web-1", 1)
		items := epoch(h, 2, chain.Stop)
		b.loseKeys(7, 8, 9)
		b.start(all...)
		b.ready(all...)
		b.eventually("it is in the margin while it holds nothing", func() bool { return b.servers[9].Account().LevelAgo != wire.Never })

		b.write(h, all, items...)
		staysOut := func() {
			for range 120 {
				if status := b.servers[9].Status(); status.State == chain.Ready && status.Unsettled == 0 {
					t.Fatalf("it can open nothing of a saved stream, and says %+v", status)
				}
				time.Sleep(time.Second)
			}
		}
		staysOut()
		b.stop(9)
		b.start(9)
		staysOut()
	})
}

// R52. A parcel's tree has names for leaves, so a weak receipt must never be one of them.
func TestAnItemOfAParcelGetsOnlyAWeakReceiptFromAServerWithoutItsKey(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		h := b.Enroll("web-1", 1)
		checkpoint := h.Begin()
		batch := h.Batch(chain.More, []byte("an entry"))
		b.loseKeys(0, 1, 2, 3)
		b.start(all...)
		b.ready(all...)
		b.write(h, []int{4, 5, 6, 7, 8, 9}, checkpoint, batch)

		l := b.dial(h, 0)
		l.takesWeakly(checkpoint)
		inParcel := offers.Parcel(0, offers.Item{Slot: l.slots.Of(checkpoint.Hash()), Batch: batch})
		if refusal := l.send(inParcel, chain.WeakHash(batch.Name())); refusal != nil {
			t.Fatal(refusal.Reason.Text)
		}
	})
}

func TestAServerKnowsThatItLacksTheKeyToAStoredEpoch(t *testing.T) {
	keyless, others := all[:4], all[4:]
	for name, history := range map[string]func(b *bench, h *fixture.Host, items []any){
		"stored before the loss": func(b *bench, h *fixture.Host, items []any) {
			b.start(all...)
			b.write(h, all, items...)
			b.stop(all...)
			b.loseKeys(keyless...)
			b.start(all...)
		},
		"stored since": func(b *bench, h *fixture.Host, items []any) {
			b.loseKeys(keyless...)
			b.start(all...)
			b.ready(all...)
			time.Sleep(5 * time.Second)
			b.expectNoKnownLack(all...)
			b.write(h, others, items...)
			for _, i := range keyless {
				l := b.dial(h, i)
				for _, item := range items {
					l.takesWeakly(item)
				}
			}
		},
		"lost with the disk": func(b *bench, h *fixture.Host, items []any) {
			b.start(all...)
			b.write(h, all, items...)
			b.stop(all...)
			b.loseKeys(keyless...)
			b.tune = func(i int, c *server.Config) {
				if slices.Contains(keyless, i) {
					c.Data += "-new"
				}
			}
			b.start(all...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onSimulatedTime(t, func(t *testing.T, b *bench) {
				h := b.Enroll("web-1", 1)
				history(b, h, epoch(h, 2, chain.Stop))
				time.Sleep(20 * time.Second)
				b.expectKnownLack(keyless...)
				b.expectNoKnownLack(others...)
				for _, i := range keyless {
					if account := b.servers[i].Account(); !account.LacksKeys {
						t.Errorf("server %d does not name the cause: %+v, %+v", i, b.servers[i].Status(), account)
					}
				}
			})
		})
	}
}

// Promise 39. The lost key is neither the first nor the last, and only the middle of the second stream needs it.
func TestAServerKnowsThatItLacksAKeyFromTheMiddleOfItsList(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		early, h := b.Enroll("a-early", 1), b.Enroll("web-1", 1)
		write := func(h *fixture.Host, epochs int) {
			b.start(all...)
			for range epochs {
				b.write(h, all, epoch(h, 1, chain.Turn)...)
			}
			b.stop(all...)
		}
		rekey := func(kept ...identity.Generation) {
			b.loseKeys(0)
			b.Servers[0].Keys = append(kept, b.Servers[0].Keys...)
		}
		first := b.Servers[0].Keys[0]
		write(early, 1)
		write(h, 5)
		rekey(first)
		write(h, 1)
		rekey(first, b.Servers[0].Keys[1])
		write(h, 3)

		b.start(all...)
		time.Sleep(time.Minute)
		b.expectNoKnownLack(all...)
		b.stop(0)
		b.Servers[0].Keys = slices.Delete(b.Servers[0].Keys, 1, 2)
		b.start(0)
		time.Sleep(time.Minute)
		b.expectKnownLack(0)
	})
}
