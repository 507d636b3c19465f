package search

import (
	"slices"
	"strings"

	"github.com/shardwitness/shardwitness/rebuild"
)

// This file says what an index keeps of a host's hour beside its keys: all else that a search would have learnt from reading it.

// An hourSummary is of an hour whose rebuild was intact.
type hourSummary struct {
	// MustBeRead is set, and nothing else is, unless the hour is plain.
	MustBeRead bool `json:"must_be_read,omitzero"`

	Life     uint32            `json:"life,omitzero"` // zero if there is no entry
	First    uint64            `json:"first,omitzero"`
	Last     uint64            `json:"last,omitzero"`
	Seen     span              `json:"seen,omitzero"`
	Routes   []*route          `json:"routes,omitempty"`
	Findings []rebuild.Finding `json:"findings,omitempty"`
	Inputs   []rebuild.Input   `json:"inputs,omitempty"`
	Scope    *rebuild.Scope    `json:"scope,omitzero"`
}

// A route is the entries that no --source can tell apart.
type route struct {
	routeName
	Entries uint64 `json:"entries"`
	// Sending has the times in which a sender brought them without a pause: see noteSender.
	Sending []span `json:"sending,omitempty"`
}

type routeName struct {
	Source string `json:"source,omitzero"`
	Sender string `json:"sender,omitzero"` // only if it names the log beside which a file was found
}

// An hourCounter takes the entries of one hour in order.
type hourCounter struct {
	result hostResult
	routes []*route
	byName map[routeName]*route
	last   *route
}

func (c *hourCounter) take(e *rebuild.Entry) {
	c.result.count(e)
	name := routeName{Source: e.Source}
	if strings.HasPrefix(e.Sender, besideALog) {
		name.Sender = e.Sender
	}
	if c.last == nil || c.last.routeName != name {
		c.last = c.routeOf(name)
	}
	c.last.Entries++
	if isSender(e.Source) {
		c.last.Sending = withSending(c.last.Sending, span{Since: e.Time, Until: e.Time})
	}
}

// routeOf returns a route that is not kept once there are too many, which makes the hour one that must be read.
func (c *hourCounter) routeOf(name routeName) *route {
	if known := c.byName[name]; known != nil {
		return known
	}
	r := &route{routeName: name}
	if c.byName == nil {
		c.byName = map[routeName]*route{}
	}
	if len(c.routes) <= maxRoutes {
		c.byName[name] = r
		c.routes = append(c.routes, r)
	}
	return r
}

// withSending adds a time of sending to some earlier ones.
func withSending(times []span, next span) []span {
	if len(times) == 0 || next.Since.Sub(times[len(times)-1].Until) > longestSilence {
		return append(times, next)
	}
	last := &times[len(times)-1]
	last.Until = later(last.Until, next.Until)
	return times
}

// summary takes the intact report of the hour.
func (c *hourCounter) summary(report *rebuild.Report) *hourSummary {
	if !isPlain(report) || len(c.routes) > maxRoutes {
		return &hourSummary{MustBeRead: true}
	}
	s := &hourSummary{Seen: c.result.Seen, Routes: c.routes, Findings: hidingFindings(report), Inputs: report.Inputs, Scope: report.Scope}
	for _, life := range report.Lives {
		for _, stretch := range life.Proven {
			s.Life, s.First, s.Last = life.Life, stretch.First, stretch.Last
		}
	}
	return s
}

// isPlain reports whether an intact hour adds the same to the report of every window that has it. Its entries
// are one run of numbers, no life begins in it, and no finding lies so near an edge that it could be a part of a neighbour's.
func isPlain(report *rebuild.Report) bool {
	hour := span{Since: report.Since, Until: report.Until}
	for _, life := range report.Lives {
		hasOnlyAPart := func(s rebuild.Stretch) bool { return s.Entries != report.Entries || s.Last-s.First+1 != s.Entries }
		if hour.has(life.Began) || slices.ContainsFunc(life.Proven, hasOnlyAPart) {
			return false
		}
	}
	inner := span{Since: hour.Since.Add(edgeOfAnHour), Until: hour.Until.Add(-edgeOfAnHour)}
	for _, f := range hidingFindings(report) {
		isOfAMoment := f.Kind == rebuild.Stopped || f.Kind == rebuild.Refused || f.Kind == rebuild.Source
		hasInnerEnds := f.Since.IsZero() && f.Until.IsZero() || inner.has(f.Since) && inner.has(f.Until)
		if !isOfAMoment || !hasInnerEnds || !inner.has(f.Time) {
			return false
		}
	}
	return report.Apart == 0 && len(report.Omitted) == 0 && !report.HasOtherInputs
}

// hidingFindings returns those that a search makes blind spots of.
func hidingFindings(report *rebuild.Report) []rebuild.Finding {
	return slices.DeleteFunc(slices.Clone(report.Findings), func(f rebuild.Finding) bool { return !report.Hides(f.Kind) })
}
