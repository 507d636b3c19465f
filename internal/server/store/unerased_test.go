package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func TestNothingErasesWhatAnOrderMayOnlyHide(t *testing.T) {
	t.Parallel()
	dir, h := t.TempDir(), newHost(0).sealsAgo(100*day)
	options := clockAt(at(today))
	s := open(t, dir, options)
	inSegment, inLog := aged(100*day, h.epochs(2, 50)), aged(100*day, h.epochs(4, 50))
	m := model{}
	m.add(inSegment...)
	m.add(inLog...)
	must(t, s.Append(inSegment))
	settle(t, s)
	must(t, errors.Join(s.Append(inLog), s.AddCutsWithoutErasing(cutOf(h, 4, 90*day)), s.Close()))

	options.Policy, options.UnerasedPurges = purging(h.stream, 5), map[chain.Stream]bool{h.stream: true}
	s = open(t, dir, options)
	eraseAll := func() {
		settle(t, s)
		must(t, errors.Join(s.freePurged(), s.punchExpired(s.view.Load().segments[0]), s.expire()))
		must(t, s.merge(s.view.Load().segments, s.behindCommits()))
	}
	eraseAll()
	if shown := outlines(t, s, h.stream, s.Shown(h.stream, chain.Everything)); len(shown) != 1 || shown[0].Epoch != 4 {
		t.Fatalf("it shows %d epochs", len(shown))
	}
	wantListedFrom(t, s, h.stream, 1)

	must(t, s.SuspendCuts(isAlwaysHeld))
	s.SetPolicy(nil)
	must(t, s.verifySuspended())
	wantListedFrom(t, s, h.stream, 1)
	if got := len(readBack(t, s, m, h.stream, chain.Everything)); got != len(inSegment)+len(inLog) {
		t.Fatalf("it has %d records", got)
	}

	before := segmentBytes(t, dir)
	must(t, s.ResumeCuts(isNeverHeld))
	s.SetPolicy(options.Policy)
	s.SetUnerasedPurges(nil)
	s.AllowErasing(s.UnerasedCuts())
	eraseAll()
	if after := segmentBytes(t, dir); after > before/3 {
		t.Errorf("%d of %d bytes are left", after, before)
	}
}

// A start knows of no purge that it may erase.
func TestAStartTellsAPurgeThatWasCarriedOutFromOneThatOnlyHides(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ wasCarriedOut, isFileLost bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		r := newFilledRack(t)
		r.options.Policy, r.options.UnerasedPurges = purging(r.host.stream, 10), map[chain.Stream]bool{r.host.stream: true}
		r.restart()
		wantLast := uint32(12)
		if c.wasCarriedOut {
			r.store.SetUnerasedPurges(nil)
			wantLast = 9
		}
		r.tend()
		must(t, r.store.Close())
		if c.isFileLost {
			must(t, os.Remove(filepath.Join(r.dir, erasedFile)))
		}
		r.store = open(t, r.dir, r.options)
		last, shown := r.store.Last(r.host.stream), r.store.Shown(r.host.stream, chain.Everything)
		if last != wantLast || shown.Last != 9 || r.store.Losses() > 0 || r.store.Unverified() > 0 {
			t.Errorf("%+v: it has %d epochs, shows %v, and has had %d losses", c, last, shown, r.store.Losses())
		}
	}
}

func TestAnAccountThatLeftOutWhatACutHidesIsReadAgain(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	must(t, r.store.AddCutsWithoutErasing(cutOf(r.host, 6, 0)))
	st := r.store.streams.find(r.host.stream)
	asBefore := cloneOf(st.account.holdings)
	asBefore.Expire(6)
	r.store.account.set(st, asBefore)
	r.restart()
	wantListedFrom(t, r.store, r.host.stream, 1)
}

func TestACutThatCameAfterTheLeaveToEraseGoesOnWaiting(t *testing.T) {
	t.Parallel()
	dir, h := t.TempDir(), newHost(0).sealsAgo(100*day)
	s := open(t, dir, clockAt(at(today)))
	must(t, s.Append(aged(100*day, h.epochs(6, 50))))
	settle(t, s)
	must(t, s.AddCutsWithoutErasing(cutOf(h, 3, 90*day)))
	first := s.UnerasedCuts()
	must(t, s.AddCutsWithoutErasing(cutOf(h, 5, 90*day)))
	s.AllowErasing(first)
	must(t, errors.Join(s.punchExpired(s.view.Load().segments[0]), s.Close()))

	s = open(t, dir, clockAt(at(today)))
	must(t, s.SuspendCuts(isAlwaysHeld))
	wantListedFrom(t, s, h.stream, 3)
}

// A backup from before the first purge is put back without its catalogue.
func TestALostCatalogueDoesNotHaveAFirstPurgePassForCarriedOut(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	must(t, errors.Join(r.store.freePurged(), r.store.Close(), os.RemoveAll(filepath.Join(r.dir, "catalogue"))))
	r.options.Policy, r.options.UnerasedPurges = purging(r.host.stream, 10), map[chain.Stream]bool{r.host.stream: true}
	r.store = open(t, r.dir, r.options)
	r.tend()
	if last := r.store.Last(r.host.stream); last != 12 {
		t.Errorf("it has %d epochs", last)
	}
}
