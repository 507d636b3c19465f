package emitter_test

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/rebuild"
)

// window rebuilds host a, and discards the entries.
func (w *world) window(since, until time.Time) *rebuild.Report {
	w.t.Helper()
	v := must(rebuild.ConnectOn(testMachine{}, w.File(), w.Investigator()))(w.t)
	defer v.Close()
	return must(v.Rebuild(w.t.Context(), rebuild.Request{Host: "a", Since: since, Until: until}, func(rebuild.Entry) error { return nil }))(w.t)
}

func (w *world) audit() *rebuild.Report {
	w.t.Helper()
	v := must(rebuild.ConnectOn(testMachine{}, w.File(), w.Investigator()))(w.t)
	defer v.Close()
	return must(v.Audit(w.t.Context(), "a", time.Time{}, time.Time{}))(w.t)
}

func findingsOf(report *rebuild.Report, cause rebuild.Cause) []rebuild.Finding {
	return slices.DeleteFunc(slices.Clone(report.Findings), func(f rebuild.Finding) bool { return f.Cause != cause })
}

func isAbout(got, want time.Time) bool { return got.Sub(want).Abs() <= 11*time.Second }

// R38.
func TestEachEntryComesBackWithItsSource(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := up(t, "a")
		e := w.open(w.config("a"))
		h := e.Hosts()[0]
		socket, logs := h.Input("unix /run/log"), h.Input("follow /var/log/*.log")
		socket.List()
		logs.List()
		var want [][2]string
		for i := range 30_000 { // so many senders fill a batch before their entries do
			sender := fmt.Sprintf("uid %0100d", i)
			must(socket.From("", sender).AppendWait(w.ctx, nil))(t)
			want = append(want, [2]string{"unix /run/log", sender})
		}
		must(h.AppendWait(w.ctx, []byte("direct")))(t)
		must(socket.AppendWait(w.ctx, []byte("plain")))(t)
		h.Turn()
		must(logs.From("follow /var/log/журнал\n.log", "").AppendAt(w.ctx, []byte("a line"), "file", []byte{1}))(t)
		want = append(want, [2]string{}, [2]string{"unix /run/log", ""}, [2]string{"follow /var/log/журнал?.log", ""})
		check(t, e.Close(w.ctx))

		v := must(rebuild.ConnectOn(testMachine{}, w.File(), w.Investigator()))(t)
		defer v.Close()
		var got [][2]string
		report := must(v.Rebuild(w.ctx, rebuild.Request{Host: "a"}, func(e rebuild.Entry) error {
			got = append(got, [2]string{e.Source, e.Sender})
			return nil
		}))(t)
		if !slices.Equal(got, want) || report.Verdict != rebuild.Intact || len(report.Findings) > 0 {
			t.Errorf("%s with %d entries, which end in %q: %+v", report.Verdict, len(got), got[len(got)-3:], report.Findings)
		}
		sources := []rebuild.SourceCount{{Source: "follow /var/log/журнал?.log", Entries: 1}, {Source: "unix /run/log", Entries: 30_001}}
		inputs := []rebuild.Input{{Name: "follow /var/log/*.log"}, {Name: "unix /run/log"}}
		if !reflect.DeepEqual(report.Sources, sources) || !reflect.DeepEqual(report.Inputs, inputs) {
			t.Errorf("the report has the sources %+v, and the inputs %+v", report.Sources, report.Inputs)
		}
	})
}

// R38. The input is absent for a minute and a half, and each window of a second in that time must say so.
func TestAnAbsenceIsOneFindingInEveryWindowThatItTouches(t *testing.T) {
	for cause, absent := range map[rebuild.Cause]func(*emitter.Input) (begin, end func()){
		rebuild.NoSender: func(in *emitter.Input) (begin, end func()) {
			in.NeedSender()
			return in.SenderCame(), func() { in.SenderCame() }
		},
		// This is decided only two epochs after the first window.
		rebuild.Silent: func(in *emitter.Input) (begin, end func()) {
			in.Expect(80 * time.Second)
			part := in.Part("a file")
			write := func() { part.Append([]byte("a line")) }
			return write, write
		},
	} {
		runOnFakeClock(t, string(cause), func(t *testing.T) {
			w := up(t, "a")
			e := w.open(w.config("a"))
			h := e.Hosts()[0]
			in := h.Input("relp")
			in.List()
			begin, end := absent(in)
			time.Sleep(22 * time.Second)
			begin()
			began := time.Now()
			time.Sleep(2 * time.Second)
			h.Turn()
			time.Sleep(2 * time.Second)
			h.Turn() // so the first epoch after the first window ends before there is any note
			time.Sleep(86 * time.Second)
			if names := h.UnreadableInputs(); !slices.Equal(names, []string{"relp"}) {
				t.Errorf("the unreadable inputs are %q", names)
			}
			end()
			ended := time.Now()
			time.Sleep(32 * time.Second)
			if names := h.UnreadableInputs(); names != nil {
				t.Errorf("%q stay unreadable", names)
			}
			check(t, e.Close(w.ctx))

			whole := w.window(time.Time{}, time.Time{})
			if f := whole.Findings; len(f) != 1 || f[0].Cause != cause || f[0].Source != "relp" || !isAbout(f[0].Since, began) || !isAbout(f[0].Until, ended) {
				t.Errorf("an absence from %v to %v gave %+v", began, ended, f)
			}
			if want := []rebuild.Input{{Name: "relp", Interrupted: true}}; !slices.Equal(whole.Inputs, want) {
				t.Errorf("the inputs are %+v", whole.Inputs)
			}
			if audit := w.audit(); audit.Count(rebuild.Source) != 1 {
				t.Errorf("an audit finds %+v", audit.Findings)
			}
			for at := began; at.Before(ended); at = at.Add(13 * time.Second) {
				if report := w.window(at, at.Add(time.Second)); report.Verdict != rebuild.Open || len(findingsOf(report, cause)) != 1 {
					t.Errorf("%v into it, a window is %s: %+v", at.Sub(began), report.Verdict, report.Findings)
				}
			}
			for _, at := range []time.Time{began.Add(-20 * time.Second), ended.Add(30 * time.Second)} {
				if report := w.window(at, at.Add(time.Second)); report.Verdict != rebuild.Intact || len(report.Findings) > 0 {
					t.Errorf("%v after its beginning, a window is %s: %+v", at.Sub(began), report.Verdict, report.Findings)
				}
			}
		})
	}
}

// An offsetClock is the fake clock, and some more.
type offsetClock struct{ ahead atomic.Int64 }

func (c *offsetClock) now() time.Time       { return time.Now().Add(time.Duration(c.ahead.Load())) }
func (c *offsetClock) step(d time.Duration) { c.ahead.Add(int64(d)) }

// keepBusy has a host log every so often for some time, or be idle if that is zero.
func keepBusy(t *testing.T, h *emitter.Host, every, lasting time.Duration) {
	if every == 0 {
		time.Sleep(lasting)
		return
	}
	for range lasting / every {
		must(h.Append([]byte("an entry")))(t)
		time.Sleep(every)
	}
}

var paces = map[string]time.Duration{"idle": 0, "sparse": 17 * time.Second, "busy": time.Second}

// R38. To a machine that is paused with its clocks, all other clocks seem to jump.
func TestAWindowThatEndsInAPauseOfTheMachineIsOpen(t *testing.T) {
	const pause = 45 * time.Second // too short for the rules of R25
	for name, every := range paces {
		runOnFakeClock(t, name, func(t *testing.T) {
			isClockPutRight := name == "sparse"
			var servers, host offsetClock
			w := newWorld(t, "a")
			w.now = servers.now
			w.start(cluster.All()...)
			check(t, w.WaitReady(w.ctx, cluster.All()...))
			c := w.config("a")
			c.Now = host.now
			began := time.Now()
			e := w.open(c)
			keepBusy(t, e.Hosts()[0], every, 17*time.Second)
			e.Hosts()[0].Turn()
			time.Sleep(time.Second)
			paused := servers.now()
			servers.step(pause)
			if isClockPutRight {
				host.step(pause)
			}
			keepBusy(t, e.Hosts()[0], every, 51*time.Second)
			check(t, e.Close(w.ctx))

			for _, into := range []time.Duration{time.Second, 20 * time.Second, pause - time.Second} {
				if report := w.window(began, paused.Add(into)); report.Verdict != rebuild.Open || len(findingsOf(report, rebuild.Paused)) != 1 {
					t.Errorf("a window that ends %v into the pause is %s: %+v", into, report.Verdict, report.Findings)
				}
			}
			if report := w.window(began, began.Add(10*time.Second)); report.Verdict != rebuild.Intact || len(report.Findings) > 0 {
				t.Errorf("a window before it is %s: %+v", report.Verdict, report.Findings)
			}
			whole := w.window(time.Time{}, time.Time{})
			said := whole.Reservations()
			var kinds []string
			for _, reservation := range said {
				kinds = append(kinds, string(reservation.Kind))
			}
			want := "stopped clock" // which stays 45 s behind
			if isClockPutRight {
				want = "stopped"
			}
			if strings.Join(kinds, " ") != want || !strings.Contains(said[0].Text, "unless the servers' clocks jumped") {
				t.Errorf("the reservations are %+v", said)
			}
			pauses := findingsOf(whole, rebuild.Paused)
			if len(pauses) != 1 || pauses[0].Since.After(paused) || pauses[0].Until.Before(paused.Add(pause)) || pauses[0].Count < 44 || pauses[0].Count > 45 {
				t.Errorf("a pause at %v gave %+v", paused, pauses)
			}
			if audit := w.audit(); audit.Count(rebuild.Source) == 0 {
				t.Errorf("an audit has no sign of it: %+v", audit.Findings)
			}
		})
	}
}

// R38. The intruder puts the clock ahead, stops the emitter, and starts it again when that time has come.
func TestAWindowThatEndsInAStopWhichIsDatedLateIsOpen(t *testing.T) {
	const stop = 40 * time.Second
	for name, every := range paces {
		runOnFakeClock(t, name, func(t *testing.T) {
			w := up(t, "a")
			var host offsetClock
			c := w.config("a")
			c.Now = host.now
			began := time.Now()
			e := w.open(c)
			keepBusy(t, e.Hosts()[0], every, 17*time.Second)
			e.Hosts()[0].Turn()
			time.Sleep(time.Second)
			stopped := time.Now()
			host.step(stop)
			check(t, e.Close(w.ctx))
			time.Sleep(time.Until(stopped.Add(stop)))
			e = w.open(w.config("a"))
			w.save(e.Hosts()[0], []byte("after"))
			check(t, e.Close(w.ctx))

			for _, into := range []time.Duration{11 * time.Second, stop - time.Second} {
				if report := w.window(began, stopped.Add(into)); report.Verdict != rebuild.Open {
					t.Errorf("a window that ends %v into the stop is %s: %+v", into, report.Verdict, report.Findings)
				}
			}
		})
	}
}

// R38. The uptime must add no doubt about a host that runs on with a right clock, even through an outage.
func TestEveryWindowOfAnHonestRunIsIntact(t *testing.T) {
	for name, every := range paces {
		runOnFakeClock(t, name, func(t *testing.T) {
			w := up(t, "a")
			began := time.Now()
			e := w.open(w.config("a"))
			h := e.Hosts()[0]
			keepBusy(t, h, every, 17*time.Second)
			w.stop(6, 7, 8, 9)
			keepBusy(t, h, every, 68*time.Second)
			w.start(6, 7, 8, 9)
			keepBusy(t, h, every, 17*time.Second)

			time.Sleep(15 * time.Second)
			w.save(h, []byte("after a quiet time"))
			time.Sleep(100 * time.Millisecond)
			if report := w.window(began, time.Now().Add(-time.Second)); report.Verdict != rebuild.Intact {
				t.Errorf("a window that ends just before the last entry of a running host is %s: %+v", report.Verdict, report.Findings)
			}
			h.Turn() // so that no checkpoint falls into the last quiet time
			time.Sleep(15 * time.Second)
			ended := time.Now()
			check(t, e.Close(w.ctx))
			for at := ended; at.After(began); at = at.Add(-14 * time.Second) {
				if report := w.window(at.Add(-time.Second), at); report.Verdict != rebuild.Intact || len(report.Findings) > 0 {
					t.Errorf("%v into the run, a window is %s: %+v", at.Sub(began), report.Verdict, report.Findings)
				}
			}
		})
	}
}

// R25. The receipts that accepted entries wait for come after a freeze, and the disk stays full.
func TestAFreezeOnAFullDiskIsSealedAndHoldsUpNoEntry(t *testing.T) {
	t.Parallel() // on the real clock, since a freeze holds a lock
	w := up(t, "a")
	w.stop(6, 7, 8, 9)
	disk := squeezed{diskOf(t, w.Host("a"))}
	frozen := new(frozenMachine)
	c := w.config("a").WithFS(disk)
	c.Machine = frozen
	e := w.open(c)
	h := e.Hosts()[0]
	disk.squeeze()
	var want [][]byte
	for more := true; more; time.Sleep(200 * time.Millisecond) { // a batch that is written gives back what it did not need
		accepted := appendUntilRefused(t, h, "a", 60)
		want, more = append(want, accepted...), len(accepted) > 0
	}
	time.Sleep(time.Second) // for a first sign of life

	froze := time.Now()
	thaws := froze.Add(12 * time.Second)
	frozen.thaws.Store(&thaws)
	time.Sleep(2 * time.Second)
	w.start(6, 7, 8, 9)
	eventually(t, "all is saved on the full disk", func() bool { return h.Stats().Saved == uint64(len(want)) })
	disk.relent()
	want = append(want, bytes.Repeat([]byte("with room again"), 9))
	w.save(h, want[len(want)-1])
	check(t, e.Close(w.ctx))

	coversTheFreeze := func(f rebuild.Finding) bool {
		return f.Kind == rebuild.Stopped && f.Since.Before(froze.Add(time.Second)) && !f.Until.Before(thaws.Truncate(time.Microsecond))
	}
	if findings := w.expect("a", rebuild.Intact, want).Findings; !slices.ContainsFunc(findings, coversTheFreeze) {
		t.Errorf("no stop covers the time from %v to %v: %+v", froze, thaws, findings)
	}
}
