package outbound

import (
	"testing"
	"time"
)

// withAQueue returns a network whose servers' links have a queue, which every relay sees. A hostile r0 saves nothing.
func withAQueue(t *testing.T, queue time.Duration, isMainHostile bool) *network {
	t.Parallel()
	n := newNetwork(t, 2)
	n.queue = queue
	n.takes = func(route string, _ *Item) time.Duration {
		if route == "r0" && isMainHostile {
			return never
		}
		return n.queue + quick
	}
	return n
}

// R32.
func TestNothingGoesTwiceOverAFullLink(t *testing.T) {
	n := withAQueue(t, 150*time.Millisecond, false)
	n.write(30 * time.Second)
	if n.offered["r1"] > 0 || n.declined == 0 || n.declined > n.offered["r0"]/10 {
		t.Errorf("the batches went by %v, and %d were declined", n.offered, n.declined)
	}
}

// R32.
func TestAHostileRelayCannotHoldAnAlarmBackOnAFullLink(t *testing.T) {
	const queue = 60 * time.Millisecond
	n := withAQueue(t, queue, true)
	n.writeOne(false)
	n.run(HedgeAfter + 10*time.Millisecond)
	if n.declined != 1 {
		t.Fatalf("%d hedges were declined", n.declined)
	}
	n.writeOne(true)
	n.run(queue + quick + 4*time.Millisecond)
	if n.box.Oldest(0) != nil {
		t.Error("the alarm is not saved as soon as the spare could")
	}
}

// R32.
func TestAHostileRelayCostsAHedgeAndFourQueuesOnAFullLink(t *testing.T) {
	const queue = 60 * time.Millisecond
	n := withAQueue(t, queue, true)
	n.writeOne(false)
	n.run(time.Second)
	n.expectNoWaitOver(HedgeAfter + 4*queue + queue + quick)
	n.write(2 * time.Second)
	n.expectMain("r1")
}

// R32. The spare claims a queue that is not there, also for what it may not decline.
func TestASpareThatDeclinesEverythingIsGivenUp(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 3)
	spare := n.box.spare
	n.writeOne(true)
	for range (stalledAfter + time.Second) / (2 * time.Millisecond) {
		for _, request := range n.requests(spare) {
			n.box.Declined(spare, request.ID, time.Minute, n.now)
			n.review()
		}
		n.run(2 * time.Millisecond)
	}
	n.expectNoWaitOver(quick)
	if !spare.isClosed {
		t.Error("it is still the spare")
	}
}

const aLittleSlow = HedgeAfter + 20*time.Millisecond

// alarmByASlowSpare has a hostile main relay swallow two batches of the given size, and then an alarm.
func alarmByASlowSpare(t *testing.T, size uint32) *network {
	t.Parallel()
	const slow = aLittleSlow
	n := newNetwork(t, 2)
	n.setTimes(map[string]time.Duration{"r0": slow, "r1": slow})
	n.writeOne(true)
	n.run(2 * slow)

	n.setTimes(map[string]time.Duration{"r0": never, "r1": slow})
	n.batch(0, size)
	n.batch(0, size)
	n.writeOne(true)
	n.run(5 * time.Second)
	return n
}

// R32.
func TestAHostileRelayCannotHoldAnAlarmBackWhileTheSpareIsSlow(t *testing.T) {
	alarmByASlowSpare(t, 1536).expectNoWaitOver(aLittleSlow)
}

// R32.
func TestAHostileRelayCannotHoldALoudHostsAlarmBackWhileTheSpareIsSlow(t *testing.T) {
	alarmByASlowSpare(t, 32<<10).expectNoWaitOver(aLittleSlow)
}

// flushOften has a loud host write for some time, and flush every fourth batch.
func (n *network) flushOften(d time.Duration) {
	for i := range d / linger {
		it := n.newBatch(0, 16<<10)
		it.Urgent = i%4 == 3
		n.spool(it, nil)
		n.run(linger)
	}
}

// R32. Such a host's alarms wait until the main relay is clearly late, and then go by the spare in two rounds of hedges.
func TestAHostileRelayCannotHoldBackTheAlarmsOfAHostThatFlushesOften(t *testing.T) {
	t.Parallel()
	for name, hostile := range map[string]time.Duration{"silent": never, "giving up": givesUp, "late": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 2)
			n.setTimes(map[string]time.Duration{"r0": aLittleSlow, "r1": aLittleSlow})
			n.flushOften(16 * time.Second)
			if n.offered["r1"] > n.made/3 {
				t.Errorf("with honest relays, the batches went by %v", n.offered)
			}
			n.setTimes(map[string]time.Duration{"r0": hostile, "r1": aLittleSlow})
			n.flushOften(16 * time.Second)
			n.expectNoWaitOver(clearlyLongerThan(aLittleSlow) + 2*aLittleSlow)
		})
	}
}

// R32. Only its first alarm goes by both relays, however quick the spare is. A hostile relay then costs one hedge.
func TestALoudHostThatFlushesOftenSendsLittleTwice(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	n.setTimes(map[string]time.Duration{"r0": linger + 10*time.Millisecond, "r1": linger + 10*time.Millisecond})
	n.flushOften(8 * time.Second)
	if n.offered["r1"] > mostHedges {
		t.Errorf("with honest relays, the batches went by %v", n.offered)
	}
	n.setTimes(map[string]time.Duration{"r0": never, "r1": quick})
	n.flushOften(8 * time.Second)
	n.expectNoWaitOver(HedgeAfter + quick)
}

// R32. A copy of what is already on its way passes the queue once, and the original three times. Alarms are never declined, and so race.
func TestAHostDoesNotChangeOverForAQueueThatItsSpareHasNamed(t *testing.T) {
	const queue = 60 * time.Millisecond
	n := withAQueue(t, queue, false)
	n.setTimes(map[string]time.Duration{"r0": 3*queue + quick, "r1": queue + quick})
	for i := range 100 {
		n.writeOne(i%10 == 9)
		n.run(linger)
	}
	if changeovers := n.box.Stats().Changeovers; changeovers > 0 {
		t.Errorf("it has changed over %d times", changeovers)
	}
}

// R32. The spare names a short queue, and so gets each hedge after 200 ms. Its receipts come with the main relay's, or well before them.
func TestAShortQueueExcusesOnlyAMainRelayThatIsNotOvertaken(t *testing.T) {
	t.Parallel()
	const queue = 20 * time.Millisecond
	const bySpare = HedgeAfter + queuesBeforeAHedge*queue + quick
	for mainTakes, want := range map[time.Duration]string{bySpare + 10*time.Millisecond: "r0", bySpare + 60*time.Millisecond: "r1"} {
		n := newNetwork(t, 2)
		n.queue = queue
		n.setTimes(map[string]time.Duration{"r0": mainTakes, "r1": quick})
		for range 4 {
			n.writeOne(false)
			n.run(400 * time.Millisecond)
		}
		n.expectMain(want)
	}
}
