package server_test

import (
	"errors"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/cutting"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/retiring"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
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
		knownbug.Expect(t, "whoever has the week's file can stop a host that has come back", func(t testing.TB) {
			conn, _, err := wire.DialFrom(t.Context(), d.machine, d.Cluster, 0, wire.AsEmitter(host.Key, host.Enrollment))
			if err != nil {
				t.Fatal(err)
			}
			conn.Close()
		})
	})
}
