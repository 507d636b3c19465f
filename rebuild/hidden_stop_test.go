package rebuild

import (
	"math"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
)

// bootWithoutNetwork starts the host with a clock that is behind by lag. The clock is put right, and the first receipts come 130 s after the start.
func (s *script) bootWithoutNetwork(lag int64) *script {
	s.wait(-lag)
	s.begin().wait(lag + 130*second)
	return s.batch(0, chain.Turn, s.witnessed(s.epochs[len(s.epochs)-1], s.Now))
}

// bootWithUptimes is bootWithoutNetwork for an emitter that seals its uptimes, and one entry before the clock is put right.
func (s *script) bootWithUptimes(lag int64) *script {
	s.wait(-lag)
	run := s.begin().lastCheckpoint().Epoch
	s.batch(1, chain.More, chain.Notes{Later: chain.LaterNotes{Uptime: &recording.Uptime{Run: run, Cut: s.Now}}})
	s.wait(lag + 130*second)
	notes := s.witnessed(s.epochs[len(s.epochs)-1], s.Now)
	save := &recording.Save{Witnessed: s.Now, AtOffer: 130_000, AtAnswer: 130_000}
	notes.Later.Uptime = &recording.Uptime{Run: run, Cut: s.Now, AtCut: 130_000, Save: save}
	return s.batch(0, chain.Stop, notes)
}

// Promise 26. A host is down for five minutes while it is reinstalled, and the window begins in that time.
func TestAWindowThatBeginsBetweenTwoLivesNamesTheStopDespiteAnOldClock(t *testing.T) {
	t.Parallel()
	for _, lag := range []int64{0, hour} {
		old := newScript(fixture.New(), "web-1").dated(chain.Stop)
		young := old.nextLife(old.Now + 5*minute).bootWithoutNetwork(lag).dated(chain.Turn).dated(chain.Stop)
		old.runLives(t, times(old.Now+4*minute, young.Now-1), young).is(t, "intact; valid 1-11; stopped 7")
	}
}

func TestAnOldClockDoesNotHideThatAHostBeganLate(t *testing.T) {
	s := host(t)
	before := s.Now - minute
	s.bootWithoutNetwork(hour).dated(chain.Turn).dated(chain.Stop)
	if unseen := s.run(t, times(before, s.Now-1), nil).Unseen(); len(unseen) != 1 || unseen[0].Kind != Stopped {
		t.Errorf("the window has not seen %+v", unseen)
	}
}

func TestAnOldClockDoesNotShortenAStopOrACrash(t *testing.T) {
	t.Parallel()
	for _, lag := range []int64{0, minute, hour} {
		check := func(what string, o *outcome) {
			if got := o.NotRecording.Seconds; math.Round(got) != 301 {
				t.Errorf("with a clock that is %d s behind, %s has lasted %v s", lag/second, what, got)
			}
		}
		for what, end := range map[string]chain.End{"a stop": chain.Stop, "a crash": chain.More} {
			s := newScript(fixture.New(), "web-1").dated(end)
			s.wait(5 * minute)
			check(what, s.bootWithUptimes(lag).run(t, chain.Whole, nil))
		}
		late := newScript(fixture.New(), "web-1").datedBy(7*time.Minute, chain.More)
		late.wait(5 * minute)
		check("a crash with late receipts", late.bootWithUptimes(lag).run(t, chain.Whole, nil))
		old := newScript(fixture.New(), "web-1").dated(chain.Stop)
		check("a reinstallation", old.runLives(t, chain.Whole, old.nextLife(old.Now+5*minute).bootWithUptimes(lag)))
	}
}

// runBehind seals an epoch whose clock stays behind by lag.
func (s *script) runBehind(lag int64, sealsUptimes bool) *script {
	run := s.begin().lastCheckpoint().Epoch
	notes := s.witnessed(s.epochs[len(s.epochs)-1], s.Now+lag)
	if sealsUptimes {
		notes.Later.Uptime = &recording.Uptime{Run: run, Cut: s.Now, Save: &recording.Save{Witnessed: s.Now + lag}}
	}
	s.batch(1, chain.More, notes).wait(5 * second)
	return s.batch(1, chain.Stop)
}

// Promise 26.
func TestAClockThatStaysBehindLengthensNoStop(t *testing.T) {
	t.Parallel()
	for _, lag := range []int64{0, minute, hour} {
		for _, sealsUptimes := range []bool{false, true} {
			check := func(what string, o *outcome, count uint64) {
				if n := o.NotRecording; n.Stops+n.Crashes != count || n.Seconds > 5 {
					t.Errorf("%s, %d s behind, uptimes %t: %+v", what, lag/second, sealsUptimes, n)
				}
			}
			old := newScript(fixture.New(), "web-1").runBehind(lag, sealsUptimes)
			check("a reinstallation", old.runLives(t, chain.Whole, old.nextLife(old.Now+second).runBehind(lag, sealsUptimes)), 1)
			check("lives that overlap", old.runLives(t, chain.Whole, old.nextLife(old.Now-3*second).runBehind(lag, sealsUptimes)), 0)

			stopped := old.wait(second)
			old.runBehind(lag, sealsUptimes)
			check("a restart", old.run(t, chain.Whole, nil), 1)
			check("a window that begins in a stop", old.run(t, since(stopped+lag), nil), 1)

			killed := newScript(fixture.New(), "web-1").begin()
			check("a crash before any save", killed.runBehind(lag, sealsUptimes).run(t, chain.Whole, nil), 1)
		}
	}
}

// Promise 80. The entry was sealed in the window, and claims a time before it.
func TestAWindowIsOpenIfAnOldClockHasDatedABootsEntriesBeforeIt(t *testing.T) {
	t.Parallel()
	for lag, want := range map[int64]string{0: "intact; valid 7-7; stopped 7", hour: "open; valid; stopped 7; open-end 7; clock 8"} {
		s := newScript(fixture.New(), "web-1").dated(chain.Stop)
		stopped := s.wait(5 * minute)
		s.bootWithUptimes(lag).run(t, since(stopped+4*minute), nil).is(t, want)
	}
}

// Promises 26 and 27. An emitter is stopped for five minutes, and the period begins in that time.
func TestAnAuditNamesAStopThatAnOldClockHasDatedBeforeItsPeriod(t *testing.T) {
	t.Parallel()
	for _, lag := range []int64{0, hour} {
		s := newScript(fixture.New(), "web-1").dated(chain.Stop)
		stopped := s.wait(5 * minute)
		s.bootWithoutNetwork(lag).longAheadBy(0, 8)
		for _, until := range []int64{s.Now - 150*second, math.MaxInt64} {
			servers := &spread{script: s, dateOf: func(_ int, e *epoch) int64 { return e.batches[len(e.batches)-1].MaxTime }}
			if report := servers.audit(t, stopped+4*minute, until); report.NotRecording.Stops != 1 || report.NotRecording.Seconds < 300 {
				t.Errorf("with a clock that is %d s behind, the audit is %s: %+v", lag/second, report.Verdict, report.Findings)
			}
		}
	}
}
