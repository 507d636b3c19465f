package store

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func freeOfCharge(Effort) error { return nil }

func effortOf(t testing.TB, s *Store, name chain.Stream, w chain.Window) (sum Effort) {
	_, err := s.Locate(name, w, func(e Effort) error {
		sum = Effort{Keys: sum.Keys + e.Keys, Chapters: sum.Chapters + e.Chapters, Rows: sum.Rows + e.Rows, Indexes: sum.Indexes + e.Indexes, Pieces: sum.Pieces + e.Pieces}
		return nil
	})
	must(t, err)
	return sum
}

func TestAStatementChargesForWhatItReads(t *testing.T) {
	t.Parallel()
	s, h := open(t, t.TempDir(), Options{manual: true}), newHost(0)
	for range 8 {
		must(t, s.Append(h.epochs(100, 1)))
		settle(t, s)
	}
	lately := chain.Whole
	lately.Since = h.now - 5000
	if effort := effortOf(t, s, h.stream, lately); effort.Rows < 8 || effort.Indexes == 0 || effort.Pieces < 60 {
		t.Errorf("it charges %+v", effort)
	}
	if _, err := s.Locate(h.stream, lately, func(Effort) error { return os.ErrClosed }); err != os.ErrClosed {
		t.Errorf("for an asker who does not pay, it ends with %v", err)
	}
}

func TestAStatementReadsOnlyAtTheEdges(t *testing.T) {
	t.Parallel()
	s, h := open(t, t.TempDir(), Options{manual: true}), newHost(0)
	writeChapters(t, s, h, 4)
	byTime, byNumber := chain.Whole, chain.Whole
	byTime.Since, byNumber.From = h.now-20_000, h.last.FirstSeq-20
	writeChapters(t, s, h, 4)
	for _, w := range []chain.Window{chain.Whole, byTime, byNumber} {
		if effort := effortOf(t, s, h.stream, w); effort.Chapters > 3 || effort.Indexes > 1 {
			t.Errorf("the window %v takes %+v", w, effort)
		}
	}
}

func TestALostDiskMakesAStatementNeitherWrongNorSlow(t *testing.T) {
	t.Parallel()
	r := newRack(t)
	for range 12 {
		r.append(r.host.epochs(epochsInChapter/2, 1))
	}
	lately := chain.Whole
	lately.Since = r.host.now - 20_000
	l := &longLife{T: t, Rand: rand.New(rand.NewPCG(1, 2)), store: r.store, host: r.host}
	for _, d := range r.store.disks.all[1:] {
		r.mounts.Set(d.Path(), faultfs.Unmounted)
		must(t, r.store.lookAtDisk(d))
		l.compare()
		if effort := effortOf(t, r.store, r.host.stream, lately); !r.store.LacksObjects() || effort.Chapters > 4 || effort.Indexes > 1 {
			t.Errorf("without %s it takes %+v", d.Path(), effort)
		}
	}
}

func TestAWindowBetweenTwoFilesTouchesTheSpanThatGoesAcross(t *testing.T) {
	t.Parallel()
	s, h := open(t, t.TempDir(), Options{manual: true}), newHost(0)
	must(t, s.Append(h.epochs(3, 1)))
	settle(t, s)
	pause := chain.Whole
	pause.Since, pause.Until = h.now+100, h.now+200
	must(t, s.Append([]Record{h.share(1)}))
	if life, err := s.Locate(h.stream, pause, freeOfCharge); err != nil || !reflect.DeepEqual(life.Touched, []chain.Range{chain.Only(3)}) {
		t.Errorf("it finds %+v (%v)", life, err)
	}
}

// The outlines are made from the indexes alone, so they know nothing of keys, summaries or stretches.
func TestStatementsAgreeWithTheOutlinesOfRandomStores(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := &longLife{T: t, Rand: rand.New(rand.NewPCG(seed, 2)), dir: t.TempDir(), host: newHost(0), options: Options{manual: true}}
			l.store = open(t, l.dir, l.options)
			for step := range 40 {
				l.write()
				if step > 10 {
					l.disturb()
				}
				l.compare()
			}
		})
	}
}

// A longLife has many chapters, most of them whole and in merged segments.
type longLife struct {
	*testing.T
	*rand.Rand
	dir     string
	options Options
	store   *Store
	host    *host
	late    []Record
}

func (l *longLife) write() {
	h := l.host
	records := h.epochs(1+l.IntN(150), 1)
	switch l.IntN(16) {
	case 0: // a hole, which may be filled later
		l.late = append(l.late, h.epochs(1+l.IntN(300), 1)...)
	case 1: // an epoch that goes on in a later file, after a pause
		h.now += 50_000
		l.late = append(l.late, h.share(1))
	case 2:
		rival := *h
		rival.now -= l.Int64N(1_000_000)
		records = append(records, rival.share(1), h.share(1))
	case 3: // the host's clock is set
		h.now += l.Int64N(4_000_000) - 2_000_000
	case 4, 5:
		records, l.late = append(records, l.late...), nil
	}
	must(l, l.store.Append(records))
	if l.IntN(5) > 0 {
		settle(l, l.store)
	}
	if l.IntN(3) > 0 {
		mergeFresh(l.T, l.store)
	}
}

func (l *longLife) disturb() {
	s, h := l.store, l.host
	segments := s.view.Load().segments
	victim := segments[l.IntN(len(segments))]
	switch l.IntN(16) {
	case 0:
		must(l, s.AddCuts([]trust.Cut{{Host: h.stream.Host, Life: h.stream.Life, Epoch: 1 + l.Uint32N(h.epoch/2), FirstSeq: 1, Date: time.UnixMicro(h.now)}}))
	case 1:
		must(l, s.expire())
	case 2:
		must(l, os.Remove(s.path(victim)))
		look(l, s)
	case 3:
		flip(l.T, s.path(victim), l.IntN)
		must(l, s.scrub(nil, s.unpaced()))
	case 4:
		l.options.Policy = purging(h.stream, h.epoch-l.Uint32N(h.epoch/4))
		l.restart()
	case 5:
		l.options.Policy = nil
		l.restart()
	}
}

func (l *longLife) restart() {
	must(l, l.store.Close())
	if l.IntN(2) == 0 {
		must(l, os.RemoveAll(filepath.Join(l.dir, catalogueDir)))
	}
	l.store = open(l, l.dir, l.options)
}

func (l *longLife) compare() {
	name := l.host.stream
	var all []chain.Outline
	must(l, l.store.walkPieces(name, chain.Everything, func(pieces []piece, _ *chain.Range) error {
		for epoch := range byEpoch(pieces) {
			all = append(all, outline(epoch))
		}
		return nil
	}))
	for range min(20, len(all)) {
		w := l.window(all)
		want := chain.Life{Life: name.Life, Cut: l.store.Cut(name), Epochs: chain.Range{First: all[0].Epoch, Last: all[len(all)-1].Epoch}}
		for _, o := range all {
			for _, span := range o.Spans {
				note(&want, chain.Only(o.Epoch), w.Reached(&span), w.Touches(&span))
			}
		}
		want.Touched = joinClosest(want.Touched, chain.MaxRanges)
		if got, err := l.store.Locate(name, w, freeOfCharge); err != nil || !reflect.DeepEqual(got, want) {
			l.Fatalf("Locate(%v) = %v, %v; want %v", w, got, err, want)
		}
	}
}

// window leaves each edge open, or puts it on or beside that of a span. It may be empty.
func (l *longLife) window(all []chain.Outline) chain.Window {
	span := func() chain.Span {
		spans := all[l.IntN(len(all))].Spans
		return spans[l.IntN(len(spans))]
	}
	w := chain.Whole
	if l.IntN(3) == 0 {
		w.From = span().NextSeq - l.Uint64N(2)
	}
	if l.IntN(3) == 0 {
		w.To = span().FirstSeq - l.Uint64N(2)
	}
	if l.IntN(2) == 0 {
		w.Since = span().MaxTime + l.Int64N(2)
	}
	switch l.IntN(4) {
	case 0:
		w.Until = span().MinTime - l.Int64N(2)
	case 1:
		w.Until = w.Since + l.Int64N(10_000)
	}
	return w
}
