package server_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

// At full size a host begins an epoch each minute, and a server finishes a segment about
// every two minutes, with a little of every host in it.
const (
	weekHosts        = 64
	epochsInAWeek    = 7 * 24 * 60
	youngEpochs      = 3 * 24 * 60 // of the 90 days that follow; nothing looks further ahead
	weekSegmentBytes = 16 << 10 * weekHosts
)

// A scribe makes the chained records of one life. The store checks no signature, so they have none.
type scribe struct {
	checkpoint chain.Checkpoint
	last       chain.SignedHeader
}

func (s *scribe) begin(at int64) store.Record {
	s.checkpoint.Epoch++
	s.checkpoint.Time = at
	s.checkpoint.FirstSeq = max(1, s.last.NextSeq())
	s.checkpoint.PrevBatch = s.last.Fingerprint
	opening := s.checkpoint
	hash := opening.Hash()
	s.last = chain.SignedHeader{Header: chain.Header{Checkpoint: hash, FirstSeq: opening.FirstSeq}, Fingerprint: hash}
	return store.Record{Stream: opening.Stream(), Epoch: opening.Epoch, Received: at, Checkpoint: &opening}
}

func (s *scribe) batch(at int64) store.Record {
	share := chain.Share{Data: make([]byte, disperse.Unit/disperse.Needed)}
	share.Header = chain.Header{
		Checkpoint: s.last.Checkpoint, Index: s.last.Index + 1, Prev: s.last.Fingerprint,
		FirstSeq: s.last.NextSeq(), Count: 1, MinTime: at, MaxTime: at, Size: disperse.Unit,
	}
	share.Fingerprint = share.Sum()
	s.last = share.SignedHeader
	return store.Record{Stream: s.checkpoint.Stream(), Epoch: s.checkpoint.Epoch, Received: at, Share: share}
}

// writeMinutes gives server 0 a log for each minute, and has every two merged into a segment.
// Each log has the end of one epoch and the beginning of the next.
func writeMinutes(b *testing.B, cluster *bench, scribes []*scribe, from time.Time, minutes int) {
	options := store.Options{Owner: store.OwnerOf(cluster.Cluster.ID(), 0), LogSize: 1, FanIn: 2, SegmentSize: weekSegmentBytes}
	disk, err := store.Open(filepath.Join(cluster.data(0), "store"), options)
	if err != nil {
		b.Fatal(err)
	}
	defer disk.Close()
	for minute := range minutes {
		at := from.Add(time.Duration(minute) * time.Minute).UnixMicro()
		var records []store.Record
		for _, s := range scribes {
			if minute > 0 {
				records = append(records, s.batch(at))
			}
			records = append(records, s.begin(at), s.batch(at))
		}
		if err := disk.Append(records); err != nil {
			b.Fatal(err)
		}
		for disk.Stats().Backlog > 0 {
			time.Sleep(100 * time.Microsecond)
		}
	}
	for disk.Stats().Segments > minutes/2+1 {
		time.Sleep(10 * time.Millisecond)
	}
}

// BenchmarkAskingAboutAWeek gives what one life costs one server in both rounds of the asking,
// with as many epochs and segments as a week has at full size. Run it with -benchtime 1x, since
// a real asking also finds nothing in the server's caches.
func BenchmarkAskingAboutAWeek(b *testing.B) {
	cluster := newSerialBench(b)
	cluster.tune = func(_ int, c *server.Config) { c.Store.SegmentSize = weekSegmentBytes }
	var scribes []*scribe
	for i := range weekHosts {
		h := cluster.Enroll(fmt.Sprint("web-", i), 1)
		scribes = append(scribes, &scribe{checkpoint: chain.Checkpoint{Enrollment: *h.Enrollment}})
	}
	date := daysAgo(91)
	writeMinutes(b, cluster, scribes, date.Add(-epochsInAWeek*time.Minute), epochsInAWeek+youngEpochs)
	cluster.start(0)

	var price float64
	for b.Loop() {
		for _, s := range scribes {
			epoch, bill, err := cluster.servers[0].LookForCut(s.checkpoint.Stream(), date)
			if epoch != epochsInAWeek || err != nil {
				b.Fatalf("it consents to epoch %d, with the error %v", epoch, err)
			}
			price += float64(bill)
		}
	}
	looks := float64(b.N * weekHosts)
	b.ReportMetric(float64(b.Elapsed().Microseconds())/looks, "µs/life")
	b.ReportMetric(price/1024/looks, "KiB-of-work/life")
}
