package attack

import (
	"cmp"
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/pipes"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// onSimulatedTime runs a test with a site of its own, whose clock moves only while everything
// waits. So the test can wait out each timeout, and the servers serve their whole probation.
// They have not been started.
func onSimulatedTime(t *testing.T, r rules, ring disperse.Set, test func(*testing.T, *site)) {
	t.Parallel()
	hold(t, subtests)
	synctest.Test(t, func(t *testing.T) {
		network := new(pipes.Network)
		s := layOut(t, r, ring)
		s.probation = 0
		s.newMachine = network.NewMachine
		s.office = network.NewMachine()
		s.listen = func(address string) (net.Listener, error) { return network.Listen(address), nil }
		for i := range s.machines {
			s.machines[i] = network.NewMachine()
		}
		check(t, s.office.Disk().MkdirAll(s.dir))
		check(t, durable.WriteFile(s.office.Disk(), s.file, s.Cluster.Marshal()))
		t.Cleanup(func() {
			s.close()
			time.Sleep(time.Hour) // for timers that outlive their owners
		})
		test(t, s)
	})
}

// startAll starts the ten servers, and waits until an operator would call them whole.
func (s *site) startAll(t *testing.T) {
	t.Helper()
	s.start(t, everyone)
	s.waitGreen(t, everyone)
}

func (s *site) waitGreen(t *testing.T, which disperse.Set) {
	t.Helper()
	eventually(t, "the servers are green", func() bool { return s.areGreen(which) })
}

// cutPower stops servers with nothing on their disks but what they had synced.
func (s *site) cutPower(which disperse.Set) {
	var left [disperse.Servers]*faultfs.FS
	for i := range which.All() {
		left[i] = s.machines[i].(*pipes.Machine).FS.Image(faultfs.LoseAll, 0)
	}
	s.stop(which)
	for i := range which.All() {
		s.machines[i].(*pipes.Machine).FS = left[i]
	}
}

// amend signs the next cluster file, and gives it to the office and to some servers.
func (s *site) amend(t *testing.T, to disperse.Set, change func(*trust.Cluster)) {
	t.Helper()
	next := s.Cluster.Successor()
	change(next)
	check(t, next.Sign(s.Authority))
	s.Cluster = next
	check(t, os.WriteFile(s.file, next.Marshal(), 0o600))
	check(t, durable.WriteFile(s.office.Disk(), s.file, next.Marshal()))

	client := wire.NewClientOn(s.office, next, wire.AsInvestigator(s.Investigator("*")))
	defer client.Close()
	for server := range to.All() {
		check(t, client.Ask(patient(t), server, &wire.ClusterFile{File: next.Marshal()}, func(wire.Frame) error { return nil }))
	}
}

// pushingTime is ample for servers to agree on an offer, if they are ever going to.
const pushingTime = 3 * time.Second

// push offers parts to some servers, whether or not they were offered before, and notes the answers
// that come in good time.
func (h *host) push(t *testing.T, to disperse.Set, parts ...*part) {
	t.Helper()
	hasty := *h
	hasty.givesUpAfter = cmp.Or(h.givesUpAfter, pushingTime)
	var wg sync.WaitGroup
	var mu sync.Mutex
	for server := range to.All() {
		wg.Go(func() {
			if err := hasty.offerTo(t, server, parts, &mu); err != nil {
				t.Errorf("offering %v to server %d: %v", h.Stream(), server, err)
			}
		})
	}
	wg.Wait()
}

// unsent returns what h has sealed since it last offered anything, and counts that as offered.
func (h *host) unsent() []*part {
	parts := h.parts[h.sent:]
	h.sent = len(h.parts)
	return parts
}

// holdersOf returns those of some servers that have stored a part.
func (s *site) holdersOf(t *testing.T, among disperse.Set, p *part) (set disperse.Set) {
	t.Helper()
	for server := range among.All() {
		if s.has(t, server, p) {
			set = set.With(server)
		}
	}
	return set
}
