package rebuild

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
)

const (
	second = int64(1e6)
	minute = 60 * second
	hour   = 60 * minute
)

// wait moves the host's clock, and returns the time from before.
func (s *script) wait(micros int64) (before int64) {
	before = s.Now
	s.Now += micros
	return before
}

func since(micros int64) chain.Window { return times(micros, math.MaxInt64) }

func (o *outcome) only(t *testing.T, kind Kind) Finding {
	t.Helper()
	found := slices.DeleteFunc(slices.Clone(o.Findings), func(f Finding) bool { return f.Kind != kind })
	if len(found) != 1 {
		t.Fatalf("%d findings are of the kind %s: %+v", len(found), kind, o.Findings)
	}
	return found[0]
}

func TestAStopIsReportedWithBothEnds(t *testing.T) {
	s := host(t).datedBy(40*time.Millisecond, chain.Stop)
	stop := s.wait(10 * minute)
	s.datedBy(70*time.Millisecond, chain.Stop)
	began, restart := s.epochs[0].checkpoint.Time, s.epochs[1].checkpoint.Time

	o := s.run(t, chain.Whole, nil).is(t, "intact; valid 1-12; stopped 7")
	f := o.only(t, Stopped)
	got := []int64{f.Since.UnixMicro(), f.Until.UnixMicro(), f.SinceWitnessed.UnixMicro(), f.UntilWitnessed.UnixMicro()}
	if want := []int64{stop, restart, began + 40_000, restart + 70_000}; !slices.Equal(got, want) {
		t.Errorf("the stop has the times %v, want %v", got, want)
	}
	if want := []Reservation{{Kind: Stopped, Text: "the host was not recording for 10m1s (stopped once)"}}; !slices.Equal(o.Reservations(), want) {
		t.Errorf("the reservations are %q", o.Reservations())
	}
}

func TestWindowsAroundStops(t *testing.T) {
	s := host(t).dated(chain.Stop)
	stop := s.wait(10 * minute)
	s.dated(chain.Stop)
	s.later = time.Hour
	began, restart, end := s.epochs[0].checkpoint.Time, s.epochs[1].checkpoint.Time, s.Now
	for name, c := range map[string]struct {
		window chain.Window
		want   string
	}{
		"before the first life":      {times(began-hour, began-1), "absent; valid; absent 0"},
		"ending before the stop":     {times(began-hour, stop-1), "intact; valid 1-5"},
		"ending with the stop":       {times(began, stop), "intact; valid 1-6; stopped 7"},
		"ending in the stop":         {times(began, stop+minute), "open; valid 1-6; stopped 7; open-end 7"},
		"wholly inside the stop":     {times(stop+minute, stop+2*minute), "open; valid; stopped 7; open-end 7"},
		"around the stop":            {times(began, end), "intact; valid 1-12; stopped 7"},
		"starting in the stop":       {times(stop+minute, end), "intact; valid 7-12; stopped 7"},
		"starting after the restart": {times(restart+1, end), "intact; valid 7-12"},
		"ending after the last stop": {times(restart+1, end+1), "open; valid 7-12; stopped 13; open-end 13"},
		"wholly after the last stop": {times(end+minute, end+2*minute), "open; valid; stopped 13; open-end 13"},
		"reaching into the future":   {times(restart+1, end+9*hour), "open; valid 7-12; stopped 13; open-end 13"},
		"with no end":                {since(restart + 1), "intact; valid 7-12"},
		"with no end, after it all":  {since(end + minute), "intact; valid; stopped 13"},
	} {
		t.Run(name, func(t *testing.T) { s.run(t, c.window, nil).is(t, c.want) })
	}
}

func TestManyShortStopsHideNoLongOne(t *testing.T) {
	s := host(t).begin().batch(0, chain.Stop).begin().batch(0, chain.Stop)
	s.wait(hour)
	s.begin().batch(0, chain.Stop)
	o := s.run(t, chain.Whole, nil).is(t, "intact; valid; stopped 1; stopped 1")
	if o.Findings[1].Length() != "1h0m1s" || o.NotRecording.Stops != 2 {
		t.Errorf("the stops are %+v", o.Findings)
	}
}

func TestACrashSaysHowLongNothingWasRecorded(t *testing.T) {
	s := host(t).dated(chain.More)
	crash := s.wait(10 * minute)
	s.dated(chain.Stop)
	o := s.run(t, times(crash+minute, crash+2*minute), nil).is(t, "open; valid; open-end 7")
	if got := o.only(t, OpenEnd).Length(); got != "10m1s" || o.NotRecording.Crashes != 1 {
		t.Errorf("the crash lasted %s, and the report has %+v", got, o.NotRecording)
	}
	s.run(t, times(s.Now-2000, s.Now), nil).is(t, "intact; valid 10-12")
}

// runLives folds the lives of one host, the first of which is s.
func (s *script) runLives(t *testing.T, w chain.Window, others ...*script) *outcome {
	t.Helper()
	o, lives := new(outcome), append([]*script{s}, others...)
	r := &run{req: Request{Evidence: &o.evidence}, each: o.each, key: s.key, params: verdict.Parameters{Grant: s.grant, Now: s.Now + 9*hour, PredatesAbsence: s.predatesAbsence}}
	r.params.PredatesUngranted = s.predatesUngranted
	question := chain.Question{Host: s.Enrollment.Host, Window: w}
	check(t, r.Begin(s.World.Cluster, question))
	for server := range disperse.Servers {
		statement := &chain.Statement{Question: question, Server: uint8(server), ClusterDigest: s.World.Cluster.Digest(), State: chain.Ready}
		for _, life := range lives {
			statement.Lives = append(statement.Lives, chain.Life{Life: life.Enrollment.Life, Epochs: chain.Only(uint32(len(life.epochs))), LastIndex: chain.MaxEpochBatches})
		}
		if s.testifies != nil {
			s.testifies(statement)
		}
		statement.Sign(s.World.Cluster.ID(), s.World.Servers[server].Link())
		check(t, r.Statement(statement))
	}
	for _, end := range s.signedEnds {
		check(t, r.SignedEnd(end))
	}
	for _, life := range lives {
		for _, d := range life.signedEpochs() {
			check(t, r.SignedEpoch(d))
		}
	}
	var err error
	o.Report, err = r.finish(disperse.Servers)
	check(t, err)
	o.OutsideGrant = 0 // evidence does not carry that count
	o.sameOffline(t, s.World.Cluster)
	o.Findings = slices.DeleteFunc(o.Findings, func(f Finding) bool { return f.Kind == NewLife })
	return o
}

func (s *script) nextLife(begins int64) *script {
	next := &script{Host: s.World.Enroll(s.Enrollment.Host, s.Enrollment.Life+1), says: s.says}
	next.Now = begins
	return next
}

func TestLivesThatFollowEachOther(t *testing.T) {
	old := host(t).dated(chain.Stop)
	stop := old.Now
	young := old.nextLife(stop + hour).dated(chain.Stop)

	f := old.runLives(t, chain.Whole, young).is(t, "intact; valid 1-6 1-6; stopped 7").only(t, Stopped)
	if f.Life != 1 || f.Since.UnixMicro() != stop || f.Until.UnixMicro() != young.epochs[0].checkpoint.Time {
		t.Errorf("the stop between the lives is %+v", f)
	}
	old.runLives(t, times(stop-hour, stop-1), young).is(t, "intact; valid 1-5")
	old.runLives(t, times(stop+minute, stop+2*minute), young).is(t, "open; valid; stopped 7; open-end 7")
	old.runLives(t, times(young.Now-2000, young.Now-1), young).is(t, "intact; valid 4-5")
}

func TestLivesThatOverlap(t *testing.T) {
	old := host(t).dated(chain.Turn).dated(chain.Stop)
	young := old.nextLife(old.Now - 1500_000).dated(chain.Turn).dated(chain.Stop)
	old.runLives(t, chain.Whole, young).is(t, "intact; valid 1-12 1-12")
	old.runLives(t, times(old.Now+1, young.Now-1), young).is(t, "intact; valid 7-11")

	// An intruder who keeps the old life running does not hide a stop of the new one.
	paused := old.nextLife(old.Now - 3*second).dated(chain.Stop).dated(chain.Stop)
	old.runLives(t, chain.Whole, paused).is(t, "intact; valid 1-12 1-12; stopped 7")
}

// stepped seals an epoch for each offset of the host's clock, a second apart in truth.
func (s *script) stepped(offsets ...time.Duration) *script {
	for i, offset := range offsets {
		end := chain.Turn
		if i == len(offsets)-1 {
			end = chain.Stop
		}
		s.wait(offset.Microseconds())
		s.datedBy(-offset, end)
		s.wait(-offset.Microseconds())
	}
	return s
}

func TestClocksThatStep(t *testing.T) {
	const far, near = 2 * time.Hour, 30 * time.Second
	for name, c := range map[string]struct {
		offsets      []time.Duration
		since, until int64 // from the beginning; the epochs begin after 1, 2 and 3 s
		want         string
	}{
		"forward":                      {[]time.Duration{0, far, far}, 0, 30 * minute, "open; valid 1-6; open-end 7; clock 7"},
		"forward, just before the end": {[]time.Duration{0, far, far}, 0, 3 * second, "open; valid 1-6; open-end 7; clock 7"},
		"forward, just after the end":  {[]time.Duration{0, far, far}, 0, 1500_000, "intact; valid 1-6"},
		"forward a little":             {[]time.Duration{0, near, near}, 0, 10 * second, "open; valid 1-6; open-end 7; clock 7"},
		"ahead from the start":         {[]time.Duration{far, far}, 0, 30 * minute, "open; valid; open-end 1; clock 1; open-end 1"},
		"behind from the start":        {[]time.Duration{-far, -far}, 0, 30 * minute, "open; valid; open-end 1; stopped 13; open-end 13"},
		"back, out of the window":      {[]time.Duration{0, -far, 0}, 0, 3018_000, "open; valid 1-6 13-18; clock 7; clock 7-12; open-end 7"},
		"back, before the window":      {[]time.Duration{0, -far, 0}, 1500_000, 2500_000, "open; valid; open-end 7; open-end 13; clock 13"},
		"back, and right in time":      {[]time.Duration{0, -far, 0, 0}, 3500_000, 4024_000, "intact; valid 19-24"},
		"always a little ahead":        {[]time.Duration{near, near, near}, 0, 32500_000, "intact; valid 1-12"},
		"always a little behind":       {[]time.Duration{-near, -near, -near}, -28500_000, -27500_000, "intact; valid 7-12"},
	} {
		t.Run(name, func(t *testing.T) {
			s := host(t)
			began := s.Now
			s.later = 9 * time.Hour
			s.stepped(c.offsets...).run(t, times(began+c.since, began+c.until), nil).is(t, c.want)
		})
	}
}

// A clock that the kernel steps does not turn the epoch, whose end goes by another clock.
func TestAStepInsideAnEpoch(t *testing.T) {
	stepInside := func(t *testing.T) (s *script, step int64) {
		s = host(t).dated(chain.More)
		s.later = 9 * time.Hour
		return s, s.wait(2 * hour)
	}
	t.Run("the next checkpoint shows it", func(t *testing.T) {
		s, step := stepInside(t)
		s.batch(3, chain.Turn).wait(30 * second)
		s.datedBy(-2*time.Hour, chain.Stop)
		s.run(t, times(step-minute, step+5*second), nil).is(t, "open; valid 1-6; open-end 7; clock 7")
		s.run(t, times(step-minute, step-1), nil).is(t, "intact; valid 1-5")
	})
	t.Run("nothing follows it", func(t *testing.T) {
		s, step := stepInside(t)
		s.batch(3, chain.Stop)
		s.run(t, times(step-minute, step+5*second), nil).is(t, "open; valid 1-6; open-end 7")
		s.run(t, times(step-minute, step-1), nil).is(t, "intact; valid 1-5")
	})
}

func TestAStepThatIsUndoneBetweenTwoCheckpoints(t *testing.T) {
	s := host(t).dated(chain.More)
	step := s.wait(30 * second)
	s.batch(3, chain.More).wait(-25 * second)
	s.batch(3, chain.Turn).dated(chain.Stop)
	s.run(t, times(step-minute, step+2*second), nil).is(t, "open; valid 1-6; open-end 7; clock 7")
}

func TestAStepDuringAnOutage(t *testing.T) {
	s := host(t).dated(chain.Turn)
	s.later = 9 * time.Hour
	step := s.wait(2 * hour)
	s.begin().batch(3, chain.More).wait(30 * second)
	s.batch(3, chain.Stop, s.witnessed(s.epochs[1], s.Now-2*hour))
	s.run(t, times(step-minute, step+10*second), nil).is(t, "open; valid 1-6; open-end 7; clock 7")
	s.run(t, times(step-minute, step+second/2), nil).is(t, "intact; valid 1-6")
}

func TestAClockPutBackDuringAStopDoesNotHideIt(t *testing.T) {
	s := host(t).dated(chain.Stop)
	stop := s.Now
	s.datedBy(10*time.Minute, chain.Turn).datedBy(10*time.Minute, chain.Stop)
	o := s.run(t, times(stop-minute, stop+1500_000), nil).is(t, "open; valid 1-12; stopped 7; clock 7-12; open-end 7")
	if got := o.only(t, Stopped).UntilWitnessed.UnixMicro() - stop; got != 10*minute+second {
		t.Errorf("the restart was witnessed %d microseconds after the stop", got)
	}
}

func TestAnOutageIsNoAlarm(t *testing.T) {
	t.Run("a backlog", func(t *testing.T) {
		s := host(t).dated(chain.Turn)
		cutOff := s.Now
		for range 5 {
			s.begin().batch(3, chain.More).wait(minute - second)
			s.batch(3, chain.Turn)
		}
		// The servers are back, and the last epoch of the backlog gets its receipts late.
		s.begin().batch(3, chain.More).wait(50 * second)
		s.batch(3, chain.Turn, s.witnessed(s.epochs[6], s.Now)).dated(chain.Stop)
		s.run(t, chain.Whole, nil).is(t, "intact; valid 1-48")
		s.run(t, times(cutOff+90*second, cutOff+210*second), nil).is(t, "intact; valid 16-27")
	})
	t.Run("an idle host's long epoch, which the servers saw begin", func(t *testing.T) {
		s := host(t).dated(chain.Turn).begin()
		began := s.wait(20 * minute)
		s.batch(0, chain.Turn, s.witnessed(s.epochs[1], began)).epoch(chain.Turn).dated(chain.Stop)
		s.run(t, times(began-hour, began+10*minute), nil).is(t, "intact; valid 1-6")
	})
	t.Run("an idle host's long epoch, which they saw only at its end", func(t *testing.T) {
		s := host(t).dated(chain.Turn).begin()
		began := s.wait(20 * minute)
		s.batch(0, chain.Turn, s.witnessed(s.epochs[1], s.Now)).dated(chain.Stop)
		s.run(t, chain.Whole, nil).is(t, "intact; valid 1-12")
		s.run(t, times(began+minute, began+10*minute), nil).is(t, "intact; valid")
	})
}

// shaded is witnessed, with three of the seven servers lying about the time.
func (s *script) shaded(e *epoch, when, lie int64) chain.Notes {
	notes := s.witnessed(e, when)
	root := merkle.Build([]chain.Hash{e.checkpoint.Hash()}).Root()
	for server := range disperse.Liars {
		receipt := &notes.Witnessed[0].Receipts[server]
		receipt.Time += lie
		receipt.Sign(s.World.Cluster.ID(), root, s.World.Servers[server].Link())
	}
	return notes
}

func TestThreeLiarsNeitherRaiseNorHideAnAlarm(t *testing.T) {
	for _, lie := range []int64{-2 * hour, 2 * hour} {
		t.Run(time.Duration(lie*1000).String(), func(t *testing.T) {
			s := host(t)
			began := s.Now
			s.later = 9 * time.Hour
			for i, offset := range []int64{0, 0, 0, 2 * hour} {
				s.wait(offset)
				s.begin().batch(3, chain.Turn, s.shaded(s.epochs[i], s.Now-offset, lie))
			}
			s.run(t, times(began+1500_000, began+2500_000), nil).is(t, "intact; valid 4-6")
			s.run(t, times(began, began+minute), nil).is(t, "open; valid 1-9; open-end 10; clock 10")
		})
	}
}

// The thief destroys twenty unsaved seconds, and dates a crash and some idle epochs
// before them. The rebuild of a window in those seconds starts after all of that.
func TestACrashDatedBeforeAWindowLeavesItOpen(t *testing.T) {
	w, listeners := listen(t)
	s := newScript(w, "web-1").dated(chain.Turn).dated(chain.More)
	lastSaved, theft := s.Now, s.Now+20*second
	for i := range 6 {
		s.begin()
		if i%2 == 0 {
			s.batch(0, chain.Turn) // the thief may also keep the receipts out
		} else {
			s.batch(0, chain.Turn, s.witnessed(s.epochs[2+i], theft))
		}
	}
	s.Now = theft
	v := s.dated(chain.Turn).dated(chain.Stop).serve(t, w.Cluster, listeners)
	destroyed := Request{Since: verdict.TimeOf(lastSaved + 10*second), Until: verdict.TimeOf(theft)}
	o := v.outcome(t, destroyed, nil)
	if o.Verdict != Open || !isBrokenBefore(o.Findings[0]) || o.Findings[0].First != 13 {
		t.Errorf("the window that was destroyed is %v: %+v", o, o.Findings)
	}
	afterwards := Request{Since: verdict.TimeOf(s.Now - 2000), Until: verdict.TimeOf(s.Now)}
	v.outcome(t, afterwards, nil).is(t, "intact; valid 22-24")
}

// An idle emitter comes back after five minutes with a clock that is an hour behind. That is put right before any server answers.
func TestAStopIsNotHiddenByARestartWithAnOldClockAndNoNetwork(t *testing.T) {
	windowInTheStop := func(lag int64) *outcome {
		s := newScript(fixture.New(), "web-1").dated(chain.Stop)
		stopped := s.Now
		s.wait(5*minute - lag)
		s.begin().wait(5*second + lag)
		s.batch(0, chain.More, s.witnessed(s.epochs[1], s.Now)).batch(3, chain.Turn).dated(chain.Stop)
		return s.run(t, times(stopped+2*minute, stopped+3*minute), nil)
	}
	windowInTheStop(0).is(t, "open; valid; stopped 7; open-end 7")
	windowInTheStop(hour).is(t, "open; valid; stopped 7; open-end 7")
}

// The emitter is stopped for five minutes. It comes back with the time of its stop, and without a network.
func TestARestartIsDatedByTheFirstReceiptsAfterIt(t *testing.T) {
	for name, comeBack := range map[string]func(*script){
		"the clock jumps in an empty epoch": func(s *script) {
			s.begin().wait(5 * minute)
			s.batch(0, chain.Turn, s.witnessed(s.epochs[1], s.Now))
		},
		"the clock creeps through epochs with entries": func(s *script) {
			for range 5 {
				s.begin().batch(3, chain.More).wait(minute)
				s.batch(3, chain.Turn)
			}
		},
		"the receipts are forged": func(s *script) {
			s.begin()
			forged := s.witnessed(s.epochs[1], s.Now+5*minute)
			for i := range forged.Witnessed[0].Receipts {
				forged.Witnessed[0].Receipts[i].Time = s.Now
			}
			s.wait(5 * minute)
			s.batch(0, chain.Turn, forged)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := host(t).dated(chain.Stop)
			stopped := s.Now
			comeBack(s)
			running := s.dated(chain.Turn).Now
			s.dated(chain.Turn).dated(chain.Stop)
			for _, c := range []struct {
				since, until int64
				want         Verdict
				stops        uint64
			}{
				{stopped - minute, stopped + 3*minute, Open, 1},
				{stopped + 2*minute, stopped + 3*minute, Open, 1},
				{stopped + 2*minute, running + 1500_000, Intact, 1},
				{running, running + 1500_000, Intact, 0},
			} {
				if o := s.run(t, times(c.since, c.until), nil); o.Verdict != c.want || o.NotRecording.Stops != c.stops {
					t.Errorf("from %d to %d s after the stop: %v", (c.since-stopped)/second, (c.until-stopped)/second, o)
				}
			}
		})
	}
}

func TestANewLifeWithAnOldClockHidesNoStop(t *testing.T) {
	old := host(t).dated(chain.Stop)
	young := old.nextLife(old.Now)
	young.begin().wait(5 * minute)
	young.batch(0, chain.Turn, young.witnessed(young.epochs[0], young.Now)).dated(chain.Stop)
	old.runLives(t, times(old.Now+2*minute, old.Now+3*minute), young).is(t, "open; valid; stopped 7; open-end 1")
}

// The clock is put ahead, the emitter is stopped, and the clock is put right. It is started again at the time that its stop claims.
func TestAStopIsNotHiddenByAClockThatIsAheadBeforeIt(t *testing.T) {
	for name, runAhead := range map[string]func(*script){
		"the clock jumps in an empty epoch": func(s *script) {
			began := s.begin().Now
			s.batch(0, chain.More, s.witnessed(s.epochs[1], began)).wait(5 * minute)
			s.batch(0, chain.Stop)
		},
		"the clock creeps through epochs with entries, without a network": func(s *script) {
			for range 5 {
				s.begin().batch(3, chain.More).wait(minute)
				s.batch(3, chain.Turn)
			}
			s.epoch(chain.Stop)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := host(t).dated(chain.Turn)
			stopped := s.Now
			runAhead(s)
			running := s.dated(chain.Turn).Now
			s.dated(chain.Turn).dated(chain.Stop)
			servers := &spread{script: s, dateOf: func(_ int, e *epoch) int64 { return e.batches[len(e.batches)-1].MaxTime }}
			for until, want := range map[int64]Verdict{stopped + 150*second: Open, running + 1500_000: Intact} {
				if o := servers.ask(t, times(stopped+2*minute, until), false); o.Verdict != want {
					t.Errorf("the rebuild is %v, want %s", o, want)
				}
				if report := servers.audit(t, stopped+2*minute, until); report.Verdict != want.Worse(Unbroken) {
					t.Errorf("the audit is %s, want %s: %+v", report.Verdict, want, report.Findings)
				}
			}
		})
	}
}

// A host is started for the first time without a network, so it has no receipts to carry.
func TestAFastClockHidesNoStopOfAHostThatHasHadNoReceipts(t *testing.T) {
	s := host(t)
	began := s.begin().wait(5 * minute)
	s.batch(0, chain.Stop).dated(chain.Turn).dated(chain.Stop)
	s.run(t, times(began+2*minute, began+4*minute), nil).is(t, "open; valid; open-end 1")
	s.run(t, times(began, began+minute), nil).is(t, "intact; valid")
}

// A checkpoint's receipts are held up while the clock is put ahead, and nothing else gets out.
// A rebuild of a later window begins with that checkpoint, so it reads no receipts before the window's end.
func TestAFastClockHidesNoStopBehindReceiptsThatWereHeldUp(t *testing.T) {
	s := host(t).dated(chain.Turn)
	stopped := s.begin().wait(5 * minute)
	s.batch(0, chain.Turn).begin().batch(3, chain.More).wait(minute)
	s.batch(3, chain.More).batch(0, chain.Stop, s.witnessed(s.epochs[1], stopped))
	s.dated(chain.Turn).dated(chain.Stop)
	servers := &spread{script: s, dateOf: func(_ int, e *epoch) int64 { return e.batches[len(e.batches)-1].MaxTime }}
	since, until := stopped+310*second, stopped+350*second
	servers.ask(t, times(since, until), false).is(t, "open; valid; open-end 10")
	if report := servers.audit(t, since, until); report.Verdict != Open {
		t.Errorf("the audit is %s: %+v", report.Verdict, report.Findings)
	}
}

// An audit sees no receipts. If it waited for some, it would read on to the end of the run, and meet the purge.
func TestAnAuditOfALifesFirstMinutesEndsWithThem(t *testing.T) {
	s := host(t)
	began := s.Now
	s.longAheadBy(0, 20)
	servers := &spread{script: s.purgedFrom(t, 15), dateOf: func(_ int, e *epoch) int64 { return e.batches[len(e.batches)-1].MaxTime }}
	if report := servers.audit(t, began, began+5*minute); report.Verdict != Unbroken {
		t.Errorf("the audit is %s: %+v", report.Verdict, report.Findings)
	}
}

func TestARebuildReadsOnToTheEndOfAnOutage(t *testing.T) {
	s := host(t).dated(chain.Turn)
	cutOff := s.Now
	for range 30 {
		s.begin().batch(3, chain.More).wait(minute - second)
		s.batch(3, chain.Turn)
	}
	s.dated(chain.Turn).dated(chain.Stop)
	(&spread{script: s}).ask(t, times(cutOff+150*second, cutOff+210*second), false).is(t, "intact; valid 22-27")
}
