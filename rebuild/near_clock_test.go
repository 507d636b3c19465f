package rebuild

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
)

// Promise 26. The fourth epoch is sealed inside the window, by a clock that is a minute behind, and is then put right.
func TestAClockThatWasAMinuteBehindLeavesNoWindowIntact(t *testing.T) {
	s := host(t)
	began := s.Now
	s.later = 9 * time.Hour
	s.stepped(-time.Minute, -time.Minute, -time.Minute, -time.Minute, 0, 0)
	s.run(t, times(began+3500_000, began+5500_000), nil).is(t, "open; valid 25-30; open-end 19")
	s.run(t, times(began+5500_000, s.Now), nil).is(t, "intact; valid 31-36")
}

// Promise 26. The last epoch is sealed inside the window, by a clock that is less far ahead than it was at first.
func TestAClockThatWasPutRightMayNotGoAheadAgain(t *testing.T) {
	s := host(t)
	began := s.Now
	s.later = 9 * time.Hour
	s.stepped(20*time.Second, 0, 25*time.Second)
	if o := s.run(t, times(began, began+25*second), nil); o.Verdict != Open {
		t.Errorf("the window lacks the last epoch, and is %v", o)
	}
}

// logsWithUptimes has a new host log once in so many seconds, for four minutes, and seal its uptimes as an emitter does.
// errorAt gives its clock's error at each millisecond since its start. It returns the true time at which each entry was logged.
func (s *script) logsWithUptimes(every int64, errorAt func(uptime int64) int64) (logged []int64) {
	began := s.Now
	setClock := func(uptime int64) { s.Now = began + uptime*1000 + errorAt(uptime) }
	var atCheckpoint, noteIsDue int64
	for uptime := int64(0); uptime < 240_000; uptime += 1000 {
		var notes chain.Notes
		if uptime%60_000 == 0 {
			setClock(uptime)
			s.Now -= second // begin waits for so long
			s.begin()
			notes = s.witnessed(s.epochs[len(s.epochs)-1], began+uptime*1000)
			atCheckpoint, noteIsDue = uptime, uptime
		}
		end, entries := chain.More, 0
		if uptime%60_000 == 59_000 {
			end = chain.Turn
		}
		if uptime%(every*1000) == 0 {
			entries = 1
			logged = append(logged, began+uptime*1000)
		}
		if entries == 0 && end == chain.More && uptime != atCheckpoint {
			continue
		}
		if cut := uptime + 100; uptime >= noteIsDue || end != chain.More {
			save := &recording.Save{Witnessed: began + uptime*1000, AtOffer: uint64(uptime), AtAnswer: uint64(uptime)}
			notes.Later.Uptime = &recording.Uptime{Run: 1, AtCheckpoint: uint64(atCheckpoint), Cut: began + cut*1000 + errorAt(cut), AtCut: uint64(cut), Save: save}
			noteIsDue = uptime + 3000
		}
		setClock(uptime)
		s.batch(entries, end, notes)
	}
	return logged
}

// Promise 26. The clock is already wrong at the first checkpoint, so no step shows that.
func TestNoWindowIsIntactWithoutAnEntryThatAWrongClockHasMoved(t *testing.T) {
	t.Parallel()
	until := func(putRight, by int64) func(int64) int64 {
		return func(uptime int64) int64 {
			if uptime < putRight {
				return by
			}
			return 0
		}
	}
	for name, c := range map[string]struct {
		every     int64
		errorAt   func(int64) int64
		rightFrom int64 // windows that begin so long after the start are intact
	}{
		"right":                            {1, until(0, 0), 0},
		"right, and quiet":                 {25, until(0, 0), 0},
		"behind, and put right":            {1, until(80_000, -minute), 90 * second},
		"behind, and put right in a batch": {25, until(100_050, -minute), 111 * second},
		"always behind":                    {61, until(240_000, -30*second), hour},
		"always ahead":                     {61, until(240_000, 30*second), hour},
	} {
		t.Run(name, func(t *testing.T) {
			s := host(t)
			began := s.Now
			s.later = 9 * time.Hour
			logged := s.logsWithUptimes(c.every, c.errorAt)
			for since := began + 60500_000; since < began+115*second; since += 2 * second {
				end := since + 40*second
				o := s.run(t, times(since, end), nil)
				returned := map[uint64]bool{}
				for _, e := range o.valid {
					returned[e.Seq] = true
				}
				for i, when := range logged {
					if o.Verdict == Intact && since <= when && when <= end && !returned[uint64(i+1)] {
						t.Errorf("the window from %d s on lacks entry %d, and is %v", (since-began)/second, i+1, o)
						break
					}
				}
				if o.Verdict != Intact && since-began >= c.rightFrom {
					t.Errorf("the window from %d s on is %v", (since-began)/second, o)
				}
			}
		})
	}
}

func TestAClockThatIsAFewSecondsWrongOpensNoWindow(t *testing.T) {
	t.Parallel()
	for _, by := range []int64{-9 * second, 9 * second} {
		s := newScript(fixture.New(), "web-1")
		began := s.Now
		s.logsWithUptimes(1, func(int64) int64 { return by })
		for since := began + 62500_000; since < began+70*second; since += second {
			if o := s.run(t, times(since, since+40*second), nil); o.Verdict != Intact {
				t.Errorf("with an error of %d s, a window is %v", by/second, o)
			}
		}
	}
}

// Promise 26.
func TestAClockThatIsPutAheadIsAFinding(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		before, after int64
		findings      uint64 // one for the step, and one for the epochs with an error
	}{
		"it was behind":       {-minute, 0, 2},
		"it is then ahead":    {0, 30 * second, 2},
		"it was nearly right": {-9 * second, 0, 0},
	} {
		s := newScript(fixture.New(), "web-1")
		s.logsWithUptimes(5, func(uptime int64) int64 {
			if uptime < 20_000 {
				return c.before
			}
			return c.after
		})
		if o := s.run(t, chain.Whole, nil); o.Count(Clock) != c.findings || slices.ContainsFunc(o.Findings, mayBeOfAPause) {
			t.Errorf("%s: the rebuild is %v", name, o)
		}
	}
}

func mayBeOfAPause(f Finding) bool { return f.Cause == "maybe-paused" }

// The clock is always right. The machine stands still for 20 seconds, after two seconds of uptime.
func TestAPauseThatNoSaveShowsIsNotCalledAWrongClock(t *testing.T) {
	t.Parallel()
	const pause = 20 * second
	for name, c := range map[string]struct {
		hasSavedBefore bool
		answeredAfter  uint64
	}{"before the first save": {}, "before a slow save": {hasSavedBefore: true, answeredAfter: 30_000}} {
		s := newScript(fixture.New(), "web-1")
		began := s.Now
		s.Now -= second // begin waits for so long
		s.begin()
		seal := func(uptime uint64, paused int64, save *recording.Save, end chain.End) {
			s.Now = began + int64(uptime)*1000 + paused
			var notes chain.Notes
			notes.Later.Uptime = &recording.Uptime{Run: 1, Cut: s.Now, AtCut: uptime, Save: save}
			s.batch(1, end, notes)
		}
		var before *recording.Save
		if c.hasSavedBefore {
			before = &recording.Save{Witnessed: began}
		}
		seal(1000, 0, before, chain.More)
		seal(3000, pause, before, chain.More)
		seal(35_000, pause, &recording.Save{Witnessed: began + 4*second + pause, AtOffer: 4000, AtAnswer: 4000 + c.answeredAfter}, chain.Stop)

		o := s.run(t, chain.Whole, nil)
		if o.Count(Clock) != 1 || !slices.ContainsFunc(o.Findings, mayBeOfAPause) {
			t.Errorf("%s: the findings are %+v", name, o.Findings)
		}
		if said := o.Reservations(); len(said) != 1 || !strings.Contains(said[0].Text, "or its machine was paused") {
			t.Errorf("%s: the reservations are %+v", name, said)
		}
	}
}

// Promise 26. The clock is wrong for all of a run.
func TestAClockThatStaysWrongIsAFinding(t *testing.T) {
	t.Parallel()
	for by, want := range map[int64]string{-minute: "15 seconds behind", -16 * second: "15 seconds behind", -14 * second: "", 14 * second: "", 16 * second: "15 seconds ahead", hour: "two minutes ahead"} {
		s := newScript(fixture.New(), "web-1")
		logged := s.logsWithUptimes(5, func(int64) int64 { return by })
		o := s.run(t, chain.Whole, nil)
		clock := slices.DeleteFunc(slices.Clone(o.Findings), func(f Finding) bool { return f.Kind != Clock })
		isNamed := len(clock) == 1 && strings.Contains(clock[0].Detail, want) && clock[0].First == 1 && clock[0].Last == uint64(len(logged))
		if want == "" && len(clock) > 0 || want != "" && !isNamed {
			t.Errorf("with an error of %d s, the findings are %+v", by/second, clock)
		}
	}
}

// The clock is always right. Each save's bounds are as far from its next note as a pause or a slow answer can put them.
func TestNoPauseAndNoSlowSaveProvesAClockWrong(t *testing.T) {
	t.Parallel()
	s := newScript(fixture.New(), "web-1")
	began := s.Now
	s.Now -= second // begin waits for so long
	s.begin()
	seal := func(uptime uint64, paused int64, save recording.Save, end chain.End) {
		s.Now = began + int64(uptime)*1000 + paused
		var notes chain.Notes
		notes.Later.Uptime = &recording.Uptime{Run: 1, Cut: s.Now, AtCut: uptime, Save: &save}
		s.batch(1, end, notes)
	}
	seal(1000, 0, recording.Save{Witnessed: began}, chain.More)
	seal(2000, minute, recording.Save{Witnessed: began}, chain.More)
	seal(3000, minute, recording.Save{Witnessed: began + 2*second + minute, AtOffer: 2000, AtAnswer: 2000}, chain.More)
	seal(30_000, minute, recording.Save{Witnessed: began + 3*second + minute, AtOffer: 3000, AtAnswer: 30_000}, chain.More)
	seal(58_000, minute, recording.Save{Witnessed: began + 58*second + minute, AtOffer: 30_000, AtAnswer: 58_000}, chain.Stop)
	if o := s.run(t, chain.Whole, nil); o.Count(Clock) != 0 || o.NotRecording.Pauses != 1 {
		t.Errorf("the findings are %+v", o.Findings)
	}
}
