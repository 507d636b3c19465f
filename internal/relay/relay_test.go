package relay_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/relay"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestBatchesOfEverySizeAreSavedWithThreeServersSilent(t *testing.T) {
	onAFakeClock(t, 0, func(t *testing.T, b *bench) {
		b.start(0, 1, 2, 3, 4, 5, 6)
		c := b.call("web-1")
		c.open()
		for _, size := range []int{0, 300, 200 << 10, 1 << 20} {
			batch := c.Batch(chain.More, make([]byte, size))
			c.offerBatch(batch)
			c.expectSaved(batch.ReceiptHash(c.Epoch.Checkpoint.Marked))
		}
		if stats := b.relay.Stats(); stats.Batches != 4 || stats.Saved != 5 || !b.relay.Ready() {
			t.Errorf("the relay's figures are %+v", stats)
		}
		b.eventually("what is saved takes no memory", func() bool { return b.relay.Stats().Memory == 0 })
	})
}

// R31. Only the last server is sent these batches, so its repair cannot have fetched them.
func TestAWordShowsWhatWasResent(t *testing.T) {
	onAFakeClock(t, 0, func(t *testing.T, b *bench) {
		b.peersVouch = true
		b.start(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
		b.eventually("the relay has all ten", func() bool { return b.relay.Stats().Connected == disperse.Everyone })
		c := b.call("web-1")
		checkpoint := c.open()

		const last = disperse.Servers - 1
		var trail wire.Trail
		var shares []byte
		for range 200 {
			var share wire.OfferedShare
			share.Set(c.Batch(chain.More, []byte("an entry")), last)
			shares = trail.Append(shares, 0, &share)
		}
		b.eventually("the server has taken all", func() bool {
			c.send(&wire.Resend{ID: c.nextID(), Server: last, Shares: shares})
			var resent wire.Resent
			c.expect(&resent)
			return resent.TookAll
		})

		var held wire.RelayHeld
		b.eventually("both servers have answered", func() bool {
			c.send(&wire.RelayAskHeld{ID: c.nextID(), Servers: disperse.Set(0).With(0).With(last)})
			c.expect(&held)
			return len(held.Words) == 2
		})
		for _, word := range held.Words {
			if !word.Verify(b.Cluster) || word.Checkpoint != checkpoint.Hash() {
				t.Fatalf("the word of server %d is not good", word.Server)
			}
			if !word.Has(0) || word.Has(200) != (word.Server == last) || word.Has(201) {
				t.Errorf("server %d says that it holds %v", word.Server, word.Indexes)
			}
		}
	})
}

func TestOnlyHostsThatMayWriteAreAdmitted(t *testing.T) {
	onAFakeClock(t, 0, func(t *testing.T, b *bench) {
		own := b.Enroll("web-1", 1)
		foreign := fixture.New().Enroll("web-1", 1)
		callers := map[string]*wire.Credentials{
			"another cluster's host":          wire.AsEmitter(foreign.Key, foreign.Enrollment),
			"a key with another's enrollment": wire.AsEmitter(foreign.Key, own.Enrollment),
			"an investigator":                 wire.AsInvestigator(b.Investigator("*")),
			"a server":                        wire.AsServer(b.Servers[0].Link()),
		}
		for name, credentials := range callers {
			_, err := b.dial(credentials)
			refusal, isRefusal := errors.AsType[*wire.Error](err)
			if !isRefusal || refusal.Code != wire.CodeDenied {
				t.Errorf("%s got %v", name, err)
			}
		}
	})
}

// R26.
func TestAHostThatBreaksTheProtocolLosesOnlyItsOwnConnection(t *testing.T) {
	onAFakeClock(t, 0, func(t *testing.T, b *bench) {
		b.start(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
		neighbour := b.call("neighbour")
		theirs := neighbour.open()
		offences := map[string]func(c *caller){
			"offers a neighbour's checkpoint": func(c *caller) { c.offerCheckpoint(theirs) },
			"spoils its own enrollment": func(c *caller) {
				checkpoint := c.Begin()
				checkpoint.Enrollment.Signature[0]++
				c.offerCheckpoint(checkpoint)
			},
			"uses an empty slot": func(c *caller) {
				c.Begin()
				c.offerBatch(c.Batch(chain.More))
			},
			"resends junk": func(c *caller) {
				c.open()
				c.send(&wire.Resend{ID: c.nextID(), Shares: bytes.Repeat([]byte{1}, 500)})
			},
			"asks a server's question": func(c *caller) { c.send(&wire.AskStatus{}) },
		}
		thieves := 0
		for name, offend := range offences {
			t.Log("a host that", name)
			thieves++
			thief := b.call(fmt.Sprint("thief-", thieves))
			offend(thief)
			thief.expectHangUp()
			neighbour.save()
		}
		if failed := b.relay.Stats().Failed; failed > 0 {
			t.Errorf("%d of those offers reached the servers", failed)
		}
	})
}

// No server answers, so the first request stays open. The second would hide the memory that it takes.
func TestAHostMayNotUseTheIDOfAnOpenRequest(t *testing.T) {
	onAFakeClock(t, 0, func(t *testing.T, b *bench) {
		c := b.call("web-1")
		offer := &wire.RelayCheckpoint{ID: c.nextID(), Checkpoint: c.Begin().Append(nil)}
		c.send(offer)
		c.send(offer)
		c.conn.Send(&wire.Ping{}) // the connection may have ended already
		c.expectHangUp()
	})
}

// R7. A clone behind a relay stops only if it is shown its rival.
func TestARivalIsPassedOnBeforeTheOfferFails(t *testing.T) {
	onAFakeClock(t, 0, func(t *testing.T, b *bench) {
		b.start(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
		c := b.call("web-1")
		copied := *c.Host
		copied.Tree = new(*c.Tree)
		first := c.open()
		c.offerCheckpoint(copied.Begin())

		for {
			frame, err := c.receive()
			b.must(err)
			var refusal wire.RelayRefusal
			b.must(frame.Decode(&refusal))
			if bytes.Equal(refusal.Refusal.Rival.Checkpoint, first.Append(nil)) {
				return
			}
		}
	})
}

// A relay cannot check a ticket, so it carries these. That must not end its connections.
func TestABatchThatWasChangedFailsAndCostsTheNextOneNothing(t *testing.T) {
	onAFakeClock(t, 0, func(t *testing.T, b *bench) {
		b.start(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
		c := b.call("web-1")
		c.open()
		batch := c.Batch(chain.More, []byte("an entry"))
		changed := *batch
		changed.Signature[0]++
		c.offerBatch(&changed)
		c.expect(&wire.Failed{})

		c.offerBatch(batch)
		c.expectSaved(batch.ReceiptHash(c.Epoch.Checkpoint.Marked))
		c.save()
	})
}

// No server answers, so nothing that the floods bring ever leaves the relay.
func TestFloodsLeaveAQuietHostItsMemory(t *testing.T) {
	onAFakeClock(t, budget.MinMemory, func(t *testing.T, b *bench) {
		quiet := b.call("quiet")
		const limit = budget.MinMemory / 4
		for i := range 8 {
			flood := b.call(fmt.Sprint("flood-", i))
			flood.offerCheckpoint(flood.Begin())
			batch := flood.Batch(chain.More, make([]byte, 1<<20))
			for range 12 {
				flood.offerBatch(batch)
			}
			flood.send(&wire.Ping{})
			flood.expect(&wire.Failed{})
			for kind := wire.KindFailed; kind != wire.KindPing; {
				frame, err := flood.receive()
				b.must(err)
				kind = frame.Kind
			}
		}
		if used := b.relay.Stats().Memory; used < limit/2 || used > limit {
			t.Fatalf("the floods hold %d bytes, of %d", used, limit)
		}

		checkpoint := quiet.Begin()
		quiet.offerCheckpoint(checkpoint)
		quiet.send(&wire.Ping{})
		quiet.expect(&wire.Ping{})
		b.start(0, 1, 2, 3, 4, 5, 6)
		quiet.expectSaved(checkpoint.Hash())
	})
}

func TestAHostThatCallsAgainTakesItsOwnPlace(t *testing.T) {
	onAFakeClock(t, 0, func(t *testing.T, b *bench) {
		c := b.call("web-1")
		c.offerCheckpoint(c.Begin())
		b.eventually("the offer is open", func() bool { return b.relay.Stats().OpenOffers == 1 })
		older := *c
		c.connect()
		older.expectHangUp()
		b.eventually("the older connection holds nothing", func() bool {
			stats := b.relay.Stats()
			return stats.Hosts == 1 && stats.OpenOffers == 0 && stats.Memory == 0
		})
	})
}

// This test and the next need real sockets, which take what is sent just before a hang-up.
func TestANewClusterFileIsPassedOnAndObeyed(t *testing.T) {
	b := newBench(t, 0)
	b.start(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	stays, revoked := b.call("stays"), b.call("revoked")
	stays.open()
	next := b.publish(func(c *trust.Cluster) { c.Revoked = append(c.Revoked, revoked.Enrollment.Link) })
	for _, c := range []*caller{stays, revoked} {
		var shown wire.ClusterFile
		c.expect(&shown)
		if !bytes.Equal(shown.File, next.Marshal()) {
			t.Fatal("another file was shown")
		}
	}
	revoked.expectHangUp()
	if _, err := b.dial(wire.AsEmitter(revoked.Key, revoked.Enrollment)); err == nil {
		t.Error("the revoked host is admitted again")
	}
	stays.save()
}

func TestARevokedRelaySendsItsHostsAwayAndStops(t *testing.T) {
	b := newBench(t, 0)
	b.start(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	b.eventually("the relay has all ten", func() bool { return b.relay.Stats().Connected == disperse.Everyone })
	c := b.call("web-1")
	c.open()
	b.publish(func(c *trust.Cluster) {
		c.Revoked = append(c.Revoked, c.Relays[0].Key)
		c.Relays = nil
	})
	c.expect(&wire.ClusterFile{})
	c.expect(&wire.Leave{})
	if err := b.served(); !errors.Is(err, relay.ErrRevoked) {
		t.Errorf("Serve returned %v", err)
	}
}

func TestARelayThatIsStoppedSendsItsHostsAway(t *testing.T) {
	onAFakeClock(t, 0, func(t *testing.T, b *bench) {
		c := b.call("web-1")
		b.stopRelay()
		c.expect(&wire.Leave{})
		c.expectHangUp()
		if err := b.served(); err != nil {
			t.Error(err)
		}
	})
}

// R32.
func TestAHedgeIsDeclinedUnlessTheRelayCouldSaveItInTime(t *testing.T) {
	onAFakeClock(t, 0, func(t *testing.T, b *bench) {
		c := b.call("web-1")
		c.offerCheckpoint(c.Begin())
		batch := c.Batch(chain.More, []byte("an entry"))
		hedge := func(longestQueue time.Duration) {
			offer := wire.RelayBatch{ID: c.nextID(), Header: batch.SignedHeader, Tickets: batch.Tickets, Ciphertext: batch.Codeword.Ciphertext()}
			c.send(&wire.Hedge{LongestQueue: longestQueue, Batch: offer})
		}
		hedge(50 * time.Second)
		c.expect(&wire.Declined{})

		b.start(0, 1, 2, 3, 4, 5, 6)
		c.expect(&wire.Saved{}) // the checkpoint
		hedge(50 * time.Second)
		c.expect(&wire.Saved{})
	})
}
