package search

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

// This file decides which hours a search leaves unread (R56).

// A plan has each host's skips, in order. All else is read.
type plan struct {
	skips map[string][]*skip
	files fileCount
}

// A skip is some plain hours in a row in which nothing of a host can match, with what reading them would have shown.
type skip struct {
	since, before time.Time

	life        uint32 // zero if there is no entry
	first, last uint64
	findings    []rebuild.Finding
	inputs      []rebuild.Input
	counts      hostResult // only what addCounts takes
	sending     []span     // the first and the last
}

// makePlan takes the window that all hosts have in common.
func (s *Search) makePlan(ctx context.Context, investigator *rebuild.Investigator, window span, hosts []string) (*plan, error) {
	planners := map[string]*planner{}
	mayExpire := time.Now().Add(time.Hour - investigator.Retention())
	files, err := s.eachCellIn(ctx, investigator, window, hosts, func(c *cell) error {
		if planners[c.host] == nil {
			planners[c.host] = &planner{Search: s, window: window, mayExpire: mayExpire, among: len(hosts), intactUntil: window.Since, unreadUntil: window.Since}
		}
		planners[c.host].take(c)
		return nil
	})
	p := &plan{skips: map[string][]*skip{}, files: files}
	for host, its := range planners {
		p.skips[host] = its.skips
	}
	return p, err
}

// A planner takes one host's cells in order.
type planner struct {
	*Search
	window    span
	mayExpire time.Time // no skip spans it, so that a cut spoils only the skips before it
	among     int

	skips       []*skip
	findings    int // in those
	intactUntil time.Time

	// What is read may have hits, and their context may reach into hours that have none.
	unreadUntil time.Time // the end of the last hour that could be skipped
	contextDue  uint64    // entries that are still to be read after what was read last
	held        []*skip   // the last hours, which are read unless others follow that have the context
	heldEntries uint64
}

func (p *planner) take(c *cell) {
	next := c.hour.Add(time.Hour)
	// What is read must end with an intact hour, or it could have an open end that the whole window has not.
	followsAnIntactHour := c.hour.Equal(p.intactUntil)
	p.intactUntil = next
	isInside := !c.hour.Before(p.window.Since) && (p.window.Until.IsZero() || !lastMomentBefore(next).After(p.window.Until))
	mayHaveHits := len(c.patterns) > 0 || c.isOutdated
	if !isInside || !followsAnIntactHour || c.MustBeRead || mayHaveHits || p.findings+len(c.Findings) > findingsInSkips {
		return
	}

	context := uint64(p.question.Context)
	if !c.hour.Equal(p.unreadUntil) {
		p.contextDue, p.held, p.heldEntries = context, nil, 0
	}
	p.unreadUntil = next
	hour := p.skipOf(c)
	if p.contextDue > 0 {
		p.contextDue -= min(p.contextDue, hour.counts.Searched)
		return
	}
	p.findings += len(c.Findings)
	p.held = append(p.held, hour)
	p.heldEntries += hour.counts.Searched
	for len(p.held) > 0 && p.heldEntries-p.held[0].counts.Searched >= context {
		p.heldEntries -= p.held[0].counts.Searched
		p.add(p.held[0])
		p.held = p.held[1:]
	}
}

// skipOf counts a cell as a scanner would have counted its entries.
func (p *planner) skipOf(c *cell) *skip {
	hour := &skip{since: c.hour, before: c.hour.Add(time.Hour), life: c.Life, first: c.First, last: c.Last, findings: c.Findings, inputs: c.Inputs}
	hour.counts = hostResult{Seen: c.Seen, among: p.among}
	hour.counts.addScope(c.Scope)
	scanner := scanner{Search: p.Search, result: &hour.counts}
	var sending []span
	for _, r := range c.Routes {
		hour.counts.Entries += r.Entries
		if scanner.isOfAWantedSource(&rebuild.Entry{Source: r.Source, Sender: r.Sender}) {
			hour.counts.Searched += r.Entries
			sending = append(sending, r.Sending...)
		}
	}
	slices.SortFunc(sending, func(a, b span) int { return a.Since.Compare(b.Since) })
	hour.addSending(sending)
	return hour
}

// add joins an hour with the last skip if it can, so that 90 days of a fleet fit into memory.
func (p *planner) add(hour *skip) {
	if len(p.skips) > 0 {
		last := p.skips[len(p.skips)-1]
		if last.isContinuedBy(hour) && last.since.Before(p.mayExpire) == hour.since.Before(p.mayExpire) {
			last.extend(hour)
			return
		}
	}
	p.skips = append(p.skips, hour)
}

func (s *skip) isContinuedBy(next *skip) bool {
	numbersGoOn := s.life == 0 || next.life == 0 || s.life == next.life && s.last+1 == next.first
	return s.before.Equal(next.since) && numbersGoOn
}

func (s *skip) extend(next *skip) {
	s.before = next.before
	s.life, s.first, s.last = cmp.Or(s.life, next.life), cmp.Or(s.first, next.first), cmp.Or(next.last, s.last)
	s.findings = append(s.findings, next.findings...)
	s.inputs = withInputs(s.inputs, next.inputs)
	s.counts.addCounts(&next.counts)
	s.counts.addScope(next.counts.Scope)
	s.addSending(next.sending)
}

// addSending keeps only the first time and the last. A search asks when senders last paused, and those two tell.
func (s *skip) addSending(times []span) {
	for _, next := range times {
		s.sending = withSending(s.sending, next)
		if len(s.sending) > 2 {
			s.sending = slices.Delete(s.sending, 1, 2)
		}
	}
}

// addCounts takes what was counted of some other entries.
func (h *hostResult) addCounts(other *hostResult) {
	if other.Entries == 0 {
		return
	}
	h.Seen.Since = earlier(cmp.Or(h.Seen.Since, other.Seen.Since), other.Seen.Since)
	h.Seen.Until = later(h.Seen.Until, other.Seen.Until)
	h.Entries += other.Entries
	h.Searched += other.Searched
	h.SourcesMet = slices.Compact(slices.Sorted(slices.Values(slices.Concat(h.SourcesMet, other.SourcesMet))))
}

func withInputs(inputs, more []rebuild.Input) []rebuild.Input {
	for _, input := range more {
		if len(inputs) < maxRoutes && !slices.Contains(inputs, input) {
			inputs = append(inputs, input)
		}
	}
	return inputs
}
