package server_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/cutting"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/retiring"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/lives"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestNobodyCanStopAHostWithAnOrderThatItHasRefuted(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		host := d.install("web-1")
		d.succeeds(d.registrar.Retire(t.Context(), "web-1"))
		d.skip(trust.NoticePeriod + time.Hour)
		d.ready(all...)
		operator := d.operator()
		defer operator.Close()
		answers, faults := cutting.AskEnds(t.Context(), operator, patience)
		d.succeeds(errors.Join(faults[:]...))
		orders := retiring.NewPlan(d.Cluster, answers, d.now()).Orders
		if len(orders) != 1 {
			t.Fatalf("the plan has %d orders", len(orders))
		}
		d.succeeds(orders[0].Sign(d.Cluster, d.Authority))

		d.writeEpoch(host)
		cutting.PublishOrders(t.Context(), operator, orders, patience)
		time.Sleep(time.Minute)
		d.writeEpoch(host)
	})
}

// showOrderAt has some servers show an order to their peers, as liars with the week's file can.
func (d *delegation) showOrderAt(order *trust.Retirement, servers ...int) {
	d.stop(servers...)
	for _, i := range servers {
		file, err := lives.Open(d.machine.Disk(), filepath.Join(fmt.Sprint(d.data(i), "-", d.newDisks[i]), "retirement-orders"))
		d.succeeds(err)
		d.succeeds(file.Update([]trust.Retirement{*order}, func(*trust.Retirement) bool { return true }))
	}
	d.start(servers...)
}

// R50. The new disk has no later epoch at first. If it obeyed, it would be the fourth to show the order.
func TestThreePeersAndANewDiskCannotSpreadARefutedOrder(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		host := d.install("web-1")
		order := d.Order(host.Epoch.Checkpoint, d.now())
		d.writeEpoch(host)
		d.showOrderAt(order, all[7:]...)
		d.replaceDisk(0)
		d.give(0, ordering(order)) // it may be refused

		time.Sleep(time.Minute)
		for _, i := range all[:7] {
			if d.statedLife(i, host.Stream()).Order != nil {
				t.Errorf("server %d obeys the order", i)
			}
		}
		host.Now = d.now().UnixMicro()
		d.write(host, all[:7], epoch(host, 1, chain.Turn)...)
	})
}

// Promise 118. Only three of the peers that the new disk hears show the order, and it cannot catch up.
func TestANewDiskDoesNotVoteAgainstAnOrderThatItCannotJudge(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		host := d.install("web-1")
		d.stop(all[:7]...)
		d.showOrderAt(d.Order(host.Epoch.Checkpoint, d.now()), all[7:]...)
		for _, i := range all[:4] {
			d.newDisks[i]++
			d.start(i)
		}
		d.eventually("it starts", func() bool { return d.servers[0].Status().State != chain.Starting })
		d.refuses(0, host, wire.CodeLater, "cannot tell yet whether life 1 of web-1 is retired")

		d.start(all[4:7]...)
		time.Sleep(time.Minute)
		d.refuses(0, host, wire.CodeDenied, "has retired this life")
	})
}

// R49. The weekly expiry first puts another order in the place of the stop, and then drops that too.
func TestRoutineEnrollmentTakesNoNewKeysAfterAStop(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		d.install("web-stolen")
		d.install("web-retired")
		d.succeeds(d.registrar.Retire(t.Context(), "web-retired"))
		for _, i := range all {
			d.succeeds(d.give(i, ordering(d.Stop("web-stolen", 1, d.now()))))
		}
		expectOnlyTheRetiredHostBack := func() {
			t.Helper()
			_, err := d.registrar.Enroll(t.Context(), requestOf(d.Enroll("web-stolen", 1)))
			d.fails(err, "its last life was stopped")
			_, err = d.registrar.Enroll(t.Context(), requestOf(d.Enroll("web-retired", 1)))
			d.succeeds(err)
		}

		d.skip(trust.NoticePeriod + time.Hour)
		d.ready(all...)
		if orders := d.confirmRetirements(); len(orders) != 2 {
			t.Fatalf("there are %d orders", len(orders))
		}
		expectOnlyTheRetiredHostBack()

		d.skip(d.Cluster.Retention() + 24*time.Hour)
		d.ready(all...)
		if cuts := d.expire(); len(cuts) != 2 || cuts[1].Epoch != trust.WholeLife {
			t.Fatalf("the cuts are %+v", cuts)
		}
		for _, i := range all {
			d.replaceDisk(i)
			d.ready(i)
		}
		expectOnlyTheRetiredHostBack()
		d.install("web-stolen")
	})
}
