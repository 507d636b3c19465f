package server_test

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// P1 and R33. A host was cut off a hundred days ago, when one batch had been overtaken by the end
// of its epoch and by the next checkpoint. It comes back between the asking and the publishing.
func TestABatchThatIsSavedAfterTheAskingIsNotCut(t *testing.T) {
	b := newBench(t)
	h := b.Enroll("web-1", 1)
	h.Now = daysAgo(100).UnixMicro()
	first := h.Begin()
	before := h.Batch(chain.More, []byte("before"))
	overtaken := h.Batch(chain.More, []byte("the break-in"))
	after := h.Batch(chain.Turn, []byte("after"))
	second := h.Begin()

	p := &past{b: b}
	for _, i := range all {
		record := func(epoch uint32, c *chain.Checkpoint, batch *chain.Batch) store.Record {
			r := store.Record{Stream: h.Stream(), Epoch: epoch, Received: h.Now, Checkpoint: c}
			if batch != nil {
				r.Share = fixture.ShareOf(batch, i)
			}
			return r
		}
		p.records[i] = []store.Record{record(1, first, nil), record(1, nil, before), record(1, nil, after), record(2, second, nil)}
	}
	p.start(all...)

	// What the host has sealed during the outage.
	backlog := []any{second, h.Batch(chain.Turn, []byte("the outage begins"))}
	h.Now = daysAgo(95).UnixMicro()
	backlog = append(backlog, epoch(h, 2, chain.Turn)...)

	plan, _ := b.plan()
	cuts, err := plan.Sign(b.Authority)
	if err != nil {
		t.Fatal(err)
	}
	b.write(h, all, first, overtaken) // all ten give a receipt
	b.write(h, all, backlog...)
	for i := range cuts {
		for _, server := range all {
			b.mustPublish(server, &cuts[i])
		}
	}

	holders := 0
	for _, server := range all {
		if b.missing(server, h.Stream(), backlog) > 0 {
			t.Errorf("server %d has lost some of the backlog", server)
		}
		holders += 1 - b.missing(server, h.Stream(), []any{overtaken})
	}
	if holders < len(all) {
		t.Errorf("ten servers took the batch a moment ago, and %d have it now", holders)
	}
}

// R33. The servers' answers are from before a hold, which the restored authority has forgotten.
// All ten servers have the hold when a host hands them the cuts.
func TestNoServerDeletesWhatItsOwnFileHoldsForACutThatIgnoresTheHold(t *testing.T) {
	b := newBench(t)
	p := &past{b: b}
	h, thief := b.Enroll("web-1", 1), b.Enroll("stolen", 1)
	checkpoints := p.epochs(h, 100, 99, 98)
	p.start(all...)
	plan, _ := b.plan()

	b.publish(func(next *trust.Cluster) { next.Holds = []trust.Hold{{Name: "case-17", Hosts: "web-1"}} })
	for _, i := range all {
		b.eventually("a server has the hold", func() bool { return len(b.servers[i].Cluster().Holds) == 1 })
	}
	cuts, err := plan.Sign(b.Authority)
	if err != nil {
		t.Fatal(err)
	}
	client := wire.NewClient(b.Cluster, wire.AsEmitter(thief.Key, thief.Enrollment))
	defer client.Close()
	client.PublishCuts(t.Context(), 0, cuts) // it may be refused
	if b.missing(0, h.Stream(), []any{checkpoints[0]}) > 0 {
		t.Error("the server has deleted an epoch that is on hold")
	}
}

// placeHold returns once some servers have a hold on all hosts.
func (b *bench) placeHold(servers ...int) {
	b.t.Helper()
	b.publish(func(next *trust.Cluster) { next.Holds = []trust.Hold{{Name: "case-17", Hosts: "*"}} })
	for _, i := range servers {
		b.eventually("a server has the hold", func() bool { return len(b.servers[i].Cluster().Holds) == 1 })
	}
}

// putCutOnDisks has some stopped servers obey a cut, without any other hearing of it.
func (b *bench) putCutOnDisks(cut *trust.Cut, servers ...int) {
	b.t.Helper()
	for _, i := range servers {
		options := store.Options{Owner: store.OwnerOf(b.Cluster.ID(), i), FS: b.machine.Disk()}
		disk, err := store.Open(filepath.Join(b.data(i), "store"), options)
		if err == nil {
			err = errors.Join(disk.AddCuts([]trust.Cut{*cut}), disk.Close())
		}
		if err != nil {
			b.t.Fatal(err)
		}
	}
}

// R33. Three servers obey a cut, as liars may pretend to, while the others are away. Those come back with a
// hold. They must neither follow the three, nor be kept from their work by them.
func TestThreePeersCannotSpreadACutThatAHoldContests(t *testing.T) {
	b := newBench(t)
	b.start(all...)
	life := b.newCutLife("web-1")
	b.writeLife(life, all)
	obeying, others := all[7:], all[:7]
	b.stop(all...)
	b.putCutOnDisks(life.cut, obeying...)
	b.start(others...)
	b.placeHold(others...)

	b.start(obeying...)
	b.eventually("all are ready", b.areAllReady)
	time.Sleep(3 * time.Second) // each peer's cuts are asked for once a second
	for _, i := range others {
		if b.missing(i, life.Stream(), life.expired) > 0 {
			t.Errorf("server %d has deleted epochs that are on hold", i)
		}
	}

	b.publish(func(next *trust.Cluster) { next.Holds = nil })
	for _, i := range others {
		b.eventually("the cut spreads once the hold is released", func() bool {
			cut, _ := b.statedCut(i, "web-1")
			return isSameCut(cut, life.cut)
		})
	}
}

// R33. A hold contests every cut from before it. A server that has lost its disk must get those all the same.
func TestAWipedServerGetsTheCutsFromBeforeAHold(t *testing.T) {
	b := newBench(t)
	b.start(all...)
	life := b.newCutLife("web-1")
	b.writeLife(life, all)
	for _, i := range all {
		b.mustPublish(i, life.cut)
	}
	b.placeHold(all...)

	b.Cluster = b.servers[0].Cluster()
	b.wipe(0)
	b.start(0)
	b.eventually("all are ready", b.areAllReady)
	if len(b.servers[0].Cluster().Holds) != 1 {
		t.Fatal("the server lacks the hold")
	}
	b.obeys(0, life)
}

// contestedLife has the last three servers obey a cut, as liars may pretend to, and the others get a hold
// in its place. It returns with all of them stopped.
func (b *bench) contestedLife() *cutLife {
	b.t.Helper()
	b.start(all...)
	life := b.newCutLife("web-1")
	b.writeLife(life, all)
	b.ready(all...)
	obeying, others := all[7:], all[:7]
	b.stop(all...)
	b.putCutOnDisks(life.cut, obeying...)
	b.start(others...)
	b.placeHold(others...)
	b.stop(others...)
	return life
}

// R33. All seven honest servers have the hold. One gets a new disk, and starts from the cluster file with which
// it was installed. If it obeyed the three who answer first, it would be the fourth to show their cut.
func TestANewDiskDoesNotLetThreePeersSpreadACutThatAHoldContests(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		life := b.contestedLife()
		b.dir = "/new"
		b.start(0)
		b.dir = "/data"
		b.start(all[7:]...)
		time.Sleep(3 * time.Second)
		b.publishCuts(0, life.cut) // it may be refused

		b.start(all[1:7]...)
		b.ready(all[:7]...)
		time.Sleep(time.Minute)
		for _, i := range all[:7] {
			if b.missing(i, life.Stream(), life.expired) > 0 {
				t.Errorf("server %d lacks epochs that are on hold", i)
			}
		}
	})
}

// R33. A server is cut off from six peers, which may get a hold meanwhile. Somebody then hands it a cut.
func TestAServerThatIsCutOffTakesNoCut(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all...)
		life := b.newCutLife("web-1")
		b.writeLife(life, all)
		b.ready(all...)
		b.stop(all[1:7]...)
		time.Sleep(time.Minute)
		err := b.publishCuts(0, life.cut)
		if err == nil || b.missing(0, life.Stream(), life.expired) > 0 {
			t.Errorf("with three peers in reach, the server has taken the cut (%v)", err)
		}

		b.start(all[1:4]...)
		b.mustPublish(0, life.cut)
		b.obeys(0, life)
	})
}

// R33. Three liars have a cut that reached nobody else. Server 0 loses touch with the honest servers, which then get
// a hold. Seconds later the liars show it their cut. If it obeyed, it would be the fourth to show that to the others.
func TestAServerThatHasOnlyJustBeenCutOffTakesNoCut(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all...)
		life := b.newCutLife("web-1")
		b.writeLife(life, all)
		b.ready(all...)
		holding, liars := all[1:7], all[7:]
		b.stop(all[1:]...)

		held := b.Cluster.Successor()
		held.Holds = []trust.Hold{{Name: "case-17", Hosts: "*"}}
		if err := held.Sign(b.Authority); err != nil {
			t.Fatal(err)
		}
		b.putCutOnDisks(life.cut, liars...)
		b.start(liars...)
		time.Sleep(10 * time.Second)
		b.stop(liars...)

		b.tune = func(_ int, c *server.Config) { c.Cluster = held }
		b.start(holding...)
		b.start(liars...)
		time.Sleep(time.Minute)
		for _, i := range all[:7] {
			if b.missing(i, life.Stream(), life.expired) > 0 {
				t.Errorf("server %d has deleted epochs that are on hold", i)
			}
		}
	})
}

// R33. A server with a new disk cannot take its first peers' cuts, since it hears fewer than six. With a fleet's long lists it
// then leaves each alone for half a minute. They come back one by one, so no six are ever being followed at the same time.
func TestANewDiskGetsTheCutsOfPeersThatComeBackOneByOne(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		life := b.newCutLife("web-1")
		b.putCutOnDisks(life.cut, all[1:]...)
		longList := slices.Repeat([]wire.Message{&wire.Stretches{}}, 16*15_000/wire.MaxStreamsListed)
		story := &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
			if _, isForList := question.(*wire.AskStretches); isForList {
				return longList
			}
			return nil
		}}
		b.stories = map[int]*hostile.Story{}
		b.start(0)
		for _, i := range all[1:] {
			b.stories[i] = story
			b.start(i)
			time.Sleep(4 * time.Second)
		}
		b.ready(0)
	})
}

// R16 and R33. Three servers have obeyed a cut before the others got a hold. Nobody lies, and only one is down.
func TestServersThatObeyedAContestedCutStillCountForTheOthers(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.contestedLife()
		b.start(all[1:]...)
		time.Sleep(time.Minute)
		for _, i := range all[1:] {
			if state := b.servers[i].Status().State; state != chain.Ready {
				t.Errorf("nine servers have been up for a minute, and server %d is %v", i, state)
			}
		}
	})
}

// R16 and R20. Three servers have obeyed the cut, three more holders are down, and the other four
// have new disks. Six peers answer each of them, and none shows the epochs that are on hold.
func TestTheSilenceOfPeersBelowAContestedCutDeniesNothing(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		life := b.contestedLife()
		b.start(all[:7]...)
		b.Cluster = b.servers[0].Cluster()
		b.stop(all[:7]...)
		b.start(all[7:]...)
		b.dir = "/new"
		b.start(all[:4]...)
		b.dir = "/data"
		b.ready(all[:4]...)
		b.write(life.Host, all[:4], life.kept...) // so that they lack nothing which the three still show
		time.Sleep(time.Minute)
		for _, i := range all[:4] {
			cut, state := b.statedCut(i, "web-1")
			if cut != nil || state == chain.Ready || b.servers[i].Status().Unsettled == 0 {
				t.Errorf("server %d lacks epochs that are on hold, is %v for their host, and has the cut %v", i, state, cut)
			}
			if _, state := b.statedCut(i, "web-2"); state != chain.Ready {
				t.Errorf("server %d is %v for another host", i, state)
			}
		}
		if b.missing(0, life.Stream(), life.expired) == 0 {
			t.Error("the epochs have come from somewhere")
		}
	})
}

// splitByAHold has four servers obey a cut, and the other six get a hold first. It returns with all ten up.
func (b *bench) splitByAHold() (life *cutLife, holding []int) {
	b.t.Helper()
	b.start(all...)
	life = b.newCutLife("web-1")
	b.writeLife(life, all)
	b.ready(all...)
	obeying, holding := all[6:], all[:6]
	b.stop(all...)
	b.putCutOnDisks(life.cut, obeying...)
	b.start(holding...)
	b.placeHold(holding...)

	b.start(obeying...)
	time.Sleep(time.Minute)
	return life, holding
}

// keeps fails unless a server is ready, holds all that lies below a cut, and takes nothing there.
func (b *bench) keeps(server int, life *cutLife) {
	b.t.Helper()
	if b.missing(server, life.Stream(), life.expired) > 0 {
		b.t.Errorf("server %d lacks epochs that are on hold", server)
	}
	if _, state := b.statedCut(server, "web-1"); state != chain.Ready {
		b.t.Errorf("server %d is %v for the host", server, state)
	}
	refusal := b.dial(life.Host, server).refuses(wire.CodeExpired, clone(life.thief).Begin())
	if !isSameCut(refusal.Cut, life.cut) {
		b.t.Errorf("server %d refuses with the cut %+v", server, refusal.Cut)
	}
}

// R33. One honest server obeys a cut before there is a hold, and three liars show that cut too. The other six
// get the hold first. They see what a new disk sees in TestAWipedServerGetsTheCutsFromBeforeAHold.
func TestACutThatOneHonestServerObeyedBeforeAHoldDoesNotSpread(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		life, holding := b.splitByAHold()
		for _, i := range holding {
			b.keeps(i, life)
		}
		b.write(life.Host, all, epoch(life.Host, 1, chain.Stop)...)

		b.stop(all...)
		b.start(all...)
		time.Sleep(time.Minute)
		for _, i := range holding {
			b.keeps(i, life)
		}

		b.publish(func(next *trust.Cluster) { next.Holds = nil })
		time.Sleep(time.Minute)
		for _, i := range holding {
			b.obeys(i, life)
		}
	})
}

// R33. Each of the six gets a new disk in turn, and then has nothing that the cut would erase.
func TestNewDisksKeepWhatIsOnHoldBelowAContestedCut(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		life, holding := b.splitByAHold()
		b.dir = "/new"
		for _, i := range holding {
			b.stop(i)
			b.start(i)
			time.Sleep(time.Minute)
			b.keeps(i, life)
		}
	})
}

// R33. A server was away for the weekly cut, and comes back to a hold on the last few days.
func TestAHoldOnALaterPeriodKeepsNothingBelowACut(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all...)
		life := b.newCutLife("web-1")
		b.writeLife(life, all)
		b.stop(all...)
		b.putCutOnDisks(life.cut, all[:9]...)
		b.start(all[:9]...)
		b.publish(func(next *trust.Cluster) {
			next.Holds = []trust.Hold{{Name: "case-17", Hosts: "*", Since: life.cut.Date.Add(time.Second)}}
		})
		b.start(9)
		time.Sleep(time.Minute)
		b.obeys(9, life)
	})
}
