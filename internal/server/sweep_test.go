package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
)

// A smallHost is a host with one short epoch.
type smallHost struct {
	stream chain.Stream
	items  []any
}

// plantFleet puts so many small hosts on the disks of some servers that are not running.
func (b *bench) plantFleet(servers []int, hosts int) []smallHost {
	b.t.Helper()
	fleet := make([]smallHost, hosts)
	var making errgroup.Group
	making.SetLimit(4) // the tests that run beside this one need processors too
	for i := range fleet {
		making.Go(func() error {
			h := b.Enroll(fmt.Sprint("web-", i), 1)
			fleet[i] = smallHost{stream: h.Stream(), items: epoch(h, 2, chain.Stop)}
			return nil
		})
	}
	making.Wait()
	var items []any
	for _, h := range fleet {
		items = append(items, h.items...)
	}
	b.plant(servers, items...)
	return fleet
}

// level waits until a server says that it lacks nothing at all.
func (b *bench) level(server int) {
	b.t.Helper()
	b.eventually("it is level", func() bool {
		status := b.servers[server].Status()
		return status.State == chain.Ready && status.BehindEntries == 0 && status.Unsettled == 0
	})
}

// holdsFleet checks that a server serves a sample of the hosts.
func (b *bench) holdsFleet(server int, fleet []smallHost) {
	b.t.Helper()
	const sampleEvery = 20 // each look costs a connection
	for i := 0; i < len(fleet); i += sampleEvery {
		if n := b.missing(server, fleet[i].stream, fleet[i].items); n > 0 {
			b.t.Fatalf("server %d lacks %d records of %v", server, n, fleet[i].stream)
		}
	}
}

// counterIn returns the sum of a server's counters of one name that have a label, if one is given.
func counterIn(t *testing.T, registry *prometheus.Registry, name, label string) (sum float64) {
	t.Helper()
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		if family.GetName() != "shardwitness_server_"+name {
			continue
		}
		for _, m := range family.Metric {
			if label == "" || m.Label[0].GetValue() == label {
				sum += m.GetCounter().GetValue()
			}
		}
	}
	return sum
}

func TestCatchingUpAsksEachPeerOneQuestionForFiftyHosts(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		const hosts = 3000 // more than are visited at once
		const entriesOfHost = 4
		registries := b.withMetrics()
		fleet := b.plantFleet(all[:9], hosts)
		b.start(all[:9]...)
		b.ready(all[:9]...)

		b.start(9)
		b.level(9)
		var allQuestions float64
		for _, peer := range all[:9] {
			questions := counterIn(t, registries[peer], "questions_total", "parts")
			t.Logf("server %d was asked %v questions, of %v parts", peer, questions, counterIn(t, registries[peer], "parts_total", ""))
			if questions > hosts/50 {
				t.Errorf("server %d was asked %v questions about %d hosts", peer, questions, hosts)
			}
			allQuestions += questions
		}
		if allQuestions == 0 {
			t.Error("no question was counted")
		}
		if repaired := counterIn(t, registries[9], "repaired_entries_total", ""); repaired != hosts*entriesOfHost {
			t.Errorf("it has repaired %v entries", repaired)
		}
		b.holdsFleet(9, fleet)
	})
}

// Three servers are catching up when three of the seven holders stop, and later come back.
func TestASecondFaultDuringCatchingUp(t *testing.T) {
	b := newBench(t)
	fleet := b.plantFleet(all[:7], 1000)
	b.start(all[:7]...)
	b.ready(all[:7]...)

	b.start(7, 8, 9)
	b.eventually("one has begun", func() bool { return b.servers[9].Status().State != chain.Starting })
	b.stop(0, 1, 2)
	for _, i := range all[7:] {
		b.eventually("the four that are left have supplied all", func() bool {
			status := b.servers[i].Status()
			return status.State == chain.Ready && status.BehindEntries == 0
		})
	}
	b.start(0, 1, 2)
	for _, i := range all {
		b.level(i)
		b.holdsFleet(i, fleet)
	}
}

// The server has the start and the end of each host's epoch. Its disk is full, so it stays
// as far behind as it is.
func TestAServerCountsTheEntriesThatItLacks(t *testing.T) {
	const hosts, missed = 10, 3
	b := newBench(t)
	var whole, holed []any
	for i := range hosts {
		h := b.Enroll(fmt.Sprint("web-", i), 1)
		items := slices.Concat([]any{h.Begin()}, smallBatches(h, 40))
		whole = append(whole, items...)
		holed = slices.Concat(holed, items[:10], items[10+missed:])
	}
	b.plant(all[:9], whole...)
	b.plant([]int{9}, holed...)
	b.tune = func(i int, c *server.Config) {
		if i == 9 {
			c.Store.Reserve = 1 << 60
		}
	}
	b.start(all...)
	b.eventually("it says how many it lacks", func() bool { return b.servers[9].Status().BehindEntries == hosts*missed })
}

// largeEpochs returns epochs that take so many megabytes on each server.
func largeEpochs(h *fixture.Host, megabytes int) (items []any) {
	const batchesOfEpoch = 4 // each share is a quarter of a megabyte
	for range megabytes {
		items = append(items, h.Begin())
		for range batchesOfEpoch - 1 {
			items = append(items, h.Batch(chain.More, make([]byte, chain.MaxEntry)))
		}
		items = append(items, h.Batch(chain.Turn, make([]byte, chain.MaxEntry)))
	}
	return items
}

// startOnASmallDisk starts all servers, the last of them on an empty disk that other
// files have mostly filled.
func (b *bench) startOnASmallDisk(freeMegabytes int64) {
	const size = 256 << 20
	const reserve = size / 16
	disk := faultfs.New()
	disk.SetCapacity(reserve + freeMegabytes<<20)
	b.tune = func(i int, c *server.Config) {
		if i == 9 {
			c.Store.FS, c.Store.LogSize = sharedDisk{FS: disk, size: size}, 1<<20
		}
	}
	b.start(all...)
}

// A sharedDisk is larger than the room that it has for the server.
type sharedDisk struct {
	*faultfs.FS
	size int64
}

func (d sharedDisk) Space(folder string) (free, total int64, err error) {
	free, _, err = d.FS.Space(folder)
	return free, d.size, err
}

// No host offers this server anything. It stays behind for want of room, and has to say why.
func TestAServerSaysThatItHoldsBackARepair(t *testing.T) {
	b := newBench(t)
	b.plant(all[:9], largeEpochs(b.Enroll("busy", 1), 12)...)
	b.startOnASmallDisk(10)
	b.eventually("it is behind, and says why", func() bool {
		status := b.servers[9].Status()
		return status.BehindEntries > 0 && status.HostsHeldBack == 1
	})
}

// R24 and R27. Seven others save a life while the server runs. That may be a thief's, who would otherwise
// have repair fill this disk. So the server keeps its last room for the other hosts, and says that it is behind.
func TestAServerThatHoldsALifeBackSaysSoAndKeepsRoomForOthers(t *testing.T) {
	b := newBench(t)
	b.startOnASmallDisk(22)
	b.level(9)
	h := b.Enroll("busy", 1)
	items := largeEpochs(h, 12)
	b.write(h, all[:7], items...)
	b.eventually("it is behind, out of the margin, and says why", func() bool {
		status := b.servers[9].Status()
		return status.HostsHeldBack == 1 && status.BehindEntries > 0 && status.Unsettled > 0 && status.State == chain.Ready
	})
	other := b.Enroll("other", 1)
	b.write(other, []int{9}, largeEpochs(other, 1)...)
}

// R24 and R27. Seven others save a life while the server runs. Its disk has room for all of that, as the next test shows.
func TestAServerCatchesUpOnALifeThatItsDiskHasRoomFor(t *testing.T) {
	const timeToRepair = 3 * time.Second
	b := newBench(t)
	b.startOnASmallDisk(22)
	b.level(9)
	h := b.Enroll("busy", 1)
	items := largeEpochs(h, 12)
	b.write(h, all[:7], items...)
	b.eventually("it holds the life back, or has all of it", func() bool {
		status := b.servers[9].Status()
		return status.HostsHeldBack == 1 || status.BehindEntries == 0 && b.missing(9, h.Stream(), items) == 0
	})

	time.Sleep(timeToRepair)
	lacking := b.missing(9, h.Stream(), items)
	knownbug.Expect(t, "a server whose disk is nearly full does not repair a life that it holds back", func(t testing.TB) {
		if lacking > 0 {
			t.Errorf("it lacks %d of %d records, and its status is %+v", lacking, len(items), b.servers[9].Status())
		}
	})
}

// As new writing, the host would be held back after a third of the room (R27).
func TestARefillIsNotHeldBackAsNewWriting(t *testing.T) {
	b := newBench(t)
	h := b.Enroll("busy", 1)
	items := largeEpochs(h, 12)
	b.plant(all[:9], items...)
	b.startOnASmallDisk(22)
	b.level(9)
	if n := b.missing(9, h.Stream(), items); n > 0 {
		t.Errorf("it lacks %d records", n)
	}
	b.write(h, []int{9}, epoch(h, 2, chain.Stop)...)
}
