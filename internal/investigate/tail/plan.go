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
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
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
}

// A plannedLife is what the planner knows of one. It may touch the life itself only while that is not busy.
type plannedLife struct {
	*life
	isBusy atomic.Bool

	// needsRebuild means that one is due even if the servers claim nothing new.
	needsRebuild bool
	purge        *trust.Purge // the last that a rebuild was planned for

	// The last reading.
	from, to   chain.Position // the mark before it, and the end that it was to reach
	wasRebuilt bool
	isJudged   bool

	// The life has had something to tell since behindSince, which is zero if it has told all up to owed.
	behindSince time.Time
	owed        chain.Position

	stuckSince  time.Time     // zero unless the last reading has brought nothing, or has met a hole
	rebuiltAt   time.Time     // when the last rebuild was seen to have ended
	pause       time.Duration // before the next; it doubles for as long as the life is stuck
	hasHole     bool
	lacksServer bool // it is for want of servers, and not of a batch that was never saved

	foundAt      time.Time
	isAnchored   bool
	hasBeenBegun bool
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
		if p.lives[stream] == nil && p.tail.wants(stream.Host) {
			p.add(stream, p.tail.cursor.completeUpTo())
		}
	}
	p.shareHosts()

	p.readings, ctx = errgroup.WithContext(ctx)
	p.readings.Go(func() error {
		p.ends.run(ctx)
		return nil
	})
	p.readings.Go(func() error { return p.keepFresh(ctx) })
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

func (p *planner) add(stream chain.Stream, foundAt time.Time) {
	l := &plannedLife{life: p.tail.newLife(stream), isJudged: true, foundAt: foundAt, behindSince: foundAt}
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
	if l.isAnchored {
		return nil
	}
	l.isAnchored, l.owed = true, l.owed.Later(end)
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
	for stream := range look.streams() {
		if p.lives[stream] != nil || stream.Life == 0 || look.endOf(stream).Epoch == 0 {
			continue
		}
		for _, other := range p.hosts[stream.Host] {
			other.owed = other.owed.Later(look.endOf(other.stream))
			other.behindSince = cmp.Or(other.behindSince, now)
		}
		p.add(stream, now)
	}
	if len(p.lives) > known {
		p.shareHosts()
	}
}

// findPurges has each purge reported. One only lowers a life's end, so nothing else would.
func (p *planner) findPurges(now time.Time) {
	for _, order := range p.tail.config.Investigator.Servers().Known().Purges() {
		stream := chain.Stream(order.LifeName())
		if p.lives[stream] == nil && p.tail.wants(stream.Host) {
			p.add(stream, now)
		}
		l := p.lives[stream]
		if l != nil && (l.purge == nil || order.FromEpoch < l.purge.FromEpoch) {
			l.purge = &order
			l.needsRebuild = true
		}
	}
}

// report passes a time through the output, behind all lines that it speaks of.
func (p *planner) report(ctx context.Context, look *look) error {
	status := &Status{Servers: look.answering.Len(), Lives: len(p.lives)}
	completeUpTo := look.asOf
	for _, l := range p.lives {
		if l.hasHole {
			status.Waiting++
		}
		mayWaitForEver := l.pause > 0 && !l.lacksServer
		if !l.behindSince.IsZero() && l.behindSince.Before(completeUpTo) && !mayWaitForEver {
			completeUpTo = l.behindSince
		}
	}
	p.tail.status.Store(status)
	return p.tail.output.send(ctx, &chunk{completeUpTo: completeUpTo})
}

func (l *plannedLife) begin(end chain.Position, isRebuild bool) {
	l.isBusy.Store(true)
	l.from, l.to, l.wasRebuilt = l.position(), end, isRebuild
	l.isJudged, l.hasBeenBegun = false, true
	l.needsRebuild = l.needsRebuild && !isRebuild
}

// judgeLastReading notes whether the life is stuck.
func (l *plannedLife) judgeLastReading(now time.Time) {
	if l.isJudged {
		return
	}
	l.isJudged = true
	hasMoved := l.position() != l.from
	_, canExtend := l.follower.Tip()
	isShort := l.position().Compare(l.to) < 0
	l.hasHole = l.wasRebuilt && l.follower.HasHole()
	l.lacksServer = l.hasHole && l.beyond == rebuild.Incomplete
	// Without a tip, nothing but a rebuild can fill a hole. With one, the servers' claims say when to look again.
	l.needsRebuild = l.needsRebuild || l.hasHole && !canExtend
	switch {
	case hasMoved && canExtend, !isShort && !l.needsRebuild:
		l.stuckSince, l.pause = time.Time{}, 0
		l.hasHole, l.lacksServer = false, false
	case l.wasRebuilt && hasMoved:
		l.stuckSince, l.rebuiltAt, l.pause = now.Add(-stuckAfter), now, firstPause
	case l.wasRebuilt:
		l.stuckSince, l.rebuiltAt, l.pause = now.Add(-stuckAfter), now, min(max(2*l.pause, firstPause), longestPause)
	default:
		l.stuckSince = cmp.Or(l.stuckSince, now)
	}
}

func (l *plannedLife) noteEnd(end chain.Position, now time.Time) {
	if !l.needsRebuild && l.position().Compare(l.owed) >= 0 {
		l.behindSince = time.Time{}
	}
	if l.behindSince.IsZero() && l.position().Compare(end) < 0 {
		l.behindSince, l.owed = now, end
	}
}

// waitsFor reports whether an earlier life of the host has yet to tell what it had when this one was found.
// One that is stuck is not waited for, or a dead life's hole would hide all that follows it.
func (l *plannedLife) waitsFor(earlier []*plannedLife) bool {
	isAwaited := func(e *plannedLife) bool {
		return !e.behindSince.IsZero() && !e.behindSince.After(l.foundAt) && e.pause <= firstPause
	}
	return !l.hasBeenBegun && slices.ContainsFunc(earlier, isAwaited)
}

func (l *plannedLife) isStuck(now time.Time) bool {
	return !l.stuckSince.IsZero() && now.Sub(l.stuckSince) >= stuckAfter
}

func (l *plannedLife) isDueForExtension(end chain.Position, now time.Time) bool {
	tip, canExtend := l.follower.Tip()
	isNear := end.Epoch <= tip.Epoch+epochsExtended
	return canExtend && isNear && l.position().Compare(end) < 0 && !l.isStuck(now)
}

func (l *plannedLife) isDueForRebuild(end chain.Position, now time.Time) bool {
	isBehind := l.position().Compare(end) < 0
	if !l.needsRebuild && (!isBehind || l.isDueForExtension(end, now)) {
		return false
	}
	pause := l.pause
	if l.lacksServer || end.Compare(l.to) > 0 {
		pause = min(pause, longestPauseWithNews)
	}
	return now.Sub(l.rebuiltAt) >= pause
}
