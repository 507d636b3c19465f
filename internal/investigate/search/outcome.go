package search

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/rebuild"
)

// An Outcome is a finished search, whose hits are in its folders.
type Outcome struct {
	Report Report
	hosts  []*hostResult // by name
}

// A Report says what a search has found, and what it could not see.
type Report struct {
	Verdict rebuild.Verdict `json:"verdict"` // of the worst host, apart from those in Gone
	Hits    uint64          `json:"hits"`
	Entries uint64          `json:"entries"` // proven
	// Searched counts those of the wanted sources.
	Searched     uint64 `json:"entries_searched"`
	Hosts        int    `json:"hosts"`
	HostsCovered int    `json:"hosts_covered"` // all of whose sealed entries were searched, with no blind spot

	// Index is set if the search has used one.
	Index *IndexReport `json:"index,omitzero"`

	fleet.Gone
	// LeftOutUpTo is set if lives that expired by then are no longer listed, and may have recorded in the window.
	LeftOutUpTo time.Time `json:"lives_left_out_up_to,omitzero"`

	BlindSpots []BlindSpot       `json:"blind_spots"`
	HitsByHost map[string]uint64 `json:"hits_by_host"`
	// ScopeByHost has the hosts that read files or journals, and the gaps in their looking.
	ScopeByHost map[string]*rebuild.Scope `json:"scope_by_host,omitempty"`

	Asked  Asked     `json:"asked"`
	Digest string    `json:"question_sha256"`
	Since  time.Time `json:"since,omitzero"`
	Until  time.Time `json:"until,omitzero"`
	// UntilByHost is set if the search has chosen an end for each host. Until is then the earliest, which is that of QuietestHost.
	UntilByHost  map[string]time.Time `json:"until_by_host,omitempty"`
	QuietestHost string               `json:"until_set_by,omitzero"`
	// LatestUntil is the end of the hosts that were not running. The search began about then.
	LatestUntil time.Time `json:"latest_until,omitzero"`

	Slice fleet.Slice `json:"slice,omitzero"` // if set, the report speaks only of the hosts in it
	// FromImages says that nothing which was saved after the servers' images were taken has been searched.
	FromImages bool `json:"from_images,omitzero"`
	// Grant has the patterns of the hosts that could be asked about. Nothing shows whether there are others.
	Grant []string `json:"grant"`

	// SourcesUnmet are the globs that have matched no entry's source, and no input. Each is a blind spot.
	SourcesUnmet []string `json:"sources_unmet,omitempty"`

	ContextLeftOut uint64 `json:"context_left_out,omitzero"` // for want of memory
	Kept           int    `json:"hosts_kept_from_before,omitzero"`
	GivenUpOn      []int  `json:"servers_given_up_on,omitempty"`
	// SetAside counts the files in EarlierDir. They may have hits that this report lacks.
	SetAside int `json:"files_of_earlier_hits,omitzero"`
}

// An IndexReport says how much of a search rests on an indexer's word.
type IndexReport struct {
	Indexer string `json:"indexer"`
	// Unread counts the entries that the indexer has proven, and the search has not. Nothing shows that the servers still hold them.
	Unread uint64 `json:"entries_unread"`
	// UnreadHours adds up the hours that were left out of each host, with or without entries.
	UnreadHours uint64 `json:"hours_unread"`
	// HostsScanned counts those that have entries, and were read in full.
	HostsScanned  int `json:"hosts_scanned"`
	UnusableFiles int `json:"unusable_files"` // missing or damaged
	// OutdatedFiles were written by a release that tried fewer views of an entry, so their hours were read.
	OutdatedFiles int `json:"outdated_files,omitzero"`
}

// Sentence says all of that.
func (r *IndexReport) Sentence() string {
	sentence := fmt.Sprintf("%d entries were not read, since the indexer %s has found none of the patterns in their %d hours; nothing shows that the servers still hold them. "+
		"%d hosts were read in full, and %d files of the index were missing or damaged.", r.Unread, r.Indexer, r.UnreadHours, r.HostsScanned, r.UnusableFiles)
	if r.OutdatedFiles > 0 {
		sentence += fmt.Sprintf(" An earlier release has written %d files, which may lack words, so their hours were read: a new indexer can index those again.", r.OutdatedFiles)
	}
	return sentence
}

func newOutcome(parts ...*part) *Outcome {
	first := parts[0].Order
	o := &Outcome{Report: Report{
		Verdict: rebuild.Intact, BlindSpots: []BlindSpot{}, HitsByHost: map[string]uint64{}, ScopeByHost: map[string]*rebuild.Scope{},
		Asked: first.Asked, Digest: first.Digest, Since: first.Since, Until: first.Until, QuietestHost: first.QuietestHost,
		Slice: first.Slice, FromImages: first.FromImages, Grant: parts[0].Grant, SourcesUnmet: slices.Clone(first.Asked.Sources),
	}}
	if len(first.Ends) == 0 { // all hosts have shown that they ran until the search
		o.Report.QuietestHost = ""
	}
	if first.hasChosenItsEnd() {
		o.Report.Until, o.Report.LatestUntil = first.forHost(first.QuietestHost).Until, first.Until
		o.Report.UntilByHost = map[string]time.Time{}
	}
	if first.Asked.Indexer != "" {
		o.Report.Index = &IndexReport{Indexer: first.Asked.Indexer}
	}
	isUnlisted := false
	var leftOutUpTo time.Time
	for _, p := range parts {
		o.hosts = append(o.hosts, p.Hosts...)
		o.Report.GivenUpOn = append(o.Report.GivenUpOn, p.GivenUpOn...)
		o.Report.Kept += p.Kept
		o.Report.SetAside += p.SetAside
		if o.Report.Index != nil {
			o.Report.Index.UnusableFiles += p.UnusableFiles
			o.Report.Index.OutdatedFiles += p.OutdatedFiles
		}
		isUnlisted = isUnlisted || p.Unlisted
		leftOutUpTo = later(leftOutUpTo, p.LeftOutUpTo)
	}
	slices.Sort(o.Report.GivenUpOn)
	o.Report.GivenUpOn = slices.Compact(o.Report.GivenUpOn)
	if isUnlisted {
		o.Report.addUnknownHosts(sayUnlisted)
	}
	if !leftOutUpTo.IsZero() {
		o.Report.addExpiredHosts(leftOutUpTo)
	}
	slices.SortFunc(o.hosts, byName)
	for _, host := range o.hosts {
		host.doubtLosses()
		o.Report.add(host)
		if first.hasChosenItsEnd() {
			o.Report.UntilByHost[host.Host] = first.forHost(host.Host).Until
		}
	}
	o.Report.Verdict = o.Report.Gone.Settle(o.Report.Verdict, len(o.hosts))
	for _, glob := range o.Report.SourcesUnmet {
		o.Report.addUnmetSource(glob)
	}
	return o
}

// End returns the latest end of any host's window, or zero if they have none.
func (r *Report) End() time.Time { return later(r.Until, r.LatestUntil) }

func (r *Report) add(host *hostResult) {
	if host.IsExcused && host.Verdict.IsGone() {
		r.Gone.Note(host.Host, host.Verdict)
	} else {
		r.Verdict = r.Verdict.Worse(host.Verdict)
	}
	r.Hits += host.Hits
	r.Entries += host.Entries
	r.Searched += host.Searched
	r.ContextLeftOut += host.ContextLeftOut
	r.Hosts++
	if r.Index != nil {
		r.Index.Unread += host.Unread
		r.Index.UnreadHours += host.UnreadHours
		if host.Unread == 0 && host.Entries > 0 {
			r.Index.HostsScanned++
		}
	}
	r.SourcesUnmet = slices.DeleteFunc(r.SourcesUnmet, func(glob string) bool { return slices.Contains(host.SourcesMet, glob) })
	if host.Hits > 0 {
		r.HitsByHost[host.Host] = host.Hits
	}
	if host.Scope != nil {
		r.ScopeByHost[host.Host] = host.Scope
	}
	if len(host.BlindSpots) == 0 && host.Verdict == rebuild.Intact {
		r.HostsCovered++
	}
	r.BlindSpots = append(r.BlindSpots, host.BlindSpots...)
}

func (r *Report) addUnknownHosts(detail string) {
	r.Verdict = r.Verdict.Worse(rebuild.Incomplete)
	r.BlindSpots = append(r.BlindSpots, BlindSpot{Host: "*", Kind: rebuild.Unavailable, Since: r.Since, Until: r.End(), Detail: detail})
}

// addUnmetSource is for a glob that may be mistyped. The entries that it was meant for have then not been searched.
func (r *Report) addUnmetSource(glob string) {
	r.Verdict = r.Verdict.Worse(rebuild.Open)
	detail := fmt.Sprintf("no input and none of the %d entries has a source like %.200q: 'search --count-by source' shows theirs", r.Entries, glob)
	r.BlindSpots = append(r.BlindSpots, BlindSpot{Host: "*", Kind: rebuild.OpenEnd, Since: r.Since, Until: r.End(), Detail: detail})
	r.HostsCovered = 0
}

// addExpiredHosts is for the lives that the servers no longer list. What they had sealed may have matched.
func (r *Report) addExpiredHosts(upTo time.Time) {
	r.Verdict = r.Verdict.Worse(rebuild.Open)
	r.LeftOutUpTo = upTo
	spot := BlindSpot{Host: "*", Kind: rebuild.Expired, Since: r.Since, Until: upTo, Detail: fleet.SayLeftOut(upTo)}
	if end := r.End(); !end.IsZero() && end.Before(upTo) {
		spot.Until = end
	}
	r.BlindSpots = append(r.BlindSpots, spot)
}
