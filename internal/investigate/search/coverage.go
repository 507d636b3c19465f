package search

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/rebuild"
)

// This file turns a rebuild's findings into what a search could not see.

const (
	sayOutsideGrant = "the grant does not cover this host"
	sayTangled      = "there are too many encodings within one another to try them all, so read entry %d:%d yourself"
	sayUnlisted     = "fewer than seven servers listed their hosts, so there may be more: try again when more are up"
)

// A span is a time from Since to Until, both included.
type span struct {
	Since time.Time `json:"since"`
	Until time.Time `json:"until"`
}

func (s span) has(t time.Time) bool { return !t.Before(s.Since) && !t.After(s.Until) }

// A hostResult is all that a search keeps of one host, apart from its hits.
type hostResult struct {
	Host       string          `json:"host"`
	Verdict    rebuild.Verdict `json:"verdict"`
	BlindSpots []BlindSpot     `json:"blind_spots,omitempty"`
	// Backlogs are the times in which the host may have sealed what was logged while it was not recording.
	Backlogs []span `json:"backlogs,omitempty"`

	Entries        uint64 `json:"entries"`         // proven
	Searched       uint64 `json:"searched"`        // of those, by their source
	Unread         uint64 `json:"unread,omitzero"` // of the proven ones: only the indexer has read them
	UnreadHours    uint64 `json:"unread_hours,omitzero"`
	Hits           uint64 `json:"hits"`
	MatchesApart   uint64 `json:"matches_apart,omitzero"`
	ContextLeftOut uint64 `json:"context_left_out,omitzero"`
	Seen           span   `json:"seen,omitzero"` // the earliest and the latest time of an entry
	// Read is the time that was searched, apart from its blind spots. It is zero if nothing of the host could be read.
	Read span `json:"read,omitzero"`

	Scope *rebuild.Scope `json:"scope,omitzero"`

	SourcesMet []string `json:"sources_met,omitempty"` // the question's globs that an entry's source has matched

	// IsExcused means that it was gone at the window's end, and that nobody expected it.
	IsExcused    bool `json:"is_excused,omitzero"`
	LacksServers bool `json:"lacks_servers,omitzero"`
	// AwaitsSenders means that a sender could yet bring what was logged in the window.
	AwaitsSenders bool `json:"awaits_senders,omitzero"`
	// IsFinal means that asking again could not show more of the window.
	IsFinal bool   `json:"is_final"`
	HitsSum uint32 `json:"hits_crc32c,omitzero"`
	// These are the order's, when the host was searched.
	Pass  int `json:"pass,omitzero"`
	Rules int `json:"rules,omitzero"`

	// LastStop is set if the window reaches up to now, and the host had stopped cleanly. Ends says where its lives ended then.
	LastStop *BlindSpot           `json:"last_stop,omitzero"`
	Ends     []lifeEnd            `json:"ends,omitempty"`
	Purges   []rebuild.PurgeOrder `json:"purges,omitempty"`
	Premises fleet.Premises       `json:"premises,omitempty"`

	tangled  []BlindSpot // see addTangled
	sending  span        // see noteSender
	hitsPath string
	hitsKey  scratchKey
	among    int // how many hosts the search has
}

// spotsOfAKind returns how many a host may list. In months of a fleet, every host has dozens of stops.
func spotsOfAKind(among int) int {
	return min(max(sharedSpotsOfAKind/max(among, 1), leastSpotsOfAKind), maxSpotsOfAKind)
}

func (h *hostResult) count(e *rebuild.Entry) {
	if h.Entries == 0 || e.Time.Before(h.Seen.Since) {
		h.Seen.Since = e.Time
	}
	h.Seen.Until = later(h.Seen.Until, e.Time)
	h.Entries++
}

// addTangled lists an entry that may match in a view which was not tried. The last spot that fits counts all further ones.
func (h *hostResult) addTangled(e *rebuild.Entry) {
	if len(h.tangled) < spotsOfAKind(h.among) {
		spot := BlindSpot{Host: h.Host, Kind: rebuild.OpenEnd, Since: e.Time, Until: e.Time, Life: e.Life, First: e.Seq, Count: 1}
		spot.Detail = fmt.Sprintf(sayTangled, e.Life, e.Seq)
		h.tangled = append(h.tangled, spot)
		return
	}
	last := &h.tangled[len(h.tangled)-1]
	last.Since, last.Until = earlier(last.Since, e.Time), later(last.Until, e.Time)
	last.Count++
	last.Detail = fmt.Sprintf(sayTangled+", and the %d such entries after it", last.Life, last.First, last.Count-1)
}

// unseen is the result of a host of which nothing could be read.
func unseen(host string, kind rebuild.Kind, detail string, o *order) *hostResult {
	result := &hostResult{Host: host}
	result.addDoubt(kind, detail, o)
	return result
}

// judge takes the report of the window.
func (h *hostResult) judge(report *rebuild.Report, o *order) {
	h.Verdict = report.Verdict
	h.addSpots(report, report.Unseen(), report.Hides)
	h.addScope(report.Scope)
	for _, f := range report.Findings {
		h.noteBacklog(f, o)
	}
	h.IsFinal = !report.AwaitsItsHost() && (report.Verdict != rebuild.Open || o.Until.IsZero())
	h.IsFinal = h.IsFinal && !report.Verdict.IsGone() // a later epoch would refute a retirement
	h.Purges = report.Purges
	h.Premises = fleet.PremisesOf(report)
	if stop, isStopped := report.StopAtEnd(); isStopped && !report.Verdict.IsGone() {
		h.LastStop = new(spotOf(stop, report))
		h.Ends = endsOf(report)
	}
	h.listLastStop(report.Rebuilt, o)
	if !report.NotRecording.StoppedSince.IsZero() && !report.Verdict.IsGone() {
		h.doubtLastStop(o)
	}
	h.Read = span{Since: o.Since, Until: o.Until}
	if o.Until.IsZero() {
		for _, life := range report.Lives {
			h.Read.Until = later(h.Read.Until, life.StoppedAt)
		}
	}
}

// listLastStop makes the last stop a blind spot that lasts until now. It does so once the
// host has been silent for longer than a running one can be, whose last moments no search covers either.
func (h *hostResult) listLastStop(now time.Time, o *order) {
	if h.LastStop == nil || now.Sub(h.LastStop.Since).Abs() <= longestSilence {
		return
	}
	h.LastStop.Until = now
	isListedBefore := func(spot BlindSpot) bool { return spot.Detail == h.LastStop.Detail }
	h.BlindSpots = append(slices.DeleteFunc(h.BlindSpots, isListedBefore), *h.LastStop)
	h.doubtLastStop(o)
}

// doubtLastStop is for a host that is not recording now. A window with only a beginning reaches up to the
// present, also where no other host is running, so that the search has chosen no end for a rebuild to prove.
func (h *hostResult) doubtLastStop(o *order) {
	if !o.Since.IsZero() && o.Until.IsZero() {
		h.Verdict = h.Verdict.Worse(rebuild.Open)
	}
}

// judgeFurther takes the report of what was read beyond the window. Its hits are shown, so its blind spots count too.
// But nobody has asked where that reading ends, so it needs no proven end.
func (h *hostResult) judgeFurther(report *rebuild.Report) {
	inside := slices.DeleteFunc(slices.Clone(report.Findings), isOfAnEdge)
	h.addSpots(report, inside, report.Hides)
	h.addScope(report.Scope)
	for _, f := range inside {
		h.Verdict = h.Verdict.Worse(f.Kind.Verdict())
	}
	if report.Verdict != rebuild.Open && !report.Verdict.IsGone() {
		h.Verdict = h.Verdict.Worse(report.Verdict)
	}
	// More of a backlog may be yet to come.
	reachesNow := report.Until.IsZero() || report.Until.After(report.Rebuilt)
	if len(h.Backlogs) > 0 && reachesNow {
		h.IsFinal = false
	}
}

// isOfAnEdge reports whether a finding speaks only of where a reading begins or ends, and of no time between its entries.
func isOfAnEdge(f rebuild.Finding) bool {
	if f.Kind == rebuild.OpenEnd {
		isCrash := !f.Since.IsZero()
		return !isCrash && !f.MayBeOnItsWay()
	}
	return f.Ongoing || f.Kind.Verdict().IsGone()
}

// doubtClock takes the report of what follows an end that the search itself has chosen. What a wrong
// clock has sealed there belongs to the window that was asked for, and may claim a time before it.
func (h *hostResult) doubtClock(further *rebuild.Report) {
	h.addSpots(further, further.Findings, func(kind rebuild.Kind) bool { return kind == rebuild.Clock })
	h.Verdict = h.Verdict.Worse(rebuild.Open)
	h.IsFinal = false
}

// judgeNewcomer takes the report of what follows an end that the search itself has chosen. A host that
// began only then did exist in the window that was asked for, and counts like one that began just before.
func (h *hostResult) judgeNewcomer(further *rebuild.Report, o *order) {
	i := slices.IndexFunc(further.Lives, func(life rebuild.Life) bool { return life.Began.After(o.Until) })
	if h.Verdict != rebuild.Absent || i < 0 {
		return
	}
	h.Verdict, h.IsExcused = rebuild.Intact, false
	h.BlindSpots = slices.DeleteFunc(h.BlindSpots, func(spot BlindSpot) bool { return spot.Kind.Verdict().IsGone() })
	newcomer := &rebuild.Report{Host: h.Host, Since: o.Since, Lives: further.Lives[i : i+1]}
	h.addSpots(newcomer, newcomer.Unseen(), newcomer.Hides)
}

// addDoubt adds a blind spot over the whole window, with its verdict.
func (h *hostResult) addDoubt(kind rebuild.Kind, detail string, o *order) {
	h.Verdict = h.Verdict.Worse(kind.Verdict())
	h.BlindSpots = append(h.BlindSpots, BlindSpot{Host: h.Host, Kind: kind, Since: o.Since, Until: o.Until, Detail: detail})
	h.IsFinal = false
}

// conclude makes sure that no host passes for covered unless it is.
func (h *hostResult) conclude(o *order) {
	h.Read.Since = cmp.Or(h.Read.Since, h.Seen.Since)
	h.Read.Until = later(h.Read.Until, h.Seen.Until) // each entry up to the last that was read beyond the window was searched
	whole := BlindSpot{Host: h.Host, Kind: rebuild.OpenEnd, Since: o.Since, Until: o.Until}
	if h.MatchesApart > 0 {
		h.Verdict = h.Verdict.Worse(rebuild.Open)
		whole.Count = h.MatchesApart
		whole.Detail = fmt.Sprintf("%d entries match that the host's keys have signed, and that are not valid: 'rebuild --apart' writes them", h.MatchesApart)
		h.BlindSpots = append(h.BlindSpots, whole)
	}
	if len(h.tangled) > 0 {
		h.Verdict = h.Verdict.Worse(rebuild.Open)
		h.BlindSpots = append(h.BlindSpots, h.tangled...)
	}
	if h.LacksServers {
		h.IsFinal = false
	}
	if h.Hits == 0 {
		h.Backlogs = nil // from here on they only mark hits
	}
}

// doubtLosses keeps a host from being intact if entries of the window were refused, were lost or have expired. A rebuild's
// verdict speaks only of what is sealed and kept. But an intact search says that nothing matches, and those entries may have.
func (h *hostResult) doubtLosses() {
	if slices.ContainsFunc(h.BlindSpots, BlindSpot.isLoss) {
		h.Verdict = h.Verdict.Worse(rebuild.Open)
	}
}

// addSpots lists the wanted ones of a report's findings, as far as they fit, and counts the rest.
// Losses come first, so that lesser troubles cannot crowd out the one that decides the verdict.
func (h *hostResult) addSpots(report *rebuild.Report, findings []rebuild.Finding, isWanted func(rebuild.Kind) bool) {
	h.LacksServers = h.LacksServers || report.Count(rebuild.Unavailable) > 0
	var losses, others []rebuild.Finding
	for _, f := range findings {
		if (BlindSpot{Kind: f.Kind, Count: f.Count, Source: f.Source, Trouble: f.Trouble}).isLoss() {
			losses = append(losses, f)
		} else {
			others = append(others, f)
		}
	}

	ofEarlierReadings := slices.Clip(h.BlindSpots)
	listed, notListed := map[rebuild.Kind]int{}, map[rebuild.Kind]uint64{}
	maps.Copy(notListed, report.Omitted)
	for _, f := range slices.Concat(losses, others) {
		switch {
		case !isWanted(f.Kind):
		case listed[f.Kind] == spotsOfAKind(h.among):
			notListed[f.Kind]++
		default:
			listed[f.Kind]++
			spot := spotOf(f, report)
			if i := slices.IndexFunc(ofEarlierReadings, spot.repeats); i >= 0 {
				h.BlindSpots[i].Until = later(h.BlindSpots[i].Until, spot.Until)
			} else {
				h.BlindSpots = append(h.BlindSpots, spot)
			}
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(notListed)) {
		if isWanted(kind) {
			detail := fmt.Sprintf("%d more findings of this kind: 'rebuild --report' lists them", notListed[kind])
			h.BlindSpots = append(h.BlindSpots, BlindSpot{Host: h.Host, Kind: kind, Since: report.Since, Until: report.Until, Detail: detail})
		}
	}
}

// spotOf dates a finding by its own times, or else by the proven entries on both sides of it.
func spotOf(f rebuild.Finding, report *rebuild.Report) BlindSpot {
	spot := BlindSpot{Host: report.Host, Kind: f.Kind, Life: f.Life, First: f.First, Last: f.LastMissing(), Count: f.Count, Detail: f.Detail}
	spot.Source, spot.Trouble, spot.IsLateStart = f.Source, f.Trouble, f.IsLateStart()
	spot.Since = cmp.Or(f.Since, f.Time, report.Since)
	isAtAPoint := f.Kind == rebuild.Refused || f.Kind == rebuild.Source
	if isAtAPoint {
		spot.Until = cmp.Or(f.Until, spot.Since)
	} else {
		spot.Until = cmp.Or(f.Until, nextProven(f, report), report.Until)
	}
	// Times that contradict each other date nothing, so all of the window is in doubt.
	if !spot.Until.IsZero() && spot.Until.Before(spot.Since) {
		spot.Since, spot.Until = report.Since, report.Until
	}
	return spot
}

// nextProven returns the time of the first stretch of entries after a finding, or zero.
func nextProven(f rebuild.Finding, report *rebuild.Report) time.Time {
	for _, life := range report.Lives {
		for _, stretch := range life.Proven {
			if life.Life == f.Life && stretch.First >= f.First {
				return stretch.FirstTime
			}
		}
	}
	return time.Time{}
}

// brief is as much of a report as a round needs, to tell whether to ask again.
func (h *hostResult) brief() *rebuild.Report {
	report := &rebuild.Report{Host: h.Host, Verdict: h.Verdict}
	if h.LacksServers {
		report.Findings = []rebuild.Finding{{Kind: rebuild.Unavailable}}
	}
	return report
}
