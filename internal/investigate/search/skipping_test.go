package search

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/search/match"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A steadyHost has sealed entry n+1 in hour n. Each report of it passes through amend.
type steadyHost struct {
	prover
	amend       func(*rebuild.Report)
	doubtsClock bool
	hoursRead   []int
}

const steadyHours = 6

func steadyHour(n int) time.Time { return time.Date(2027, 1, 31, n, 0, 0, 0, time.UTC) }

func (h *steadyHost) Rebuild(_ context.Context, request rebuild.Request, each func(rebuild.Entry) error) (*rebuild.Report, error) {
	life := rebuild.Life{Life: 1, Next: steadyHours + 1}
	window := span{Since: request.Since, Until: cmp.Or(request.Until, steadyHour(steadyHours))}
	for n := range steadyHours {
		if e := (rebuild.Entry{Life: 1, Seq: uint64(n + 1), Time: steadyHour(n)}); window.has(e.Time) {
			life.Proven = append(life.Proven, rebuild.Stretch{First: e.Seq, Last: e.Seq})
			h.hoursRead = append(h.hoursRead, n)
			each(e)
		}
	}
	report := &rebuild.Report{Verdict: rebuild.Intact, Since: request.Since, Lives: []rebuild.Life{life}}
	h.amend(report)
	return report, nil
}

func (h *steadyHost) RebuildPart(ctx context.Context, request rebuild.Request, each func(rebuild.Entry) error) (*rebuild.Report, bool, error) {
	report, err := h.Rebuild(ctx, request, each)
	return report, h.doubtsClock, err
}

// IsEmpty finds the entry that the host has saved since it was read, unless the request has an end.
func (*steadyHost) IsEmpty(_ context.Context, request rebuild.Request) (bool, error) {
	return request.To != 0 || !request.Until.IsZero(), nil
}

func TestAHostThatWritesOnIsNotScannedForThat(t *testing.T) {
	s, _ := New(Question{Options: match.Options{Patterns: []string{"trudy"}}})
	host := &steadyHost{amend: func(*rebuild.Report) {}}
	skips := []*skip{{since: steadyHour(1), before: steadyHour(5), life: 1, first: 2, last: 5}}
	r := &run{Search: s, investigator: host, plan: &plan{skips: map[string][]*skip{"web": skips}}}
	_, err := r.readWindow(t.Context(), rebuild.Request{Host: "web"}, &scanner{Search: s, result: new(hostResult), hits: new(hitsFile), room: new(room)})
	if got := fmt.Sprint(host.hoursRead); err != nil || got != "[0 5]" {
		t.Errorf("it reads the hours %s; %v", got, err)
	}
}

func TestSkipsAreReadAfterAllIfTheyMayHaveChanged(t *testing.T) {
	const scan = "[0 0 1 2 3 4 5], 0 unread"
	for name, c := range map[string]struct {
		host steadyHost
		want string
	}{
		"nothing": {steadyHost{amend: func(*rebuild.Report) {}}, "[0 3 5], 3 unread"},
		"a cut in the first skip": {steadyHost{amend: func(r *rebuild.Report) {
			r.Cuts = []rebuild.CutOrder{{Life: 1, FirstSeq: 3}}
		}}, "[0 3 5 0 1 2 3 5], 1 unread"},
		"a cut whose date is in it": {steadyHost{amend: func(r *rebuild.Report) {
			r.Cuts = []rebuild.CutOrder{{Life: 2, Date: steadyHour(2)}}
		}}, "[0 3 5 0 1 2 3 5], 1 unread"},
		"an open end before a later part": {steadyHost{amend: func(r *rebuild.Report) {
			r.Findings = []rebuild.Finding{{Kind: rebuild.OpenEnd, Life: 2, Time: steadyHour(0)}}
		}}, "[0 3 0 1 2 3 4 5], 0 unread"},
		"an open end at a later part's first entry": {steadyHost{amend: func(r *rebuild.Report) {
			r.Findings = []rebuild.Finding{{Kind: rebuild.OpenEnd, Life: 1, First: 6}}
		}}, "[0 3 5 0 1 2 3 4 5], 0 unread"},
		"a purge":          {steadyHost{amend: func(r *rebuild.Report) { r.Purges = []rebuild.PurgeOrder{{Life: 1}} }}, scan},
		"an outage":        {steadyHost{amend: func(r *rebuild.Report) { r.Verdict = rebuild.Incomplete }}, scan},
		"a doubtful clock": {steadyHost{amend: func(*rebuild.Report) {}, doubtsClock: true}, scan},
	} {
		s, _ := New(Question{Options: match.Options{Patterns: []string{"trudy"}}})
		skips := []*skip{
			{since: steadyHour(1), before: steadyHour(3), life: 1, first: 2, last: 3, counts: hostResult{Entries: 2}},
			{since: steadyHour(4), before: steadyHour(5), life: 1, first: 5, last: 5, counts: hostResult{Entries: 1}},
		}
		r := &run{Search: s, investigator: &c.host, plan: &plan{skips: map[string][]*skip{"web": skips}}}
		result := new(hostResult)
		whole := rebuild.Request{Host: "web", Since: steadyHour(0), Until: steadyHour(steadyHours)}
		_, err := r.readWindow(t.Context(), whole, &scanner{Search: s, result: result, hits: new(hitsFile), room: new(room)})
		if got := fmt.Sprintf("%v, %d unread", c.host.hoursRead, result.Unread); err != nil || got != c.want || result.Entries != steadyHours {
			t.Errorf("after %s it reads the hours %s, and counts %d entries; %v", name, got, result.Entries, err)
		}
	}
}
