package store

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// addAsRuns adds the shares of one epoch to a group as repair does.
func addAsRuns(g *Group, records []Record) {
	var shares []chain.Share
	for i := range records {
		records[i].Received = records[0].Received
		shares = append(shares, records[i].Share)
	}
	for len(shares) > 0 {
		n := RunLen(shares)
		g.AddRun(&Run{Stream: records[0].Stream, Epoch: records[0].Epoch, Received: records[0].Received, Shares: shares[:n]})
		shares = shares[n:]
	}
}

func TestRunsAndSingleSharesMixInALog(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	disk := faultfs.New()
	s, m, h := open(t, "/store", Options{FS: disk, manual: true}), model{}, newHost(0)
	for range 4 {
		var g Group
		checkpoint := h.begin(0)
		g.Add(&checkpoint)
		m.add(checkpoint)
		for range 12 {
			records := make([]Record, 1<<random.IntN(8))
			for i := range records {
				records[i] = h.share(1 + random.IntN(20))
			}
			switch random.IntN(4) {
			case 0:
				continue // a hole
			case 1:
				for i := range records {
					g.Add(&records[i])
				}
			default:
				addAsRuns(&g, records)
			}
			m.add(records...)
		}
		must(t, s.Commit(&g))
	}
	m.check(t, s)

	s = open(t, "/store", Options{FS: disk.Kill(), manual: true}) // which scans the log
	m.check(t, s)
	settle(t, s)
	m.check(t, s)
	must(t, s.Read(h.stream, chain.Everything, chain.Everything, true, func(b Block) error {
		if len(b.Bytes) > segment.MaxRun {
			t.Errorf("one damaged byte would cost %d", len(b.Bytes))
		}
		return nil
	}))
}

// A slowlySyncing disk takes some time for each sync of a file.
type slowlySyncing struct {
	durable.FS
	delay *time.Duration
}

type slowlySyncedFile struct {
	durable.File
	delay *time.Duration
}

func (d slowlySyncing) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return slowlySyncedFile{File: f, delay: d.delay}, nil
}

func (f slowlySyncedFile) Sync() error {
	time.Sleep(*f.delay)
	return f.File.Sync()
}

// Repair's part of a commit grows with it, so one stall must not count.
func TestTheQuickSyncFollowsOnlyALastingDelay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var delay time.Duration
		s, h := open(t, "/store", Options{FS: slowlySyncing{FS: faultfs.New(), delay: &delay}, manual: true}), newHost(0)
		for _, c := range []struct {
			commits            int
			delay, least, most time.Duration
		}{
			{20, time.Millisecond, time.Millisecond, time.Millisecond},
			{3, time.Second, time.Millisecond, 2 * time.Millisecond},
			{30, 30 * time.Millisecond, 30 * time.Millisecond, 30 * time.Millisecond},
			{1, time.Millisecond, time.Millisecond, time.Millisecond},
		} {
			delay = c.delay
			for range c.commits {
				must(t, s.Append(h.epochs(1, 0)))
			}
			if quick := s.QuickSync(); quick < c.least || quick > c.most {
				t.Errorf("after %d syncs of %v it is %v", c.commits, c.delay, quick)
			}
		}
	})
}
