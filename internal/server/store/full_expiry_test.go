package store

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A smallPartition is a real folder that has only so much room. It counts blocks, so punched
// holes are free.
type smallPartition struct {
	durable.FS
	t    *testing.T
	dir  string
	size int64
}

func (p *smallPartition) Space(string) (free, total int64, err error) {
	return max(0, p.size-roomTaken(p.t, p.dir)), p.size, nil
}

// The runbook's cure for full disks is expiry. A full store has at most half its reserve to copy what
// stays of a segment: 512 MiB, against segments of 16 GiB. Under a legal hold more than that stays of each.
// The sizes here are those, divided by 1,024.
func TestExpiryFreesAFullDiskAlthoughOneHostIsOnHold(t *testing.T) {
	dir := t.TempDir()
	disk := &smallPartition{FS: durable.OS, t: t, dir: dir, size: 96 << 20}
	s := open(t, dir, Options{FS: disk, manual: true, Now: at(today), Reserve: 1 << 20, SegmentSize: 16 << 20})
	var hosts []*host
	for n := range 10 {
		hosts = append(hosts, newHost(2*n).sealsAgo(100*day))
	}
	for !s.Full() {
		var records []Record
		for _, h := range hosts {
			records = append(records, h.begin(0), h.share(380))
		}
		must(t, s.Append(aged(100*day, records)))
		settle(t, s)
		must(t, errors.Join(s.mergeSegments(), s.measureSpace()))
	}

	// One host is on hold. Of the others, the older half expires.
	onHold, others := hosts[0], hosts[1:]
	for _, h := range others {
		must(t, s.AddCuts(cutOf(h, h.epoch/2, 90*day+time.Hour)))
	}
	var err error
	for range 3 {
		err = errors.Join(s.expire(), s.freePurged(), s.measureSpace())
	}
	if free, total := s.Space(); s.Full() {
		t.Errorf("45%% of the store has expired, and %d of %d KiB are free: %v", free>>10, total>>10, err)
	}
	held := outlines(t, s, onHold.stream, chain.Everything)
	if len(held) != int(onHold.epoch) || slices.ContainsFunc(held, func(o chain.Outline) bool { return o.Last() != 1 }) {
		t.Error("the host that is on hold has lost something")
	}
	if must(t, s.scrub(nil, s.unpaced())); s.Losses() > 0 {
		t.Error("blocks that stay are damaged:", s.TakeLosses())
	}
}

// Holes free little of epochs that are smaller than a block of the disk. An operator who then
// makes room must get the rest back, without a restart or new cuts.
func TestAPunchedSegmentIsRewrittenOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	disk := &smallPartition{FS: durable.OS, t: t, dir: dir, size: 96 << 20}
	s := open(t, dir, Options{FS: disk, manual: true, Now: at(today), Reserve: 1 << 20})
	var records []Record
	var cuts []trust.Cut
	for n := range 300 {
		h := newHost(2 * n).sealsAgo(100 * day)
		records = append(records, h.epochs(3, 1)...)
		cuts = append(cuts, cutOf(h, 3, 90*day+time.Hour)...)
	}
	must(t, s.Append(aged(100*day, records)))
	settle(t, s)
	before := roomTaken(t, dir)

	disk.size = before + s.reserve()/2
	must(t, errors.Join(s.measureSpace(), s.AddCuts(cuts), s.expire()))
	if s.Stats().Merged > 0 {
		t.Fatal("it was rewritten without room")
	}
	disk.size = 96 << 20
	must(t, errors.Join(s.measureSpace(), s.expire()))
	if after := roomTaken(t, dir); after > before/2 {
		t.Errorf("two thirds of %d KiB have expired, and %d KiB are still taken", before>>10, after>>10)
	}
}
