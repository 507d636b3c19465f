package outbound

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

const (
	quick   = 40 * time.Millisecond
	never   = time.Duration(math.MaxInt64)
	givesUp = never - 1
	linger  = 80 * time.Millisecond
	direct  = "" // the name of that route
)

// A network plays the routes of a rig with one host. Each connects at once, and saves an
// offer after the time that the test has given it. It answers a challenge as it would an offer of
// the host's oldest item, and answers no question.
type network struct {
	*rig
	takes   func(route string, it *Item) time.Duration
	pending []pendingOffer
	offered map[string]int // batches, by the route's name
	worst   time.Duration  // from a batch's spooling until it was settled

	queue    time.Duration // as the relays see it
	declined int
}

type pendingOffer struct {
	route *Route
	offer Request
	due   time.Time
}

// newNetwork returns one whose host has saved its first checkpoint while all routes were quick.
func newNetwork(t *testing.T, relays int) *network {
	n := &network{rig: newRig(t, 1, relays), offered: map[string]int{}}
	n.setTimes(nil)
	n.open(0, 2)
	n.run(time.Second)
	return n
}

// setTimes makes all routes quick, except the given ones.
func (n *network) setTimes(times map[string]time.Duration) {
	n.takes = func(route string, _ *Item) time.Duration {
		if took, isGiven := times[route]; isGiven {
			return took
		}
		return quick
	}
}

func (n *network) run(d time.Duration) {
	const step = 2 * time.Millisecond
	for range d / step {
		n.exchange()
		n.pass(step)
	}
}

func (n *network) answerWhatIsDue() {
	stillPending := n.pending[:0]
	for _, p := range n.pending {
		if n.now.Before(p.due) {
			stillPending = append(stillPending, p)
		} else {
			n.save(p.route, p.offer)
		}
	}
	n.pending = stillPending
	for _, settled := range n.settled {
		if !settled.Item.IsCheckpoint() {
			n.worst = max(n.worst, n.now.Sub(settled.Item.Made))
		}
	}
	n.settled = nil
}

func (n *network) exchange() {
	n.answerWhatIsDue()
	for _, route := range slices.Collect(n.box.routes()) {
		n.box.Connected(route)
		n.review()
		for _, request := range n.requests(route) {
			it := request.Item
			if it == nil {
				continue
			}
			if request.LongestQueue > 0 && n.queue > request.LongestQueue {
				n.declined++
				n.box.Declined(route, request.ID, n.queue, n.now)
				n.review()
				continue
			}
			if request.Kind == Offer && !it.IsCheckpoint() {
				n.offered[route.Relay.Name]++
			}
			took := n.takes(route.Relay.Name, it)
			if took == givesUp {
				n.box.Failed(route, request.ID, n.now)
				n.review()
			} else if took != never {
				n.pending = append(n.pending, pendingOffer{route, request, n.now.Add(took)})
			}
		}
	}
}

// write has the host cut a batch after each linger, and open an epoch each minute.
func (n *network) write(d time.Duration) {
	for range d / linger {
		if n.hosts[0].index == uint32(time.Minute/linger) {
			n.open(0, n.hosts[0].checkpoint.Epoch+1)
		}
		n.writeOne(false)
		n.run(linger)
	}
}

func (n *network) writeOne(urgent bool) {
	it := n.newBatch(0, 1536)
	it.Urgent = urgent
	n.spool(it, nil)
}

func (n *network) expectMain(name string) {
	n.t.Helper()
	if n.box.main == nil || n.box.main.Relay.Name != name {
		n.t.Fatalf("the main route is not %q: %+v", name, n.box.Stats())
	}
}

func (n *network) expectNoWaitOver(most time.Duration) {
	n.t.Helper()
	n.checkWaits(n.t, most)
}

func (n *network) checkWaits(t testing.TB, most time.Duration) {
	t.Helper()
	if oldest := n.box.Oldest(0); oldest != nil && !oldest.IsCheckpoint() {
		n.worst = max(n.worst, n.now.Sub(oldest.Made))
	}
	if n.worst > most+4*time.Millisecond {
		t.Fatalf("a batch has waited for %v, and should for at most %v", n.worst, most)
	}
}

func TestAnHonestRelayCarriesEverythingAlone(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 3)
	n.setTimes(map[string]time.Duration{"r0": quick + 15*time.Millisecond})
	n.write(5 * time.Minute)
	n.expectMain("r0")
	if n.offered["r1"] != 0 || len(n.opened) != 2 {
		t.Errorf("%d routes were opened, and the batches went by %v", len(n.opened), n.offered)
	}
}

// R32. Whatever the main relay does, and whenever it tries again, it costs one hedge.
func TestAHostileRelayCostsOneHedge(t *testing.T) {
	t.Parallel()
	everyTenth := func(it *Item) time.Duration {
		if it.Header.Index%10 == 0 {
			return never
		}
		return quick
	}
	for name, takes := range map[string]func(*Item) time.Duration{
		"it drops everything":        func(*Item) time.Duration { return never },
		"it gives everything up":     func(*Item) time.Duration { return givesUp },
		"it drops one in ten":        everyTenth,
		"it is a little late":        func(*Item) time.Duration { return HedgeAfter + 10*time.Millisecond },
		"it is seconds late":         func(*Item) time.Duration { return 3 * time.Second },
		"it stays short of a hedge":  func(*Item) time.Duration { return HedgeAfter - 10*time.Millisecond },
		"it grows slower by degrees": func(it *Item) time.Duration { return quick + time.Duration(it.serial)*time.Millisecond },
	} {
		for _, relays := range []int{2, 5} {
			t.Run(fmt.Sprint(name, " of ", relays), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, relays)
				n.takes = func(route string, it *Item) time.Duration {
					if route == "r0" {
						return takes(it)
					}
					return quick
				}
				n.write(65 * time.Second)
				n.expectMain("r1")
				n.write(7 * time.Minute)
				n.expectNoWaitOver(HedgeAfter + quick)
				if twice := n.offered["r0"] + n.offered["r1"] + n.offered["r2"] - n.made; twice > n.made/20 {
					t.Errorf("of %d batches, %d were sent twice", n.made, twice)
				}
			})
		}
	}
}

// R32.
func TestAnAlarmGoesByBothRelaysWithAllBeforeIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	n.setTimes(map[string]time.Duration{"r0": never})
	n.writeOne(false)
	n.writeOne(true)
	n.run(time.Second)
	n.expectNoWaitOver(quick)
}

func TestWhenTheMainRelayHangsUpTheSpareTakesOverAtOnce(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 3)
	n.writeOne(false)
	n.exchange()
	n.box.Ended(n.box.main, n.now)
	n.review()
	n.write(time.Second)
	n.expectMain("r1")
	n.expectNoWaitOver(quick)
	if n.box.spare.Relay.Name != "r2" {
		t.Errorf("the spare is %s", n.box.spare.Relay.Name)
	}

	n.write(troubleLasts - 2*time.Second)
	n.expectMain("r1")
	n.write(2 * improveEvery)
	n.expectMain("r0")
	n.expectNoWaitOver(quick)
}

func TestARelayThatWasPausedIsAGoodSpareAtOnce(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	wakes := n.now.Add(time.Second)
	n.takes = func(route string, _ *Item) time.Duration {
		if route == "r0" {
			return max(wakes.Sub(n.now), 0) + quick
		}
		return quick
	}
	n.write(1200 * time.Millisecond)
	n.expectMain("r1")
	n.setTimes(map[string]time.Duration{"r1": never})
	n.write(2 * time.Second)
	n.expectNoWaitOver(HedgeAfter + quick)
}

// R32. The servers stand still for a moment, so that the honest spare is slow once. The main relay
// then goes on being as slow as they were, and hopes that the spare is left to rest.
func TestAHostileRelayCannotDrawOutAPauseOfTheServers(t *testing.T) {
	t.Parallel()
	const pause = 4 * time.Second
	n := newNetwork(t, 2)
	wakes := n.now.Add(pause)
	n.takes = func(route string, _ *Item) time.Duration {
		if route == "r0" {
			return pause / 2
		}
		return max(wakes.Sub(n.now), 0) + quick
	}
	n.write(pause + longestRest + time.Second)
	n.expectMain("r1")
}

// R32. After a long overload the spare rests for long. That must not let the main relay keep an alarm.
func TestAnAlarmEndsTheRestOfASpare(t *testing.T) {
	t.Parallel()
	const slow = 2 * time.Second
	n := newNetwork(t, 2)
	n.setTimes(map[string]time.Duration{"r0": slow, "r1": slow})
	n.write(40 * time.Second)
	for n.box.spare.restUntil.Sub(n.now) < 5*slow {
		n.write(linger)
	}

	n.setTimes(map[string]time.Duration{"r0": slow})
	n.writeOne(true)
	n.run(500 * time.Millisecond)
	if n.box.Oldest(0) != nil {
		t.Errorf("the alarm is not saved: %+v", n.box.Stats())
	}
}

// R32. The servers are slow, so a second copy of everything would only make them slower.
func TestHedgesAreFewWhenBothRelaysAreSlow(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 3)
	n.takes = func(string, *Item) time.Duration { return 300 * time.Millisecond }
	n.write(2 * time.Minute)
	n.expectMain("r0")
	if hedges := n.offered["r1"]; hedges == 0 || hedges > n.offered["r0"]/10 {
		t.Errorf("the batches went by %v", n.offered)
	}
}

// Only a part of a backlog is open at a time. A route that is slow, but has room for all of it, must still keep up.
func TestAHostKeepsUpByRelaysThatAreOnlySlow(t *testing.T) {
	t.Parallel()
	const slow = 2 * time.Second
	n := newNetwork(t, 2)
	n.takes = func(string, *Item) time.Duration { return slow }
	n.write(5 * time.Minute)
	n.expectNoWaitOver((reachOneIn + 1) * slow)
}

func TestAFurtherRelayGetsOneOfferWhileNothingIsSaved(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 3)
	n.takes = func(string, *Item) time.Duration { return never }
	n.write(stalledAfter + furtherRelayTrial/2)
	if n.offered["r2"] != 1 {
		t.Errorf("the batches went by %v", n.offered)
	}
}

func TestBatchesGrowWhenBothRelaysAreSlowAndNotWhenOneIs(t *testing.T) {
	t.Parallel()
	const quick, slow = 40 * time.Millisecond, 400 * time.Millisecond
	n := newNetwork(t, 2)
	expectDelay := func(r0, r1, want time.Duration) {
		t.Helper()
		n.setTimes(map[string]time.Duration{"r0": r0, "r1": r1})
		n.write(4 * time.Second)
		if delay := n.box.Delay(n.now); delay > want || delay < want-linger {
			t.Errorf("with relays that take %v and %v, the delay is %v", r0, r1, delay)
		}
	}
	expectDelay(slow, slow, slow)
	expectDelay(quick, quick, quick)
	expectDelay(slow, quick, quick)
	expectDelay(quick, slow, quick)

	// A quiet host's next batch must not wait because of saves that were slow long ago.
	expectDelay(slow, slow, slow)
	n.run(time.Second)
	if delay := n.box.Delay(n.now); delay != 0 {
		t.Errorf("with nothing open, the delay is %v", delay)
	}
}

// The test above looks only once the host has changed over. Batches must not grow before that either.
func TestOneSlowRelayNeverMakesBatchesGrow(t *testing.T) {
	t.Parallel()
	for _, slow := range []string{"r0", "r1"} {
		n := newNetwork(t, 2)
		n.setTimes(map[string]time.Duration{slow: never})
		for range 50 {
			n.writeOne(true)
			n.run(linger)
			if delay := n.box.Delay(n.now); delay > quick {
				t.Fatalf("while %s saves nothing, the delay is %v", slow, delay)
			}
		}
	}
}

// R32.
func TestAHostTriesFurtherRelaysThenGoesDirectAndComesBack(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 3)
	n.setTimes(map[string]time.Duration{"r0": never, "r1": never})
	n.write(stalledAfter + time.Second)
	n.expectMain("r2")
	n.expectNoWaitOver(stalledAfter + 500*time.Millisecond)
	if n.offered[direct] > 0 {
		t.Fatal("it went direct although a relay saves")
	}

	n.setTimes(map[string]time.Duration{"r0": never, "r1": never, "r2": never})
	n.write(time.Minute)
	n.expectNoWaitOver(stalledAfter + furtherRelayTrial + 3*fallBackSpread + time.Second)
	if !n.box.HasFallenBack() {
		t.Fatalf("it has not gone direct: %+v", n.box.Stats())
	}

	n.worst = 0
	n.setTimes(map[string]time.Duration{"r0": never, "r2": never})
	n.write(30 * time.Second)
	n.expectMain("r1")
	n.expectNoWaitOver(quick)
	if n.box.isInUse(trust.Relay{}) {
		t.Error("it keeps its connections to the servers")
	}
}

// R32. A relay that never saves, or only late, must not keep the host from trying the next.
func TestAHostThatGoesDirectFindsTheOneGoodRelay(t *testing.T) {
	t.Parallel()
	for _, bad := range []time.Duration{never, givesUp, 2 * time.Second} {
		n := newNetwork(t, 4)
		n.setTimes(map[string]time.Duration{"r0": never, "r1": never, "r2": never, "r3": never})
		n.write(20 * time.Second)
		n.expectMain(direct)
		n.setTimes(map[string]time.Duration{"r0": bad, "r1": bad, "r2": bad, "r3": bad})
		n.write(10 * time.Second)
		good := n.relays[(n.opened[len(n.opened)-1].rank+2)%4].Name
		times := map[string]time.Duration{"r0": bad, "r1": bad, "r2": bad, "r3": bad}
		delete(times, good)
		n.setTimes(times)
		n.write(40 * time.Second)
		n.expectMain(good)
	}
}

// R32. On a busy machine every other answer can be late. The servers should still be left alone.
func TestAHostThatGoesDirectReturnsToARelayThatIsSometimesLate(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	n.setTimes(map[string]time.Duration{"r0": never, "r1": never})
	n.write(20 * time.Second)
	n.expectMain(direct)

	answers := 0
	n.takes = func(route string, _ *Item) time.Duration {
		switch route {
		case direct:
			return quick
		case "r0":
			return never
		}
		answers++
		if answers%2 == 0 {
			return 2 * HedgeAfter
		}
		return quick
	}
	n.write(30 * time.Second)
	n.expectMain("r1")
}

// R32. Both relays save a batch every four seconds, of the fifty that the host writes meanwhile.
func TestRelaysCannotKeepAHostWithATrickleOfSaves(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	began := n.now
	n.takes = func(route string, it *Item) time.Duration {
		if route == direct {
			return quick
		}
		return began.Add(time.Duration(it.serial) * 4 * time.Second).Sub(n.now)
	}
	n.write(30 * time.Second)
	n.expectMain(direct)
}

func TestAnOutageOfTheServersDoesNotLeaveTheHostDirect(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 3)
	back := n.now.Add(time.Minute)
	n.takes = func(string, *Item) time.Duration { return max(back.Sub(n.now), 0) + quick }
	n.write(time.Minute + 3*time.Second)
	if n.box.isInUse(trust.Relay{}) || len(n.box.hosts[0].unsettled) > 1 {
		t.Errorf("three seconds after the outage: %+v, and %d items are unsaved", n.box.Stats(), len(n.box.hosts[0].unsettled))
	}
	if n.offered[direct] > 10 || len(n.opened) > 10 {
		t.Errorf("it opened %d routes, and the batches went by %v", len(n.opened), n.offered)
	}
}

func TestRelaysThatCannotBeReachedAreAllTriedAndSeldom(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	tried := map[string]bool{}
	for range 60 * 100 {
		for _, route := range slices.Collect(r.box.routes()) {
			tried[route.Relay.Name] = true
			r.box.Ended(route, r.now)
			r.review()
		}
		r.pass(10 * time.Millisecond)
	}
	if len(tried) != 20 || len(r.opened) > 3*60 {
		t.Errorf("in a minute %d relays were tried, with %d calls", len(tried), len(r.opened))
	}
}

func TestAHostFollowsTheListOfRelays(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 3)
	for _, step := range []struct {
		listed []trust.Relay
		main   string
	}{{n.relays[1:], "r1"}, {nil, direct}, {n.relays[2:], "r2"}, {n.relays, "r0"}} {
		n.box.RelaysListed(step.listed, n.now)
		n.review()
		n.write(3 * time.Second)
		n.expectMain(step.main)
		if n.box.HasFallenBack() || step.main != direct && n.box.isInUse(trust.Relay{}) {
			t.Errorf("with %d relays it has no reason to fall back", len(step.listed))
		}
	}
	n.expectNoWaitOver(2 * quick)
}

func TestHostsSpreadOverTheRelaysOfTheirSite(t *testing.T) {
	t.Parallel()
	var relays []trust.Relay
	for n := range 9 {
		relays = append(relays, trust.Relay{Name: fmt.Sprint("r", n), Site: fmt.Sprint("site-", n%2), Key: trust.Key(hashOf(n))})
	}
	drained := slices.Clone(relays)
	drained[1].Drained = true
	const hosts = 4000
	before, after := map[string]int{}, map[string]int{}
	for host := range hosts {
		first := Rank(relays, trust.Key(hashOf(host)), "site-1")[0]
		then := Rank(drained, trust.Key(hashOf(host)), "Site-1")[0] // in either case
		before[first.Name]++
		after[then.Name]++
		if first != then && first != relays[1] {
			t.Fatalf("a host of %s has moved, although only r1 was drained", first.Name)
		}
	}
	for relays, counts := range map[int]map[string]int{4: before, 3: after} {
		for name, count := range counts {
			if len(counts) != relays || count < hosts/relays*9/10 {
				t.Errorf("%s has %d hosts: %v", name, count, counts)
			}
		}
	}
}

// R32. What stops two relays of a site may well have stopped them all.
func TestAHostWhoseSiteHasNoGoodRelayTriesAnotherSiteNext(t *testing.T) {
	t.Parallel()
	const ofOwnSite = 14
	n := newNetwork(t, 40)
	hung := map[string]time.Duration{}
	for i := range n.relays {
		if i < ofOwnSite {
			hung[n.relays[i].Name] = never
		} else {
			n.relays[i].Site = "elsewhere"
		}
	}
	n.box.RelaysListed(n.relays, n.now)
	n.setTimes(hung)
	n.write(stalledAfter + time.Second)
	n.expectMain(n.relays[ofOwnSite].Name)

	// Its own site's relays are tried again later, and must then cost no more than a hedge.
	n.worst = 0
	n.write(5 * time.Minute)
	n.expectNoWaitOver(HedgeAfter + quick)
}

// R32. All relays hold every batch until the host calls the servers, which the liars tell them. They
// then save all at once, and go back to holding. That must not keep the host from calling again.
func TestRelaysCannotPutOffTheDirectRouteBySavingWhenItIsTried(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 40)
	n.box.progress.turn = 0
	n.takes = func(route string, _ *Item) time.Duration {
		if route == direct {
			return quick
		}
		return time.Hour
	}
	for range 3 * time.Minute / linger {
		n.writeOne(false)
		for range linger / (2 * time.Millisecond) {
			if n.box.isInUse(trust.Relay{}) && !n.box.IsDirect() {
				n.releaseRelaysOffers()
			}
			n.run(2 * time.Millisecond)
		}
	}
	// What was waiting when the host's clock restarted has to be saved before it restarts again.
	n.expectNoWaitOver(2 * (stalledAfter + furtherRelayTrial))
}

// releaseRelaysOffers has the relays save all that they hold.
func (n *network) releaseRelaysOffers() {
	for i := range n.pending {
		if !n.pending[i].route.IsDirect() {
			n.pending[i].due = n.now
		}
	}
}
