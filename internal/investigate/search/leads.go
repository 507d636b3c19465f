package search

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A Lead is an hour in which a host has sealed all words of a pattern, by the indexer's word alone.
type Lead struct {
	Host    string    `json:"host"`
	Hour    time.Time `json:"hour"`
	Pattern string    `json:"pattern"`
	Proven  bool      `json:"proven"` // never
}

// A LeadsReport says where a list of leads may lack some.
type LeadsReport struct {
	Verdict rebuild.Verdict `json:"verdict"` // at best open
	Leads   uint64          `json:"leads"`
	Hosts   int             `json:"hosts"`
	Index   IndexReport     `json:"index"`
	// BlindSpots are the times of which the index says nothing.
	BlindSpots []BlindSpot `json:"blind_spots"`
}

const sayNotIndexed = "the index has no word of this time, or only that of an earlier release"

// Leads passes on the leads of the hours that touch the window, hour by hour. It opens no entry but the tickets.
func (s *Search) Leads(ctx context.Context, round fleet.Round, each func(Lead) error) (*LeadsReport, error) {
	scope, err := s.findScope(ctx, round)
	if err != nil {
		return nil, err
	}
	q := s.question
	window := span{Since: q.Since.UTC(), Until: cmp.Or(q.Until, time.Now()).UTC()}
	hosts := slices.Concat(scope.hosts, scope.outsideGrant)
	report := &LeadsReport{Verdict: rebuild.Open, Hosts: len(hosts), Index: IndexReport{Indexer: q.Index.Indexer}, BlindSpots: []BlindSpot{}}
	if !scope.isComplete {
		report.Verdict = rebuild.Incomplete
		report.BlindSpots = append(report.BlindSpots, BlindSpot{Host: "*", Kind: rebuild.Unavailable, Since: window.Since, Until: window.Until, Detail: sayUnlisted})
	}

	indexedUntil := map[string]time.Time{}
	noteGapBefore := func(host string, next time.Time) {
		if since := later(indexedUntil[host], window.Since); since.Before(next) {
			report.BlindSpots = append(report.BlindSpots, BlindSpot{Host: host, Kind: rebuild.OpenEnd, Since: since, Until: lastMomentBefore(next), Detail: sayNotIndexed})
		}
	}
	files, err := s.eachCellIn(ctx, round.Investigator, window, scope.hosts, func(c *cell) error {
		if !c.isOutdated {
			noteGapBefore(c.host, c.hour)
			indexedUntil[c.host] = c.hour.Add(time.Hour)
		}
		slices.Sort(c.patterns)
		for _, place := range c.patterns {
			report.Leads++
			if err := each(Lead{Host: c.host, Hour: c.hour, Pattern: q.Patterns[place]}); err != nil {
				return err
			}
		}
		return nil
	})
	report.Index.UnusableFiles, report.Index.OutdatedFiles = files.unusable, files.outdated
	for _, host := range hosts {
		noteGapBefore(host, window.Until.Add(time.Microsecond))
	}
	slices.SortStableFunc(report.BlindSpots, compareWorstFirst)
	return report, err
}
