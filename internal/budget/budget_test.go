package budget

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A caller is a connection as a server would keep it.
type caller struct {
	*Connection
	ctx context.Context
}

func (c caller) isEvicted() bool { return c.ctx.Err() != nil }

func newBudget(files int) *Budget {
	return New(Limits{OpenFiles: files, Memory: 8 << 30, Cores: 8}, startClock())
}

func arrive(ctx context.Context, b *Budget, address int) caller {
	ctx, hangUp := context.WithCancelCause(ctx)
	from := &net.TCPAddr{IP: net.IPv4(10, byte(address>>16), byte(address>>8), byte(address))}
	return caller{b.Arrive(from, hangUp), ctx}
}

func keyOf(n int) Key { return Key{1, byte(n), byte(n >> 8)} }

func admit(t *testing.T, b *Budget, class Class, key int) (caller, *Account) {
	t.Helper()
	c := arrive(t.Context(), b, 0)
	account, err := c.Admit(class, keyOf(key))
	if err != nil {
		t.Fatalf("key %d: %v", key, err)
	}
	return c, account
}

func TestTheLimitsOfOurMachinesHoldSixteenThousandEmitters(t *testing.T) {
	if hosts := Divide(Limits{OpenFiles: 20_000, Memory: 8 << 30}).Hosts(); hosts < 16_000 {
		t.Errorf("20,000 files hold %d emitters", hosts)
	}
	if hosts := Divide(Limits{OpenFiles: 1 << 18, Memory: 18 << 30}).Hosts(); hosts < 40_000 {
		t.Errorf("18 GiB hold %d emitters", hosts)
	}
}

func TestSilentStrangersDoNotEvictOneThatHasSpokenOrThatCallsFromElsewhere(t *testing.T) {
	b := newBudget(1000)
	spoken, elsewhere := arrive(t.Context(), b, 1), arrive(t.Context(), b, 2)
	if err := spoken.Greet(t.Context(), Holder{}); err != nil {
		t.Fatal(err)
	}
	first, last := arrive(t.Context(), b, 1), caller{}
	for range 10_000 {
		last = arrive(t.Context(), b, 1)
	}
	if spoken.isEvicted() || elsewhere.isEvicted() || last.isEvicted() || !first.isEvicted() {
		t.Errorf("evicted: one that has spoken %v, one from elsewhere %v, the newest %v, the oldest %v",
			spoken.isEvicted(), elsewhere.isEvicted(), last.isEvicted(), first.isEvicted())
	}
}

func TestAWholeIPv6NetworkIsOneCaller(t *testing.T) {
	of := func(ip string) any { return networkOf(&net.TCPAddr{IP: net.ParseIP(ip)}) }
	if of("2001:db8::1") != of("2001:db8::ffff:2") || of("2001:db8::1") == of("2001:db8:0:1::1") || of("10.0.0.1") == of("10.0.0.2") {
		t.Error("addresses are not grouped by /64 and /32")
	}
}

func TestTheGreediestKeyLosesItsIdleConnectionsAndEqualsAreTurnedAway(t *testing.T) {
	b := newBudget(1000)
	room := int(b.split.Hosts())
	busy, _ := admit(t, b, Host, 0)
	var idle []caller
	for range room - 1 {
		c, _ := admit(t, b, Host, 0)
		idle = append(idle, c)
	}
	var honest []caller
	for key := 1; key < room; key++ {
		busy.Progress()
		c, _ := admit(t, b, Host, key)
		honest = append(honest, c)
	}
	if _, err := arrive(t.Context(), b, 0).Admit(Host, keyOf(room)); !errors.Is(err, ErrNoConnections) {
		t.Errorf("one host too many gets %v", err)
	}
	admit(t, b, Investigator, room+1)
	for peer := range peerCount {
		for range b.split.connectionsByPeer {
			admit(t, b, Peer, room+2+peer)
		}
	}
	for _, c := range append(honest, busy) {
		if c.isEvicted() {
			t.Fatal("a key has lost its only working connection")
		}
	}
	for _, c := range idle {
		if !c.isEvicted() {
			t.Fatal("an idle connection of the greediest key is still there")
		}
	}
}

func TestThievesMakeRoomForAnEmitterOfManyHosts(t *testing.T) {
	b := New(Limits{OpenFiles: 20_000, Memory: MinMemory}, startClock())
	carrier, account := admit(t, b, Host, 0)
	for range 1000 {
		new(Life).CarriedBy(account)
	}
	for key := 1; key <= 100; key++ {
		thief, _ := admit(t, b, Host, key)
		megabytes := 0
		for thief.Hold(1<<20) == nil {
			megabytes++
		}
		if megabytes > 6 {
			t.Fatalf("one key holds %d MiB", megabytes)
		}
	}
	evicted := b.Stats().Evicted
	if err := carrier.Hold(32 << 20); err != nil || b.Stats().Evicted == evicted {
		t.Errorf("the emitter gets %v, with %+v", err, b.Stats())
	}
}

// R29.
func TestRelaysGiveWayToHostsAndKeepTheirReserve(t *testing.T) {
	b := New(Limits{OpenFiles: 20_000, Memory: 700 << 20}, startClock())
	honest, _ := admit(t, b, Relay, 0)
	if err := honest.Hold(4 << 20); err != nil {
		t.Fatal(err)
	}
	for key := 1; key <= 6; key++ {
		for range maxConnectionsByRelay {
			hostile := arrive(t.Context(), b, 0)
			hostile.Admit(Relay, keyOf(key))
			hostile.Hold(4 << 20)
		}
	}
	if held := b.Stats().Memory; held < b.split.roomOfHosts()[memory] {
		t.Fatalf("the relays have only %d MiB", held>>20)
	}

	var hosts []caller
	for key := range int(b.split.Hosts()) {
		host, _ := admit(t, b, Host, 100+key)
		hosts = append(hosts, host)
	}
	for _, host := range hosts {
		host.Hold(1 << 20) // until the hosts have all of their memory
	}
	if honest.isEvicted() {
		t.Error("the relay that holds least has lost its connection")
	}
	if held := b.Stats().Memory; held > b.split.callers[memory]+b.split.relays[memory] {
		t.Errorf("the callers hold %d MiB", held>>20)
	}
}

func TestNoOrderOfEventsPassesALimitOrLeaks(t *testing.T) {
	b := New(Limits{OpenFiles: 300, Memory: MinMemory, Cores: 1 << 20}, startClock())
	random := rand.New(rand.NewPCG(1, 2))
	var open []caller
	for range 50_000 {
		open = append(open, arrive(t.Context(), b, random.IntN(5)))
		at := random.IntN(len(open))
		switch c, key := open[at], random.IntN(60); {
		case key%4 == 0:
			c.Hold(random.IntN(4 << 20))
		case key%4 == 1:
			c.Release(int(c.buffers / 2))
		case c.account.class == Stranger:
			c.Admit(Class(1+key%3), keyOf(key))
		}
		if len(open) > 200 {
			open[at].Close()
			open = append(open[:at], open[at+1:]...)
		}
		for r := range resources {
			if b.guests.held[r]+b.heldByStrangers(r) > b.split.callers[r] || b.peers.held[r] > b.split.peers[r] {
				t.Fatalf("over the limit: %+v", b.Stats())
			}
		}
	}
	for _, c := range open {
		c.Close()
	}
	if s := b.Stats(); s.Strangers != 0 || s.Admitted != 0 || s.Memory != 0 || len(b.byOrigin) != 0 || s.Evicted == 0 {
		t.Errorf("at the end: %+v, and %d addresses", s, len(b.byOrigin))
	}
}

// flood runs so many goroutines until the function that it returns is called.
func flood(t *testing.T, count int, do func(ctx context.Context, n int)) (end func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	for n := range count {
		running.Go(func() {
			for ctx.Err() == nil {
				do(ctx, n)
			}
		})
	}
	return func() { cancel(); running.Wait() }
}

func TestAHundredThievesTogetherGetOneLineAndHoldUpNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget(20_000)
		var thieves []*Account
		for key := range 100 {
			_, account := admit(t, b, Host, key)
			thieves = append(thieves, account)
		}
		var done atomic.Int64
		end := flood(t, 2000, func(ctx context.Context, n int) {
			// Giving up while in the line gains nothing either.
			ctx, cancel := context.WithTimeout(ctx, time.Duration(50+n)*time.Millisecond)
			defer cancel()
			if thieves[n%100].Spend(ctx, Millisecond) == nil {
				done.Add(int64(Millisecond))
			}
		})
		defer end()
		time.Sleep(time.Minute)
		own := 100 * Host.terms().rate
		if cores := float64(done.Load()) / 60 / float64(own+leastLine); cores > 1.05 {
			t.Errorf("the thieves got %.2f times their own time and the line's", cores)
		}

		_, honest := admit(t, b, Host, 100)
		_, peer := admit(t, b, Peer, 101)
		began := time.Now()
		honest.Spend(t.Context(), 4*Millisecond)
		peer.Spend(t.Context(), Second)
		peer.Pace(t.Context(), 100*Millisecond)
		if waited := time.Since(began); waited > 0 {
			t.Errorf("callers within their budgets waited %v", waited)
		}
		// One that overdraws waits for one turn of each thief.
		honest.Spend(t.Context(), 5*Millisecond)
		if waited := time.Since(began); waited > 250*time.Millisecond {
			t.Errorf("a small overdraft waited %v", waited)
		}
	})
}

func TestHangingUpClearsNoDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget(1000)
		c, account := admit(t, b, Host, 0)
		account.Charge(Second)
		c.Close()
		if _, again := admit(t, b, Host, 0); again.trySpend(Microsecond) {
			t.Error("the key has time to spend")
		}
	})
}

func TestAFloodOfHandshakesHoldsUpNeitherOtherAddressesNorPasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget(4000) // fewer than are calling, so most are evicted as they wait
		var served atomic.Int64
		end := flood(t, 3000, func(ctx context.Context, n int) {
			c := arrive(ctx, b, n%3)
			defer c.Close()
			if c.Greet(c.ctx, Holder{}) == nil {
				served.Add(1)
			}
			time.Sleep(200 * time.Millisecond)
		})
		defer end()
		time.Sleep(5 * time.Second)
		if most := 5.5 * float64(leastLine/handshakeWork); float64(served.Load()) > most {
			t.Errorf("%d handshakes were done, want at most %.0f", served.Load(), most)
		}
		for _, holder := range []Holder{{}, {Host, keyOf(1)}, {Peer, keyOf(2)}} {
			address, began := 0, time.Now()
			if holder == (Holder{}) {
				address = 9
			}
			c := arrive(t.Context(), b, address)
			if err := c.Greet(c.ctx, holder); err != nil || time.Since(began) > 20*time.Millisecond {
				t.Errorf("%+v at address %d: %v after %v", holder.Class, address, err, time.Since(began))
			}
		}
	})
}

func TestAFleetConnectsAtOnceFromOneAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, began := newBudget(20_000), time.Now()
		var fleet sync.WaitGroup
		for key := range 16_000 {
			fleet.Go(func() {
				c, holder := arrive(t.Context(), b, 0), Holder{}
				show, err := c.PayToShowPass(c.ctx)
				if show {
					holder = Holder{Host, keyOf(key)}
				}
				err = errors.Join(err, c.Greet(c.ctx, holder))
				time.Sleep(30 * time.Millisecond) // the round trip
				if _, refused := c.Admit(Host, keyOf(key)); err != nil || refused != nil {
					t.Errorf("host %d: %v, %v", key, err, refused)
				}
			})
		}
		fleet.Wait()
		// The clock is simulated: this is what the lines allow, on half of eight cores.
		if took := time.Since(began); took > 4*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestFloodsShareTheRoomInACommitAndSmallCallersDoNotWaitForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget(20_000)
		var let atomic.Int64
		end := flood(t, 100, func(ctx context.Context, n int) {
			_, account := admit(t, b, Host, n)
			for {
				if _, err := account.MakeWay(ctx, 512<<10); err != nil {
					return
				}
				let.Add(512 << 10)
			}
		})
		defer end()
		synctest.Wait()
		if let.Load() != bulkRoom || b.TryToMakeWay(1) != 0 {
			t.Errorf("floods have queued %d bytes, or there is room for more", let.Load())
		}
		var life Life
		if !life.Brings(1, smallQueue) {
			t.Error("a quiet host has to wait")
		}
		if life.Brings(1, 1) {
			t.Error("a host can bring any number of small batches without waiting")
		}
		if !life.Brings(2, smallQueue) {
			t.Error("a host is not quiet again after a commit")
		}
	})
}

func TestThoseWhoQueueForACommitWaitForADebtThatCameMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, thief := admit(t, newBudget(20_000), Host, 0)
		// One connection has paid in advance. Then another's offers turn out to be dear.
		thief.Spend(t.Context(), Millisecond)
		thief.Charge(Second)
		began := time.Now()
		if _, err := thief.MakeWay(t.Context(), 512<<10); err != nil || time.Since(began) < time.Second {
			t.Errorf("it was served after %v, with %v", time.Since(began), err)
		}
	})
}

// After a busy moment, each connection keeps what an idle one may.
func TestAFullServerOfQuietHostsHasRoomForALoudOne(t *testing.T) {
	b := New(Limits{OpenFiles: 20_000, Memory: MinMemory}, startClock())
	var hosts []caller
	for key := range int(b.split.Hosts()) {
		c, _ := admit(t, b, Host, key)
		hosts = append(hosts, c)
	}
	for key, c := range hosts {
		if err := c.Hold(includedBuffers); err != nil {
			t.Fatalf("host %d cannot keep its small buffers: %v", key, err)
		}
	}
	for _, loud := range hosts[:8] {
		if err := loud.Hold(2 << 20); err != nil {
			t.Fatalf("a host with a large batch gets %v", err)
		}
	}
	if _, err := arrive(t.Context(), b, 0).Admit(Host, keyOf(len(hosts))); !errors.Is(err, ErrNoMemory) {
		t.Errorf("one host too many gets %v", err)
	}
	if evicted := b.Stats().Evicted; evicted > 0 {
		t.Errorf("%d connections were evicted", evicted)
	}
}

func TestSilentCallersFromManyAddressesEvictOnlyEachOther(t *testing.T) {
	for _, limits := range []Limits{{OpenFiles: 20_000, Memory: MinMemory}, {OpenFiles: 4000, Memory: 8 << 30}} {
		b := New(limits, startClock())
		nextAddress := 1
		callSilently := func(count int) {
			for range count {
				arrive(t.Context(), b, nextAddress)
				nextAddress++
			}
		}
		callSilently(20_000)

		// A rebuild opens several connections at once. Each is silent for a moment.
		var honest []caller
		for range 8 {
			honest = append(honest, arrive(t.Context(), b, 0))
		}
		callSilently(500)
		for _, c := range honest {
			if err := c.Greet(c.ctx, Holder{}); err != nil {
				t.Fatalf("%+v: before its first message: %v", limits, err)
			}
		}
		callSilently(20_000)
		for _, c := range honest {
			if _, err := c.Admit(Investigator, keyOf(0)); err != nil {
				t.Fatalf("%+v: during its handshake: %v", limits, err)
			}
		}
	}
}

func TestUnfinishedHandshakesLeaveANewcomerTheTimeToSpeak(t *testing.T) {
	b := New(Limits{OpenFiles: 4000, Memory: 8 << 30, Cores: 1 << 20}, startClock())
	beginHandshakes := func(from, to int) {
		for address := from; address < to; address++ {
			c := arrive(t.Context(), b, address)
			c.Greet(c.ctx, Holder{})
		}
	}
	beginHandshakes(1, 5000)
	newcomer := arrive(t.Context(), b, 0)
	beginHandshakes(5000, 10_000)
	if newcomer.isEvicted() {
		t.Error("it was evicted")
	}
}

// A server that was kept from running finds its line empty, although a crowd still waits for it.
// A newcomer whose pass went unread would wait behind all at its address, at one turn in a hundred.
func TestAPassIsCheckedWhileAnyoneWaitsAlsoAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stalled atomic.Int64
		clock := startClock()
		b := New(Limits{OpenFiles: 20_000, Memory: 8 << 30, Cores: 8}, func() time.Duration {
			return clock() + time.Duration(stalled.Load())
		})
		end := flood(t, 1500, func(ctx context.Context, n int) {
			c := arrive(ctx, b, 0)
			defer c.Close()
			c.Greet(c.ctx, Holder{Host, keyOf(n % 100)})
		})
		defer end()
		time.Sleep(5 * time.Second)
		synctest.Wait()

		stalled.Store(int64(time.Second))
		c := arrive(t.Context(), b, 0)
		if isChecked, err := c.PayToShowPass(c.ctx); err != nil || !isChecked {
			t.Errorf("its pass is checked: %v, %v", isChecked, err)
		}
	})
}

// R26. Each commit has as much of the floods as the room lets in.
func TestTheRoomForThoseWhoBringMuchFollowsWhatTheOthersBring(t *testing.T) {
	const offer = 64 << 10
	b := New(Limits{OpenFiles: 1 << 16, Memory: 8 << 30, Cores: 8}, func() time.Duration { return 0 })
	letInBeside := func(others int) (bytes int) {
		for range 50 {
			var taken int64
			for bytes = 0; ; bytes += offer {
				bulk := b.TryToMakeWay(offer)
				if bulk == 0 {
					break
				}
				taken += bulk
			}
			b.Observe(0, others+bytes, 0, 0, 0)
			b.Committed(taken)
		}
		return bytes
	}
	const large = 32 << 20
	if bytes := letInBeside(large); bytes < large || bytes > 3*large {
		t.Errorf("%d bytes are let in beside %d", bytes, large)
	}
	if bytes := letInBeside(1 << 20); bytes != bulkRoom {
		t.Errorf("%d bytes are let in once the others bring little again", bytes)
	}
}
