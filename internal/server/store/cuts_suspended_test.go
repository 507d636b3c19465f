package store

import (
	"errors"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func isAlwaysHeld(*trust.Cut) bool { return true }
func isNeverHeld(*trust.Cut) bool  { return false }

// wantListedFrom fails unless s vouches for one whole stretch of a stream, which begins at an epoch.
func wantListedFrom(t *testing.T, s *Store, st chain.Stream, first uint32) {
	t.Helper()
	must(t, errors.Join(s.verifyBelowSuspendedCuts(), s.verifySegments(), s.readUnread()))
	stretches, err := s.Stretches(st)
	must(t, err)
	if len(stretches) != 1 || !stretches[0].Whole || stretches[0].Epochs.First != first || s.Unverified() > 0 {
		t.Fatalf("want all from epoch %d on, and it lists %+v with %d bytes unverified", first, stretches, s.Unverified())
	}
}

func TestASuspendedCutLetsWhatItTookBeStoredAgain(t *testing.T) {
	t.Parallel()
	for name, erase := range map[string]func(*Store) error{
		"rewritten": (*Store).expire,
		"punched":   func(s *Store) error { return s.punchExpired(s.view.Load().segments[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			dir, h := t.TempDir(), newHost(0).sealsAgo(100*day)
			s := open(t, dir, clockAt(at(today)))
			old, young := aged(100*day, h.epochs(3, 50)), aged(100*day, h.epochs(2, 50))
			m := model{}
			m.add(old...)
			m.add(young...)
			must(t, errors.Join(s.Append(old), s.Append(young)))
			settle(t, s)
			must(t, errors.Join(s.AddCuts(cutOf(h, 4, 90*day)), erase(s)))

			must(t, s.SuspendCuts(isAlwaysHeld))
			if s.Unverified() == 0 || s.Losses() == 0 || !s.Keepable(h.stream).Has(1) || s.Cut(h.stream).FirstKept() != 4 {
				t.Fatal(s.Unverified(), s.Losses(), s.Keepable(h.stream), s.Cut(h.stream))
			}
			wantListedFrom(t, s, h.stream, 4)

			must(t, s.Append(old))
			settle(t, s)
			must(t, s.Close())
			s = open(t, dir, clockAt(at(today)))
			must(t, errors.Join(s.expire(), s.mergeSegments(), s.ResumeCuts(isAlwaysHeld)))
			wantListedFrom(t, s, h.stream, 1)
			if got := len(readBack(t, s, m, h.stream, chain.Everything)); got != len(old)+len(young) {
				t.Fatalf("it has %d records", got)
			}

			before := segmentBytes(t, dir)
			must(t, errors.Join(s.ResumeCuts(isNeverHeld), s.expire()))
			wantCut(t, s, m, h.stream, 4)
			if after := segmentBytes(t, dir); after > before/2 {
				t.Errorf("%d of %d bytes are left after the release", after, before)
			}
		})
	}
}

// The merge has left the old epochs out before the cut is suspended, and replaces their segment afterwards.
func TestACutThatIsSuspendedDuringAMergeLeavesNoClaimOnWhatThatDrops(t *testing.T) {
	t.Parallel()
	for step := 1; ; step++ {
		h := newHost(0).sealsAgo(100 * day)
		s := open(t, t.TempDir(), clockAt(at(today)))
		must(t, s.Append(aged(100*day, h.epochs(5, 50))))
		settle(t, s)
		must(t, s.AddCuts(cutOf(h, 4, 90*day)))

		steps := 0
		must(t, s.merge(s.view.Load().segments, func(int, time.Duration) error {
			steps++
			if steps != step {
				return nil
			}
			return errors.Join(s.SuspendCuts(isAlwaysHeld), s.readUnread())
		}))
		wantListedFrom(t, s, h.stream, outlines(t, s, h.stream, chain.Everything)[0].Epoch)
		if steps < step {
			return
		}
	}
}
