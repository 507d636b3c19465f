package gather

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A disk is what an honest server holds of a host, by life: what the host wrote, and
// what a thief has planted.
type disk map[uint32][]*kept

type kept struct {
	sealed
	more     []*chain.Batch       // after the first
	unsigned []chain.SignedHeader // with good tickets, and shares of zeros
	chokes   bool                 // the server takes for ever to read it

	encoding sync.Once
	encoded  [disperse.Servers][]run
}

// write seals n epochs of a life, each with one entry.
func (d disk) write(w *fixture.World, life uint32, n int) *stream {
	s := newLifeIn(w, life, n)
	d.take(s)
	return s
}

func (d disk) take(s *stream) disk {
	for _, e := range s.epochs {
		d[s.Stream().Life] = append(d[s.Stream().Life], &kept{sealed: e})
	}
	return d
}

// plant adds an unsigned batch at each index up to last, for each of some versions.
func (k *kept) plant(versions, last int, size uint32) {
	for version := range versions {
		for index := 1; index <= last; index++ {
			h := chain.SignedHeader{Header: chain.Header{Checkpoint: k.Hash(), Index: uint32(index), FirstSeq: k.FirstSeq,
				MinTime: k.Time, MaxTime: k.Time, Size: size, Root: chain.Hash{byte(version)}}}
			h.Fingerprint = h.Sum()
			h.Signature = trust.Signature(bytes.Repeat([]byte{0xff}, len(h.Signature))) // out of range, so it fails quickly
			k.unsigned = append(k.unsigned, h)
		}
	}
}

var zeros = make([]byte, chain.MaxBatch/disperse.Needed)

// A run is one share, ready to be sent.
type run struct {
	index uint32
	frame wire.Frame
}

func (k *kept) runOf(share chain.Share) run {
	m := &wire.HeldRun{Epoch: k.Epoch, Run: chain.AppendRun(nil, []chain.Share{share})}
	return run{share.Index, wire.Frame{Kind: m.Kind(), Body: m.Append(nil)}}
}

// runs returns a server's shares by index. They are encoded once, since an epoch that is
// read in slices is asked for again and again.
func (k *kept) runs(server int) []run {
	k.encoding.Do(func() {
		var unsigned []run
		for _, h := range k.unsigned {
			unsigned = append(unsigned, k.runOf(chain.Share{SignedHeader: h, Data: zeros[:h.Size/disperse.Needed]}))
		}
		byIndex := func(a, b run) int { return int(a.index) - int(b.index) }
		slices.SortFunc(unsigned, byIndex)
		for holder := range k.encoded {
			runs := slices.Clone(unsigned)
			for _, b := range append([]*chain.Batch{k.batch}, k.more...) {
				after, _ := slices.BinarySearchFunc(runs, run{index: b.Index + 1}, byIndex)
				runs = slices.Insert(runs, after, k.runOf(fixture.ShareOf(b, holder)))
			}
			k.encoded[holder] = runs
		}
	})
	return k.encoded[server]
}

func (k *kept) outline() chain.Outline {
	o := chain.Outline{Epoch: k.Epoch}
	o.Add(k.Span())
	for _, b := range append([]*chain.Batch{k.batch}, k.more...) {
		o.Add(b.Span())
	}
	for i := range k.unsigned {
		o.Spans = append(o.Spans, k.unsigned[i].Span())
	}
	return o
}

// serve is the conduct of an honest server with this disk.
func (d disk) serve(c *call) error {
	switch q := c.question.(type) {
	case *wire.AskStatement:
		var lives []chain.Life
		for _, number := range slices.Sorted(maps.Keys(d)) {
			lives = append(lives, d.locate(number, q.Window))
		}
		return c.send(c.statement(lives...))
	case *wire.AskOutlines:
		for _, k := range d[q.Stream.Life] {
			if !q.Epochs.Has(k.Epoch) {
				continue
			}
			if err := c.send(&wire.Listed{Stream: q.Stream, Outline: k.outline()}); err != nil {
				return err
			}
		}
	case *wire.Fetch:
		for _, k := range d[q.Stream.Life] {
			if !q.Epochs.Has(k.Epoch) {
				continue
			}
			if err := k.send(c, q); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d disk) locate(number uint32, window chain.Window) chain.Life {
	epochs := d[number]
	life := chain.Life{Life: number, Epochs: chain.Range{First: epochs[0].Epoch, Last: epochs[len(epochs)-1].Epoch}}
	for _, k := range epochs {
		span := k.batch.Span()
		if life.Start == 0 && window.Reached(&span) {
			life.Start = k.Epoch
		}
		if window.Touches(&span) {
			life.Touched = []chain.Range{{First: life.Start, Last: k.Epoch}}
		}
	}
	return life
}

func (k *kept) send(c *call, q *wire.Fetch) error {
	if k.chokes {
		return sleep(c, time.Hour)
	}
	err := c.send(&wire.HeldCheckpoint{Checkpoint: k.Append(nil), KeyShare: &k.keyShares[c.server]})
	if err != nil || q.Want&wire.Headers == 0 {
		return err
	}
	for _, r := range k.runs(c.server) {
		if !q.Indexes.Has(r.index) {
			continue
		}
		if err := context.Cause(c); err != nil {
			return err
		}
		if err := c.each(r.frame); err != nil {
			return err
		}
	}
	return nil
}

// Whatever a thief has planted in one epoch, the entries before it, in it, after it and
// in the next life come back: from ten honest servers, and from the only four holders.
func TestNoEpochCostsAnotherItsEntries(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		plant func(*kept)
		lost  int // of the epoch's own entries
	}{
		"all the bytes that a server can hold":   {plant: func(k *kept) { k.plant(2, 39, chain.MaxBatch) }},
		"seven rivals at every index":            {plant: func(k *kept) { k.plant(disperse.Quorum, chain.MaxEpochBatches, disperse.Unit) }},
		"the most rivals of the largest size":    {plant: func(k *kept) { k.plant(chain.MaxCandidates-1, 1, chain.MaxBatch) }},
		"more than a server should ever hold":    {plant: func(k *kept) { k.plant(1, 100, chain.MaxBatch) }},
		"something that takes for ever to serve": {plant: func(k *kept) { k.chokes = true }, lost: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, d := fixture.New(), disk{}
			s := d.write(w, 1, 5)
			d.write(w, 2, 3)
			c.plant(d[1][2])
			liar := on(wire.KindAskStatement, d.serve, empty)
			for _, servers := range [][]group{{{10, d.serve}}, {{3, liar}, {4, d.serve}, {3, empty}}} {
				r := s.rebuild(t, servers...)
				if r.entries != 8-c.lost || c.lost == 0 && r.heard < disperse.Quorum {
					t.Errorf("%d of 8 entries, on the word of %d servers, after %v", r.entries, r.heard, r.took)
				}
			}
		})
	}
}

// Each holder has its junk at other indexes, so each of them ends some slices, and liars
// end as many as they may. The true batches lie among all that.
func TestLiarsCannotSliceHonestServersAway(t *testing.T) {
	t.Parallel()
	w := fixture.New()
	s := newLifeIn(w, 1, 0)
	s.seal(chain.More, []byte("entry"))
	var more []*chain.Batch
	for range 300 {
		more = append(more, s.Batch(chain.More, []byte("entry")))
	}
	holding := func(versions, first, last int, size uint32) disk {
		k := &kept{sealed: s.epochs[0], more: more}
		k.plant(versions, last, size)
		k.unsigned = slices.DeleteFunc(k.unsigned, func(h chain.SignedHeader) bool { return int(h.Index) < first })
		return disk{1: {k}}
	}
	servers := []group{{3, holding(chain.MaxCandidates, 1, 301, chain.MaxBatch/2).serve}, {3, empty}}
	for i := range disperse.Needed {
		servers = append(servers, group{1, holding(1, 90*i+1, 90*i+30, chain.MaxBatch/2).serve})
	}
	if r := s.rebuild(t, servers...); r.entries != 301 || r.heard < disperse.Quorum {
		t.Errorf("%d of 301 entries, on the word of %d servers", r.entries, r.heard)
	}
}

// An honest server may hold lives that were never saved, and liars choose how long the
// search for each takes. It is one of the only four holders of the life after them.
func TestLivesThatWereNeverSavedCostNoLaterOne(t *testing.T) {
	t.Parallel()
	w, saved, withUnsaved := fixture.New(), disk{}, disk{}
	for life := range uint32(12) {
		withUnsaved.write(w, life+1, 1)
	}
	s := saved.write(w, 13, 3)
	withUnsaved.take(s)
	liar := on(wire.KindAskStatement, withUnsaved.serve, on(wire.KindAskOutlines, after(justInTime, empty), withUnsaved.withoutShares))
	slowToList := on(wire.KindAskOutlines, after(patience-time.Millisecond, withUnsaved.serve), withUnsaved.serve)
	r := s.rebuild(t, group{1, slowToList}, group{3, saved.serve}, group{3, liar}, group{3, empty})
	if r.entries < 3 || r.heard < disperse.Quorum {
		t.Errorf("%d of 3 entries, on the word of %d servers, after %v", r.entries, r.heard, r.took)
	}
}

// withoutShares shows checkpoints, and nothing that opens them.
func (d disk) withoutShares(c *call) error {
	if q, ok := c.question.(*wire.Fetch); ok && q.Want&wire.Data != 0 {
		return nil
	}
	return d.serve(c)
}

// With a fourth server down, the liars are needed to make seven. They answer at once, with
// headers whose signatures have to be checked. That must not go on for the whole stream.
func TestQuickJunkIsNotAskedForInEveryEpoch(t *testing.T) {
	t.Parallel()
	s := long()
	whole, forged := disk{}.take(s), disk{}.take(s)
	for _, k := range forged[1] {
		k.plant(1, 2, disperse.Unit)
	}
	var askedToTheEnd atomic.Bool
	liar := func(c *call) error {
		if q, ok := c.question.(*wire.Fetch); ok && q.Want&wire.Headers != 0 && int(q.Epochs.Last) == len(s.epochs) {
			askedToTheEnd.Store(true)
		}
		return forged.serve(c)
	}
	slow := on(wire.KindFetch, after(justInTime, whole.serve), whole.serve)
	r := s.rebuild(t, group{3, liar}, group{1, down}, group{6, slow})
	if r.entries != len(s.epochs) || askedToTheEnd.Load() {
		t.Errorf("%d of %d entries; the liars were asked to the end: %v", r.entries, len(s.epochs), askedToTheEnd.Load())
	}
}

// With a fourth server down, liars say that a window begins with the life.
func TestLiarsCannotHaveAWholeLifeReadForAWindow(t *testing.T) {
	t.Parallel()
	s := long()
	d := disk{}.take(s)
	window := chain.Whole
	window.From = uint64(len(s.epochs))
	r := s.rebuildWindow(t, window, group{3, honest}, group{1, down}, group{6, d.serve})
	if r.entries < 1 || r.entries > 3 {
		t.Errorf("%d epochs of %d were read for a window of the last", r.entries, len(s.epochs))
	}
}

// A server that has run out of time, even with its first shares, is asked again as soon as it is back.
func TestAServerThatComesBackIsUsedAgain(t *testing.T) {
	t.Parallel()
	w, d := fixture.New(), disk{}
	s := d.write(w, 1, 1)
	d.write(w, 2, 1)
	d.write(w, 3, 3)
	var wakes atomic.Pointer[time.Time]
	paused := func(c *call) error {
		if c.question.Kind() == wire.KindFetch {
			wakes.CompareAndSwap(nil, new(time.Now().Add(patience*3/2)))
		}
		if at := wakes.Load(); at != nil {
			return after(time.Until(*at), d.serve)(c)
		}
		return d.serve(c)
	}
	r := s.rebuild(t, group{1, paused}, group{3, d.serve}, group{6, empty})
	if r.entries != 5 {
		t.Errorf("%d of 5 entries after %v", r.entries, r.took)
	}
}
