package store

import (
	"encoding/binary"
	"flag"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

var benchDays = flag.Int("days", 2, "days of segments in BenchmarkStatement")

const microsInMinute = 60_000_000

// BenchmarkStatement has as many segments and rows for each stream as a server of the whole fleet has.
func BenchmarkStatement(b *testing.B) {
	var names []chain.Stream
	for n := range 8 {
		names = append(names, newHost(n).stream)
	}
	minutes := int64(*benchDays) * 24 * 60
	dir := b.TempDir()
	writeFleetsSegments(b, dir, names, uint32(minutes))
	s := open(b, dir, Options{manual: true})
	restCatalogue(b, s)

	hourFrom := func(minute int64) chain.Window {
		w := chain.Whole
		w.Since, w.Until = minute*microsInMinute+1e6, (minute+60)*microsInMinute+1e6
		return w
	}
	numbers := chain.Whole
	numbers.From, numbers.To = uint64(minutes)*1000+7, uint64(minutes)*2000+7
	for name, w := range map[string]chain.Window{"last hour": hourFrom(minutes - 60), "old hour": hourFrom(minutes / 3), "numbers": numbers, "all": chain.Whole} {
		b.Run(name, func(b *testing.B) {
			var effort Effort
			before := cpuTime()
			for i := 0; b.Loop(); i++ {
				effort = effortOf(b, s, names[i%len(names)], w)
			}
			b.ReportMetric(float64((cpuTime()-before).Microseconds())/float64(b.N), "cpu-us/op")
			b.Logf("%+v", effort)
		})
	}
}

// writeFleetsSegments gives each merged segment an epoch and a half of each stream. The indexes are real, and the blocks have one byte.
func writeFleetsSegments(t testing.TB, dir string, names []chain.Stream, epochs uint32) {
	s := open(t, dir, Options{manual: true})
	number := s.view.Load().logs[0].last
	for first := uint32(1); first <= epochs; {
		number++
		last := first + uint32(number%2)
		f := s.newFile(number, number, 2)
		out, err := s.fs.Open(s.path(f), durable.Create)
		must(t, err)
		w := segment.NewWriter(f.id, unsynced{out}, 64<<10, s.unpaced())
		for _, name := range names {
			w.BeginChapter(name, int64(last+1)*microsInMinute)
			for epoch := first; epoch <= last; epoch++ {
				if epoch%epochsInChapter == 0 {
					must(t, w.EndChapter())
					w.BeginChapter(name, int64(last+1)*microsInMinute)
				}
				must(t, writeEpochOfFiveRuns(w, epoch))
			}
			must(t, w.EndChapter())
		}
		must(t, w.Finish(0, 0))
		must(t, out.Close())
		first = last + 1
	}
	must(t, s.Close())
}

func writeEpochOfFiveRuns(w *segment.Writer, epoch uint32) error {
	const runs = 5
	hash := func(piece uint32) (h chain.Hash) {
		binary.BigEndian.PutUint32(h[:], epoch*(runs+1)+piece)
		return h
	}
	at, seq := int64(epoch)*microsInMinute, uint64(epoch)*3000
	span := chain.Span{Checkpoint: hash(1), Prev: hash(0), Tip: hash(1), FirstSeq: seq, NextSeq: seq, MinTime: at, MaxTime: at}
	w.Add(&segment.Piece{Epoch: epoch, Received: at, Span: span, Enrollment: new(trust.Digest)}, []byte{1}, nil)
	for run := range uint32(runs) {
		span.Indexes = chain.Range{First: span.Indexes.Last + 1, Last: span.Indexes.Last + 120}
		span.Prev, span.Tip = span.Tip, hash(2+run)
		span.FirstSeq, span.NextSeq = span.NextSeq, span.NextSeq+3000/runs
		span.MinTime, span.MaxTime = span.MaxTime, span.MaxTime+microsInMinute/runs
		w.Add(&segment.Piece{Epoch: epoch, Received: span.MaxTime, Span: span}, []byte{1}, nil)
	}
	return w.EndEpoch()
}
