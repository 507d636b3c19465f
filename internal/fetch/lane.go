package fetch

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Each server has four lanes, so that no kind of part waits behind a slower kind.
const (
	// Small parts share questions. Lists are statements and outlines.
	listsLane = iota
	fetchesLane
	// Large or slow parts each have a question of their own.
	aloneListsLane
	aloneFetchesLane

	laneCount
)

func laneOf(c *call) int {
	isFetch := c.Part.Kind() == wire.KindFetch
	switch {
	case c.isAlone && isFetch:
		return aloneFetchesLane
	case c.isAlone:
		return aloneListsLane
	case isFetch:
		return fetchesLane
	}
	return listsLane
}

// A lane is the calls of one kind that wait for one server. The fetcher's mutex guards it.
type lane struct {
	isAlone bool // each of its calls has a question of its own
	waiting []*call
	size    int            // that their answers are expected to have
	sendBy  time.Time      // the earliest of theirs
	quietAt time.Time      // when the last of them to come has lingered
	open    int            // questions that somebody waits for
	window  int            // how many of those there may be
	widest  int            // that the window may become
	openFor map[string]int // the open questions by host, if it is alone
	timer   *time.Timer
}

func newLanes(largeAtOnce int) (lanes [laneCount]lane) {
	lanes[listsLane].widest = openQuestions
	lanes[fetchesLane].widest = openQuestions
	lanes[aloneListsLane] = lane{isAlone: true, widest: largeAtOnce, openFor: map[string]int{}}
	lanes[aloneFetchesLane] = lane{isAlone: true, widest: largeAtOnce, openFor: map[string]int{}}
	for i := range lanes {
		lanes[i].window = min(openQuestions, lanes[i].widest)
	}
	return lanes
}

// add begins a call's linger. Had that begun with the call, a caller that is short of processors
// would spend it on the way here, and each of its parts would leave at once and alone.
func (l *lane) add(c *call) {
	now := time.Now()
	c.sendBy = now.Add(c.longestWait)
	if len(l.waiting) == 0 || c.sendBy.Before(l.sendBy) {
		l.sendBy = c.sendBy
	}
	l.quietAt = now.Add(c.linger)
	l.waiting = append(l.waiting, c)
	if !l.isAlone {
		l.size += c.Size
	}
}

// isDue reports whether the waiting calls fill a question, or have lingered long enough.
func (l *lane) isDue(now time.Time) bool {
	return l.isFull() || !now.Before(l.dueAt())
}

func (l *lane) isFull() bool { return len(l.waiting) >= partsInQuestion || l.size >= questionSize }

func (l *lane) isSparse() bool { return len(l.waiting) < sparseParts && l.size < sparseSize }

// mayHold reports whether the waiting calls, which are due, could wait longer for company.
func (l *lane) mayHold(now time.Time) bool {
	if l.isFull() {
		return false
	}
	isImpatient := func(c *call) bool { return !now.Before(c.holdUntil) }
	return !slices.ContainsFunc(l.waiting, isImpatient)
}

// hold puts off the waiting calls for a while.
func (l *lane) hold(now time.Time, wait time.Duration) {
	l.sendBy = now.Add(wait)
	l.quietAt = l.sendBy
	for _, c := range l.waiting {
		c.heldAt = now
	}
}

// dueAt returns when the waiting calls go, unless they fill a question first.
//
// A lull does not show that no more are coming, since the machine may only have stalled. So a few
// small calls also wait for the lane's open questions, whose answers set the pace however slow it is.
func (l *lane) dueAt() time.Time {
	awaitsAnswers := l.isSparse() && l.open > 0
	if !awaitsAnswers && l.quietAt.Before(l.sendBy) {
		return l.quietAt
	}
	return l.sendBy
}

// resize is told how long a question took. The window grows while answers come well within the
// patience, and shrinks when they do not. Otherwise so many of them would share a slow link that
// some would get nothing for all that time.
func (l *lane) resize(took, patience time.Duration) {
	switch {
	case took < patience/quickRatio:
		l.window = min(l.window+quickGrowth, l.widest)
	case took < patience/2:
		l.window = min(l.window+1, l.widest)
	case took >= patience:
		l.window = max(l.window/2, min(leastOpenQuestions, l.widest))
	}
}

// take removes the calls for one shared question, the oldest first. It passes over those that have ended.
func (l *lane) take() []*call {
	var taken []*call
	size := 0
	for len(l.waiting) > 0 && len(taken) < partsInQuestion && size < questionSize {
		c := l.waiting[0]
		l.waiting[0] = nil
		l.waiting = l.waiting[1:]
		l.size -= c.Size
		if c.hasEnded() {
			continue
		}
		taken = append(taken, c)
		size += c.Size
	}
	if len(l.waiting) > 0 {
		l.sendBy = slices.MinFunc(l.waiting, func(a, b *call) int { return a.sendBy.Compare(b.sendBy) }).sendBy
	}
	return taken
}

// takeOne removes the call for the next question of one part, or returns nil if none may go yet.
//
// A thief can make all of his host's parts slow. So a host that has no question open comes
// first, and to it each other host counts as one question. The lane's last place is kept for it.
func (l *lane) takeOne() *call {
	hasRoomForNewHost := len(l.openFor) < l.window && l.open < l.widest
	hasRoomForAny := l.open < min(l.window, l.widest-1)
	if !hasRoomForNewHost {
		return nil
	}
	l.waiting = slices.DeleteFunc(l.waiting, (*call).hasEnded)
	next := slices.IndexFunc(l.waiting, func(c *call) bool { return l.openFor[c.Part.About()] == 0 })
	if next < 0 && (!hasRoomForAny || len(l.waiting) == 0) {
		return nil
	}
	next = max(next, 0)
	c := l.waiting[next]
	l.waiting = slices.Delete(l.waiting, next, next+1)
	return c
}

// count notes that a question has taken a place in the lane, or has left it.
func (l *lane) count(q *question, change int) {
	l.open += change
	if !l.isAlone {
		return
	}
	host := q.calls[0].Part.About()
	l.openFor[host] += change
	if l.openFor[host] == 0 {
		delete(l.openFor, host)
	}
}

// fail ends all waiting calls.
func (l *lane) fail(err error) {
	for _, c := range l.waiting {
		c.end(err)
	}
	l.waiting = nil
	l.size = 0
}

func (f *Fetcher) enqueue(calls ...*call) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var asked disperse.Set
	for _, c := range calls {
		f.servers[c.Server].lanes[laneOf(c)].add(c)
		asked = asked.With(c.Server)
	}
	for server := range asked.All() {
		f.dispatch(server)
	}
}

// dispatch opens the questions to a server that are due, and sees to it that it is called
// again when time alone would change that. The mutex is held.
func (f *Fetcher) dispatch(server int) {
	for i := range f.servers[server].lanes {
		f.dispatchLane(server, &f.servers[server].lanes[i])
	}
}

func (f *Fetcher) dispatchLane(server int, l *lane) {
	silence := f.servers[server].silence
	for len(l.waiting) > 0 {
		now := time.Now()
		switch {
		case f.lifetime.Err() != nil:
			l.fail(ErrClosed)
		case silence != nil && !now.Before(silence.hopefulUntil):
			l.fail(fromServer(server, ErrSilent))
		case silence != nil:
			f.dispatchAt(server, l, silence.hopefulUntil)
			return
		case l.isAlone:
			c := l.takeOne()
			if c == nil {
				return
			}
			f.open(server, l, []*call{c})
		case l.open >= l.window:
			return
		case !l.isDue(now):
			f.dispatchAt(server, l, l.dueAt())
			return
		case f.Linger() > 0 && l.mayHold(now) && f.expectsMoreParts(server, l):
			l.hold(now, f.Linger()/looksInLinger)
			f.dispatchAt(server, l, l.dueAt())
			return
		default:
			f.open(server, l, l.take())
		}
	}
}

// expectsMoreParts reports whether a lane is likely to get more calls soon, and does well to wait for them.
//
// Lists lead to fetches and to further lists. A caller that does not say when it is busy wants its
// answers soon, so only a few small calls of its wait for those.
func (f *Fetcher) expectsMoreParts(server int, l *lane) bool {
	if f.config.IsBusy == nil {
		return l.isSparse() && f.listsAreArriving()
	}
	isForFetches := l == &f.servers[server].lanes[fetchesLane]
	return f.config.IsBusy() || isForFetches && f.listsAreArriving()
}

// listsAreArriving reports whether more servers than can lie have a question about lists open.
func (f *Fetcher) listsAreArriving() bool {
	listing := 0
	for i := range f.servers {
		if f.servers[i].lanes[listsLane].open > 0 {
			listing++
		}
	}
	return listing > disperse.Liars
}

func (f *Fetcher) dispatchAt(server int, l *lane, when time.Time) {
	if l.timer != nil {
		l.timer.Reset(time.Until(when))
		return
	}
	l.timer = time.AfterFunc(time.Until(when), func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.dispatchLane(server, l)
	})
}
