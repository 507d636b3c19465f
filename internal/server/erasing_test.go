package server_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/cutting"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

var threeAway, sevenLeft = all[:3], all[3:]

// holdOnThree stores a life on all ten, and has only three servers see a hold being placed. It leaves the other seven running.
func (b *bench) holdOnThree(place func(*cutLife)) *cutLife {
	b.start(all...)
	life := b.newCutLife("web-1")
	b.writeLife(life, all)
	b.stop(sevenLeft...)
	place(life)
	b.stop(threeAway...)
	b.start(sevenLeft...)
	b.ready(sevenLeft...)
	return life
}

// purgeOnSeven purges what the life's cut keeps.
func (b *bench) purgeOnSeven(life *cutLife) {
	next := b.Cluster.Successor()
	purgeFrom(life.Host, life.cut.Epoch)(next)
	if err := next.Sign(b.Authority); err != nil {
		b.t.Fatal(err)
	}
	if err := b.asPeer().Ask(b.t.Context(), sevenLeft[0], &wire.ClusterFile{File: next.Marshal()}, nil); err != nil {
		b.t.Fatal(err)
	}
}

// letErase gives servers every chance to erase. A start rewrites their logs.
func (b *bench) letErase(servers ...int) {
	time.Sleep(10 * time.Second)
	b.stop(servers...)
	b.start(servers...)
	time.Sleep(20 * time.Second)
}

// clearance returns an unsigned one for the servers' present waits.
func (b *bench) clearance() *expiry.Clearance {
	waits, _ := cutting.AskWaits(b.t.Context(), b.asPeer(), disperse.Everyone, time.Second)
	return &expiry.Clearance{Waits: waits}
}

func (b *bench) publishClearance(c *expiry.Clearance, under *trust.Cluster) {
	c.Sign(under, b.Authority)
	cutting.PublishClearance(b.t.Context(), b.asPeer(), c, time.Second)
}

// Promise 46. Cuts are signed. A hold then reaches only three servers, which go down before the others are back.
// Neither a clearance from before the cut nor one that names the hold may have the seven erase.
func TestAHoldOnThreeServersKeepsItsEntries(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		var holding *trust.Cluster
		life := b.holdOnThree(func(*cutLife) {
			b.placeHold(threeAway...)
			holding = b.servers[0].Cluster()
		})
		b.mustPublish(9, b.newCutLife("web-2").cut)
		time.Sleep(5 * time.Second)
		stale := b.clearance()

		b.mustPublish(9, life.cut)
		b.expectToLack("after the cut", len(life.expired), life, life.expired, sevenLeft)
		b.publishClearance(stale, b.Cluster)
		b.publishClearance(b.clearance(), holding)
		b.letErase(sevenLeft...)
		b.start(threeAway...)
		b.expectToLack("with the hold", 0, life, life.expired, all)
		for _, i := range all {
			b.keeps(i, life)
		}

		b.publish(func(next *trust.Cluster) { next.Holds = nil })
		b.expectToLack("after the release", len(life.expired), life, life.expired, all)
		if waiting := b.clearance().Waits.Servers(); waiting != 0 {
			t.Errorf("with all ten up, the servers %v still wait", waiting)
		}
	})
}

func TestAQuietHoldOnThreeServersKeepsWhatIsCutOrPurged(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		life := b.holdOnThree(func(life *cutLife) { b.publishSealed(expiry.SealedHold{StopsOthers: true}, threeAway...) })
		b.mustPublish(9, life.cut)
		b.purgeOnSeven(life)
		b.expectToLack("after the purge", len(life.kept), life, life.kept, sevenLeft)
		naming := b.clearance()
		naming.SealedHolds = [][16]byte{{}}
		b.publishClearance(naming, b.Cluster)
		b.letErase(sevenLeft...)
		b.start(threeAway...)
		b.expectToLack("with the hold", 0, life, append(life.expired, life.kept...), all)
	})
}

// Promise 48. A hold that the authority does not name shows whether anything was left.
func TestAClearanceHasSevenServersErase(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		life := b.holdOnThree(func(life *cutLife) { b.publishSealed(expiry.SealedHold{StopsOthers: true}, threeAway...) })
		b.mustPublish(9, life.cut)
		b.purgeOnSeven(life)
		time.Sleep(5 * time.Second)
		clearance := b.clearance()
		if waiting := clearance.Waits.Servers(); waiting.Len() != len(sevenLeft) {
			t.Fatalf("the servers %v wait", waiting)
		}
		b.letErase(sevenLeft...) // the waits outlast a restart
		b.publishClearance(clearance, b.Cluster)
		b.letErase(sevenLeft...)
		b.start(threeAway...)
		records := append(life.expired, life.kept...)
		b.expectToLack("after the clearance", len(records), life, records, sevenLeft)
	})
}

// Promise 46. The hold was never in force, and publish has said so.
func TestAHoldOutlastsTheDisksOfAllServersThatHaveIt(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		life := b.holdOnThree(func(*cutLife) { b.placeHold(threeAway...) })
		b.replaceDisks(threeAway...)
		b.start(threeAway...)
		b.ready(all...)
		b.mustPublish(9, life.cut)
		b.letErase(all...)
		b.placeHold(all...)
		time.Sleep(20 * time.Second)
		erased := b.missing(9, life.Stream(), life.expired)
		knownbug.Expect(t, "only the authority knows of a hold that all its servers have lost", func(t testing.TB) {
			if erased > 0 {
				t.Errorf("a server has erased %d records that are on hold", erased)
			}
		})
	})
}

// Promises 46 and 50. A hold is in force once seven servers have it. Three of those then lose their disks,
// and the other four are away while an older cut is published.
func TestAHoldOnSevenServersOutlastsThreeOfTheirDisks(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		holders, wiped, away, others := all[:7], all[:3], all[3:7], all[7:]
		b.start(all...)
		life := b.newCutLife("web-1")
		b.writeLife(life, all)
		b.stop(others...)
		b.placeHold(holders...)
		b.stop(holders...)
		b.replaceDisks(wiped...)

		b.start(slices.Concat(wiped, others)...)
		for _, server := range others {
			_ = b.asPeer().PublishCuts(t.Context(), server, []trust.Cut{*life.cut}) // it may well refuse
		}
		b.letErase(others...)
		b.start(away...)
		b.ready(all...)
		for _, server := range others {
			_ = b.asPeer().PublishCuts(t.Context(), server, []trust.Cut{*life.cut})
		}
		b.letErase(all...)
		b.expectToLack("after the cut", 0, life, life.expired, all)
	})
}

// R24. Three servers miss an expiry, and a quiet hold follows. The others then restart while one of them is down.
func TestAQuietHoldAfterAMissedExpiryUnsettlesNoServer(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		life := b.holdOnThree(func(*cutLife) {})
		b.mustPublish(9, life.cut)
		b.letErase(sevenLeft...)
		b.publishSealed(expiry.SealedHold{CutsUpTo: life.cut.Date}, sevenLeft...)
		b.start(threeAway...)
		time.Sleep(20 * time.Second)
		b.stop(all...)
		b.start(all[:9]...)
		b.expectToClaimAll("after the restart", true, all[:9])
	})
}

// Promise 46. A cut has only hidden two epochs when a hold on their period overtakes it.
func TestNoCutPassesAHeldPeriodBelowTheLastCut(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		p := &past{b: b}
		held, other := b.Enroll("held", 1), b.Enroll("other", 1)
		ofHeld, ofOther := p.epochs(held, 100, 99, 96, 95, 94), p.epochs(other, 100, 99, 96, 95, 94)
		p.start(all...)
		b.stop(9)
		cut := held.CutAt(ofHeld[2])
		b.mustPublish(0, cut)
		b.mustPublish(0, other.CutAt(ofOther[2]))
		time.Sleep(20 * time.Second)
		b.publish(func(next *trust.Cluster) {
			next.Holds = []trust.Hold{{Name: "case", Hosts: "held", Until: daysAgo(98)}}
		})
		time.Sleep(20 * time.Second)
		b.start(9)
		time.Sleep(20 * time.Second)

		b.Cluster = b.servers[0].Cluster()
		plan, asked := b.plan()
		wantCut(t, plan, held, nil)
		wantCut(t, plan, other, ofOther[4])
		wantObstacles(t, asked, expiry.Obstacle{Stream: held.Stream(), Stop: expiry.AtHold})
	})
}

func TestWhatIsOnlyHiddenOutlastsNewDisks(t *testing.T) {
	for _, order := range []string{"cut", "purge"} {
		t.Run(order, func(t *testing.T) {
			onSimulatedTime(t, func(t *testing.T, b *bench) {
				b.start(all...)
				life := b.newCutLife("web-1")
				b.writeLife(life, all)
				nine := all[1:]
				b.stop(nine...)
				if order == "cut" {
					b.placeHold(0)
				} else {
					b.publishSealed(expiry.SealedHold{StopsOthers: true}, 0)
				}
				b.stop(0)
				b.start(nine...)
				b.ready(nine...)
				hidden := life.expired
				if order == "cut" {
					b.mustPublish(9, life.cut)
				} else {
					b.purgeOnSeven(life)
					hidden = life.kept
				}
				for _, i := range sevenLeft {
					time.Sleep(20 * time.Second)
					b.stop(i)
					b.replaceDisks(i)
					b.start(i)
					b.ready(i)
				}
				b.expectToLack("without the hold", len(hidden), life, hidden, nine)
				b.expectToClaimAll("without the hold", true, nine)
				b.start(0)
				time.Sleep(40 * time.Second)
				b.expectToLack("with the hold", 0, life, hidden, all)
			})
		})
	}
}

// purgedLife stores eight epochs on all ten servers, and leaves server 9 down for good.
func (b *bench) purgedLife() (purge func(fromEpoch uint32)) {
	p := &past{b: b}
	h := b.Enroll("web-1", 1)
	p.epochs(h, 20, 19, 18, 17, 16, 15, 14, 13)
	p.start(all...)
	b.stop(9)
	return func(fromEpoch uint32) {
		b.Cluster = b.servers[0].Cluster()
		next := b.Cluster.Successor()
		next.Purges = nil
		purgeFrom(h, fromEpoch)(next)
		if err := next.Sign(b.Authority); err != nil {
			b.t.Fatal(err)
		}
		if err := b.asPeer().Ask(b.t.Context(), 0, &wire.ClusterFile{File: next.Marshal()}, nil); err != nil {
			b.t.Fatal(err)
		}
		time.Sleep(20 * time.Second)
	}
}

// clearWithout has all erase but server 9 and some others, which are away meanwhile.
func (b *bench) clearWithout(away []int) {
	b.stop(away...)
	b.publishClearance(b.clearance(), b.servers[0].Cluster())
	time.Sleep(20 * time.Second)
	b.start(away...)
}

// Promise 39. Some servers miss the clearance of a purge, and one is down.
func TestServersThatOnlyHideAPurgeUnsettleNobody(t *testing.T) {
	for name, hiding := range map[string][]int{"three hide": all[6:9], "three erase": all[3:9]} {
		t.Run(name, func(t *testing.T) {
			onSimulatedTime(t, func(t *testing.T, b *bench) {
				b.purgedLife()(4)
				b.clearWithout(hiding)
				b.expectToClaimAll("after the clearance", true, all[:9])
				if waiting := b.clearance().Waits.Servers(); waiting.Len() != len(hiding) {
					t.Errorf("the servers %v wait", waiting)
				}
			})
		})
	}
}

// Promise 39. Six servers erase a purge, three miss its clearance, and a wider one follows.
func TestAWiderPurgeAfterAMissedClearanceRaisesNoAlarm(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		purge := b.purgedLife()
		purge(6)
		b.clearWithout(all[6:9])
		purge(3)
		time.Sleep(time.Minute)
		b.expectNoKnownLack(all[:9]...)
		knownbug.Expect(t, "a chain is divided only where the purge in force begins", func(t testing.TB) {
			if !b.isWhole(0) {
				t.Error("a server that lacks nothing is unconfirmed")
			}
		})
		b.clearWithout(nil)
		b.expectToClaimAll("after the second clearance", true, all[:9])
	})
}
