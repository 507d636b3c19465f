package server_test

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/cutting"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const oneDay = 24 * time.Hour

func daysAgo(days int) time.Time {
	return time.Now().Add(-time.Duration(days) * oneDay).Truncate(time.Second).UTC()
}

// A past is what some stopped servers are to find on their disks.
type past struct {
	b       *bench
	records [10][]store.Record
}

// epoch seals a host's next epoch at a time, and has some servers receive it then.
func (p *past) epoch(h *fixture.Host, at time.Time, servers []int) *chain.Checkpoint {
	h.Now = at.UnixMicro()
	checkpoint := h.Begin()
	batch := h.Batch(chain.Turn, []byte("one"), []byte("two"))
	for _, i := range servers {
		record := store.Record{Stream: h.Stream(), Epoch: checkpoint.Epoch, Received: h.Now}
		opening, share := record, record
		opening.Checkpoint = checkpoint
		share.Share = fixture.ShareOf(batch, i)
		p.records[i] = append(p.records[i], opening, share)
	}
	return checkpoint
}

// epochs is epoch for all servers, once for each age in days.
func (p *past) epochs(h *fixture.Host, ages ...int) (checkpoints []*chain.Checkpoint) {
	for _, age := range ages {
		checkpoints = append(checkpoints, p.epoch(h, daysAgo(age), all))
	}
	return checkpoints
}

// write puts a stopped server's records on its disk.
func (p *past) write(i int) {
	b := p.b
	var config server.Config
	if b.tune != nil {
		b.tune(i, &config)
	}
	options := store.Options{Owner: store.OwnerOf(b.Cluster.ID(), i), Remote: config.Store.Remote, FS: b.machine.Disk()}
	disk, err := store.Open(filepath.Join(b.data(i), "store"), options)
	if err == nil {
		err = errors.Join(disk.Append(p.records[i]), disk.Close())
	}
	if err != nil {
		b.t.Fatal(err)
	}
}

// start writes the disks, and waits until the given servers have caught up.
func (p *past) start(servers ...int) {
	b := p.b
	for i := range p.records {
		p.write(i)
	}
	b.start(servers...)
	for _, i := range servers {
		b.level(i)
	}
}

func (b *bench) amendBeforeStart(change func(*trust.Cluster)) {
	change(b.Cluster)
	if err := b.Cluster.Sign(b.Authority); err != nil {
		b.t.Fatal(err)
	}
}

func (b *bench) operator() *wire.Client {
	client := wire.NewClientOn(b.machine, b.Cluster, wire.AsServer(b.Servers[0].Link()))
	b.t.Cleanup(client.Close)
	return client
}

// plan asks the servers about the latest date, and judges their answers as the authority does.
//
// It asks again if a server was not ready meanwhile. Such a server may rightly consent to less,
// but never to more, so the plans that are set aside must not go beyond the last.
func (b *bench) plan() (*expiry.Plan, *cutting.Asked) {
	b.t.Helper()
	var plan *expiry.Plan
	var asked *cutting.Asked
	var askErr error
	var allCuts []trust.Cut
	b.whileAllAreReady(func() {
		asked, askErr = cutting.Ask(b.t.Context(), b.operator(), expiry.LatestDate(b.Cluster, time.Now()), patience)
		if askErr != nil {
			return
		}
		var err error
		plan, err = expiry.NewPlan(b.Cluster, asked.Answers, time.Now())
		if err != nil {
			b.t.Fatal(err)
		}
		allCuts = append(allCuts, plan.Cuts...)
	})
	if askErr != nil {
		b.t.Fatal(askErr, asked.Faults)
	}
	for _, cut := range allCuts {
		if !goesAsFarAs(plan, cut) {
			b.t.Errorf("while a server was not ready, %s was cut at epoch %d, entry %d, which is beyond %+v", cut.Host, cut.Epoch, cut.FirstSeq, plan.Cuts)
		}
	}
	return plan, asked
}

// goesAsFarAs reports whether a plan deletes all that a cut does.
func goesAsFarAs(plan *expiry.Plan, cut trust.Cut) bool {
	return slices.ContainsFunc(plan.Cuts, func(planned trust.Cut) bool {
		if planned.Enrollment != cut.Enrollment || planned.FirstSeq < cut.FirstSeq {
			return false
		}
		isSame := planned.Epoch == cut.Epoch && planned.Checkpoint == cut.Checkpoint
		return isSame || planned.Epoch > cut.Epoch
	})
}

// wantCut checks a host's cut in a plan. With a nil checkpoint there must be none.
func wantCut(t testing.TB, plan *expiry.Plan, h *fixture.Host, at *chain.Checkpoint) {
	t.Helper()
	var got, want trust.Cut
	for _, cut := range plan.Cuts {
		if cut.Names(h.Enrollment) {
			got = trust.Cut{Epoch: cut.Epoch, Checkpoint: cut.Checkpoint, FirstSeq: cut.FirstSeq}
		}
	}
	if at != nil {
		want = trust.Cut{Epoch: at.Epoch, Checkpoint: at.Hash(), FirstSeq: at.FirstSeq}
	}
	if got != want {
		t.Errorf("%v is cut at epoch %d, entry %d; want epoch %d, entry %d", h.Stream(), got.Epoch, got.FirstSeq, want.Epoch, want.FirstSeq)
	}
}

func wantObstacles(t *testing.T, asked *cutting.Asked, want ...expiry.Obstacle) {
	t.Helper()
	if !slices.Equal(asked.Answers.Obstacles, want) {
		t.Errorf("the obstacles are %v, want %v", asked.Answers.Obstacles, want)
	}
}

func TestEachLifeIsCutAtItsLastOldEpoch(t *testing.T) {
	b := newBench(t)
	p := &past{b: b}
	busy, fresh, silent, held := b.Enroll("busy", 1), b.Enroll("fresh", 1), b.Enroll("silent", 1), b.Enroll("held", 1)
	gone, lately := b.Enroll("gone", 1), b.Enroll("lately", 1)
	ofBusy := p.epochs(busy, 100, 95, 91, 89, 1)
	p.epochs(fresh, 91, 89, 1)
	ofSilent := p.epochs(silent, 100, 99)
	ofHeld := p.epochs(held, 100, 99, 98, 97)
	p.epochs(gone, 100, 99)
	ofLately := p.epochs(lately, 100, 99, 5)
	b.amendBeforeStart(func(c *trust.Cluster) {
		c.Holds = []trust.Hold{{Name: "case", Hosts: "held", Since: daysAgo(98).Add(-time.Hour)}}
		c.Revoked = []trust.Key{gone.Enrollment.Link, lately.Enrollment.Link}
	})
	p.start(all...)

	plan, asked := b.plan()
	wantCut(t, plan, busy, ofBusy[2])
	wantCut(t, plan, fresh, nil)
	wantCut(t, plan, silent, ofSilent[1])
	wantCut(t, plan, held, ofHeld[1])
	wantCut(t, plan, lately, ofLately[1])
	wantObstacles(t, asked, expiry.Obstacle{Stream: held.Stream(), Stop: expiry.AtHold})
	isWhole := func(cut trust.Cut) bool {
		return cut.Names(gone.Enrollment) && cut.Epoch == trust.WholeLife && cut.FirstSeq == gone.Tip.NextSeq
	}
	if !slices.ContainsFunc(plan.Cuts, isWhole) {
		t.Errorf("the revoked life is not cut whole: %+v", plan.Cuts)
	}
}

// A rebuild keeps retired keys from counting by the versions that a life has named (R21).
func TestNoCutTakesTheLastEpochThatNamesARekeying(t *testing.T) {
	b := newBench(t)
	p := &past{b: b}
	old, rekeyed := b.Cluster, b.Cluster.Successor()
	inForce := old.Servers[9].Current()
	inForce.Since, inForce.Signed = rekeyed.Version, daysAgo(100)
	retired := fixture.New()
	rekeyed.Servers[9].Keys = []trust.Generation{retired.Cluster.Servers[9].Current(), inForce}
	b.Servers[9].Keys = slices.Concat(retired.Servers[9].Keys, b.Servers[9].Keys) // without them it would never count as whole
	if err := rekeyed.Sign(b.Authority); err != nil {
		t.Fatal(err)
	}
	stolen, silent, slow := b.Enroll("stolen", 1), b.Enroll("silent", 1), b.Enroll("slow", 1)
	p.epochs(stolen, 101)
	ofSilent := p.epochs(silent, 102, 101)
	p.epochs(slow, 101, 99)
	b.Cluster = rekeyed
	honest := p.epochs(stolen, 99)
	ofSlow := p.epochs(slow, 98)
	b.Cluster = old
	p.epochs(stolen, 98, 1)
	b.Cluster = rekeyed
	p.start(all...)

	plan, _ := b.plan()
	wantCut(t, plan, stolen, honest[0])
	wantCut(t, plan, silent, ofSilent[1])
	wantCut(t, plan, slow, ofSlow[0])
}

// R33. The re-keying was signed 100 days ago, and published after both hosts had written their epochs
// of 99 and 98 days ago. Only one of them wrote again. No epoch of the other names the re-keying.
func TestALifeThatEndedBetweenARekeyingAndItsPublishingIsCutUpToTheDate(t *testing.T) {
	b := newBench(t)
	p := &past{b: b}
	rekeyed := b.Cluster.Successor()
	inForce := b.Cluster.Servers[9].Current()
	inForce.Since, inForce.Signed = rekeyed.Version, daysAgo(100)
	retired := fixture.New()
	rekeyed.Servers[9].Keys = []trust.Generation{retired.Cluster.Servers[9].Current(), inForce}
	b.Servers[9].Keys = slices.Concat(retired.Servers[9].Keys, b.Servers[9].Keys)
	if err := rekeyed.Sign(b.Authority); err != nil {
		t.Fatal(err)
	}
	ended, goesOn := b.Enroll("ended", 1), b.Enroll("goes-on", 1)
	ofEnded := p.epochs(ended, 102, 101, 99, 98)
	p.epochs(goesOn, 102, 101, 99, 98)
	b.Cluster = rekeyed
	afterPublishing := p.epochs(goesOn, 97)
	p.start(all...)

	plan, _ := b.plan()
	wantCut(t, plan, goesOn, afterPublishing[0])
	knownbug.Expect(t, "what a life wrote last, between a re-keying and its publishing, is never cut", func(t testing.TB) {
		wantCut(t, plan, ended, ofEnded[3])
	})
}

// The host is silent, and its next epochs are 3 and on. A cut at the thief's would take them.
func TestNoServerConsentsToPassOverNumbersThatAHostMayYetUse(t *testing.T) {
	b := newBench(t)
	p := &past{b: b}
	h := b.Enroll("web-1", 1)
	own := p.epochs(h, 100, 99)
	thief := clone(h)
	thief.Tree.EraseThrough(1001)
	thief.Tip.NextSeq += 1000
	forged := p.epochs(thief, 98)
	p.start(all...)

	plan, asked := b.plan()
	wantCut(t, plan, h, own[1])
	wantObstacles(t, asked, expiry.Obstacle{Stream: h.Stream(), Stop: expiry.AtMissing})

	// Whoever asks is not trusted, and may propose the thief's epoch all the same.
	proposal := expiry.Proposal{Stream: h.Stream(), Epoch: forged[0].Epoch, PassesOver: true}
	for _, i := range all {
		b.whileAllAreReady(func() {
			if len(b.answerNow(i, proposal).Consents) > 0 {
				t.Errorf("server %d consents to passing over", i)
			}
		})
	}

	h.Now = time.Now().UnixMicro()
	b.write(h, all, epoch(h, 1, chain.Stop)...)
}

func TestARevokedLifeIsCutPastItsBreak(t *testing.T) {
	b := newBench(t)
	p := &past{b: b}
	h := b.Enroll("web-1", 1)
	p.epochs(h, 100, 99)
	h.Tree.EraseThrough(3)
	afterTheBreak := p.epochs(h, 98, 97, 1)
	b.amendBeforeStart(func(c *trust.Cluster) { c.Revoked = []trust.Key{h.Enrollment.Link} })
	p.start(all...)

	plan, _ := b.plan()
	wantCut(t, plan, h, afterTheBreak[1])
	if !plan.Cuts[0].PassedOver {
		t.Error("the cut does not say that it passes over")
	}
}

// A thief's epochs from 4 on number their entries from 1 again. Epoch 5 has no rival in a neighbour.
// But a cut there would make its entries valid, in the place of those that the host had saved.
func TestNoServerSignsForACheckpointThatTakesNumbersFromBelowTheCut(t *testing.T) {
	b := newBench(t)
	p := &past{b: b}
	h := b.Enroll("web-1", 1)
	p.epochs(h, 102, 101, 100)
	h.Tip.NextSeq = 1
	p.epochs(h, 99, 98, 97, 96, 1)
	p.start(all...)

	for epoch, wanted := range map[uint32]int{2: 1, 5: 0} {
		var answer expiry.Answer
		b.whileAllAreReady(func() { answer = b.answerNow(0, expiry.Proposal{Stream: h.Stream(), Epoch: epoch}) })
		if len(answer.Consents) != wanted {
			t.Errorf("a cut at epoch %d gets %d consents, want %d", epoch, len(answer.Consents), wanted)
		}
	}
}

func TestNoServerSignsForACheckpointThatHasARival(t *testing.T) {
	b := newBench(t)
	p := &past{b: b}

	forked := b.Enroll("forked", 1)
	ofForked := p.epochs(forked, 100, 99)
	thief := clone(forked)
	p.epochs(forked, 98)
	p.epochs(thief, 97)

	// A thief's epoch 3 starts far beyond the numbers that the host's young epoch 4 has.
	// A cut there would make insertions of all that the host has written since.
	jumped := b.Enroll("jumped", 1)
	ofJumped := p.epochs(jumped, 100, 99)
	thief = clone(jumped)
	thief.Tip.NextSeq += 1000
	p.epochs(thief, 98)
	jumped.Tree.EraseThrough(3)
	p.epochs(jumped, 1)
	p.start(all...)

	plan, _ := b.plan()
	wantCut(t, plan, forked, ofForked[1])
	wantCut(t, plan, jumped, ofJumped[1])
}

func TestThreeSlowClocksAreLeftOutAndFourStopAllCuts(t *testing.T) {
	b := newBench(t)
	p := &past{b: b}
	h := b.Enroll("web-1", 1)
	own := p.epochs(h, 100, 99)
	slow := 3
	b.tune = func(i int, c *server.Config) {
		if i < slow {
			c.Now = func() time.Time { return time.Now().Add(-time.Hour) }
		}
	}
	p.start(all...)
	plan, asked := b.plan()
	wantCut(t, plan, h, own[1])
	for i, fault := range asked.Faults {
		if (fault != nil) != (i < slow) {
			t.Errorf("server %d has the fault %v", i, fault)
		}
	}

	slow = 4
	b.stop(3)
	b.start(3)
	_, err := cutting.Ask(t.Context(), b.operator(), expiry.LatestDate(b.Cluster, time.Now()), patience)
	if !errors.Is(err, cutting.ErrTooFew) {
		t.Errorf("with six servers: %v", err)
	}
}

// Its disk may be an old one, which lacks something young that it has given a receipt for.
func TestAServerThatHasNotCaughtUpConsentsToNothing(t *testing.T) {
	b := newBench(t)
	p := &past{b: b}
	h := b.Enroll("web-1", 1)
	p.epochs(h, 100, 99)
	p.start()
	b.start(0, 1, 2)

	consents := func() int { return len(b.answerNow(1, expiry.Proposal{Stream: h.Stream(), Epoch: 2}).Consents) }
	if consents() != 0 {
		t.Error("a server that has heard two peers consents")
	}
	b.start(all[3:]...)
	b.eventually("it consents once it has caught up", func() bool { return consents() == 1 })
}

func TestAHostMayNotAskWhatCanBeCut(t *testing.T) {
	b := newBench(t)
	h := b.Enroll("web-1", 1)
	b.start(all...)
	b.ready(0)
	asHost := wire.NewClient(b.Cluster, wire.AsEmitter(h.Key, h.Enrollment))
	defer asHost.Close()
	asOther := wire.NewClient(b.Cluster, wire.AsInvestigator(b.Investigator("db-*")))
	defer asOther.Close()

	proposal := &wire.AskConsent{Date: daysAgo(91), Proposals: []expiry.Proposal{{Stream: h.Stream(), Epoch: 2}}}
	for name, err := range map[string]error{
		"a host's reaches":     asHost.AskOne(t.Context(), 0, &wire.AskReach{Date: daysAgo(91)}, new(wire.Reach)),
		"a host's token":       asHost.AskOne(t.Context(), 0, &wire.AskToken{}, new(wire.Token)),
		"a host's proposal":    asHost.AskOne(t.Context(), 0, proposal, new(wire.Consent)),
		"one beyond the grant": asOther.AskOne(t.Context(), 0, proposal, new(wire.Consent)),
	} {
		refusal, isRefusal := errors.AsType[*wire.Error](err)
		if !isRefusal || refusal.Code != wire.CodeDenied {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// A thief gives each server an epoch 3 of its own, and all of them the same epoch 4. No four
// hold the same epoch 3, so repair cannot bring one back to a server whose disk is replaced.
// The host can then save its own epoch 3, which a cut at 4 would take.
func TestCheckpointsThatRepairCannotRestoreBearNoCut(t *testing.T) {
	b := newBench(t)
	p := &past{b: b}
	h := b.Enroll("web-1", 1)
	own := p.epochs(h, 100, 99)
	var thief *fixture.Host
	for i := range all {
		thief = clone(h)
		p.epoch(thief, daysAgo(98), all[i:i+1])
	}
	p.epochs(thief, 97)
	p.start(all...)

	var plan *expiry.Plan
	b.eventually("the servers have given up on each other's epoch 3", func() bool {
		plan, _ = b.plan()
		return len(plan.Cuts) > 0
	})

	for _, i := range all[:7] {
		b.wipe(i)
		b.start(i)
		b.ready(i)
	}
	b.stop(all[7:]...)
	h.Now = time.Now().UnixMicro()
	b.write(h, all[:7], epoch(h, 1, chain.Stop)...)
	wantCut(t, plan, h, own[1])
}
