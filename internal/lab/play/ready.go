package play

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/lab/check"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/holdings"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A sighting is what a server served, of some hosts, while it said that it was ready.
// It is judged once the load has ended, when the records are complete.
type sighting struct {
	server int
	at     workload.Seconds
	owed   time.Time // it must hold all that was saved before this
	held   map[int]*holdings.Held
}

// A past is what has been done to a server.
type past struct {
	changes int       // faults that have begun or ended
	started time.Time // when its process last did
	lifted  time.Time // when a fault last ended
	damaged time.Time // when its files were last harmed under it
}

// owed returns the time before which a server that is ready now must hold all saves.
//
// A server that starts compares itself with its peers first, so it owes all that
// was saved before (R16). A running one need not have felt a short pause or cut,
// so for what it missed in those it has noticeLimit (R24).
func (p past) owed(now time.Time) time.Time {
	noticed := now.Add(-noticeLimit)
	if p.lifted.Before(noticed) {
		noticed = p.lifted
	}
	if noticed.After(p.started) {
		return noticed
	}
	return p.started
}

// mayNotKnowUntil returns how long the server may say "ready" in spite of damage.
func (p past) mayNotKnowUntil() time.Time {
	if p.started.After(p.damaged) {
		return p.started
	}
	return p.damaged.Add(noticeLimit)
}

// calm returns the server's past, and whether it is free of faults now.
func (s *server) calm() (past, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.past, len(s.faults) == 0
}

// sight waits for the first moment at which s says that it is ready, and notes what it then serves.
func (s *server) sight(ctx context.Context, fault int) error {
	client, err := s.cluster.Client()
	if err != nil {
		return err
	}
	defer client.Close()
	hosts := sample(s.workload, fault)
	for !s.trySight(ctx, client, hosts) {
		if err := cluster.Sleep(ctx, sightEvery); err != nil {
			return err
		}
	}
	return nil
}

// trySight reports false if the server was not ready, or was disturbed meanwhile.
func (s *server) trySight(ctx context.Context, client *wire.Client, hosts []int) bool {
	before, calm := s.calm()
	if !calm || time.Now().Before(before.mayNotKnowUntil()) {
		return false
	}
	askedAt := time.Now()
	seen := sighting{server: s.n, at: s.now(), owed: before.owed(askedAt), held: map[int]*holdings.Held{}}
	status, err := cluster.AskStatus(ctx, client, s.n)
	if err != nil || status.State != chain.Ready {
		return false
	}
	if vouched := vouchedUntil(&status, askedAt); vouched.After(seen.owed) {
		seen.owed = vouched
	}
	admitsHoles := status.BehindEntries > 0 || status.Unrepaired > 0
	for _, host := range hosts {
		// A thief can keep holes in his own stream for ever. So if the server owns up
		// to some, what counts is its word on each of our own hosts.
		if admitsHoles && !saysReadyFor(ctx, client, s.n, host) {
			return false
		}
		seen.held[host], err = holdings.Ask(ctx, client, s.n, host)
		if err != nil {
			return false
		}
	}
	if after, _ := s.calm(); after.changes != before.changes {
		return false
	}
	s.run.mu.Lock()
	defer s.run.mu.Unlock()
	s.sightings = append(s.sightings, seen)
	return true
}

// vouchedUntil returns the time before which a server says that it holds all saves (R24), or the zero time.
func vouchedUntil(status *wire.Status, askedAt time.Time) time.Time {
	if status.State != chain.Ready || status.Unsettled > 0 {
		return time.Time{}
	}
	return askedAt.Add(-status.ComparedAgo)
}

func saysReadyFor(ctx context.Context, client *wire.Client, server, host int) bool {
	question := &wire.AskStatement{Question: chain.Question{Host: workload.HostName(host), Window: chain.Whole}}
	var statement wire.Statement
	err := client.AskOne(ctx, server, question, &statement)
	return err == nil && statement.State == chain.Ready
}

// sample chooses the hosts for the sightings after a fault. It takes all of a small
// workload. Reading all of a large one would bend the times that the run measures.
func sample(w *workload.Workload, fault int) (hosts []int) {
	plan := w.Plan()
	room := float64(sampleEntries)
	for _, host := range w.FaultRandom(fault, -1).Perm(w.Hosts) {
		entries := plan.HostRate(host) * float64(w.Duration)
		if entries <= room && len(hosts) < sampleHosts {
			hosts = append(hosts, host)
			room -= entries
		}
	}
	slices.Sort(hosts)
	return hosts
}

// awaitNotice gives servers the time that R24 allows them to notice the last saves
// that a fault kept from them. It returns the time before which they owe all saves.
func (r *run) awaitNotice(ctx context.Context, loadEnded time.Time) time.Time {
	isLarge := r.listedHosts() >= largeFleet
	if len(r.workload.Faults) == 0 && !isLarge {
		return time.Now().Add(-noticeLimit)
	}
	r.say("giving the servers time to notice what they lack")
	cluster.Sleep(ctx, time.Until(loadEnded.Add(noticeLimit))) // the next step sees it if ctx has ended
	ctx, cancel := context.WithTimeout(ctx, catchUpPatience)
	defer cancel()
	if !r.allCaughtUp {
		return loadEnded
	}
	var group errgroup.Group
	for _, s := range r.servers {
		group.Go(func() error {
			err := s.sightAtTheEnd(ctx, loadEnded)
			if err != nil && !s.crashed() {
				r.result.Violate(check.Progress, "server %d was still not ready for every host, %v after the last fault:\n%s", s.n, catchUpPatience, cluster.Tail(r.cluster.Log(s.n)))
			}
			return err
		})
	}
	r.allCaughtUp = group.Wait() == nil
	return loadEnded
}

// sightAtTheEnd is the last sighting of s, after which its files must have all that was saved.
func (s *server) sightAtTheEnd(ctx context.Context, loadEnded time.Time) error {
	client, err := s.cluster.Client()
	if err != nil {
		return err
	}
	defer client.Close()
	askStatus := func() (wire.Status, error) { return cluster.AskStatus(ctx, client, s.n) }
	fleet := fleet{hosts: s.listedHosts(), hasThieves: len(s.stolenHosts()) > 0}
	if err := fleet.awaitComparison(ctx, loadEnded, askStatus); err != nil {
		return err
	}
	return s.sight(ctx, len(s.workload.Faults))
}

// A fleet is what decides how soon a server must know that it lacks nothing.
type fleet struct {
	hosts      int
	hasThieves bool // who can keep their own streams unsettled for ever
}

// awaitComparison waits until a server of a large fleet is behind in nothing, by lists that it has asked for since some time.
//
// Its lists are further apart than noticeLimit. Until the next ones it says "ready", as of the last, whatever it has
// missed since (R24). A server of a small fleet gets no such wait, and so is held to noticeLimit.
func (f fleet) awaitComparison(ctx context.Context, since time.Time, askStatus func() (wire.Status, error)) error {
	if f.hosts < largeFleet {
		return nil
	}
	for {
		waited := time.Since(since)
		status, err := askStatus()
		isCaughtUp := err == nil && status.State == chain.Ready && status.BehindEntries == 0
		isSettled := status.Unsettled == 0 || f.hasThieves
		if isCaughtUp && isSettled && status.ComparedAgo <= waited {
			return nil
		}
		if err := cluster.Sleep(ctx, sightEvery); err != nil {
			return err
		}
	}
}

// sayWhoIsNotLevel lets a reader tell a server that knows of a hole in its files from one that does not.
func (r *run) sayWhoIsNotLevel(ctx context.Context) {
	client, err := r.cluster.Client()
	if err != nil {
		return
	}
	defer client.Close()
	for _, n := range cluster.All() {
		if slices.Contains(r.workload.Rebuild.Hostile, n) || slices.Contains(r.workload.Rebuild.Down, n) {
			continue
		}
		status, err := cluster.AskStatus(ctx, client, n)
		if err == nil && (status.BehindEntries > 0 || status.Unrepaired > 0) {
			r.say("server %d says that it is %d entries behind, and could not repair %d epochs", n, status.BehindEntries, status.Unrepaired)
		}
	}
}

// checkHoldings judges the sightings, and then stops the servers and reads their files.
func (r *run) checkHoldings(ctx context.Context, owed time.Time) error {
	if check.ConditionsOf(r.workload).Overrun {
		return nil // that many liars can make a save that nobody holds
	}
	r.say("comparing the servers' files with what was saved")
	r.sayWhoIsNotLevel(ctx)
	saves, err := holdings.ReadSaves(r.records)
	if err := errors.Join(err, r.cluster.Stop(cluster.All()...)); err != nil {
		return err
	}
	for _, seen := range r.sightings {
		for host, held := range seen.held {
			if err := held.Lacks(saves[host], seen.owed); err != nil {
				r.result.Violate(check.FalseReady, "server %d said at %g s that it was ready, but %v", seen.server, seen.at, err)
			}
		}
	}
	if !r.allCaughtUp {
		return nil // which has been reported
	}
	var folders [disperse.Servers]string
	for n := range folders {
		folders[n] = r.cluster.Data(n)
	}
	if err := r.countStolenStored(folders[:]); err != nil {
		return err
	}
	return holdings.CheckFiles(ctx, r.cluster.Trust.ID(), folders, saves, owed, func(err error) {
		r.result.Violate(check.FalseReady, "all servers said that they were ready, but %v", err)
	})
}
