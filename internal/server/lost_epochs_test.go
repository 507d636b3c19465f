package server_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

// loseDiskWith gives all servers so many epochs of a host, with two entries each. Some servers then lose the
// disk that has some of those epochs, and keep their indexes. All are left stopped.
func (b *bench) loseDiskWith(servers []int, epochs int, lost ...int) *fixture.Host {
	h := b.Enroll("web-1", 1)
	onThatDisk, others := &past{b: b}, &past{b: b}
	for epoch := 1; epoch <= epochs; epoch++ {
		p := others
		if slices.Contains(lost, epoch) {
			p = onThatDisk
		}
		p.epoch(h, time.Now().Add(time.Duration(epoch-epochs)*time.Minute), all)
	}

	disks, after := b.t.TempDir(), time.Nanosecond
	diskOf := func(i int) string { return filepath.Join(disks, fmt.Sprint(i)) }
	b.tune = func(i int, c *server.Config) { c.Store.Disks, c.Store.DiskAfter = []string{diskOf(i)}, after }
	for i := range all {
		onThatDisk.write(i)
	}
	b.start(servers...)
	for _, i := range servers {
		b.eventually("the segment is only on the disk", func() bool {
			isOnDisk := b.servers[i].Voting().Disks[0].Held > 0
			local, _ := filepath.Glob(filepath.Join(b.data(i), "store/segments/*.segment"))
			return isOnDisk && len(local) == 0
		})
		b.stop(i)
		if err := os.RemoveAll(diskOf(i)); err != nil {
			b.t.Fatal(err)
		}
	}
	after = 24 * time.Hour
	for i := range all {
		others.write(i)
	}
	return h
}

// R24. Seven servers have lost one of twelve epochs. It cannot be repaired, and their word about it must not count.
func TestALostDiskPutsOnlyItsOwnEpochsInDoubt(t *testing.T) {
	type window struct{ from, to uint64 }
	const intact, incomplete = rebuild.Intact, rebuild.Incomplete
	for lost, verdicts := range map[int]map[window]rebuild.Verdict{
		1:  {{0, 8}: incomplete},
		6:  {{3, 4}: intact, {17, 18}: intact, {11, 11}: incomplete, {3, 18}: incomplete},
		12: {{23, 24}: incomplete, {17, 0}: incomplete},
	} {
		t.Run(fmt.Sprint("epoch ", lost), func(t *testing.T) {
			b := newBench(t)
			h := b.loseDiskWith(all[:7], 12, lost)
			b.start(all...)
			for w, want := range verdicts {
				var entries map[uint64]string
				var report *rebuild.Report
				b.whileAllAreReady(func() { entries, report = b.rebuild(rebuild.Request{Host: h.Enrollment.Host, From: w.from, To: w.to}) })
				if report.Verdict != want || want == intact && len(entries) != 2 {
					t.Errorf("the entries %v are %v, and %d come back: %+v", w, report.Verdict, len(entries), report.Findings)
				}
			}
		})
	}
}

// R24. To compare all that lies between the holes would have each peer read all its indexes.
func TestALostDiskIsRepairedWithoutALookAtTheOtherEpochs(t *testing.T) {
	b := newBench(t)
	lost := []int{20, 21, 60, 100, 101, 102, 140}
	b.loseDiskWith(all[9:], 150, lost...)
	var asked [10]atomic.Bool
	b.stories = map[int]*hostile.Story{}
	for _, peer := range all[:9] {
		b.stories[peer] = &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
			q, isForOutlines := question.(*wire.AskOutlines)
			if isForOutlines && (q.Epochs.Has(40) || q.Epochs.Has(80) || q.Epochs.Has(120)) {
				asked[peer].Store(true)
			}
			return nil
		}}
	}
	b.start(all...)
	b.level(9)
	if repaired := b.servers[9].RepairedEntries(); repaired != uint64(2*len(lost)) {
		t.Errorf("it has repaired %d entries", repaired)
	}
	for peer := range asked {
		if asked[peer].Load() {
			t.Errorf("server %d was asked about epochs far from any that was lost", peer)
		}
	}
}
