package gather

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/wire"
)

// Seven honest servers answer at once. Three liars name a further life at the last moment, and never show it.
func TestTheWaitForSignedEndsDelaysARunByABoundedTime(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	liar := on(wire.KindAskStatement, after(340*time.Millisecond, claims(2)), exceptProbes(after(time.Hour, honest)))
	o := hosts.rebuild(t, 1, group{3, liar}, group{7, after(time.Millisecond, honest)})
	if o.incomplete > 0 || o.took > time.Duration(len(hosts.names))*time.Second {
		t.Errorf("%d hosts are incomplete after %v", o.incomplete, o.took)
	}
	if o.took > 90*time.Second {
		t.Errorf("%d hosts took %v", len(hosts.names), o.took)
	}
}

// The liars are never later than a distant server would be, which would add up all the same.
func TestLiarsWhoAreALittleLateWithSignedEndsDelayARunByABoundedTime(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	const late = 240 * time.Millisecond
	liar := on(wire.KindAskStatement, after(late, claims(2)), exceptProbes(after(late, empty)))
	o := hosts.rebuild(t, 1, group{3, liar}, group{7, after(time.Millisecond, honest)})
	if o.incomplete > 0 || o.took > time.Minute {
		t.Errorf("%d hosts are incomplete after %v", o.incomplete, o.took)
	}
}

// Three honest servers are 240 ms away. Three near ones crash late in the run, so seven honest ones always answer.
func TestDistantServersStillCountAfterThreeNearOnesCrash(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	near := after(time.Millisecond, honest)
	crashes := func(c *call) error {
		if slices.Index(hosts.names, c.stream.Enrollment.Host) >= len(hosts.names)-15 {
			return down(c)
		}
		return near(c)
	}
	o := hosts.rebuild(t, 1, group{3, crashes}, group{3, after(240*time.Millisecond, honest)}, group{4, near})
	if o.incomplete > 0 {
		t.Errorf("%d hosts are incomplete", o.incomplete)
	}
}

// Seven near servers have lost the last host of a run. The three that hold it are 240 ms away.
func TestALongRunHearsTheSignedEndsOfDistantServers(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	last := hosts.names[len(hosts.names)-1]
	hasLostOne := func(c *call) error {
		if c.stream.Enrollment.Host == last {
			return empty(c)
		}
		return honest(c)
	}
	servers := []group{{7, after(time.Millisecond, hasLostOne)}, {3, after(240*time.Millisecond, honest)}}
	alone := &crowd{names: []string{last}, streams: hosts.streams}
	if o := alone.rebuild(t, 1, servers...); o.signedEnds == 0 {
		t.Error("a rebuild of that host alone sees no signed end")
	}
	o := hosts.rebuild(t, 1, servers...)
	if o.signedEnds == 0 {
		t.Error("the run sees no signed end")
	}
}

// Seven near servers have lost every host. To show what it has listed must not use up a server's allowance.
func TestALongRunHearsTheSignedEndOfEveryHostThatIsLost(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	o := hosts.rebuild(t, 1, group{7, after(time.Millisecond, empty)}, group{3, after(240*time.Millisecond, honest)})
	if o.signedEnds != 3*len(hosts.names) {
		t.Errorf("three servers have shown %d signed ends of %d hosts", o.signedEnds, len(hosts.names))
	}
}

// Only one distant server holds the last host. Two liars, who are as late, claim a further life of every host.
func TestLiarsCannotKeepADistantServersSignedEndFromBeingHeard(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	const late = 240 * time.Millisecond
	hasLostOne := func(c *call) error {
		if c.stream.Enrollment.Host == hosts.names[len(hosts.names)-1] {
			return empty(c)
		}
		return honest(c)
	}
	liar := on(wire.KindAskStatement, after(late, claims(2)), exceptProbes(after(late, empty)))
	o := hosts.rebuild(t, 1, group{7, after(time.Millisecond, hasLostOne)}, group{2, liar}, group{1, after(late, honest)})
	if o.signedEnds == 0 || o.took > 20*time.Second {
		t.Errorf("%d signed ends after %v", o.signedEnds, o.took)
	}
}

// The liars claim more batches than any host has, and show the true end of each.
func TestASignedEndShortOfItsClaimDoesNotExcuseTheWait(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	const late = 240 * time.Millisecond
	overstates := func(c *call) error {
		life := c.life()
		life.LastIndex = 5
		return c.send(c.statement(life))
	}
	liar := after(late, on(wire.KindAskStatement, overstates, honest))
	if o := hosts.rebuild(t, 1, group{7, after(time.Millisecond, honest)}, group{3, liar}); o.took > 20*time.Second {
		t.Errorf("%d hosts took %v", len(hosts.names), o.took)
	}
}

// A thief has left a badly signed last batch of each of many hosts on the distant servers, which are honest.
func TestAThiefCannotKeepADistantServersSignedEndFromBeingHeard(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	hasLostOne := func(c *call) error {
		if c.stream.Enrollment.Host == hosts.names[len(hosts.names)-1] {
			return empty(c)
		}
		return honest(c)
	}
	signedEndsWith := func(stolen int) int {
		states := func(c *call) error {
			life := c.life()
			if slices.Contains(hosts.names[100:100+stolen], c.stream.Enrollment.Host) { // the run goes by the lists by then
				life.LastIndex = 2 // the host has signed one batch
			}
			return c.send(c.statement(life))
		}
		distant := after(240*time.Millisecond, on(wire.KindAskStatement, states, honest))
		return hosts.rebuild(t, 1, group{7, after(time.Millisecond, hasLostOne)}, group{3, distant}).signedEndsOfLast
	}
	if signedEndsWith(2) == 0 {
		t.Fatal("with two stolen hosts, the run sees no signed end of the host that is lost")
	}
	for _, stolen := range []int{20, 99} {
		if signedEndsWith(stolen) == 0 {
			t.Errorf("with %d stolen hosts, the run sees no signed end of the host that is lost", stolen)
		}
	}
}

// The thief has left a badly signed last batch of every host, and seven servers have lost the last of them.
func TestTheSignedEndBelowAThiefsBatchIsHeardInALongRun(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	hasLostOne := func(c *call) error {
		if c.stream.Enrollment.Host == hosts.names[len(hosts.names)-1] {
			return empty(c)
		}
		return honest(c)
	}
	states := func(c *call) error {
		life := c.life()
		life.LastIndex = 2
		return c.send(c.statement(life))
	}
	distant := after(240*time.Millisecond, on(wire.KindAskStatement, states, honest))
	o := hosts.rebuild(t, 1, group{7, after(time.Millisecond, hasLostOne)}, group{3, distant})
	if o.signedEndsOfLast != 3 || o.took > 20*time.Second {
		t.Errorf("%d signed ends of the host that is lost, after %v", o.signedEndsOfLast, o.took)
	}
}

// The liars claim more batches than any host has, and never answer when they are asked to prove that.
func TestLiarsWhoNeverProveTheirListsDelayARunByABoundedTime(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	overstates := func(c *call) error {
		life := c.life()
		life.LastIndex = 5
		return c.send(c.statement(life))
	}
	liar := on(wire.KindAskStatement, after(240*time.Millisecond, overstates), exceptProbes(after(time.Hour, honest)))
	o := hosts.rebuild(t, 1, group{7, after(time.Millisecond, honest)}, group{3, liar})
	if o.incomplete > 0 || o.took > 30*time.Second {
		t.Errorf("%d hosts are incomplete after %v", o.incomplete, o.took)
	}
}

// To prove the ends of a whole fleet would take longer than a run waits.
func TestADistantServerIsNotAskedToProveWhatTheOthersHold(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	isStolen := func(c *call) bool { return slices.Contains(hosts.names[100:120], c.stream.Enrollment.Host) }
	distant := func(c *call) error {
		q, isFetch := c.question.(*wire.Fetch)
		isForAnEnd := isFetch && q.Epochs.Last > 0 && q.Want == wire.Checkpoints|wire.Headers
		if isForAnEnd && !isStolen(c) {
			t.Errorf("it is asked for the end of %s", c.stream.Enrollment.Host)
		}
		if c.question.Kind() == wire.KindAskStatement && isStolen(c) {
			life := c.life()
			life.LastIndex = 2
			return c.send(c.statement(life))
		}
		return honest(c)
	}
	hosts.rebuild(t, 1, group{7, after(time.Millisecond, honest)}, group{3, after(240*time.Millisecond, distant)})
}
