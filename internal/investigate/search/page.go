package search

import (
	"cmp"
	_ "embed" // the template
	"io"
	"maps"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/export"
	"github.com/shardwitness/shardwitness/internal/investigate/report"
	"github.com/shardwitness/shardwitness/rebuild"
)

//go:embed page.html
var pageSource string

var pageTemplate = report.NewTemplate(pageSource)

// A Page puts a search's hits on its hosts' bars. It has no scripts and loads nothing, and its size has a bound
// however many hosts and hits there are. Its exported fields are for the template.
type Page struct {
	Report
	Axis     span
	Fleet    row // the hits of all hosts
	Rows     []*row
	Unshown  uint64 // hosts with hits or blind spots, and without a row
	Quiet    uint64 // hosts without a hit, and with no blind spot but a late start
	Kinds    []kindCount
	Spots    []BlindSpot
	Unlisted uint64 // blind spots that are not among those
	Lines    []line
	NotLined uint64 // hits that are not among the lines

	// Parses has each line show what its entry says of itself, above the sealed bytes.
	Parses bool

	rowOf map[string]*row
}

type row struct {
	Host    string
	Verdict rebuild.Verdict
	Hits    uint64
	Read    []block // at most one
	Blind   []block
	columns [barColumns]uint64
}

// A block is a part of a bar, in percent.
type block struct {
	Left, Width float64
	Kind        rebuild.Kind
	IsLoss      bool
	Hits        uint64
}

type kindCount struct {
	Kind  rebuild.Kind
	Hosts uint64
}

type line struct {
	Time                   time.Time
	Place, Source, Text    string
	Claim                  string
	IsContext, IsAfterStop bool
	BytesCut               uint64
}

// NewPage returns the outcome's page, to which each hit has yet to be added.
func (o *Outcome) NewPage() *Page {
	p := &Page{Report: o.Report, Axis: o.axis(), rowOf: map[string]*row{}}
	p.Asked.Patterns = p.Asked.Patterns[:min(len(p.Asked.Patterns), patternsOnPage)]
	var notable []*hostResult
	for _, host := range o.hosts {
		if host.Hits > 0 || host.gravity() > 0 || host.Verdict != rebuild.Intact {
			notable = append(notable, host)
		}
	}
	p.Quiet = uint64(len(o.hosts) - len(notable))
	shown := chooseRows(notable)
	p.Unshown = uint64(len(notable) - len(shown))
	for _, host := range shown {
		p.addRow(host)
	}
	p.listSpots()
	return p
}

// chooseRows puts the hosts with the most hits first, and then those with the worst verdicts. Where they do not
// all fit, each group has half of the rows, so that a common text cannot push a damaged host off the page.
func chooseRows(hosts []*hostResult) []*hostResult {
	bestFirst := []rebuild.Verdict{rebuild.Intact, rebuild.Retired, rebuild.Absent, rebuild.Open, rebuild.Incomplete, rebuild.Damaged}
	worstFirst := func(a, b *hostResult) int {
		byVerdict := cmp.Compare(slices.Index(bestFirst, b.Verdict), slices.Index(bestFirst, a.Verdict))
		return cmp.Or(byVerdict, cmp.Compare(b.gravity(), a.gravity()), cmp.Compare(len(b.BlindSpots), len(a.BlindSpots)))
	}
	slices.SortStableFunc(hosts, func(a, b *hostResult) int { return cmp.Or(cmp.Compare(b.Hits, a.Hits), worstFirst(a, b)) })
	if len(hosts) <= rowsOnPage {
		return hosts
	}
	slices.SortStableFunc(hosts[rowsOnPage/2:], worstFirst)
	return hosts[:rowsOnPage]
}

// gravity is that of the host's worst blind spot.
func (h *hostResult) gravity() (worst int) {
	for _, spot := range h.BlindSpots {
		worst = max(worst, spot.gravity())
	}
	return worst
}

// axis covers the window, and all that was read beyond it.
func (o *Outcome) axis() span {
	times := []time.Time{o.Report.Since, o.Report.End()}
	for _, host := range o.hosts {
		if o.Report.Since.IsZero() {
			times = append(times, host.Seen.Since)
		}
		times = append(times, host.Seen.Until, host.Read.Until)
		if o.Report.Until.IsZero() && len(host.BlindSpots) > 0 {
			times = append(times, host.BlindSpots[len(host.BlindSpots)-1].Until) // such as a stop that goes on
		}
	}
	times = slices.DeleteFunc(times, time.Time.IsZero)
	if len(times) == 0 {
		return span{}
	}
	return span{Since: slices.MinFunc(times, time.Time.Compare), Until: slices.MaxFunc(times, time.Time.Compare)}
}

// columnOf returns where a time lies on a bar.
func (p *Page) columnOf(t time.Time) int {
	whole := max(p.Axis.Until.Sub(p.Axis.Since), time.Microsecond)
	fraction := min(max(float64(t.Sub(p.Axis.Since))/float64(whole), 0), 1)
	return min(int(fraction*barColumns), barColumns-1)
}

func blockOf(first, last int) block {
	const percent = 100.0 / barColumns
	return block{Left: float64(first) * percent, Width: float64(max(last-first, 0)+1) * percent}
}

func (p *Page) addRow(host *hostResult) {
	r := &row{Host: host.Host, Verdict: host.Verdict, Hits: host.Hits}
	if !host.Read.Since.IsZero() && !host.Read.Until.IsZero() {
		r.Read = []block{blockOf(p.columnOf(host.Read.Since), p.columnOf(host.Read.Until))}
	}
	worstOnTop := slices.SortedStableFunc(slices.Values(host.BlindSpots), compareWorstFirst)
	for _, spot := range slices.Backward(worstOnTop) {
		b := blockOf(p.columnOf(spot.Since), p.columnOf(cmp.Or(spot.Until, p.Axis.Until)))
		b.Kind, b.IsLoss = spot.Kind, spot.isLoss() && spot.Kind != rebuild.Expired
		r.Blind = append(r.Blind, b)
	}
	p.Rows = append(p.Rows, r)
	p.rowOf[host.Host] = r
}

// listSpots counts the hosts with each kind of blind spot, and lists the worst spots.
func (p *Page) listSpots() {
	spots := p.WorstFirst()
	hostsWith := map[rebuild.Kind]map[string]bool{}
	for _, spot := range spots {
		if spot.Host == "*" {
			continue
		}
		if hostsWith[spot.Kind] == nil {
			hostsWith[spot.Kind] = map[string]bool{}
		}
		hostsWith[spot.Kind][spot.Host] = true
	}
	for _, kind := range slices.Sorted(maps.Keys(hostsWith)) {
		p.Kinds = append(p.Kinds, kindCount{Kind: kind, Hosts: uint64(len(hostsWith[kind]))})
	}
	p.Spots = spots[:min(len(spots), spotsOnPage)]
	p.Unlisted = uint64(len(spots) - len(p.Spots))
}

// Add puts a hit on the page.
func (p *Page) Add(h *Hit) {
	if !h.IsContext {
		column := p.columnOf(h.Time)
		p.Fleet.columns[column]++
		if r := p.rowOf[h.Host]; r != nil {
			r.columns[column]++
		}
	}
	if len(p.Lines) == linesOnPage {
		if !h.IsContext {
			p.NotLined++
		}
		return
	}
	shown := h.Data[:min(len(h.Data), lineOnPage)]
	var claim string
	if p.Parses {
		var message string
		if claim, message = h.asClaimed(); message != "" {
			claim += ": " + string(export.AppendReadable(nil, []byte(message[:min(len(message), lineOnPage)])))
		}
	}
	p.Lines = append(p.Lines, line{
		Claim:       claim,
		Time:        h.Time,
		Place:       string(h.appendPlace(nil)),
		Source:      h.Source,
		Text:        string(export.AppendReadable(nil, shown)),
		IsContext:   h.IsContext,
		IsAfterStop: h.IsAfterStop,
		BytesCut:    uint64(len(h.Data) - len(shown)),
	})
}

// Marks are the columns of a row that have hits.
func (r *row) Marks() (marks []block) {
	for column, hits := range r.columns {
		if hits > 0 {
			mark := blockOf(column, column)
			mark.Hits = hits
			marks = append(marks, mark)
		}
	}
	return marks
}

// Count is for the template, whose functions take unsigned numbers.
func (*Page) Count(n int) uint64 { return uint64(n) }

// Write writes the page.
func (p *Page) Write(to io.Writer) error { return pageTemplate.Execute(to, p) }
