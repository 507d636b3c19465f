//go:build linux

package search

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/investigate/search/index"
	"github.com/shardwitness/shardwitness/rebuild"
)

// This file takes an indexer from hour to hour. Its only state is its own stream of tickets, so a kill costs at most the files that were being made.

// An Indexer writes an index.
type Indexer struct {
	Round   fleet.Round
	Emitter *emitter.Emitter // of one host, which seals the tickets
	Disk    durable.FS
	Dir     string
	// Each hour is indexed that ends between these. Without Until the indexer runs on, and deletes the files that pass the retention.
	Since, Until time.Time
	Log          *slog.Logger
}

var errOutage = errors.New("fewer than seven servers answer")

// Run returns Incomplete if it has left hosts out because too few servers answered, and otherwise Intact.
func (x *Indexer) Run(ctx context.Context) (rebuild.Verdict, error) {
	if err := x.Disk.MkdirAll(x.Dir); err != nil {
		return "", err
	}
	hour, done, err := x.resume(ctx)
	if errors.Is(err, errOutage) {
		return rebuild.Incomplete, nil
	}
	if err != nil {
		return "", err
	}
	if !x.isWanted(hour) {
		x.Log.Warn("no hour is left to index: only whole hours are, and none before the last that this indexer has done", "next", hour)
	}
	verdict := rebuild.Intact
	for x.isWanted(hour) {
		if err := x.awaitEnd(ctx, hour); err != nil {
			return "", err
		}
		lacksHosts, err := x.indexHour(ctx, hour, done)
		isOutage := errors.Is(err, errOutage)
		switch {
		case isOutage && x.Until.IsZero():
			err = x.awaitServers(ctx) // no later hour may begin, since this one could never be added after it
		case isOutage:
			return rebuild.Incomplete, nil
		case err == nil:
			err = x.deleteExpired()
			hour, done = hour.Add(time.Hour), map[string]bool{}
		}
		if err != nil {
			return "", err
		}
		if lacksHosts {
			verdict = rebuild.Incomplete
		}
	}
	return verdict, nil
}

func (x *Indexer) isWanted(hour time.Time) bool {
	return x.Until.IsZero() || !lastMomentBefore(hour.Add(time.Hour)).After(x.Until)
}

// resume returns the first hour to index, and the hosts that have a cell of it already.
func (x *Indexer) resume(ctx context.Context) (hour time.Time, done map[string]bool, err error) {
	hosts, err := x.listHosts(ctx)
	for errors.Is(err, errOutage) && x.Until.IsZero() {
		if err = x.awaitServers(ctx); err == nil {
			hosts, err = x.listHosts(ctx)
		}
	}
	if err != nil {
		return hour, nil, err
	}
	// A killed run may have left tickets in the spool.
	if err := x.awaitEmitter(ctx, x.Emitter.WaitOpened); err != nil {
		return hour, nil, err
	}
	investigator := x.Round.Investigator
	first := firstOpenHour(x.Since, investigator)
	if first.After(x.Since) {
		x.Log.Warn("the grant does not open the earlier hours", "first", first)
	}
	own := &Index{Disk: x.Disk, Dir: x.Dir, Indexer: x.Emitter.Hosts()[0].Name()}
	tickets, latest, err := own.readTickets(ctx, investigator, first)
	if err != nil {
		return hour, nil, err
	}
	hour = later(first, latest)
	if len(tickets) > 0 && tickets[0].Hour.After(first) {
		x.Log.Warn("no hour before this indexer's first can be added: enroll another indexer for those", "first", tickets[0].Hour)
	}

	done = map[string]bool{}
	tickets = slices.DeleteFunc(tickets, func(t index.Ticket) bool { return t.Hour.Before(hour) })
	_, err = own.eachCell(ctx, tickets, new(index.Query), setOf(hosts), func(c *cell) error {
		done[c.host] = true
		return nil
	})
	return hour, done, err
}

// awaitEnd waits until running hosts have proven the end of an hour.
func (x *Indexer) awaitEnd(ctx context.Context, hour time.Time) error {
	due := hour.Add(time.Hour + indexersLag)
	if time.Until(due) > 0 {
		x.Log.Info("waiting for an hour to end", "hour", hour, "until", due)
	}
	return cmp.Or(sleep(ctx, time.Until(due)), x.Emitter.Err())
}

// awaitEmitter waits for something that takes seven servers. An indexer with an end gives up on that, and its tickets stay in the spool.
func (x *Indexer) awaitEmitter(ctx context.Context, wait func(context.Context) error) error {
	if x.Until.IsZero() {
		return wait(ctx)
	}
	bounded, cancel := context.WithTimeoutCause(ctx, longestSave, errOutage)
	defer cancel()
	err := wait(bounded)
	if err != nil && bounded.Err() != nil {
		return context.Cause(bounded)
	}
	return err
}

func (x *Indexer) awaitServers(ctx context.Context) error {
	x.Log.Warn("fewer than seven servers answer, so the index has to wait")
	return sleep(ctx, betweenTries)
}

// indexHour indexes the hosts that are not done, and adds them to those.
func (x *Indexer) indexHour(ctx context.Context, hour time.Time, done map[string]bool) (lacksHosts bool, err error) {
	round := x.Round
	round.Investigator.Forgive()
	if round.Hosts, err = x.listHosts(ctx); err != nil {
		return false, err
	}
	round.Hosts = slices.DeleteFunc(round.Hosts, func(host string) bool { return done[host] })
	if len(round.Hosts) == 0 { // which would stand for all
		return false, nil
	}
	w := &hourWriter{Indexer: x, hour: hour, done: done, verdicts: map[string]rebuild.Verdict{}}
	if _, err := round.Visit(ctx, w.visit); err != nil {
		return false, err
	}
	if err := w.store(ctx, w.takeCells()); err != nil {
		return false, err
	}

	var unindexed []string
	for _, host := range round.Hosts {
		if !done[host] && !w.verdicts[host].IsGone() {
			unindexed = append(unindexed, host)
		}
		lacksHosts = lacksHosts || w.verdicts[host] == rebuild.Incomplete
	}
	if lacksHosts {
		if _, err := x.listHosts(ctx); err != nil {
			return false, err
		}
	}
	x.Log.Info("indexed an hour", "hour", hour, "hosts", len(done), "entries", w.entries, "bytes", w.bytes.Load(),
		"hosts_left_to_scans", len(unindexed), "such_as", fleet.FirstHosts(unindexed))
	return lacksHosts, nil
}

func (x *Indexer) listHosts(ctx context.Context) ([]string, error) {
	globs, err := fleet.CompileHosts(x.Round.Hosts)
	if err != nil {
		return nil, err
	}
	hosts, areAll, err := fleet.ListHosts(ctx, x.Round.Investigator, globs)
	if err == nil && !areAll {
		err = errOutage
	}
	return slices.DeleteFunc(hosts, func(host string) bool { return !x.Round.Slice.Has(host) }), err
}

// deleteExpired goes by the files' names, so it also finds those whose tickets were never sealed.
func (x *Indexer) deleteExpired() error {
	if !x.Until.IsZero() {
		return nil
	}
	names, err := x.Disk.List(x.Dir)
	for _, name := range names {
		hour, isOfAnIndex := index.HourOfFile(name)
		if !isOfAnIndex || time.Since(hour.Add(time.Hour)) <= x.Round.Investigator.Retention() {
			continue
		}
		if err := x.Disk.Remove(filepath.Join(x.Dir, name)); err != nil {
			x.Log.Warn("an expired file cannot be deleted", "error", err)
		}
	}
	return err
}
