package server_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/cutting"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/retiring"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/registrar"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A delegation is a bench with a registrar for web-*, and with clocks that can skip days.
type delegation struct {
	*bench
	listed    *fixture.Registrar
	registrar *registrar.Registrar
	client    *wire.Client
	skipped   atomic.Int64
	newDisks  [disperse.Servers]int
}

func withRegistrar(t *testing.T, test func(*testing.T, *delegation)) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		d := &delegation{bench: b, listed: b.AddRegistrar("provisioning", "web-*")}
		until := d.listed.Until.AddDate(3, 0, 0)
		b.amendBeforeStart(func(c *trust.Cluster) { c.Registrars[0].Until = until })
		d.listed.Grant.NotAfter = until
		d.succeeds(d.listed.Grant.Sign(b.Cluster, b.Authority))
		b.tune = func(i int, c *server.Config) {
			c.Now = d.now
			c.Data = fmt.Sprint(c.Data, "-", d.newDisks[i])
		}
		b.start(all...)
		b.ready(all...)
		d.client = wire.NewClientOn(b.machine, b.Cluster, wire.AsInvestigator(d.listed.Private, d.listed.Grant))
		defer d.client.Close()
		d.registrar = registrar.New(d.client, d.listed.Private, 5*time.Second, d.now)
		defer d.registrar.Close()
		test(t, d)
	})
}

func (d *delegation) now() time.Time            { return time.Now().Add(time.Duration(d.skipped.Load())) }
func (d *delegation) skip(length time.Duration) { d.skipped.Add(int64(length)) }

func (d *delegation) succeeds(err error) {
	d.t.Helper()
	if err != nil {
		d.t.Fatal(err)
	}
}

func (d *delegation) fails(err error, text string) {
	d.t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		d.t.Fatalf("the error is %v, and should say %q", err, text)
	}
}

func (d *delegation) replaceDisk(server int) {
	d.stop(server)
	d.newDisks[server]++
	d.start(server)
}

func (d *delegation) amend(change func(*trust.Cluster)) {
	next := d.Cluster.Successor()
	change(next)
	d.succeeds(next.Sign(d.Authority))
	d.Cluster = next
	operator := d.operator()
	for _, i := range all {
		d.succeeds(operator.Ask(d.t.Context(), i, &wire.ClusterFile{File: next.Marshal()}, nil))
	}
	d.client.Adopt(next)
}

func (d *delegation) revokeRegistrar() {
	d.amend(func(c *trust.Cluster) { c.RevokeKey(d.listed.Key) })
}

func requestOf(h *fixture.Host) identity.Request {
	return identity.Request{Role: identity.Host, Name: h.Enrollment.Host, Link: h.Enrollment.Link, Root: h.Enrollment.Root}
}

// install makes keys, has the registrar reinstall their host, and writes an epoch to all servers.
func (d *delegation) install(name string) *fixture.Host {
	d.t.Helper()
	h := d.Enroll(name, 1)
	request := requestOf(h)
	request.AfterVersion = identity.AfterVersion(d.Cluster, name)
	enrollment, err := d.registrar.Reinstall(d.t.Context(), request)
	d.succeeds(err)
	h.Enrollment = enrollment
	d.writeEpoch(h)
	return h
}

func (d *delegation) writeEpoch(h *fixture.Host) {
	d.t.Helper()
	h.Now = d.now().UnixMicro()
	d.write(h, all, epoch(h, 1, chain.Turn)...)
}

// refuses checks a host's own handshake, and its checkpoint as another carrier brings it.
func (d *delegation) refuses(server int, h *fixture.Host, code wire.Code, text string) {
	d.t.Helper()
	conn, _, err := wire.DialFrom(d.t.Context(), d.machine, d.Cluster, server, wire.AsEmitter(h.Key, h.Enrollment))
	if err == nil {
		conn.Close()
	}
	d.fails(err, text)
	if reason, _ := errors.AsType[*wire.Error](err); reason.Code != code {
		d.t.Fatalf("the handshake is refused with code %d", reason.Code)
	}
	d.fails(&d.dial(d.Enroll("carrier", 1), server).refuses(code, clone(h).Begin()).Reason, text)
}

func (d *delegation) statedLife(server int, life chain.Stream) chain.Life {
	d.t.Helper()
	var m wire.Statement
	operator := d.operator()
	defer operator.Close()
	d.succeeds(operator.AskOne(d.t.Context(), server, &wire.AskStatement{Question: chain.Question{Host: life.Host, Window: chain.Whole}}, &m))
	for _, said := range m.Lives {
		if said.Life == life.Life {
			return said
		}
	}
	return chain.Life{}
}

// confirmRetirements takes the three weekly steps for them.
func (d *delegation) confirmRetirements() []trust.Retirement {
	d.t.Helper()
	operator := d.operator()
	defer operator.Close()
	answers, faults := cutting.AskEnds(d.t.Context(), operator, patience)
	d.succeeds(errors.Join(faults[:]...))
	answers, _, err := retiring.SplitAnswers(answers.Marshal())
	d.succeeds(err)
	orders := retiring.NewPlan(d.Cluster, answers, d.now()).Orders
	for i := range orders {
		d.succeeds(orders[i].Sign(d.Cluster, d.Authority))
	}
	faults = cutting.PublishOrders(d.t.Context(), operator, orders, patience)
	d.succeeds(errors.Join(faults[:]...))
	return orders
}

// expire takes the three weekly steps for cuts.
func (d *delegation) expire() []trust.Cut {
	d.t.Helper()
	operator := d.operator()
	defer operator.Close()
	asked, err := cutting.Ask(d.t.Context(), operator, expiry.LatestDate(d.Cluster, d.now()), patience)
	d.succeeds(err)
	plan, err := expiry.NewPlan(d.Cluster, asked.Answers, d.now())
	d.succeeds(err)
	cuts, err := plan.Sign(d.Authority)
	d.succeeds(err)
	faults := cutting.Publish(d.t.Context(), operator, cuts, patience)
	d.succeeds(errors.Join(faults[:]...))
	return cuts
}

func (d *delegation) give(server int, m wire.Message) error {
	operator := d.operator()
	defer operator.Close()
	return operator.Ask(d.t.Context(), server, m, nil)
}

func ordering(order *trust.Retirement) *wire.Retirements {
	return &wire.Retirements{List: []trust.Retirement{*order}}
}

func noticing(notice *trust.Retirement, shown *chain.Checkpoint) *wire.Notices {
	return &wire.Notices{List: []wire.Notice{{Retirement: *notice, Shown: shown.Append(nil)}}}
}

func TestARegistrarsCommandsAreSafeToRepeat(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		first := d.install("web-1")
		d.amend(func(c *trust.Cluster) { c.Registrars[0].Since = c.Version }) // a new enrollment would have other terms
		again, err := d.registrar.Enroll(t.Context(), requestOf(first))
		if err != nil || *again != *first.Enrollment {
			t.Fatalf("the same keys get %+v (%v)", again, err)
		}
		_, err = d.registrar.Enroll(t.Context(), requestOf(d.Enroll("web-1", 1)))
		d.fails(err, "is not retired")
		_, err = d.registrar.Enroll(t.Context(), requestOf(d.Enroll("db-1", 1)))
		d.fails(err, "does not cover")

		second := d.install("web-1")
		notice := d.statedLife(0, first.Stream()).Notice
		d.skip(time.Hour)
		again, err = d.registrar.Reinstall(t.Context(), requestOf(second))
		if err != nil || *again != *second.Enrollment || again.Life != 2 {
			t.Fatalf("the repeated reinstallation gives %+v (%v)", again, err)
		}
		if notice == nil || *d.statedLife(0, first.Stream()).Notice != *notice || d.statedLife(0, second.Stream()).Notice != nil {
			t.Fatal("only the first life should have a notice, and still the first one")
		}
		_, err = d.registrar.Reinstall(t.Context(), requestOf(first))
		d.fails(err, "cannot be used again")

		d.stop(7, 8, 9)
		d.succeeds(d.registrar.Retire(t.Context(), "web-1"))
		third, err := d.registrar.Enroll(t.Context(), requestOf(d.Enroll("web-1", 1)))
		if err != nil || third.Life != 3 {
			t.Fatalf("the retired name gets %+v (%v)", third, err)
		}
		d.stop(6)
		if err := d.registrar.Retire(t.Context(), "web-1"); !errors.Is(err, registrar.ErrTryAgain) {
			t.Fatalf("with six servers: %v", err)
		}
	})
}

func TestARegistrarGoesOnFromTheAuthoritysLivesAndPassesClosedNumbers(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		d.writeEpoch(d.Enroll("web-1", 1))
		d.amend(func(c *trust.Cluster) {
			c.Revocations = []trust.Revocation{{ID: "a", Since: c.Version, Lives: []trust.LifeName{{Host: "web-1", Life: 2}}}}
		})
		for _, i := range all {
			d.succeeds(d.give(i, ordering(d.Stop("web-1", 3, d.now()))))
			d.succeeds(d.give(i, ordering(d.Stop("web-1", 4000, d.now()))))
		}
		if life := d.install("web-1").Enrollment.Life; life != 4 {
			t.Errorf("the next life is %d", life)
		}
	})
}

func TestAStolenRegistrarBeginsOnlyNextLivesAtItsRate(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		d.amend(func(c *trust.Cluster) { c.Registrars[0].LivesADay = 3 })
		honest := d.install("web-1")
		d.writeEpoch(d.Enroll("web-old", 2))

		d.refuses(0, d.listed.Enroll("web-1", 1), wire.CodeDenied, "belongs to other keys")
		d.refuses(0, d.listed.Enroll("web-old", 2), wire.CodeDenied, "belongs to other keys")
		d.refuses(0, d.listed.Enroll("web-old", 1), wire.CodeLater, "not the number of the next life")
		d.refuses(0, d.listed.Enroll("web-1", 3), wire.CodeLater, "not the number of the next life")
		d.refuses(0, d.listed.Enroll("web-9", trust.MaxLives), wire.CodeLater, "not the number of the next life")
		d.dial(honest, 0).refuses(wire.CodeInvalid, clone(honest).BeginWithMark(false))

		d.install("web-2")
		d.install("web-3")
		fourth := d.listed.Enroll("web-4", 1)
		d.refuses(0, fourth, wire.CodeLater, "3 lives within a day")
		d.writeEpoch(honest)
		d.skip(oneDay)
		d.writeEpoch(fourth)
	})
}

func TestARestartDoesNotRenewARegistrarsRate(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		d.amend(func(c *trust.Cluster) { c.Registrars[0].LivesADay = 1 })
		d.install("web-1")
		second := d.listed.Enroll("web-2", 1)
		d.refuses(0, second, wire.CodeLater, "within a day")
		d.stop(all...)
		d.start(all...)
		d.ready(all...)

		conn, _, err := wire.DialFrom(t.Context(), d.machine, d.Cluster, 0, wire.AsEmitter(second.Key, second.Enrollment))
		if err == nil {
			conn.Close()
		}
		knownbug.Expect(t, "the count of a registrar's lives is kept only in memory", func(t testing.TB) {
			if err == nil {
				t.Error("a second life has begun within the day")
			}
		})
	})
}

func TestARevokedRegistrarsLivesGoOnEvenOnANewDisk(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		h := d.install("web-1")
		d.succeeds(d.registrar.Retire(t.Context(), "web-1"))
		d.revokeRegistrar()

		d.refuses(0, d.listed.Enroll("web-2", 1), wire.CodeLater, "revoked")
		d.skip(2 * oneDay)
		if d.statedLife(0, h.Stream()).Notice != nil || len(d.confirmRetirements()) > 0 {
			t.Error("its notice still counts")
		}
		d.replaceDisk(5)
		d.writeEpoch(h)
		if d.statedLife(5, h.Stream()).Enrollment != h.Enrollment.Digest() {
			t.Error("the new disk does not name the enrollment")
		}
	})
}

// The thief has a host's keys and a registrar's, and signs the stored life again, with terms that count the revocation.
func TestARegistrarCannotUndoTheRevocationOfAHost(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		h := d.install("web-1")
		d.amend(func(c *trust.Cluster) {
			c.Revocations = []trust.Revocation{{ID: "a", Since: c.Version, Hosts: []string{"web-1"}}}
		})
		edition, err := d.listed.Registrar.Enroll(d.Cluster, h.Enrollment.LifeName(), h.Enrollment.Root, h.Enrollment.Link, d.listed.Private)
		d.succeeds(err)
		h.Enrollment = edition
		d.refuses(0, h, wire.CodeDenied, "belongs to other keys")
	})
}

func TestAServerThatLacksARegistrarsFileDoesNotDenyItsHosts(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		published := d.Cluster
		h := d.AddRegistrar("other", "db-*").Enroll("db-1", 1)
		_, _, err := wire.DialFrom(t.Context(), d.machine, published, 0, wire.AsEmitter(h.Key, h.Enrollment))
		if reason, isRefusal := errors.AsType[*wire.Error](err); !isRefusal || reason.Code != wire.CodeLater {
			t.Fatalf("the handshake ends with %+v", err)
		}
	})
}

func TestAServerKeepsOnlyATimelyNoticeOfALifesLastEpoch(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		h := d.install("web-1")
		earlier := h.Epoch.Checkpoint
		d.writeEpoch(h)
		last := h.Epoch.Checkpoint
		uncovered := d.Enroll("db-1", 1)
		d.writeEpoch(uncovered)
		rival := d.listed.Enroll("web-1", 1)
		rival.Begin()
		rivals := rival.Begin()
		foretold := *last
		foretold.Epoch = 1000

		d.fails(d.give(0, noticing(d.listed.Notice(last, d.now().Add(-3*time.Minute)), last)), "two minutes")
		d.fails(d.give(0, noticing(d.listed.Notice(last, d.now().Add(3*time.Minute)), last)), "two minutes")
		d.fails(d.give(0, noticing(d.listed.Notice(&foretold, d.now()), last)), "does not name the checkpoint")
		d.fails(d.give(0, noticing(d.listed.Notice(&foretold, d.now()), &foretold)), chain.ErrCheckpointSignature.Error())
		d.fails(d.give(0, noticing(d.listed.Notice(uncovered.Epoch.Checkpoint, d.now()), uncovered.Epoch.Checkpoint)), "does not list")
		d.fails(d.give(0, ordering(d.listed.Notice(last, d.now()))), "not an order")
		posing := d.listed.Notice(last, d.now())
		posing.Registrar = 0
		d.succeeds(posing.Sign(d.Cluster, d.listed.Private))
		d.fails(d.give(0, ordering(posing)), "not signed by")
		d.succeeds(d.give(0, noticing(d.listed.Notice(earlier, d.now()), earlier)))
		d.succeeds(d.give(0, noticing(d.listed.Notice(rivals, d.now()), rivals)))
		if life := d.statedLife(0, h.Stream()); life.Notice != nil || life.Order != nil {
			t.Fatalf("the server has kept one of those: %+v", life)
		}

		d.succeeds(d.give(0, noticing(d.listed.Notice(last, d.now()), last)))
		d.stop(0)
		d.start(0)
		d.ready(all...)
		time.Sleep(5 * time.Second)
		if d.statedLife(0, h.Stream()).Notice == nil || d.statedLife(1, h.Stream()).Notice != nil {
			t.Fatal("a notice should outlast a restart, and should not spread")
		}
	})
}

func TestAHostThatWritesOnIsNeverRetired(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		h := d.install("web-1")
		d.succeeds(d.registrar.Retire(t.Context(), "web-1"))
		d.skip(oneDay - time.Minute)
		if orders := d.confirmRetirements(); len(orders) > 0 {
			t.Fatal("a notice is confirmed within a day")
		}
		d.writeEpoch(h)
		d.skip(2 * oneDay)
		if d.statedLife(0, h.Stream()).Notice != nil || len(d.confirmRetirements()) > 0 {
			t.Fatal("a later epoch has not voided the notice")
		}
	})
}

func TestARetiredLifeIsStoppedAndThenExpiresWhole(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		retired, running := d.install("web-1"), d.install("web-2")
		revoked := d.Enroll("db-1", 1)
		d.writeEpoch(revoked)
		d.amend(func(c *trust.Cluster) { c.RevokeKey(revoked.Enrollment.Link) })
		d.succeeds(d.registrar.Retire(t.Context(), "web-1"))
		notice := d.statedLife(0, retired.Stream()).Notice

		d.skip(2 * oneDay)
		orders := d.confirmRetirements()
		if len(orders) != 2 || orders[0].Checkpoint != revoked.Epoch.Checkpoint.Hash() || orders[1] != *d.Order(retired.Epoch.Checkpoint, notice.Date) {
			t.Fatalf("the orders are %+v", orders)
		}
		d.refuses(3, retired, wire.CodeDenied, "has retired this life")
		if len(d.confirmRetirements())+len(d.expire()) > 0 {
			t.Fatal("there should be nothing more to sign")
		}

		d.skip(d.Cluster.Retention() + time.Hour)
		if cuts := d.expire(); len(cuts) != 2 || cuts[0].Epoch != trust.WholeLife || cuts[1].Epoch != trust.WholeLife {
			t.Fatalf("the cuts are %+v", cuts)
		}
		d.replaceDisk(3)
		d.ready(3)
		for _, i := range []int{2, 3} {
			if d.statedLife(i, retired.Stream()).Order != nil {
				t.Error("the order outlasts the whole cut")
			}
			d.expectDeniedAt(i, retired)
			d.dial(running, i).refuses(wire.CodeExpired, clone(retired).Begin())
		}
		if life := d.install("web-1").Enrollment.Life; life != 2 {
			t.Errorf("the name comes back with life %d", life)
		}
	})
}

func (d *delegation) expectDeniedAt(server int, h *fixture.Host) {
	d.t.Helper()
	_, _, err := wire.DialFrom(d.t.Context(), d.machine, d.Cluster, server, wire.AsEmitter(h.Key, h.Enrollment))
	d.fails(err, "has retired this life")
}

func TestAnOrderStopsAnOpenEpochAndReachesEveryDisk(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		thief := d.install("web-1")
		relayed := d.dial(d.Enroll("carrier", 1), 1)
		relayed.takes(thief.Begin(), thief.Batch(chain.More, []byte("before")))
		d.stop(9)

		d.succeeds(d.give(1, ordering(d.Stop("web-1", 1, d.now()))))
		relayed.refuses(wire.CodeDenied, thief.Batch(chain.More, []byte("after")))
		for _, i := range all[:9] {
			d.eventually("the order spreads", func() bool { return d.statedLife(i, thief.Stream()).Order != nil })
		}

		// Neither a server that was down nor a new disk is ever past starting without it.
		d.start(9)
		d.replaceDisk(4)
		for _, i := range []int{9, 4} {
			d.eventually("it starts", func() bool { return d.servers[i].Status().State != chain.Starting })
			d.refuses(i, thief, wire.CodeDenied, "has retired this life")
		}

		d.stop(all...)
		d.start(2)
		d.expectDeniedAt(2, thief)
	})
}

func TestARegistrarsThiefCannotSalvageWhatWasCut(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		h := d.install("web-1")
		d.mustPublish(0, h.CutWhole())
		thief := d.listed.Enroll("web-1", 1)
		forged := *h.Epoch.Checkpoint
		forged.Enrollment = *thief.Enrollment
		d.succeeds(forged.Sign(thief.Tree))

		client := wire.NewClientOn(d.machine, d.Cluster, wire.AsInvestigator(d.Investigator("*")))
		defer client.Close()
		var answer wire.Salvaged
		d.succeeds(client.AskOne(t.Context(), 0, &wire.AskSalvage{Checkpoints: [][]byte{forged.Append(nil)}}, &answer))
		if answer.Withheld != wire.WithheldAsCut {
			t.Errorf("the answer is %+v", answer)
		}
	})
}

func TestARegistrarGivesOutNoNumberThatVotesHaveTaken(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		gone := d.listed.Enroll("web-1", 1)
		first := gone.Begin()
		for server := range disperse.Needed {
			_, err := d.registrar.Enroll(t.Context(), requestOf(d.Enroll("web-1", 1)))
			d.succeeds(err) // three votes are no obstacle, so three liars are none
			conn, _, err := wire.DialFrom(t.Context(), d.machine, d.Cluster, server, wire.AsEmitter(gone.Key, gone.Enrollment))
			d.succeeds(err)
			d.succeeds(conn.Send(offers.Checkpoint(0, wire.Urgent, first)))
			time.Sleep(time.Second)
			conn.Close()
		}
		time.Sleep(30 * time.Second)

		_, err := d.registrar.Reinstall(t.Context(), requestOf(d.Enroll("web-1", 1)))
		d.fails(err, "shardwitness stop web-1/1")
		_, err = d.registrar.Reinstall(t.Context(), requestOf(gone))
		d.succeeds(err)
		for _, i := range all {
			d.succeeds(d.give(i, ordering(d.Stop("web-1", 1, d.now()))))
		}
		if life := d.install("web-1").Enrollment.Life; life != 2 {
			t.Errorf("the next life is %d", life)
		}
	})
}

func TestALifeIsNotCutWholeAtADateBeforeItsRetirement(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		d.install("web-1")
		revoked := d.install("web-2")
		d.skip(d.Cluster.Retention())
		d.succeeds(d.registrar.Retire(t.Context(), "web-1"))
		d.amend(func(c *trust.Cluster) { c.RevokeKey(revoked.Enrollment.Link) })
		d.skip(2 * oneDay)
		if len(d.expire()) > 0 || len(d.confirmRetirements()) != 2 || len(d.expire()) > 0 {
			t.Fatal("the hosts should be retired, and should not look absent in the months for which they were only dead")
		}
		d.skip(d.Cluster.Retention() + time.Hour)
		if cuts := d.expire(); len(cuts) != 2 {
			t.Errorf("the cuts are %+v", cuts)
		}
	})
}

// Server 9 has yet to hear of the true life when the thief offers it a far checkpoint under the same number.
func TestAVoteForAnotherEnrollmentDoesNotComeBackAtAStart(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		thief := d.listed.Enroll("web-1", 1)
		thief.Tree.EraseThrough(1000)
		thief.Tip.NextSeq = 1 << 30
		conn, _, err := wire.DialFrom(t.Context(), d.machine, d.Cluster, 9, wire.AsEmitter(thief.Key, thief.Enrollment))
		d.succeeds(err)
		d.succeeds(conn.Send(offers.Checkpoint(0, wire.Urgent, thief.Begin())))
		time.Sleep(time.Second)
		conn.Close()

		h := d.listed.Enroll("web-1", 1)
		first := epoch(h, 1, chain.Turn)
		d.write(h, all[:9], first...)
		d.eventually("it is repaired", func() bool { return d.missing(9, h.Stream(), first) == 0 })
		d.stop(9)
		d.start(9)
		d.writeEpoch(h)
	})
}

// writeEpochToThreeThatAreAway returns those servers.
func (d *delegation) writeEpochToThreeThatAreAway(h *fixture.Host) []int {
	seven, three := all[:disperse.Quorum], all[disperse.Quorum:]

	// The seven get their earlier disks back, so that only the three have the last epoch.
	for _, i := range seven {
		d.replaceDisk(i)
		d.ready(all...)
	}
	d.writeEpoch(h)
	d.stop(all...)
	for _, i := range seven {
		d.newDisks[i]--
	}
	d.start(seven...)
	d.ready(seven...)
	return three
}

func TestRetiringAgainCoversACheckpointWhoseHoldersWereAway(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		h := d.install("web-1")
		three := d.writeEpochToThreeThatAreAway(h)
		d.succeeds(d.registrar.Retire(t.Context(), "web-1"))

		d.start(three...)
		d.ready(all...)
		d.succeeds(d.registrar.Retire(t.Context(), "web-1"))
		for _, i := range all {
			if notice := d.statedLife(i, h.Stream()).Notice; notice == nil || notice.Epoch != 2 {
				t.Errorf("server %d has the notice %+v", i, notice)
			}
		}
	})
}

func TestRetiringAgainCoversACheckpointThatIsLaterThanTheOrder(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		h := d.install("web-1")
		order := d.Order(h.Epoch.Checkpoint, d.now())
		d.start(d.writeEpochToThreeThatAreAway(h)...)
		d.ready(all...)
		for _, i := range all {
			d.eventually("it takes the order", func() bool { return d.give(i, ordering(order)) == nil })
		}

		d.succeeds(d.registrar.Retire(t.Context(), "web-1"))
		for _, i := range all {
			if notice := d.statedLife(i, h.Stream()).Notice; notice == nil || notice.Epoch != 2 {
				t.Errorf("server %d has the notice %+v", i, notice)
			}
		}
	})
}
