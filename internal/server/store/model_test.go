package store

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A trial drives a store and a model through the same random history: records
// late, twice and with rivals, and every background step at any moment.
type trial struct {
	*testing.T
	*rand.Rand
	dir   string
	store *Store
	hosts []*host
	model model
	late  []Record
	now   int64

	sortsLogs bool // several together

	wholeEpochs, newestEpochs int // how often each shortcut has given an answer
}

func TestRandomHistoriesMatchAModel(t *testing.T) {
	for seed := range uint64(9) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := &trial{T: t, Rand: rand.New(rand.NewPCG(seed, 1)), dir: t.TempDir(), model: model{},
				now: 1_800_000_000e6, sortsLogs: seed >= 6}
			for n := range 4 {
				r.hosts = append(r.hosts, newHost(n))
			}
			r.open()
			for range 150 {
				r.step()
				r.ask(r.hosts[r.IntN(len(r.hosts))])
			}
			r.model.check(t, r.store)
			if r.wholeEpochs == 0 || r.newestEpochs == 0 {
				t.Errorf("WholeEpoch has answered %d times, and ReadNewest %d", r.wholeEpochs, r.newestEpochs)
			}
			if d := r.store.TakeLosses(); r.store.Losses() > 0 {
				t.Fatal("false alarm:", d)
			}
		})
	}
}

func (r *trial) open() {
	options := Options{manual: true, FanIn: 3}
	if r.sortsLogs {
		options = sorting(3, nil)
	}
	options.Now = func() time.Time { return time.UnixMicro(r.now) }
	r.store = open(r, r.dir, options)
}

func (r *trial) step() {
	r.now += r.Int64N((10 * time.Minute).Microseconds())
	switch n := r.IntN(20); {
	case n < 11:
		r.append()
	case n < 13:
		must(r, r.store.turn())
	case n < 16:
		settle(r, r.store)
	case n < 18:
		must(r, r.store.mergeSegments())
	default:
		if r.store.Losses() > 0 {
			r.Fatal("false alarm:", r.store.TakeLosses())
		}
		must(r, r.store.Close())
		if r.IntN(2) == 0 {
			must(r, os.RemoveAll(filepath.Join(r.dir, catalogueDir)))
		}
		r.open()
	}
}

func (r *trial) append() {
	var records []Record
	for range 1 + r.IntN(20) {
		h := r.hosts[r.IntN(len(r.hosts))]
		var rec Record
		switch n := r.IntN(40); {
		case h.epoch == 0 || n < 6:
			rec = h.begin(uint32(r.IntN(2) * r.IntN(700)))
		case n == 6:
			rival := *h
			rec = rival.share(1)
		case n == 7:
			rec = h.share(1 + r.IntN(1500))
		default:
			rec = h.share(1 + r.IntN(16))
		}
		fate := r.IntN(20)
		if fate < 3 {
			r.late = append(r.late, rec)
		}
		if fate > 1 {
			records = append(records, rec)
		}
	}
	for len(r.late) > 0 && r.IntN(2) == 0 {
		i := r.IntN(len(r.late))
		records = append(records, r.late[i])
		r.late = slices.Delete(r.late, i, i+1)
	}
	must(r, r.store.Append(records))
	r.model.add(records...)
}

func (r *trial) ask(h *host) {
	a, b := r.Uint32N(h.epoch+2), r.Uint32N(h.epoch+2)
	r.model.checkRange(r, r.store, h.stream, chain.Range{First: min(a, b), Last: max(a, b)})

	r.model.checkStretches(r, r.store, h.stream)
	r.checkShortcuts(h)

	w := chain.Whole
	if r.IntN(2) == 0 {
		w.From = r.Uint64N(h.last.NextSeq() + 5)
		w.To = w.From + r.Uint64N(300)
	}
	if r.IntN(2) == 0 {
		w.Since = h.now - r.Int64N(200_000)
		w.Until = w.Since + r.Int64N(100_000)
	}
	want, before := chain.Life{Life: h.stream.Life}, uint32(0)
	for _, o := range r.model.outlines(h.stream, chain.Everything) {
		if want.Epochs.Last = o.Epoch; want.Epochs.First == 0 {
			want.Epochs.First = o.Epoch
		}
		if o.Epoch < a {
			before = o.Epoch
		}
		for _, span := range o.Spans {
			note(&want, chain.Only(o.Epoch), w.Reached(&span), w.Touches(&span))
		}
	}
	if got, err := r.store.Locate(h.stream, w, freeOfCharge); err != nil || !reflect.DeepEqual(got, want) {
		r.Fatalf("Locate(%v) = %v, %v; want %v", w, got, err, want)
	}
	if got, err := r.store.Before(h.stream, a); err != nil || got != before {
		r.Fatalf("Before(%d) = %d, %v; want %d", a, got, err, before)
	}
}

// checkShortcuts demands that WholeEpoch and ReadNewest say what the long way does, if they say anything.
func (r *trial) checkShortcuts(h *host) {
	outlines := r.model.outlines(h.stream, chain.Everything)
	for _, o := range outlines {
		span, isKnown, err := r.store.WholeEpoch(h.stream, o.Epoch)
		must(r, err)
		if !isKnown {
			continue
		}
		r.wholeEpochs++
		if !slices.Equal(o.Spans, []chain.Span{span}) {
			r.Fatalf("WholeEpoch(%d) = %+v, want %+v", o.Epoch, span, o.Spans)
		}
	}

	newest, err := r.store.ReadNewest(h.stream)
	must(r, err)
	if newest == nil {
		return
	}
	r.newestEpochs++
	want := outlines[len(outlines)-1]
	size, err := r.store.Size(h.stream, want.Epoch)
	must(r, err)
	if !reflect.DeepEqual(newest.Outline, want) || newest.Size != size || newest.Checkpoint.Hash() != want.Spans[0].Checkpoint {
		r.Fatalf("ReadNewest = %+v, want %+v of %d bytes", newest, want, size)
	}
}
