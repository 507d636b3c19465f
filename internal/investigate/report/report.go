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

// Bounds on the rows of one table. The JSON report has the rest.
const (
	maxRowsAlone   = 1000
	maxRowsInFleet = 25
)

var (
	//go:embed page.html
	pageSource string
	//go:embed page.css
	styles string

	pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
		"styles": func() template.CSS { return template.CSS(styles) },
		"text":   printable, "number": number, "counted": counted, "stamp": stamp, "offset": offset,
	}).Parse(pageSource))
)

// WriteHTML writes one page about all the reports, of one host or of thousands.
func WriteHTML(w io.Writer, reports ...*rebuild.Report) error {
	if len(reports) == 0 {
		return errors.New("there is no host to report on")
	}
	return pageTemplate.Execute(w, newPage(reports))
}

type page struct {
	Verdict  rebuild.Verdict
	Words    verdictWords
	Fleet    bool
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
	Reserved     bool // the verdict is intact, and they change its headline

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

func newPage(reports []*rebuild.Report) *page {
	p := &page{Fleet: len(reports) > 1, Began: reports[0].Rebuilt, Ended: reports[0].Rebuilt}
	maxRows := maxRowsAlone
	if p.Fleet {
		maxRows = maxRowsInFleet
	}
	verdicts, caveats := map[rebuild.Verdict]uint64{}, map[string]uint64{}
	var all []segment
	for _, r := range reports {
		h := newHost(r, maxRows)
		p.Hosts, p.Verdict, p.Entries = append(p.Hosts, h), p.Verdict.Worse(h.Verdict), p.Entries+r.Entries
		p.Began, p.Ended = earlier(p.Began, r.Rebuilt), later(p.Ended, r.Rebuilt)
		p.Evidence, p.Output = p.Evidence || r.EvidenceSHA256 != "", p.Output || r.Output != nil
		all = append(all, h.segments...)
		verdicts[h.Verdict]++
		for _, c := range r.Caveats {
			caveats[c]++
		}
	}
	slices.SortStableFunc(p.Hosts, func(a, b *host) int {
		return cmp.Or(slices.Index(worstFirst, a.Verdict)-slices.Index(worstFirst, b.Verdict), cmp.Compare(a.Host, b.Host))
	})
	p.Words, p.Period = verdictWording[p.Verdict], timeAxis(all)
	p.addReservations(reports)
	for i, h := range p.Hosts {
		h.ID, h.Overview = i, p.Period.draw(h.segments, byTime)
	}
	for _, v := range worstFirst {
		p.Tally = append(p.Tally, tally{v, verdicts[v]})
	}
	for _, text := range slices.Sorted(maps.Keys(caveats)) {
		p.Caveats = append(p.Caveats, caveat{text, caveats[text]})
	}
	slices.SortStableFunc(p.Caveats, func(a, b caveat) int { return cmp.Compare(b.Hosts, a.Hosts) })
	p.Caveats, p.Omitted = atMost(p.Caveats, maxRows)
	p.describeOrigin(reports)
	p.Disclosed = Disclosed(reports...)
	return p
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
	p.Scope, p.Source = distinct(scope), distinct(source)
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
