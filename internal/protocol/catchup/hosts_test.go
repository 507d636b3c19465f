package catchup

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

const tick = 125 * time.Millisecond

// waitWithBusyHosts lets time pass in which the hosts of other streams resend much.
func (b *bench) waitWithBusyHosts(d time.Duration) {
	for range d / tick {
		b.step(HostsSeen{ResentEntries: mostBusyWork})
		b.wait(tick)
	}
}

// newFarBehind returns a server that has just heard all its peers, and lacks much of one stream.
func newFarBehind(t *testing.T) *bench {
	b := newBench(t)
	b.entries = 10 * farBehind
	b.list(peers(4, 8))
	b.list(peers(0, 3), web)
	return b
}

// timeUntilRepair gives the same event at each tick, until the stream is no longer left to its host.
func (b *bench) timeUntilRepair(seen HostsSeen, isHostHere bool) time.Duration {
	for b.now < longTime {
		for len(b.visits) > 0 {
			visit := b.takeVisit()
			if !visit.MayLeaveToHost(isHostHere) {
				return b.now
			}
			b.step(VisitEnded{Visit: visit, Outcome: LeftToHost})
		}
		b.step(seen)
		b.wait(tick)
	}
	return b.now
}

func TestRepairWaitsForHostsOnlyWhileTheyAreBusy(t *testing.T) {
	ownStream := map[chain.Stream]bool{web: true}
	cases := []struct {
		name        string
		seen        HostsSeen
		isHostHere  bool
		least, most time.Duration
	}{
		{"all hosts are gone", HostsSeen{}, false, tick, time.Second},
		{"an empty disk under hosts that have nothing to resend", HostsSeen{}, true, tick, time.Second},
		{"a trickle", HostsSeen{Resending: ownStream, ResentEntries: 10}, true, tick, time.Second},
		{"a fleet that is still turning up", HostsSeen{Arrivals: 500}, false, 5 * time.Second, 10 * time.Second},
		{"a dead host among busy ones", HostsSeen{ResentEntries: 100_000}, false, 5 * time.Second, 10 * time.Second},
		{"a thief who resends for ever", HostsSeen{Resending: ownStream, ResentEntries: 100_000}, true, 5 * time.Second, 10 * time.Second},
	}
	for _, c := range cases {
		waited := newFarBehind(t).timeUntilRepair(c.seen, c.isHostHere)
		if waited < c.least || waited > c.most {
			t.Errorf("%s: repair begins after %v, and should after %v to %v", c.name, waited, c.least, c.most)
		}
	}
}

func TestAStreamIsComparedAgainAsSoonAsItsHostHasResent(t *testing.T) {
	b := newFarBehind(t)
	b.step(VisitEnded{Visit: b.takeVisit(), Outcome: LeftToHost})
	b.waitWithBusyHosts(4 * tick)
	if len(b.visits) != 0 {
		t.Fatal("it is compared again although nothing has come")
	}
	b.step(HostsSeen{Resending: map[chain.Stream]bool{web: true}, ResentEntries: 1})
	b.wait(0)
	b.takeVisit()
}

// newBehindAFleet returns a server that lacks so many entries of each of 4,000 streams.
func newBehindAFleet(t *testing.T, entries uint64) *bench {
	fleet := make([]chain.Stream, 4000)
	for i := range fleet {
		fleet[i] = chain.Stream{Host: fmt.Sprint("host-", i), Life: 1}
	}
	b := newBench(t)
	b.entries = entries
	b.list(peers(0, 8), fleet...)
	return b
}

func TestHostsThatTrickleInDoNotHoldUpRepair(t *testing.T) {
	waited := newBehindAFleet(t, 100).timeUntilRepair(HostsSeen{Arrivals: 20}, false)
	if waited == 0 || waited > time.Second {
		t.Errorf("repair begins after %v", waited)
	}
}

func TestAFewEntriesOfEachHostAreRepairedAtOnce(t *testing.T) {
	waited := newBehindAFleet(t, 10).timeUntilRepair(HostsSeen{Arrivals: 1000}, true)
	if waited != 0 {
		t.Errorf("repair begins after %v", waited)
	}
}
