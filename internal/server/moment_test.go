package server_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// askedDate is fixed, so that answers which are asked for one by one are for the same date.
var askedDate = daysAgo(91)

// renew puts the current tokens of some servers into a moment.
func (b *bench) renew(moment *expiry.Moment, servers ...int) {
	b.t.Helper()
	client := b.operator()
	defer client.Close()
	for _, i := range servers {
		var m wire.Token
		b.eventually("a token", func() bool { return client.AskOne(b.t.Context(), i, &wire.AskToken{}, &m) == nil })
		moment[i] = m.Token
	}
}

func (b *bench) answerAt(moment expiry.Moment, server int, proposals ...expiry.Proposal) (expiry.Answer, error) {
	client := b.operator()
	defer client.Close()
	var m wire.Consent
	err := client.AskOne(b.t.Context(), server, &wire.AskConsent{Date: askedDate, Moment: moment, Proposals: proposals}, &m)
	return m.Answer, err
}

// answerNow asks a server under a moment that has only its own token.
func (b *bench) answerNow(server int, proposals ...expiry.Proposal) (answer expiry.Answer) {
	b.t.Helper()
	b.eventually("an answer", func() bool {
		var moment expiry.Moment
		var err error
		b.renew(&moment, server)
		answer, err = b.answerAt(moment, server, proposals...)
		return err == nil
	})
	return answer
}

// Each host has died with an epoch that reached only server 0 and three liars, who now keep silent.
// The other six cannot tell it from a saved one, so they stay unsettled on those lives for ever.
func TestLiarsWhoMayHoldAnUnsavedBatchHaveNoVeto(t *testing.T) {
	b := newBench(t)
	p := &past{b: b}
	old, young, enrolled := b.Enroll("old", 1), b.Enroll("young", 1), b.Enroll("enrolled", 1)
	p.epochs(old, 100, 99)
	p.epoch(old, daysAgo(98), all[:1])
	ofYoung := p.epochs(young, 100, 99)
	p.epoch(young, daysAgo(5), all[:1])
	ofEnrolled := p.epochs(enrolled, 100, 99)
	p.epoch(enrolled, daysAgo(98), all[:1])
	b.amendBeforeStart(func(c *trust.Cluster) { c.Revoked = []trust.Key{old.Enrollment.Link, young.Enrollment.Link} })
	p.start()
	b.start(all[:7]...)

	plan, asked := b.plan()
	if unsettled := b.servers[1].Status().Unsettled; unsettled != 3 {
		t.Errorf("%d streams are unsettled", unsettled)
	}
	wantCut(t, plan, young, ofYoung[1])
	wantCut(t, plan, enrolled, ofEnrolled[1])
	isWholeCutOfOld := func(cut trust.Cut) bool { return cut.Names(old.Enrollment) && cut.Epoch == trust.WholeLife }
	if !slices.ContainsFunc(plan.Cuts, isWholeCutOfOld) {
		t.Errorf("the old life is not cut whole; the obstacles are %v", asked.Answers.Obstacles)
	}
}

// A young epoch of a revoked life was saved on servers 0, 1, 7, 8 and 9, and on the liars 2 and 3,
// who now deny it and sign anything. Server 0 comes back with an old disk and cannot reach the last
// three, so it is ready without that epoch. It is refilled, and the same happens to server 1. There
// are never more than three faults, and each of the servers 0 to 6 consents at some time to cutting
// the life whole. The asker keeps all their answers, and tries every moment that it has known.
//
// That all which the other peers serve of the life is a thief's junk says nothing of those that are away.
func TestAnswersFromHoldersInTurnMakeNoCut(t *testing.T) {
	t.Run("plain", func(t *testing.T) { checkAnswersFromHoldersInTurn(t, false) })
	t.Run("with junk", func(t *testing.T) { checkAnswersFromHoldersInTurn(t, true) })
}

func checkAnswersFromHoldersInTurn(t *testing.T, withJunk bool) {
	b := newBench(t)
	p := &past{b: b}
	h := b.Enroll("web-1", 1)
	p.epochs(h, 100, 99)
	oldDisks := p.records
	p.epoch(h, daysAgo(5), []int{0, 1, 7, 8, 9})
	if withJunk {
		for server := 2; server < 6; server++ {
			p.epoch(clone(h), daysAgo(98).Add(time.Duration(server)*time.Second), []int{server})
		}
	}
	b.amendBeforeStart(func(c *trust.Cluster) { c.Revoked = []trust.Key{h.Enrollment.Link} })
	p.start()
	fullDisks := p.records
	replaceDisk := func(server int, disks *past) {
		b.wipe(server)
		disks.write(server)
		b.start(server)
	}

	// The servers 7 to 9 stay out of reach, so the epoch spreads to nobody, and the test does the refilling.
	b.start(all[:7]...)
	whole := expiry.Proposal{Stream: h.Stream(), Epoch: trust.WholeLife}
	var moments []expiry.Moment
	var answers []expiry.Answer
	askAboutEveryMoment := func() {
		b.whileAllAreReady(func() {
			var now expiry.Moment
			b.renew(&now, all[:7]...)
			moments = append(moments, now)
			for _, moment := range moments {
				answers = append(answers, liarsAnswer(b, 2, moment, h), liarsAnswer(b, 3, moment, h))
				for _, honest := range []int{0, 1, 4, 5, 6} {
					answer, err := b.answerAt(moment, honest, whole)
					if err == nil && len(answer.Consents) > 0 {
						answers = append(answers, answer)
					}
				}
			}
		})
	}
	askAboutEveryMoment()
	for _, holder := range []int{0, 1} {
		replaceDisk(holder, &past{b: b, records: oldDisks})
		askAboutEveryMoment()
		replaceDisk(holder, &past{b: b, records: fullDisks})
	}

	for server := range uint8(7) {
		if !slices.ContainsFunc(answers, func(a expiry.Answer) bool { return a.Server == server }) {
			t.Errorf("server %d has never consented, so the attack was not tried", server)
		}
	}
	for _, moment := range moments {
		plan, err := expiry.NewPlan(b.Cluster, &expiry.Answers{Date: askedDate, Moment: moment.ID(), Signed: answers}, time.Now())
		if err != nil {
			t.Fatal(err)
		}
		if len(plan.Cuts) > 0 {
			t.Fatalf("a young epoch that was saved would be deleted: %+v", plan.Cuts)
		}
	}
}

// liarsAnswer consents to cutting a life whole.
func liarsAnswer(b *bench, server int, moment expiry.Moment, h *fixture.Host) expiry.Answer {
	whole := expiry.Proposal{Stream: h.Stream(), Epoch: trust.WholeLife}
	answer := expiry.Answer{Server: uint8(server), Date: askedDate, ClusterFile: b.Cluster.Digest(), Moment: moment.ID()}
	answer.Consents = []expiry.Consent{{Proposal: whole, Enrollment: h.Enrollment.Digest(), FirstSeq: 1}}
	answer.Sign(b.Cluster.ID(), b.Servers[server].Link())
	return answer
}

// A running server can lose a young epoch too, and be ready again without it.
func TestALossOfFilesEndsAMoment(t *testing.T) {
	b := newBench(t)
	p := &past{b: b}
	h := b.Enroll("web-1", 1)
	p.epochs(h, 100, 99)
	p.start(all...)
	proposal := expiry.Proposal{Stream: h.Stream(), Epoch: 2}
	var moment expiry.Moment
	b.eventually("it consents before the loss", func() bool {
		b.renew(&moment, 0)
		answer, err := b.answerAt(moment, 0, proposal)
		return err == nil && len(answer.Consents) == 1
	})

	changes := b.changes.Load()
	for _, folder := range []string{"log", "segments"} {
		if err := os.RemoveAll(filepath.Join(b.data(0), "store", folder)); err != nil {
			t.Fatal(err)
		}
	}
	b.eventually("it has noticed", func() bool { return b.changes.Load() > changes && b.servers[0].DamagedFiles() > 0 })
	b.eventually("it has been refilled", func() bool {
		return b.servers[0].Status().State == chain.Ready && len(b.answerNow(0, proposal).Consents) == 1
	})
	if answer, err := b.answerAt(moment, 0, proposal); err == nil {
		t.Errorf("it signs for a moment from before the loss: %+v", answer)
	}
}
