package beat

import (
	"testing"
	"testing/synctest"
	"time"
)

// paceOf returns one that has taken so many records in each beat, and the uptime of its last group.
func paceOf(records int) (p Pace, now time.Duration) {
	p = NewPace()
	for range 100 {
		now += Long
		p.NoteTaken(now, records)
	}
	return p, now
}

func TestAWaveIsTakenAtOnceAndWhatIsLeftOverSoonAfterABeat(t *testing.T) {
	t.Parallel()
	p, last := paceOf(3000)
	since, now := last+2*time.Millisecond, last+7*time.Millisecond
	for _, c := range []struct {
		name string
		next Gathered
		want time.Duration
	}{
		{"a wave", Gathered{Records: 2800, Since: since, IsLull: true}, 0},
		{"one that is still coming in", Gathered{Records: 2800, Since: since}, Long * 3 / 4},
		{"a small part of one", Gathered{Records: 1000, Since: since, IsLull: true}, Long * 3 / 4},
		{"a small round", Gathered{Records: 1000, Since: since, IsWhole: true}, 0},
		{"one record that has waited", Gathered{Records: 1, Since: now - Long*5/4}, 0},
	} {
		if wait := p.Wait(now, c.next, Long); wait != c.want {
			t.Errorf("%s waits for %v, want %v", c.name, wait, c.want)
		}
	}
}

func TestWithoutAFleetALullHurriesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, last := paceOf(100)
		time.Sleep(time.Millisecond)
		wait := p.Wait(last+time.Millisecond, Gathered{Records: 100, Since: last, IsWhole: true}, Long)
		if wait != Long-time.Millisecond {
			t.Errorf("a second group in one beat waits for %v", wait)
		}
	})
}

func TestAfterASilenceTheFirstRecordIsDueAtOnce(t *testing.T) {
	t.Parallel()
	p, last := paceOf(3000)
	now := last + time.Second
	if wait := p.Wait(now, Gathered{Records: 1, Since: now}, Long); wait != 0 {
		t.Errorf("it waits for %v", wait)
	}
}
