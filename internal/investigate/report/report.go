// Package report renders the outcome of rebuilds as one self-contained web page
// that an investigator can print or hand over.
//
// The page has no scripts and loads nothing. It never shows an entry, and all
// text from a report is escaped and made printable.
package report

import (
	"cmp"
	_ "embed" // the template and its styles
	"errors"
	"html/template"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

var (
	//go:embed page.html
	pageSource string
	//go:embed page.css
	styles string

	pageTemplate = NewTemplate(pageSource)
)

// NewTemplate parses a page that has the styles of a report, and writes numbers, times and text as a report does.
func NewTemplate(source string) *template.Template {
	return template.Must(template.New("page").Funcs(template.FuncMap{
		"styles":  func() template.CSS { return template.CSS(styles) },
		"text":    printable,
		"number":  number,
		"counted": counted,
		"stamp":   stamp,
		"offset":  offset,
		"look":    func(kind rebuild.Kind) string { return string(wordsFor(kind).Look) },
	}).Parse(source))
}

// WriteHTML writes one page about all the reports, of one host or of thousands.
func WriteHTML(w io.Writer, reports ...*rebuild.Report) error {
	if len(reports) == 0 {
		return errors.New("there is no host to report on")
	}
	return WriteHTMLOfRound(w, Round{}, reports...)
}

// A Round is what a page says of the run that made its reports.
type Round struct {
	Slice    string   // of the fleet, as in "0/4", or empty for all of it
	Warnings []string // sentences
	// Excuses, unless it is nil, picks the hosts that do not count in the verdict, since they were gone and nobody expected them.
	Excuses func(*rebuild.Report) bool
}

// WriteHTMLOfRound is WriteHTML for the hosts of one round, which may have had none.
func WriteHTMLOfRound(w io.Writer, round Round, reports ...*rebuild.Report) error {
	if len(reports) == 0 {
		return pageTemplate.ExecuteTemplate(w, "no hosts", round)
	}
	p := round.newPage(reports)
	p.Slice = round.Slice
	p.Reservations = append(p.Reservations, round.Warnings...)
	return pageTemplate.Execute(w, p)
}

// counting returns the reports that decide the page's verdict.
func (round Round) counting(reports []*rebuild.Report) []*rebuild.Report {
	if round.Excuses == nil {
		return reports
	}
	if others := slices.DeleteFunc(slices.Clone(reports), round.Excuses); len(others) > 0 {
		return others
	}
	return reports
}

type page struct {
	Verdict  rebuild.Verdict
	Words    verdictWords
	Fleet    bool
	Slice    string  // of the hosts, or empty
	Hosts    []*host // the worst first
	Tally    []tally
	Entries  uint64
	Period   axis // shared by the hosts of a fleet
	Caveats  []caveat
	Omitted  uint64 // caveats
	Evidence bool
	Output   bool

	Disclosed []string // by the evidence

	Reservations []string
	Reserved     bool // they change the headline of a verdict that is intact or open

	// Where the reports differ, each of these lists all values.
	Scope, Cluster, Authority, Investigator, Source, Format string
	Began, Ended                                            time.Time
}

// HostCount is for the template.
func (p *page) HostCount() uint64 { return uint64(len(p.Hosts)) }

type tally struct {
	Verdict rebuild.Verdict
	Hosts   uint64
}

type caveat struct {
	Text  string
	Hosts uint64
}

func (round Round) newPage(reports []*rebuild.Report) *page {
	p := &page{Fleet: len(reports) > 1, Began: reports[0].Rebuilt, Ended: reports[0].Rebuilt}
	maxRows := maxRowsAlone
	if p.Fleet {
		maxRows = maxRowsInFleet
	}
	for _, r := range reports {
		p.addHost(newHost(r, maxRows))
	}
	slices.SortStableFunc(p.Hosts, func(a, b *host) int {
		byVerdict := slices.Index(worstFirst, a.Verdict) - slices.Index(worstFirst, b.Verdict)
		return cmp.Or(byVerdict, cmp.Compare(a.Host, b.Host))
	})
	for _, r := range round.counting(reports) {
		p.Verdict = p.Verdict.Worse(verdictOf(r))
	}
	p.Words = verdictWording[p.Verdict]
	p.addReservations(reports)
	p.drawOverview()
	p.Tally = tallyOf(p.Hosts)
	p.Caveats, p.Omitted = atMost(caveatsOf(reports), maxRows)
	p.describeOrigin(reports)
	p.Disclosed = Disclosed(reports...)
	return p
}

func (p *page) addHost(h *host) {
	p.Hosts = append(p.Hosts, h)
	p.Entries += h.Entries
	p.Began = earlier(p.Began, h.Rebuilt)
	p.Ended = later(p.Ended, h.Rebuilt)
	if h.EvidenceSHA256 != "" {
		p.Evidence = true
	}
	if h.Output != nil {
		p.Output = true
	}
}

// drawOverview draws all hosts on one axis, so that trouble at one time lines up.
func (p *page) drawOverview() {
	var all []segment
	for _, h := range p.Hosts {
		all = append(all, h.segments...)
	}
	p.Period = timeAxis(all)
	for i, h := range p.Hosts {
		h.ID = i
		h.Overview = p.Period.draw(h.segments, byTime)
	}
}

func tallyOf(hosts []*host) (rows []tally) {
	counts := map[rebuild.Verdict]uint64{}
	for _, h := range hosts {
		counts[h.Verdict]++
	}
	for _, v := range worstFirst {
		rows = append(rows, tally{Verdict: v, Hosts: counts[v]})
	}
	return rows
}

// caveatsOf returns each caveat once, the commonest first.
func caveatsOf(reports []*rebuild.Report) (rows []caveat) {
	counts := map[string]uint64{}
	for _, r := range reports {
		for _, text := range r.Caveats {
			counts[text]++
		}
	}
	for _, text := range slices.Sorted(maps.Keys(counts)) {
		rows = append(rows, caveat{Text: text, Hosts: counts[text]})
	}
	slices.SortStableFunc(rows, func(a, b caveat) int { return cmp.Compare(b.Hosts, a.Hosts) })
	return rows
}

func (p *page) describeOrigin(reports []*rebuild.Report) {
	distinct := func(of func(*rebuild.Report) string) string {
		seen := map[string]bool{}
		for _, r := range reports {
			seen[of(r)] = true
		}
		delete(seen, "")
		return strings.Join(slices.Sorted(maps.Keys(seen)), "; ")
	}
	p.Scope = distinct(scope)
	p.Source = distinct(source)
	p.Cluster = distinct(func(r *rebuild.Report) string { return r.Cluster })
	p.Authority = distinct(func(r *rebuild.Report) string { return r.Authority })
	p.Investigator = distinct(func(r *rebuild.Report) string { return r.Investigator })
	// The format goes into a command that the reader will paste.
	p.Format = "jsonl"
	if o := reports[0].Output; o != nil && o.Format == "raw" {
		p.Format = "raw"
	}
}

func atMost[T any](rows []T, n int) (kept []T, omitted uint64) {
	n = min(n, len(rows))
	return rows[:n], uint64(len(rows) - n)
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
