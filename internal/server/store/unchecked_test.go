package store

import (
	"errors"
	"testing"
	"time"
)

func TestTheOrderToVerifyAllOutlivesARestart(t *testing.T) {
	t.Parallel()
	dir, options := t.TempDir(), clockAt(at(today))
	s := open(t, dir, options)
	history(t, s, newHost(0))
	must(t, s.verifySegments())
	for _, isOrdered := range []bool{true, false} {
		must(t, s.Close())
		options.VerifiesAll = isOrdered
		s = open(t, dir, options)
		if stats := s.Stats(); s.Unverified() != stats.FreshBytes+stats.MergedBytes {
			t.Fatalf("only %d bytes are unverified, of %+v", s.Unverified(), stats)
		}
	}
	must(t, s.verifySegments())
	if s.Unverified() > 0 || s.counts.scrubbed.Load() == 0 {
		t.Errorf("%d bytes are unverified, and %d were read", s.Unverified(), s.counts.scrubbed.Load())
	}
}

func TestTheStoreSaysHowLongItsBytesHaveGoneUnread(t *testing.T) {
	t.Parallel()
	dir, options := t.TempDir(), clockAt(at(today))
	s := open(t, dir, options)
	history(t, s, newHost(0))
	written := options.Now()
	restartAfter := func(d time.Duration) {
		must(t, s.Close())
		options.Now = func() time.Time { return written.Add(d) }
		s = open(t, dir, options)
	}
	expect := func(want time.Duration) {
		t.Helper()
		if got := s.UncheckedFor(); got != want {
			t.Errorf("they have for %v, want %v", got, want)
		}
	}
	restartAfter(72 * time.Hour)
	expect(72 * time.Hour)
	must(t, s.scrub(nil, s.unpaced()))
	expect(0)

	restartAfter(96 * time.Hour)
	if err := s.scrub(nil, func(int, time.Duration) error { return ErrClosed }); !errors.Is(err, ErrClosed) {
		t.Fatalf("a pass that was broken off gave %v", err)
	}
	expect(24 * time.Hour)
}
