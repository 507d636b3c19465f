package emitter_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/rebuild"
)

// On the fake clock no linger ends, so only their number cuts the batches of these refusals.
func TestARefusalStandsAtItsPlaceInEveryRangeThatHoldsIt(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := up(t, "a")
		e := w.open(w.config("a"))
		h := e.Hosts()[0]
		for i, entry := range entries("a", 2000, 4) {
			switch seq := i + 1; {
			case seq == 4:
				h.Append(make([]byte, chain.MaxEntry+1))
			case seq > 100:
				h.Refused(2)
			}
			must(h.AppendWait(w.ctx, entry))(t)
		}
		h.Refused(3)
		check(t, e.Close(w.ctx))

		v := must(rebuild.ConnectOn(testMachine{}, w.File(), w.Investigator()))(t)
		defer v.Close()
		for window, want := range map[[2]uint64][]string{
			{1, 10}:      {"1 at 4"},
			{1, 3}:       nil,
			{5, 100}:     nil,
			{1123, 1124}: {"2 at 1123", "2 at 1124"},
			{2000, 0}:    {"2 at 2000", "3 at 2001"},
		} {
			request := rebuild.Request{Host: "a", From: window[0], To: window[1]}
			report := must(v.Rebuild(w.ctx, request, func(rebuild.Entry) error { return nil }))(t)
			var got []string
			for _, f := range report.Findings {
				if f.Kind == rebuild.Refused {
					got = append(got, fmt.Sprint(f.Count, " at ", f.First))
				}
			}
			if !slices.Equal(got, want) {
				t.Errorf("%v has the refusals %q, want %q", window, got, want)
			}
		}
	})
}

// Only the first few of these get a batch cut for them.
func TestEachDropBeforeAPositionIsInTheRangeThatHoldsIt(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := up(t, "a")
		e := w.open(w.config("a"))
		in := e.Hosts()[0].Input("journal")
		for i, entry := range entries("a", 1000, 4) {
			if seq := i + 1; seq%2 == 0 {
				in.Report(chain.SourceDropped, 1)
			}
			must(in.AppendAt(w.ctx, entry, "journal", fmt.Append(nil, i)))(t)
		}
		check(t, e.Close(w.ctx))

		v := must(rebuild.ConnectOn(testMachine{}, w.File(), w.Investigator()))(t)
		defer v.Close()
		for seq, want := range map[uint64]bool{2: true, 3: false, 100: true, 101: false, 900: true} {
			request := rebuild.Request{Host: "a", From: seq, To: seq}
			report := must(v.Rebuild(w.ctx, request, func(rebuild.Entry) error { return nil }))(t)
			isDropped := func(f rebuild.Finding) bool { return f.Trouble == rebuild.SourceDropped }
			if slices.ContainsFunc(report.Findings, isDropped) != want {
				t.Errorf("entry %d has the findings %+v", seq, report.Findings)
			}
		}
	})
}
