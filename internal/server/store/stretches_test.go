package store

import (
	"maps"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// stretches works out a stream's stretches from its records, one epoch at a
// time. It leaves the digests zero.
func (m model) stretches(st chain.Stream) (all []chain.Stretch) {
	for _, o := range m.outlines(st, chain.Everything) {
		next := chain.Stretch{Epochs: chain.Only(o.Epoch), Index: o.Last()}
		if len(o.Spans) == 1 && o.Spans[0].Indexes.First == 0 {
			next.Whole, next.Checkpoint, next.Tip = true, o.Spans[0].Checkpoint, o.Spans[0].Tip
		}
		if next.Whole && len(all) > 0 {
			last := all[len(all)-1]
			named := m[next.Checkpoint].Checkpoint.PrevBatch == last.Tip
			if last.Whole && named && last.Epochs.Last+1 == o.Epoch {
				next.Epochs.First, all = last.Epochs.First, all[:len(all)-1]
			}
		}
		all = append(all, next)
	}
	return all
}

// checkStretches fails unless s gives the stretches of m. Where there are too
// many to give each, it must cover them all and call only the right ones whole.
func (m model) checkStretches(t testing.TB, s *Store, st chain.Stream) {
	t.Helper()
	got, err := s.Stretches(st)
	must(t, err)
	m.expectStretches(t, st, got)
}

// tellsTheTruth asks for the stretches first, when no read has yet come across
// any damage, and fails unless reading then gives just that. It returns what is held.
func tellsTheTruth(t testing.TB, s *Store, known model) model {
	t.Helper()
	claimed := map[chain.Stream][]chain.Stretch{}
	for _, st := range known.streams() {
		var err error
		claimed[st], err = s.Stretches(st)
		must(t, err)
	}
	held := model{}
	for st := range claimed {
		maps.Copy(held, readBack(t, s, known, st, chain.Everything))
	}
	for st, stretches := range claimed {
		held.expectStretches(t, st, stretches)
	}
	return held
}

func (m model) expectStretches(t testing.TB, st chain.Stream, got []chain.Stretch) {
	t.Helper()
	for i := range got {
		got[i].FirstSeq, got[i].NextSeq = 0, 0
		if !got[i].Whole {
			got[i].Tip = chain.Hash{}
		}
	}
	want := m.stretches(st)
	if len(want) <= chain.MaxStretches/2 {
		if !slices.Equal(got, want) {
			t.Fatalf("%v: stretches differ:\n got %v\nwant %v", st, got, want)
		}
		return
	}
	for _, g := range got {
		inside := func(w chain.Stretch) bool { return w.Whole && intersect(w.Epochs, g.Epochs) == g.Epochs }
		if g.Whole && !slices.ContainsFunc(want, inside) {
			t.Fatalf("%v: %v is not whole", st, g)
		}
	}
	for _, o := range m.outlines(st, chain.Everything) {
		if !slices.ContainsFunc(got, func(g chain.Stretch) bool { return g.Epochs.Has(o.Epoch) }) {
			t.Fatalf("%v: epoch %d is left out", st, o.Epoch)
		}
	}
}
