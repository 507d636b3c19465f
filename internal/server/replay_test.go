package server_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/relay/backlog"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// These tests are of R47. A relay replays to server 0, whose peers mostly hold nothing, so all that it stores is from the replay.

func (b *bench) callToReplay(relay ed25519.PrivateKey) (conn *wire.Conn) {
	b.eventually("a connection", func() bool {
		conn, _, _ = wire.DialFrom(b.t.Context(), b.machine, b.Cluster, 0, wire.AsReplay(relay))
		return conn != nil
	})
	b.t.Cleanup(func() { conn.Close() })
	return conn
}

// replay offers one portion, and returns whether the server says that it has stored all of it.
// A server that ends the connection, or does not answer for a while, has said no such thing.
func (b *bench) replay(relay ed25519.PrivateKey, portion []byte) (isAllStored bool) {
	conn := b.callToReplay(relay)
	defer time.AfterFunc(10*time.Second, func() { conn.Close() }).Stop()
	isAllStored, _ = backlog.Offer(conn, portion)
	time.Sleep(time.Second)
	return isAllStored
}

func (b *bench) vouchers(name chain.Hash, signers ...int) (vouchers []quorum.Voucher) {
	for _, server := range signers {
		vouchers = append(vouchers, offers.Voucher(b.Cluster, server, b.Servers[server].Link(), name))
	}
	return vouchers
}

func (b *bench) trueReplay(c *chain.Checkpoint, batch *chain.Batch) []byte {
	return offers.Replay(0, c, b.vouchers(batch.ReceiptHash(c.Marked), 1, 2, 3, 4), batch)
}

func (b *bench) expectStored(what string, want uint64) {
	b.t.Helper()
	if stored := b.servers[0].StoredEntries(); stored != want {
		b.t.Fatalf("after %s, the server has stored %d entries, want %d", what, stored, want)
	}
}

func TestAReplayedShareIsStoredOnlyWithFourReceiptsForItsOwnName(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		relay := b.addRelay()
		b.start(all...)
		h := b.Enroll("web-1", 1)
		c, batch := h.Begin(), h.Batch(chain.More, []byte("entry"))
		name := batch.ReceiptHash(true)
		good := b.vouchers(name, 1, 2, 3, 4)
		three := slices.Clip(good[:3])

		otherData, otherSignature, spoiled, later := *batch, *batch, *c, *c
		otherData.Codeword = disperse.Encode(make([]byte, batch.Size))
		otherSignature.Signature[0]++
		spoiled.Signature[0]++
		later.Time++
		for what, portion := range map[string][]byte{
			"three receipts":                      offers.Replay(0, c, three, batch),
			"one of them twice":                   offers.Replay(0, c, append(three, good[0]), batch),
			"a liar's in another's name":          offers.Replay(0, c, append(three, offers.Voucher(b.Cluster, 4, b.Servers[1].Link(), name)), batch),
			"one for another cluster":             offers.Replay(0, c, append(three, offers.Voucher(fixture.New().Cluster, 4, b.Servers[4].Link(), name)), batch),
			"a weak one":                          offers.Replay(0, c, append(three, b.vouchers(chain.WeakHash(name), 4)...), batch),
			"receipts for the fingerprint":        offers.Replay(0, c, b.vouchers(batch.Fingerprint, 1, 2, 3, 4), batch),
			"other data":                          offers.Replay(0, c, good, &otherData),
			"another signature":                   offers.Replay(0, c, good, &otherSignature),
			"another server's share":              offers.Replay(1, c, good, batch),
			"another checkpoint":                  offers.Replay(0, &later, good, batch),
			"a checkpoint that is wrongly signed": offers.Replay(0, &spoiled, good, batch),
		} {
			if b.replay(relay, portion) {
				t.Errorf("after %s, the server lets the relay drop a share that it lacks", what)
			}
			b.expectStored(what, 0)
		}

		for range 2 {
			if !b.replay(relay, b.trueReplay(c, batch)) {
				t.Error("the server does not say that it has stored the true replay")
			}
		}
		if !b.replay(relay, offers.Replay(0, c, three, batch)) {
			t.Error("the server has the relay keep a share that it holds")
		}
		b.expectStored("the true replay, twice", 1)
		next := h.Batch(chain.More, []byte("entry"))
		b.replay(relay, b.trueReplay(&spoiled, next))
		if lacking := b.missing(0, h.Stream(), []any{c, batch, next}); lacking > 0 {
			t.Errorf("it does not serve %d of the true records", lacking)
		}
	})
}

// R37. Four servers may have signed for each of two rivals.
func TestAnUnmarkedEpochIsNotReplayed(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		relay := b.withOldHosts().addRelay()
		b.start(all...)
		h := b.Enroll("web-1", 1)
		c, batch := h.Begin(), h.Batch(chain.More, []byte("entry"))
		b.replay(relay, b.trueReplay(c, batch))
		b.replay(relay, offers.Replay(0, c, b.vouchers(batch.ReceiptHash(true), 1, 2, 3, 4), batch))
		b.expectStored("an unmarked epoch", 0)
	})
}

// The attacker has the old key of server 4 and three others. Server 0 was away when that was retired,
// and the relay is the first to reach it.
func TestAKeyThatWasRetiredDuringAnAbsenceVouchesForNothing(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		relay := b.addRelay()
		h := b.Enroll("web-1", 1)
		c, batch := h.Begin(), h.Batch(chain.More, []byte("entry"))
		forged := b.trueReplay(c, batch)
		b.start(0)
		b.loseKeys(4)
		b.replay(relay, forged)
		b.expectStored("a replay to a server that has heard no peer", 0)
		b.start(all[1:]...)
		b.ready(0)
		b.replay(relay, forged)
		b.expectStored("a replay with a retired key", 0)
		b.replay(relay, b.trueReplay(c, batch))
		b.expectStored("one with the new key", 1)
	})
}

func TestASignatureIsNotRememberedBeyondItsKey(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		relay := b.addRelay()
		b.start(all...)
		h := b.Enroll("web-1", 1)
		c, batch := h.Begin(), h.Batch(chain.More, []byte("entry"))
		vouchers := b.vouchers(batch.ReceiptHash(true), 1, 2, 3, 4)
		b.replay(relay, offers.Replay(0, c, vouchers[3:], batch))
		b.publish(func(next *trust.Cluster) {
			keys := fixture.New().Cluster.Servers[4].Current()
			keys.Since = next.Version
			next.Servers[4].Keys = append(next.Servers[4].Keys, keys)
		})
		time.Sleep(5 * time.Second)
		b.replay(relay, offers.Replay(0, c, vouchers, batch))
		b.expectStored("a replay with a retired key", 0)
	})
}

// R52 and R15.
func TestAServerThatIsReplayedAnEpochWhichItCannotOpenIsLacking(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		relay := b.addRelay()
		h := b.Enroll("web-1", 1)
		c, batch := h.Begin(), h.Batch(chain.More, []byte("entry"))
		b.loseKeys(0)
		b.start(all...)
		b.ready(0)
		b.replay(relay, b.trueReplay(c, batch))
		b.expectStored("an epoch under its lost key", 1)
		time.Sleep(5 * time.Second)
		b.expectKnownLack(0)
	})
}

// R33.
func TestAReplayBringsNothingBackThatWasCut(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		relay := b.addRelay()
		b.start(all...)
		b.ready(all...)
		h := b.Enroll("web-1", 1)
		first, old := h.Begin(), h.Batch(chain.Turn, []byte("expired"))
		second, kept := h.Begin(), h.Batch(chain.More, []byte("kept"), []byte("too"))
		b.mustPublish(0, h.CutAt(second))
		time.Sleep(5 * time.Second)
		b.replay(relay, append(b.trueReplay(first, old), b.trueReplay(second, kept)...))
		b.expectStored("a replay across the cut", 2)
		if !b.replay(relay, b.trueReplay(first, old)) || !b.replay(relay, offers.Replay(0, first, nil, old)) {
			t.Error("the server has the relay keep what was cut")
		}
	})
}

// R33. The server has missed a cut. It cannot obey one while it hears only five peers, and an empty disk gets them only with their lists.
func TestAServerThatMayHaveMissedACutIsReplayedOnlyWhatIsTooYoungToBeCut(t *testing.T) {
	for name, hideTheCut := range map[string]func(b *bench){
		"four are down": func(b *bench) { b.stop(all[6:]...) },
		"no list comes": func(b *bench) { b.restartSilentAbout(wire.KindAskStretches, all[1:]...) },
	} {
		t.Run(name, func(t *testing.T) {
			onSimulatedTime(t, func(t *testing.T, b *bench) {
				b.amendBeforeStart(func(c *trust.Cluster) { c.RetentionDays = 1 })
				relay := b.addRelay()
				bySeven := func(c *chain.Checkpoint, batch *chain.Batch) []byte {
					return offers.Replay(0, c, b.vouchers(batch.ReceiptHash(true), all[1:8]...), batch)
				}
				h := b.Enroll("web-1", 1)
				first, old := h.Begin(), h.Batch(chain.Turn, []byte("expired"))
				expired := bySeven(first, old)
				time.Sleep(b.Cluster.Retention())
				h.Now = time.Now().UnixMicro()
				second, young := h.Begin(), h.Batch(chain.More, []byte("kept"), []byte("too"))
				b.start(all[1:]...)
				b.ready(all[1:]...)
				for _, server := range all[1:] {
					b.mustPublish(server, h.CutAt(second))
				}
				hideTheCut(b)
				b.start(0)

				b.replay(relay, expired)
				b.replay(relay, bySeven(first, old))
				b.expectStored("a replay of what was cut, with old receipts and with new ones", 0)
				b.replay(relay, bySeven(second, young))
				b.expectStored("a replay of what is young", 2)
			})
		})
	}
}

// R47. A site of four is gone.
func TestAServerThatHearsFivePeersTakesSevenReceiptsAndNoFewer(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		relay := b.addRelay()
		h := b.Enroll("web-1", 1)
		c, batch := h.Begin(), h.Batch(chain.More, []byte("entry"))
		seven := b.vouchers(batch.ReceiptHash(true), all[3:]...)
		b.start(all[:5]...)
		b.replay(relay, offers.Replay(0, c, seven, batch))
		b.expectStored("seven receipts and four peers", 0)
		b.start(5)
		b.replay(relay, offers.Replay(0, c, seven[1:], batch))
		b.expectStored("six receipts and five peers", 0)
		b.replay(relay, offers.Replay(0, c, seven, batch))
		b.expectStored("seven receipts and five peers", 1)
	})
}

func TestAReplayIsCalledStoredOnlyOnceItIsSynced(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		relay := b.addRelay()
		stall := b.startWithStallingDisk()
		h := b.Enroll("web-1", 1)
		portion := b.trueReplay(h.Begin(), h.Batch(chain.More, []byte("entry")))
		stall.Store(int64(4 * time.Second))
		defer stall.Store(0)
		began := time.Now()
		isAllStored, err := backlog.Offer(b.callToReplay(relay), portion)
		if took := time.Since(began); !isAllStored || took < 4*time.Second {
			t.Errorf("after %v the answer is %v, %v", took, isAllStored, err)
		}
	})
}

// R27.
func TestAServerWithoutRoomHasTheRelayKeepItsShares(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		relay := b.addRelay()
		disk := b.withStuckDisk()
		b.start(all...)
		b.ready(0)
		h := b.Enroll("web-1", 1)
		portion := b.trueReplay(h.Begin(), h.Batch(chain.More, []byte("entry")))
		disk.isTruthful.Store(true)
		b.eventually("the disk is full", func() bool { return b.servers[0].Status().DiskFull })
		if b.replay(relay, portion) {
			t.Error("the server lets the relay drop a share that it has had no room for")
		}
		disk.free()
		b.eventually("the share is stored", func() bool { return b.replay(relay, portion) })
		b.expectStored("room was made", 1)
	})
}

// R33, and promise 81. The last receipts are dated before their host has written.
func TestAReplayedShareIsDatedByItsReceiptsAsFarAsItsHostBearsThemOut(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		relay := b.addRelay()
		var hosts []*fixture.Host
		var portions [][]byte
		for _, name := range []string{"early", "late"} {
			h := b.Enroll(name, 1)
			hosts, portions = append(hosts, h), append(portions, b.trueReplay(h.Begin(), h.Batch(chain.More, []byte("entry"))))
			time.Sleep(40 * time.Minute)
		}
		h := b.Enroll("backdated", 1)
		c, batch := h.Begin(), h.Batch(chain.More, []byte("entry"))
		vouchers := b.vouchers(batch.ReceiptHash(true), 1, 2, 3, 4)
		for i := range vouchers {
			commit := &vouchers[i].Commit
			commit.Time -= (100 * 24 * time.Hour).Microseconds()
			commit.Sign(b.Cluster.ID(), batch.ReceiptHash(true), b.Servers[commit.Server].Link())
		}
		hosts, portions = append(hosts, h), append(portions, offers.Replay(0, c, vouchers, batch))

		b.start(all...)
		b.replay(relay, slices.Concat(portions...))
		for i, want := range []time.Duration{80 * time.Minute, 40 * time.Minute, time.Hour} {
			if age := time.Since(b.servers[0].ReceivedAt(hosts[i].Stream())); age.Round(time.Minute) != want {
				t.Errorf("the epoch of %s is %v old, want %v", hosts[i].Stream(), age, want)
			}
		}
	})
}

// R17. The relay offers a large portion, and never sends any of it.
func TestARelayThatOnlyClaimsABacklogDelaysNeitherRepairNorResending(t *testing.T) {
	for name, peers := range map[string][]int{"all are up": all[1:], "four are down": all[1:6]} {
		t.Run(name, func(t *testing.T) {
			onSimulatedTime(t, func(t *testing.T, b *bench) {
				relay := b.addRelay()
				b.start(all[1:]...)
				h := b.Enroll("web-1", 1)
				items := epoch(h, 3, chain.More)
				b.write(h, all[1:], items...)
				b.stop(all...)
				b.start(0)
				conn := b.callToReplay(relay)
				if err := conn.Send(&wire.Portion{Bytes: wire.MaxPortion}); err != nil {
					t.Fatal(err)
				}
				go func() {
					for _, err := conn.Receive(); err == nil; _, err = conn.Receive() {
					}
				}()
				b.start(peers...)
				time.Sleep(2 * time.Second)
				if b.servers[0].RepairedEntries() == 0 {
					t.Fatal("repair is still waiting")
				}
				if len(peers) < disperse.Quorum {
					return // it takes no offers
				}
				l := b.dial(h, 0)
				l.takes(items[0])
				if err := l.conn.Send(&wire.AskHeld{}); err != nil {
					t.Fatal(err)
				}
				if err := l.conn.Expect(new(wire.Held)); err != nil {
					t.Errorf("the host gets no word: %v", err)
				}
			})
		})
	}
}
