package budget

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// runUp spends on one tab as fast as it may, as a server would.
func runUp(ctx context.Context, account *Account, spent *atomic.Int64) {
	tab := new(Tab)
	account.OpenTab(tab)
	for ctx.Err() == nil && account.Spend(ctx, Millisecond) == nil {
		tab.Add(account.budget.uptime(), Millisecond)
		if tab.Settle(ctx) == nil {
			spent.Add(int64(Millisecond))
		}
	}
}

func TestAStreamThatFloodsLeavesItsCarrierTheTimeOfTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, relay := admit(t, newBudget(20_000), Relay, 0)
		var spent atomic.Int64
		end := flood(t, 1, func(ctx context.Context, _ int) { runUp(ctx, relay, &spent) })
		defer end()
		time.Sleep(time.Minute)

		if Work(spent.Load()) < 2*Relay.terms().burst+60*Relay.terms().rate {
			t.Fatal("the stream has not spent more than the relay has")
		}
		if !relay.trySpend(Relay.terms().burst - 2*tabBurst) {
			t.Error("the relay has paid for the flood")
		}
	})
}

func TestARelayGainsNothingByNamingStreamsOrCarryingLives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget(20_000)
		_, relay := admit(t, b, Relay, 0)
		for range 40_000 {
			new(Life).CarriedBy(relay)
		}
		var spent atomic.Int64
		end := flood(t, 2000, func(ctx context.Context, _ int) { runUp(ctx, relay, &spent) })
		defer end()
		time.Sleep(10 * time.Second)

		terms := Relay.terms()
		allowed := terms.burst + 11*(terms.rate+Work(b.pacer.overdraftRate))
		if got := Work(spent.Load()); got > allowed {
			t.Errorf("it has spent %d ms, and may have %d", got/Millisecond, allowed/Millisecond)
		}
		if relay.weight() != terms.weight || relay.mayBuffer(terms.buffers+1) {
			t.Error("its lives have raised its weight or its memory")
		}
	})
}

// A hostile relay can pass its hosts' new shares on under a stolen host's key, which then carries their lives.
func TestARelaysLivesAreWorthNoMoreThanItsOwnTermsToAStolenKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, thief := admit(t, newBudget(20_000), Host, 0)
		for range hostsOfARelay {
			new(Life).CarriedBy(thief)
		}
		const seconds = 60
		var spent Work
		for range seconds {
			time.Sleep(time.Second)
			for thief.trySpend(Millisecond) {
				spent += Millisecond
			}
		}

		host, relay := Host.terms(), Relay.terms()
		allowed := host.burst + relay.burst + seconds*(host.rate+relay.rate)
		if spent > allowed {
			t.Errorf("it has spent %d ms, and may have %d", spent/Millisecond, allowed/Millisecond)
		}
	})
}
