package check

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/lab/record"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A story is a made-up run of one host, and the rebuild that follows. It starts
// out faultless: 40 entries a second, saved in batches of five after 30 ms.
type story struct {
	t          *testing.T
	world      *fixture.World
	plan       *workload.Plan
	start      time.Time
	dir        string
	starts     int
	conditions Conditions

	entries []rebuild.Entry
	report  rebuild.Report

	// What a test can change before the run is told.
	receipts func(first uint64) []int
	forge    func(*record.Ack)
	refuse   uint64 // an arrival
	leaveOut uint64 // the save that begins with this number
	rewind   int    // after a kill, reuse this many saved numbers
	killed   bool
	stopped  bool          // cleanly, for a while
	closing  time.Duration // how long a clean stop takes
	// windowVerdict says what a window gets. If it is nil, none is asked for.
	windowVerdict func(since, until time.Duration) rebuild.Verdict
	// whyOpen is the detail of the open end of each window that is open.
	whyOpen string
}

func newStory(t *testing.T) *story {
	w := &workload.Workload{Hosts: 1, Rate: 40, Duration: 2, Payload: workload.Payload{Sizes: []workload.Size{{Bytes: 50, Weight: 1}}}}
	if err := w.Check(); err != nil {
		t.Fatal(err)
	}
	return &story{t: t, world: fixture.New(), plan: w.Plan(), start: time.Unix(1e9, 0), dir: t.TempDir(),
		report: rebuild.Report{Verdict: rebuild.Intact}, closing: 50 * time.Millisecond,
		receipts: func(uint64) []int { return []int{0, 2, 3, 5, 6, 8, 9} }, forge: func(*record.Ack) {}}
}

func (s *story) tell() {
	if s.stopped {
		s.live(0, time.Second, true)
		s.find(rebuild.Intact, rebuild.Stopped, uint64(len(s.entries)+1), 0)
		s.report.Findings[0].Since, s.report.Findings[0].Until = s.start.Add(time.Second), s.start.Add(1200*time.Millisecond)
		s.live(1200*time.Millisecond, 2*time.Second, true)
		return
	}
	if !s.killed {
		s.live(0, 2*time.Second, true)
		return
	}
	s.live(0, time.Second, false)
	s.entries = s.entries[:len(s.entries)-s.rewind]
	s.find(rebuild.Open, rebuild.OpenEnd, uint64(len(s.entries)+1), 0)
	s.live(1200*time.Millisecond, 2*time.Second, true)
}

// live records one start of the host. If it does not stop, its open batch is lost.
func (s *story) live(from, until time.Duration, stop bool) {
	w, err := record.Create(record.Name(s.dir, "part", s.starts), false)
	if err != nil {
		s.t.Fatal(err)
	}
	defer w.Close()
	s.starts++
	w.Begin(record.Begin{Workload: s.plan.Workload, Start: s.start, From: from, Opened: s.start.Add(from), Hosts: []int{0}, FirstSeqs: []uint64{uint64(len(s.entries) + 1)}, Emitters: 1})
	w.Offering(record.Offering{Until: until})
	schedule := s.plan.Schedule(0)
	var batch [][]byte
	for schedule.SkipTo(from); schedule.At < until; {
		a := schedule.Arrival
		if schedule.Next(); a.N == s.refuse {
			w.Refused(record.Refused{N: a.N})
			place := uint64(len(s.entries) + len(batch) + 1)
			s.report.Findings = append(s.report.Findings, rebuild.Finding{Kind: rebuild.Refused, First: place, Count: 1})
			continue
		}
		if batch = append(batch, s.plan.Entry(nil, 0, a)); len(batch) == 5 || stop && schedule.At >= until {
			s.save(w, batch, a.At+30*time.Millisecond)
			batch = nil
		}
	}
	if stop {
		w.End(record.End{Stopped: true, Time: s.start.Add(until + s.closing)})
	}
}

func (s *story) save(w *record.Writer, batch [][]byte, at time.Duration) {
	first := uint64(len(s.entries) + 1)
	receiptHash := sha256.Sum256(fmt.Append(nil, first, s.starts))
	for _, server := range s.receipts(first) {
		leaves := make([]merkle.Hash, 1+server)
		leaves[server/2] = receiptHash
		tree, commit := merkle.Build(leaves), chain.Commit{Server: uint8(server), Time: 1, Size: uint32(len(leaves))}
		commit.Sign(s.world.Cluster.ID(), tree.Root(), s.world.Servers[server].Link())
		ack := &record.Ack{Server: commit.Server, Time: 1, Size: commit.Size, Signature: commit.Signature[:], First: uint32(server / 2), Leaves: []record.Hash{receiptHash}}
		for _, h := range tree.AppendProof(nil, server/2, server/2+1) {
			ack.Proof = append(ack.Proof, record.Hash(h))
		}
		s.forge(ack)
		w.Ack(ack)
	}
	if first != s.leaveOut {
		w.Saved(record.Saved{First: first, Count: uint64(len(batch)), ReceiptHash: receiptHash, Time: s.start.Add(at).UnixMicro()})
	}
	for _, data := range batch {
		s.entries = append(s.entries, rebuild.Entry{Host: workload.HostName(0), Life: 1, Seq: uint64(len(s.entries) + 1), Data: data})
	}
}

func (s *story) find(v rebuild.Verdict, kind rebuild.Kind, first, last uint64) {
	s.report.Verdict, s.report.Findings = v, append(s.report.Findings, rebuild.Finding{Kind: kind, Life: 1, First: first, Last: last})
}

// lose takes the entries first to last out of the rebuild.
func (s *story) lose(first, last uint64) {
	s.entries = slices.DeleteFunc(s.entries, func(e rebuild.Entry) bool { return first <= e.Seq && e.Seq <= last })
}

func (s *story) check() *Result {
	result, err := Run(s.t.Context(), Config{
		Cluster: s.world.Cluster, Records: s.dir, Windows: s.windows(),
		Conditions: func(*workload.Workload) (Conditions, error) { return s.conditions, nil },
		Rebuild: func(_ context.Context, _ rebuild.Request, each func(rebuild.Entry) error) (*rebuild.Report, error) {
			for _, e := range s.entries {
				each(e)
			}
			s.report.Entries = uint64(len(s.entries))
			return &s.report, nil
		},
	})
	if err != nil {
		s.t.Fatal(err)
	}
	return result
}

// windows gives every window all the entries, and the verdict that the test has chosen.
func (s *story) windows() Rebuilder {
	if s.windowVerdict == nil {
		return nil
	}
	return func(_ context.Context, request rebuild.Request, each func(rebuild.Entry) error) (*rebuild.Report, error) {
		for _, e := range s.entries {
			each(e)
		}
		report := &rebuild.Report{Verdict: s.windowVerdict(request.Since.Sub(s.start), request.Until.Sub(s.start))}
		if report.Verdict == rebuild.Open {
			report.Findings = []rebuild.Finding{{Kind: rebuild.OpenEnd, Detail: s.whyOpen}}
		}
		return report, nil
	}
}

func stop(s *story) { s.stopped = true }

func closeSlowly(s *story) { s.closing = 8 * time.Second }

// stoppedAtTheEnd reports a stop after the last entry. The host stops taking entries after two seconds.
func stoppedAtTheEnd(since, until time.Duration) func(*story) {
	return func(s *story) {
		s.find(rebuild.Intact, rebuild.Stopped, uint64(len(s.entries)+1), 0)
		s.report.Findings[0].Since = s.start.Add(since)
		s.report.Findings[0].Until = s.start.Add(until)
	}
}

// intactIf answers each window by its end.
func intactIf(isIntact func(until time.Duration) bool) func(*story) {
	return func(s *story) {
		s.windowVerdict = func(_, until time.Duration) rebuild.Verdict {
			if isIntact(until) {
				return rebuild.Intact
			}
			return rebuild.Open
		}
	}
}

func duringTheRuns(until time.Duration) bool {
	return 0 <= until && until < time.Second || 1200*time.Millisecond <= until && until < 2*time.Second
}

func (s *story) silence(servers uint8, from, to time.Duration) {
	for n := range servers {
		s.conditions.Silences = append(s.conditions.Silences, Silence{n, s.start.Add(from).UnixMicro(), s.start.Add(to).UnixMicro()})
	}
}

func signedBy(servers ...int) func(*story) {
	return func(s *story) {
		usual := s.receipts
		s.receipts = func(first uint64) []int {
			if first == 11 {
				return servers
			}
			return usual(first)
		}
	}
}

func forged(change func(*record.Ack)) func(*story) {
	return func(s *story) {
		s.forge = func(a *record.Ack) {
			if a.Server == 9 {
				change(a)
			}
		}
	}
}

func refuse(s *story) { s.refuse = 9 }

// noted adds a source finding. The story's refusal stands before entry 9, in the batch from 6 to 10.
func noted(trouble rebuild.Trouble, source string, first uint64) func(*story) {
	return func(s *story) {
		s.report.Findings = append(s.report.Findings, rebuild.Finding{Kind: rebuild.Source, Trouble: trouble, Source: source, First: first, Count: 3})
	}
}

func refusalAt(first, last uint64) func(*story) {
	return func(s *story) { s.report.Findings[0].First, s.report.Findings[0].Last = first, last }
}

// openFor has every window be open, for one reason.
func openFor(why string) func(*story) {
	return func(s *story) {
		intactIf(func(time.Duration) bool { return false })(s)
		s.whyOpen = why
	}
}

const heldBack = "an input was not being read promptly at the end of the window"

func kill(s *story) { s.killed = true }

// lossAsOpenEnd loses three saved entries, and reports them as if they were still on their way.
func lossAsOpenEnd(liars int) func(*story) {
	return func(s *story) {
		s.conditions.SetHostile(liars)
		s.lose(7, 9)
		s.find(rebuild.Open, rebuild.OpenEnd, 7, 0)
		s.report.Findings[0].Count = 3
	}
}

var plantings = []struct {
	name          string
	before, after func(*story)
	broken        string // "" if nothing may be
}{
	{"nothing", nil, nil, ""},
	{"a lost entry", nil, func(s *story) { s.lose(7, 7) }, PromiseSaved},
	{"a lost tail", nil, func(s *story) { s.lose(60, 999) }, PromiseSaved},
	{"a lost entry that is reported", nil, func(s *story) { s.lose(7, 7); s.find(rebuild.Damaged, rebuild.Gap, 7, 7) }, PromiseSaved},
	{"an altered entry", nil, func(s *story) { s.entries[7].Data[49] ^= 1 }, PromiseGenuine},
	{"a shortened entry", nil, func(s *story) { s.entries[7].Data = s.entries[7].Data[:49] }, PromiseGenuine},
	{"a repeated entry", nil, func(s *story) { s.entries = slices.Insert(s.entries, 7, s.entries[7]) }, PromiseOrder},
	{"an entry repeated under the next number", nil, func(s *story) { s.entries[8].Data = s.entries[7].Data }, PromiseGenuine},
	{"two entries swapped", nil, func(s *story) { s.entries[7], s.entries[8] = s.entries[8], s.entries[7] }, PromiseOrder},
	{"an invented entry", nil, func(s *story) {
		s.entries = append(s.entries, rebuild.Entry{Host: workload.HostName(0), Life: 1, Seq: uint64(len(s.entries) + 1)})
	}, PromiseGenuine},
	{"another host's entry", nil, func(s *story) { s.entries[3].Host = "other" }, PromiseGenuine},

	{"six receipts", signedBy(0, 1, 2, 3, 4, 5), nil, PromiseSaved},
	{"seven receipts from six servers", signedBy(0, 1, 2, 3, 4, 5, 5), nil, PromiseSaved},
	{"a receipt with a bad signature", forged(func(a *record.Ack) { a.Signature[5] ^= 1 }), nil, PromiseSaved},
	{"a receipt with a bad path", forged(func(a *record.Ack) { a.Proof[0][0] ^= 1 }), nil, PromiseSaved},
	{"a receipt under another server's name", forged(func(a *record.Ack) { a.Server = 1 }), nil, PromiseSaved},
	{"a save that is skipped", func(s *story) { s.leaveOut = 11 }, nil, PromiseOrder},
	{"saves while three are silent", nil, func(s *story) { s.silence(3, 0, time.Second) }, ""},
	{"saves while four are silent", nil, func(s *story) { s.silence(4, 0, time.Second) }, PromiseQuorum},

	{"a refusal", func(s *story) { s.refuse = 9 }, nil, ""},
	{"a refusal that is not sealed", func(s *story) { s.refuse = 9 }, func(s *story) { s.report.Findings = nil }, PromiseQuorum},
	{"a refused entry that comes back", func(s *story) { s.refuse = 9 }, func(s *story) {
		s.entries[8].Data = s.plan.Entry(nil, 0, workload.Arrival{N: 9, Size: 50})
	}, PromiseGenuine},
	{"a refusal that is reported one entry early", refuse, refusalAt(8, 8), FalseAlarm},
	{"a refusal that is reported at the end of its batch", refuse, refusalAt(11, 0), FalseAlarm},
	{"a refusal that is reported for all of its batch", refuse, refusalAt(6, 10), FalseAlarm},
	{"the note of a late refusal", refuse, noted(rebuild.SourceUnreadable, "", 9), ""},
	{"such a note at the end of its refusal's batch", refuse, noted(rebuild.SourceUnreadable, "", 11), ""},
	{"such a note within that batch", refuse, noted(rebuild.SourceUnreadable, "", 10), FalseAlarm},
	{"such a note at the end of the next batch", refuse, noted(rebuild.SourceUnreadable, "", 16), FalseAlarm},
	{"such a note without a refusal", nil, noted(rebuild.SourceUnreadable, "", 9), FalseAlarm},
	{"such a note after a kill, without a refusal", kill, noted(rebuild.SourceUnreadable, "", 9), FalseAlarm},
	{"such a note in another batch", refuse, noted(rebuild.SourceUnreadable, "", 30), FalseAlarm},
	{"such a note of an input that there is not", refuse, noted(rebuild.SourceUnreadable, "file", 9), FalseAlarm},
	{"a lost input beside a refusal", refuse, noted(rebuild.SourceLost, "", 9), FalseAlarm},
	{"a window that is open for a late refusal", refuse, openFor(heldBack), ""},
	{"such a window without a refusal", nil, openFor(heldBack), FalseAlarm},
	{"a window that is open for something else beside a refusal", refuse, openFor("the host was not recording"), FalseAlarm},
	{"a window that says nothing of its refusal", refuse, intactIf(func(until time.Duration) bool { return until > 0 }), Misleading},
	{"a kill", kill, nil, ""},
	{"a number reused after a kill", func(s *story) { s.killed, s.rewind = true, 5 }, nil, PromiseOrder},
	{"an open end in the wrong place", kill, func(s *story) { s.report.Findings[0].First-- }, FalseAlarm},

	{"a stop", stop, intactIf(duringTheRuns), ""},
	{"a stop that is not reported", stop, func(s *story) { s.report.Findings = nil }, Misleading},
	{"a stop that is made shorter", stop, func(s *story) { s.report.Findings[0].Until = s.report.Findings[0].Since }, Misleading},
	{"a stop that was none", nil, func(s *story) { s.find(rebuild.Intact, rebuild.Stopped, 6, 0) }, FalseAlarm},
	{"an epoch for late receipts", closeSlowly, stoppedAtTheEnd(2*time.Second, 9*time.Second), ""},
	{"such an epoch after a quick stop", nil, stoppedAtTheEnd(2*time.Second, 9*time.Second), FalseAlarm},
	{"such an epoch for receipts that were in time", closeSlowly, stoppedAtTheEnd(2*time.Second, 3*time.Second), FalseAlarm},
	{"such an epoch after the process has ended", closeSlowly, stoppedAtTheEnd(2*time.Second, time.Hour), FalseAlarm},
	{"such an epoch after a stop that is dated back", closeSlowly, stoppedAtTheEnd(time.Second, 9*time.Second), FalseAlarm},
	{"an intact window in a stop", stop, intactIf(func(until time.Duration) bool { return 0 <= until && until < 2*time.Second }), Misleading},
	{"an intact window after the last stop", stop, intactIf(func(until time.Duration) bool { return duringTheRuns(until) || until > 2*time.Second }), Misleading},
	{"an open window in a run", stop, intactIf(func(time.Duration) bool { return false }), FalseAlarm},
	{"a wrong clock for a backlog", nil, func(s *story) { s.conditions.Faults = true; s.find(rebuild.Intact, rebuild.Clock, 3, 3) }, FalseAlarm},

	{"an open end without a kill", nil, func(s *story) { s.find(rebuild.Open, rebuild.OpenEnd, uint64(len(s.entries)+1), 0) }, FalseAlarm},
	{"a fork", nil, func(s *story) { s.conditions.SetHostile(3); s.find(rebuild.Damaged, rebuild.Fork, 3, 3) }, FalseAlarm},
	{"a life that three liars invent", nil, func(s *story) { s.conditions.SetHostile(3); s.find(rebuild.Intact, rebuild.NewLife, 1, 0) }, FalseAlarm},
	{"a life that ten liars invent", nil, func(s *story) { s.conditions.SetHostile(10); s.find(rebuild.Intact, rebuild.NewLife, 1, 0) }, FalseAlarm},
	{"tampering that passes for expiry", nil, func(s *story) { s.conditions.SetHostile(10); s.find(rebuild.Intact, rebuild.Expired, 1, 5) }, FalseAlarm},
	{"a rejected share without a liar", nil, func(s *story) { s.find(rebuild.Intact, rebuild.RejectedShare, 3, 3) }, FalseAlarm},
	{"incomplete with seven witnesses", nil, func(s *story) { s.conditions.SetHostile(3); s.report.Verdict = rebuild.Incomplete }, FalseAlarm},
	{"incomplete with six", nil, func(s *story) { s.conditions.Down, s.report.Verdict = 4, rebuild.Incomplete }, ""},
	{"intact with six", nil, func(s *story) { s.conditions.Down = 4 }, FalseAlarm},
	{"a loss to seven liars, reported", nil, func(s *story) { s.conditions.SetHostile(7); s.lose(7, 9); s.find(rebuild.Damaged, rebuild.Gap, 7, 9) }, ""},
	{"a loss to seven liars, half reported", nil, func(s *story) { s.conditions.SetHostile(7); s.lose(7, 9); s.find(rebuild.Damaged, rebuild.Gap, 7, 8) }, PromiseOrder},
	{"a loss to three liars, reported as an open end", nil, lossAsOpenEnd(3), PromiseSaved},
	{"a loss to four liars, reported as an open end", nil, lossAsOpenEnd(4), PromiseOrder},
	{"a loss to seven liars, reported as an open end", nil, lossAsOpenEnd(7), PromiseOrder},
	{"a forgery by ten liars", nil, func(s *story) { s.conditions.SetHostile(10); s.entries[0].Data[0] ^= 1 }, PromiseGenuine},
}

func TestCheckerFindsWhatIsPlanted(t *testing.T) {
	for _, p := range plantings {
		t.Run(p.name, func(t *testing.T) {
			s := newStory(t)
			if p.before != nil {
				p.before(s)
			}
			if s.tell(); p.after != nil {
				p.after(s)
			}
			result := s.check()
			if p.broken == "" && len(result.Violations) > 0 || p.broken != "" && result.Violations[p.broken] == 0 {
				t.Errorf("want a violation of %q, got %q", p.broken, result.Examples)
			}
		})
	}
}

func TestEveryEntryIsAccountedFor(t *testing.T) {
	s := newStory(t)
	s.killed, s.refuse = true, 9
	s.tell()
	r := s.check()
	if r.Saved != uint64(len(s.entries)) || r.Refused != 1 || r.InDoubt == 0 || r.InDoubt > 4 || r.Offered != r.Saved+r.Refused+r.InDoubt {
		t.Errorf("%d entries were saved, and the counts are %+v", len(s.entries), r.Counts)
	}
	times := r.Summary(nil).SavedMillis
	if times.Max != -1 || times.P50 < 30 || times.P50 > 200 {
		t.Errorf("times to saved: %+v", times)
	}
}

func TestResultsMergeThroughJSON(t *testing.T) {
	s := newStory(t)
	s.tell()
	s.lose(7, 7)
	one, all := s.check(), NewResult()
	for range 2 {
		text, _ := json.Marshal(one)
		copied := NewResult()
		if err := json.Unmarshal(text, copied); err != nil {
			t.Fatal(err)
		}
		if err := all.Merge(copied); err != nil {
			t.Fatal(err)
		}
	}
	a, b := one.Summary(nil), all.Summary(nil)
	if b.Saved != 2*a.Saved || b.Violations != 2*a.Violations || b.SavedMillis != a.SavedMillis {
		t.Errorf("one: %+v\ntwo: %+v", a, b)
	}
	if all.ExpectAllHosts(); all.Violations[Progress] != 1 {
		t.Error("a host that was merged twice went unnoticed")
	}
}

func TestRootAgreesWithTheProductsTrees(t *testing.T) {
	var leaves []merkle.Hash
	var own []record.Hash
	for size := 1; size <= 19; size++ {
		leaf := sha256.Sum256([]byte{byte(size)})
		leaves, own = append(leaves, leaf), append(own, leaf)
		tree := merkle.Build(leaves)
		for lo := range size {
			for hi := lo + 1; hi <= size; hi++ {
				var proof []record.Hash
				for _, h := range tree.AppendProof(nil, lo, hi) {
					proof = append(proof, record.Hash(h))
				}
				if root, ok := rootOf(size, lo, own[lo:hi], proof); !ok || root != record.Hash(tree.Root()) {
					t.Fatalf("leaves %d to %d of %d", lo, hi, size)
				}
			}
		}
	}
}

func TestHistogramNeverFlattersAndIsClose(t *testing.T) {
	for d := time.Microsecond; d < 10*time.Hour; d += d/7 + time.Microsecond {
		var h Histogram
		h.Observe(d)
		if got, want := h.Millis(0.99), float64(d.Microseconds())/1000; got < want || got > 1.01*want {
			t.Fatalf("%v came out as %v ms", d, got)
		}
	}
}

func FuzzHistogram(f *testing.F) {
	f.Add([]byte("[5,1,300,2]"))
	fuzz.Run(f, func(_ *testing.T, text []byte) {
		var h Histogram
		if h.UnmarshalJSON(text) == nil {
			h.Millis(0.5)
		}
	})
}
