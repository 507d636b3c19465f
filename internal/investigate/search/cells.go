package search

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/investigate/search/index"
	"github.com/shardwitness/shardwitness/rebuild"
)

// This file reads an index: its tickets from the servers, and its cells from the folder.

// An Index is a folder of files, and the host whose stream has their tickets.
type Index struct {
	Disk    durable.FS
	Dir     string
	Indexer string
	// Progress, unless it is nil, is told how many files have been read.
	Progress func(done, total int)
}

// A cell is what the index says of a host's hour.
type cell struct {
	host     string
	hour     time.Time
	patterns []int // the places of those that may match
	// isOutdated means that other patterns may match too.
	isOutdated bool
	hourSummary
}

// firstOpenHour returns the first hour from since on of which a grant opens every epoch.
func firstOpenHour(since time.Time, investigator *rebuild.Investigator) time.Time {
	first := since.UTC().Truncate(time.Hour)
	if grantSince := investigator.GrantSince(); !grantSince.IsZero() {
		first = later(first, grantSince.UTC().Add(edgeOfAnHour+time.Hour).Truncate(time.Hour))
	}
	return first
}

// readTickets returns the tickets that count, of an hour and of all later ones, and the latest hour that has any.
func (x *Index) readTickets(ctx context.Context, investigator *rebuild.Investigator, first time.Time) ([]index.Ticket, time.Time, error) {
	var book index.Book
	report, err := investigator.Rebuild(ctx, rebuild.Request{Host: x.Indexer, Since: first, SkipWitnessed: true}, book.Take)
	if err != nil {
		return nil, time.Time{}, fmt.Errorf("the indexer's tickets: %w", err)
	}
	isEarlier := func(t index.Ticket) bool { return t.Hour.Before(first) }
	return slices.DeleteFunc(book.Tickets(report), isEarlier), book.Latest, nil
}

// eachCell passes on the wanted hosts' cells in the order of their tickets. It counts the files that are missing or damaged.
func (x *Index) eachCell(ctx context.Context, tickets []index.Ticket, query *index.Query, isWanted map[string]bool, each func(*cell) error) (unusable int, err error) {
	done := 0
	latest := map[string]time.Time{}
	for some := range slices.Chunk(tickets, filesAtOnce) {
		cells, failures := make([][]*cell, len(some)), make([]error, len(some))
		var readers errgroup.Group
		readers.SetLimit(2 * runtime.GOMAXPROCS(0))
		for i, ticket := range some {
			readers.Go(func() error {
				cells[i], failures[i] = x.readFile(ticket, query, isWanted)
				return context.Cause(ctx)
			})
		}
		if err := readers.Wait(); err != nil {
			return 0, err
		}
		unusable += len(slices.DeleteFunc(failures, func(err error) bool { return err == nil }))
		for _, c := range slices.Concat(cells...) {
			if !c.hour.After(latest[c.host]) {
				continue // of two cells, the first counts
			}
			latest[c.host] = c.hour
			if err := each(c); err != nil {
				return 0, err
			}
		}
		done += len(some)
		if x.Progress != nil {
			x.Progress(done, len(tickets))
		}
	}
	return unusable, nil
}

// readFile returns all of a file's wanted cells, or none.
func (x *Index) readFile(ticket index.Ticket, query *index.Query, isWanted map[string]bool) (cells []*cell, err error) {
	opened, err := x.Disk.Open(filepath.Join(x.Dir, ticket.File), durable.Read)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	file, err := index.Open(opened, ticket.Lock)
	if err != nil || !slices.ContainsFunc(file.Cells, func(c index.Cell) bool { return isWanted[c.Host] }) {
		return nil, err
	}
	leads, err := query.Leads(file)
	if err != nil {
		return nil, err
	}
	for i, stored := range file.Cells {
		if !isWanted[stored.Host] {
			continue
		}
		c := &cell{host: stored.Host, hour: ticket.Hour.UTC(), patterns: leads[i], isOutdated: ticket.IsOutdated()}
		if err := json.Unmarshal(stored.Summary, &c.hourSummary); err != nil {
			return nil, err
		}
		cells = append(cells, c)
	}
	return cells, nil
}

// A fileCount says how many files of an index have ruled no hour out, and why.
type fileCount struct{ unusable, outdated int }

// eachCellIn is eachCell for the hours that touch a window, whose end may be zero.
func (s *Search) eachCellIn(ctx context.Context, investigator *rebuild.Investigator, window span, hosts []string, each func(*cell) error) (files fileCount, err error) {
	x := s.question.Index
	tickets, _, err := x.readTickets(ctx, investigator, firstOpenHour(window.Since, investigator))
	if err != nil {
		return files, err
	}
	tickets = slices.DeleteFunc(tickets, func(t index.Ticket) bool { return !window.Until.IsZero() && t.Hour.After(window.Until) })
	for _, ticket := range tickets {
		if ticket.IsOutdated() {
			files.outdated++
		}
	}
	files.unusable, err = x.eachCell(ctx, tickets, s.query, setOf(hosts), each)
	return files, err
}

func setOf(hosts []string) map[string]bool {
	set := map[string]bool{}
	for _, host := range hosts {
		set[host] = true
	}
	return set
}

// lastMomentBefore returns the end of a window that another follows.
func lastMomentBefore(next time.Time) time.Time { return next.Add(-time.Microsecond) }
