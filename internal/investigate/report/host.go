package report

import (
	"maps"
	"slices"

	"github.com/shardwitness/shardwitness/rebuild"
)

// A host is one report, arranged for the page.
type host struct {
	*rebuild.Report
	ID       int
	Verdict  rebuild.Verdict
	Summary  string
	Unproven uint64 // entries that findings name one by one; a lower bound
	Noted    uint64 // findings, those omitted included
	Routine  bool   // in a fleet, its row says all that matters
	Overview []block
	Timeline []timeline

	Rows             []finding
	OmittedRows      uint64
	Stretches        []stretch
	OmittedStretches uint64

	segments []segment
}

type finding struct {
	rebuild.Finding
	kindWords
	Number   int
	Position string
	Meaning  string
}

type stretch struct {
	rebuild.Stretch
	Life uint32
}

func verdictOf(r *rebuild.Report) rebuild.Verdict {
	if _, known := verdictWording[r.Verdict]; !known {
		return rebuild.Incomplete // a rebuild that did not finish must not pass for intact
	}
	return r.Verdict
}

func newHost(r *rebuild.Report, maxRows int) *host {
	h := &host{Report: r, Verdict: verdictOf(r), Summary: summary(r), Routine: routine(r)}
	h.Rows, h.OmittedRows = weightiest(r.Findings, maxRows)
	for _, n := range r.Omitted {
		h.OmittedRows += n
	}
	h.Noted = uint64(len(h.Rows)) + h.OmittedRows

	lives := map[uint32]rebuild.Life{}
	for _, f := range r.Findings {
		if f.Life != 0 {
			lives[f.Life] = rebuild.Life{Life: f.Life}
		}
		h.Unproven += unprovenIn(f)
	}
	for _, l := range r.Lives {
		lives[l.Life] = l
		for _, s := range l.Proven {
			h.Stretches = append(h.Stretches, stretch{Stretch: s, Life: l.Life})
		}
	}
	h.Stretches, h.OmittedStretches = atMost(h.Stretches, maxRows)
	for _, n := range slices.Sorted(maps.Keys(lives)) {
		segments := segmentsOf(lives[n], r.Findings)
		h.segments = append(h.segments, segments...)
		h.Timeline = append(h.Timeline, newTimeline(lives[n], segments, h.Rows))
	}
	return h
}

// unprovenIn returns how many entries a finding names as not proven.
func unprovenIn(f rebuild.Finding) uint64 {
	look := wordsFor(f.Kind).Look
	isLoss := look == missing || look == waiting || f.MayBeOnItsWay()
	hasBothEnds := f.First != 0 && f.LastMissing() >= f.First
	if !isLoss || !hasBothEnds {
		return 0
	}
	return f.LastMissing() - f.First + 1
}

// routine reports whether a host has only what every running host has while a
// server lies: one open end, and shares that were rejected.
func routine(r *rebuild.Report) bool {
	if r.AwaitsItsHost() {
		return false
	}
	counts := countKinds(r)
	delete(counts, rebuild.RejectedShare)
	delete(counts, rebuild.HostAbsent)
	if len(counts) == 0 {
		return true
	}
	onlyOneOpenEnd := len(counts) == 1 && counts[rebuild.OpenEnd] == 1
	return onlyOneOpenEnd && r.NotRecording.Crashes == 0
}

func countKinds(r *rebuild.Report) map[rebuild.Kind]uint64 {
	counts := map[rebuild.Kind]uint64{}
	maps.Copy(counts, r.Omitted)
	for _, f := range r.Findings {
		counts[f.Kind]++
	}
	return counts
}

// weightiest keeps at most n findings, in their order. Those that leave the
// verdict alone are dropped first, so that noise cannot push damage off the page.
func weightiest(findings []rebuild.Finding, n int) (rows []finding, omitted uint64) {
	room := map[rebuild.Verdict]int{}
	for _, f := range findings {
		room[f.Kind.Verdict()]++
	}
	for _, v := range worstFirst {
		room[v] = min(room[v], n)
		n -= room[v]
	}
	for _, f := range findings {
		if room[f.Kind.Verdict()] == 0 {
			continue
		}
		room[f.Kind.Verdict()]--
		rows = append(rows, finding{
			Finding:   f,
			kindWords: wordsFor(f.Kind),
			Number:    len(rows) + 1,
			Position:  position(f),
			Meaning:   explain(f),
		})
	}
	return rows, uint64(len(findings) - len(rows))
}
