package tail

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/glob"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A planner looks again and again which lives are behind the servers, and has each of those read.
type planner struct {
	tail     *Tail
	ends     *endWatcher
	extender *extender
	readings *errgroup.Group

	lives map[chain.Stream]*plannedLife
	hosts map[string][]*plannedLife // each in order

	listed atomic.Pointer[[]chain.Stream] // by a census that plan has yet to take
}

func newPlanner(t *Tail) *planner {
	return &planner{tail: t, lives: map[chain.Stream]*plannedLife{}, hosts: map[string][]*plannedLife{}}
}

// run returns when ctx ends, or a reading fails.
func (p *planner) run(ctx context.Context, lives []chain.Stream) error {
	investigator := p.tail.config.Investigator
	fetcher := fetch.New(investigator.Servers(), fetch.Config{Patience: investigator.Patience})
	defer fetcher.Close()
	p.ends = &endWatcher{tail: p.tail, fetcher: fetcher}
	p.extender = newExtender(p.tail, fetcher)
	for _, stream := range lives {
		p.add(stream, p.tail.cursor.completeUpTo())
	}
	p.shareHosts()

	p.readings, ctx = errgroup.WithContext(ctx)
	p.readings.Go(func() error {
		p.ends.run(ctx)
		return nil
	})
	p.readings.Go(func() error { return p.keepFresh(ctx) })
	p.readings.Go(func() error { return p.keepListing(ctx) })
	p.readings.Go(func() error {
		p.awaitClaims(ctx)
		for {
			if err := p.plan(ctx, time.Now()); err != nil {
				return err
			}
			if err := sleep(ctx, periodFor(len(p.lives), longestPeriod)); err != nil {
				return err
			}
		}
	})
	return p.readings.Wait()
}

// awaitClaims gives seven servers a moment to say where the lives end. With fewer, lives begin by rebuilds.
func (p *planner) awaitClaims(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, firstClaimsWait)
	defer cancel()
	for p.ends.look(time.Now()).asOf.IsZero() && sleep(ctx, shortestPeriod/10) == nil {
	}
}

// keepFresh learns new cluster files, and has the servers that once wasted time waited for again.
func (p *planner) keepFresh(ctx context.Context) error {
	investigator := p.tail.config.Investigator
	for {
		if err := sleep(ctx, refreshEvery); err != nil {
			return err
		}
		investigator.Servers().Refresh(ctx)
		investigator.Forgive()
		if err := p.tail.checkGrantOpensNews(); err != nil {
			return err
		}
	}
}

// keepListing finds the lives that no claim names, since they have come and gone while the tail was held up.
func (p *planner) keepListing(ctx context.Context) error {
	for {
		if err := sleep(ctx, refreshEvery); err != nil {
			return err
		}
		if time.Since(p.tail.cursor.listedAt()).Abs() < censusEvery {
			continue
		}
		if _, err := p.tail.takeCensus(ctx); err != nil {
			return err
		}
		p.listed.Store(new(p.tail.cursor.lives()))
	}
}

// add does nothing if a life is known, or is not wanted.
func (p *planner) add(stream chain.Stream, foundAt time.Time) {
	if p.lives[stream] != nil || !p.tail.wants(stream.Host) {
		return
	}
	l := &plannedLife{life: p.tail.newLife(stream), foundAt: foundAt, debt: debt{since: foundAt}}
	p.lives[stream] = l
	lives := append(p.hosts[stream.Host], l)
	slices.SortFunc(lives, func(a, b *plannedLife) int { return cmp.Compare(a.stream.Life, b.stream.Life) })
	p.hosts[stream.Host] = lives
}

func (p *planner) shareHosts() {
	hosts := slices.Collect(maps.Keys(p.hosts))
	for _, name := range p.tail.config.Hosts {
		if !glob.HasWildcard(name) && p.hosts[name] == nil && p.tail.wants(name) {
			hosts = append(hosts, name)
		}
	}
	p.ends.hosts.Store(&hosts)
}

// plan begins the readings that are due.
func (p *planner) plan(ctx context.Context, now time.Time) error {
	look := p.ends.look(now)
	if denial := look.failures.Denial(); denial != nil {
		return fmt.Errorf("%w: %w", rebuild.ErrDenied, denial)
	}
	p.findNewLives(look, now)
	p.findPurges(now)

	var toExtend []*plannedLife
	for _, lives := range p.hosts {
		for i, l := range lives {
			if l.isBusy.Load() {
				continue
			}
			end := look.endOf(l.stream)
			if err := p.anchor(l, end, look); err != nil {
				return err
			}
			l.judgeLastReading(now)
			l.noteEnd(end, now)
			switch {
			case l.waitsFor(lives[:i]):
			case l.isDueForRebuild(end, now):
				l.begin(end, true)
				p.readings.Go(func() error { return p.rebuild(ctx, l) })
			case l.isDueForExtension(end, now):
				l.begin(end, false)
				toExtend = append(toExtend, l)
			}
		}
	}
	for _, group := range inGroups(toExtend) {
		p.readings.Go(func() error { return p.extender.extend(ctx, group, look.answering) })
	}
	return p.report(ctx, look)
}

// anchor lets a life's first reading be an extension, which costs a fraction of a rebuild. If the
// servers claim less than has been told, or nothing, only a rebuild can say why.
func (p *planner) anchor(l *plannedLife, end chain.Position, look *look) error {
	if l.stage != found {
		return nil
	}
	l.stage = anchored
	l.debt.upTo = end
	if look.asOf.IsZero() || end.Epoch == 0 || end.Compare(l.position()) < 0 {
		l.needsRebuild = true
		return nil
	}
	return p.tail.config.Investigator.Anchor(l.stream, l.since, end, l.follower)
}

// rebuild leaves a life busy if it fails, since its follower may have told what was not sent.
func (p *planner) rebuild(ctx context.Context, l *plannedLife) error {
	if err := p.tail.rebuild(ctx, l.life, false); err != nil {
		return err
	}
	l.isBusy.Store(false)
	return nil
}

func (p *planner) findNewLives(look *look, now time.Time) {
	known := len(p.lives)
	addAfterOthers := func(stream chain.Stream) {
		for _, other := range p.hosts[stream.Host] {
			other.debt = debt{since: cmp.Or(other.debt.since, now), upTo: look.endOf(other.stream)}
		}
		p.add(stream, now)
	}
	for stream := range look.streams() {
		if p.lives[stream] == nil && stream.Life != 0 && look.isNamed(stream) {
			addAfterOthers(stream)
		}
	}
	if listed := p.listed.Swap(nil); listed != nil {
		for _, stream := range *listed {
			if p.lives[stream] == nil {
				addAfterOthers(stream)
			}
		}
	}
	if len(p.lives) > known {
		p.shareHosts()
	}
}

// findPurges has each purge reported. One only lowers a life's end, so nothing else would.
func (p *planner) findPurges(now time.Time) {
	for _, order := range p.tail.config.Investigator.Servers().Known().Purges() {
		stream := chain.Stream(order.LifeName())
		p.add(stream, now)
		if l := p.lives[stream]; l != nil {
			l.notePurge(order.FromEpoch)
		}
	}
}

// report passes a time through the output, behind all lines that it speaks of.
func (p *planner) report(ctx context.Context, look *look) error {
	status := &Status{Servers: look.answering.Len(), Lives: len(p.lives)}
	completeUpTo := look.asOf
	for _, l := range p.lives {
		if l.stall.isAtAHole() {
			status.Waiting++
		}
		if l.debt.isDueBy(completeUpTo) && !l.stall.mayLastForEver() {
			completeUpTo = l.debt.since
		}
	}
	p.tail.status.Store(status)
	return p.tail.output.send(ctx, &chunk{completeUpTo: completeUpTo})
}
