// Package tail follows hosts while they write, and delivers each proven entry and finding in its life's order (R55).
//
// Each life has a verdict.Follower, which decides what may be told. Two kinds of reading bring it records:
//
//	rebuilding.go  a rebuild from its mark: for a long backlog, and for whatever is not plain
//	extending.go   the batches after its mark, of hundreds of lives in one question
//
// ends.go asks the servers where the lives end, and plan.go and planned.go choose a reading by that.
// They only decide when something is read, so liars can at most delay a line. Lines and marks then travel together, through
// output.go, and cursor.go keeps a mark only once all lines before it are delivered.
package tail

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/glob"
	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A Config says what to follow, and where the lines go.
type Config struct {
	Investigator *rebuild.Investigator
	Hosts        []string // names and globs; none means all that the grant covers
	Slice        fleet.Slice
	// Since is where the lives begin that exist already. A cursor that has been used before overrules it.
	Since time.Time

	// CursorDir is empty if no cursor is to be kept.
	CursorDir string
	Disk      durable.FS

	NewEncoder func() Encoder
	To         Receiver
	Log        *slog.Logger
}

// An Encoder writes lines. It may leave out any entry, and is used by one goroutine.
type Encoder interface {
	AppendEntry(lines []byte, e *rebuild.Entry) []byte
	AppendFinding(lines []byte, host string, f rebuild.Finding) []byte
}

// A Tail can be run once, and must be closed.
type Tail struct {
	config Config
	hosts  glob.Set
	cursor *cursor
	output *output

	rebuilds      chan struct{} // has a place for each that may run
	rebuildsAhead atomic.Int64  // that run, or wait for a place

	hasUnknownHost bool // a name, a glob or the grant has fitted no host in some census

	counts counts
	status atomic.Pointer[Status]
}

// Open checks the hosts, and takes the cursor.
func Open(config Config) (*Tail, error) {
	hosts, err := fleet.CompileHosts(config.Hosts)
	if err != nil {
		return nil, err
	}
	if err := config.Investigator.CheckGrant(); err != nil {
		return nil, err
	}
	for _, host := range config.Hosts {
		if !glob.HasWildcard(host) && !config.Investigator.Covers(host) {
			return nil, fmt.Errorf("the grant does not cover %s: ask the authority for one that does", host)
		}
	}
	cursor, err := openCursor(&config)
	if err != nil {
		return nil, err
	}
	t := &Tail{config: config, hosts: hosts, cursor: cursor, rebuilds: make(chan struct{}, rebuildsAtOnce)}
	t.output = newOutput(config.To, cursor)
	t.status.Store(new(Status))
	return t, nil
}

// Close lets go of the cursor.
func (t *Tail) Close() error { return t.cursor.close() }

func (t *Tail) wants(host string) bool {
	return t.hosts.Matches(host) && t.config.Slice.Has(host) && t.config.Investigator.Covers(host)
}

// Follow delivers until ctx ends, which is no error.
func (t *Tail) Follow(ctx context.Context) error {
	if err := t.checkGrantOpensNews(); err != nil {
		return err
	}
	err := t.output.during(ctx, func(ctx context.Context) error {
		if err := t.awaitCensus(ctx); err != nil {
			return err
		}
		return newPlanner(t).run(ctx, t.cursor.lives())
	})
	if ctx.Err() != nil && (errors.Is(err, context.Cause(ctx)) || errors.Is(err, ctx.Err())) {
		return nil
	}
	return err
}

// checkGrantOpensNews says why the grant opens nothing that hosts save from now on, if that is so.
// It leaves time to read the last epoch that the grant opens.
func (t *Tail) checkGrantOpensNews() error {
	if err := t.config.Investigator.CheckGrant(); err != nil {
		return err
	}
	until := t.config.Investigator.GrantUntil()
	if until.IsZero() || time.Since(until) < trust.EdgeOfAGrant {
		return nil
	}
	return fmt.Errorf("the grant opens no epoch that began after %s, so there is nothing to follow: for what came before, give --once", until.UTC().Format(time.RFC3339))
}

// An Outcome says what a catching up has left out.
type Outcome struct {
	IsDamaged     bool
	AwaitsServers bool     // those that are away may have more
	Barred        []string // the hosts with epochs that the grant's dates do not open, in no order
	// HasUnknownHost means that a name, a glob or the grant fits no host. With a cursor that is no fault, since a later run takes all of such a host.
	HasUnknownHost bool
}

// Verdict is that which a rebuild would give, but never open.
func (o *Outcome) Verdict() rebuild.Verdict {
	switch {
	case o.IsDamaged:
		return rebuild.Damaged
	case o.AwaitsServers || len(o.Barred) > 0:
		return rebuild.Incomplete
	case o.HasUnknownHost:
		return rebuild.Absent
	}
	return rebuild.Intact
}

// addHost takes the lives of one host, once they have been read.
func (o *Outcome) addHost(host string, lives []*life) {
	isBarred := false
	for _, l := range lives {
		o.IsDamaged = o.IsDamaged || l.beyond == rebuild.Damaged
		o.AwaitsServers = o.AwaitsServers || l.follower.AwaitsServers()
		isBarred = isBarred || l.follower.HasMetBarred()
	}
	if isBarred {
		o.Barred = append(o.Barred, host)
	}
}

// CatchUp delivers all that was saved before it began, and calls progress for each host.
func (t *Tail) CatchUp(ctx context.Context, progress func(done, total int)) (*Outcome, error) {
	var mu sync.Mutex // for the next two
	outcome, done := new(Outcome), 0

	err := t.output.during(ctx, func(ctx context.Context) error {
		began := time.Now()
		isComplete, err := t.takeCensus(ctx)
		if err != nil {
			return err
		}
		outcome.AwaitsServers = !isComplete
		outcome.HasUnknownHost = t.hasUnknownHost && t.config.CursorDir == ""
		byHost := t.livesByHost(t.cursor.lives())
		hosts, untilFailure := errgroup.WithContext(ctx)
		hosts.SetLimit(rebuildsAtOnce)
		for _, host := range slices.Sorted(maps.Keys(byHost)) {
			hosts.Go(func() error {
				err := t.catchUpWith(untilFailure, byHost[host])
				mu.Lock()
				defer mu.Unlock()
				outcome.addHost(host, byHost[host])
				done++
				progress(done, len(byHost))
				return err
			})
		}
		if err := hosts.Wait(); err != nil || outcome.Verdict() == rebuild.Incomplete {
			return err
		}
		return t.output.send(ctx, &chunk{completeUpTo: began})
	})
	outcome.IsDamaged = outcome.IsDamaged || t.counts.hasDamage()
	return outcome, err
}

// livesByHost puts each host's lives in order.
func (t *Tail) livesByHost(streams []chain.Stream) map[string][]*life {
	slices.SortFunc(streams, chain.Stream.Compare)
	byHost := map[string][]*life{}
	for _, stream := range streams {
		if t.wants(stream.Host) {
			byHost[stream.Host] = append(byHost[stream.Host], t.newLife(stream))
		}
	}
	return byHost
}

// catchUpWith gives a life that lacks servers a second try, since it may only have had a batch on its way.
func (t *Tail) catchUpWith(ctx context.Context, lives []*life) error {
	for _, l := range lives {
		err := t.rebuild(ctx, l, false)
		if err == nil && l.follower.HasHole() {
			err = t.rebuild(ctx, l, true)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func sleep(ctx context.Context, pause time.Duration) error {
	select {
	case <-time.After(pause):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
