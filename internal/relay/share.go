package relay

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// This file keeps one host from delaying its neighbours. Package fanout does the same
// for the way to the servers.

// sharedMemory is what the open requests of all hosts take.
type sharedMemory struct {
	limit int64
	used  atomic.Int64
}

// makeRoom reports whether a session may have so many more bytes.
//
// With many hosts an even share is less than one large batch. So a host that finds no room takes it
// from others. Waiting would not do, since the servers keep a thief's junk unanswered.
func (r *Relay) makeRoom(s *session, more int64, now time.Duration) bool {
	held := s.held.Load()
	if held+more > mostMemoryOfAHost {
		return false
	}
	// Half of the limit goes to whoever asks first. The other half is divided evenly, so a host
	// that holds little always finds room, whatever the others do.
	half := r.memory.limit / 2
	if r.memory.used.Load()+more <= half {
		return true
	}
	evenShare := half / int64(max(r.sessions.count(), 1))
	if held+more <= evenShare {
		return true
	}

	c := claim{wouldHold: held + more, lately: s.lately.average(now)}
	c.savesAreQuick = now < time.Duration(r.savesQuicklyUntil.Load())
	c.mayPassEquals = held <= evenShare && c.savesAreQuick
	for lacking := more; lacking > 0; {
		greediest := r.sessions.givingWayTo(c, evenShare, now)
		if greediest == nil {
			return false
		}
		freed := greediest.giveUpNewest()
		if freed == 0 {
			return false
		}
		lacking -= freed
	}
	return true
}

// A claim is that of a host which finds no room.
type claim struct {
	wouldHold     int64
	lately        float64
	savesAreQuick bool
	// mayPassEquals is only for a host's one large request, and only while saves are quick. When they
	// are slow, honest hosts hold their room for long too, and would take it from each other in turn.
	mayPassEquals bool
}

// prevailsOver reports whether a host that holds so much, and has lately held so much, has to give way.
//
// By size alone, some dozens of thieves could each keep one large batch for ever, and drive out any that
// is larger. But to keep the room they have to hold it, and an honest host does so only until a save.
func (c claim) prevailsOver(held int64, lately float64) bool {
	if c.lately > 2*lately {
		return false
	}
	return held > c.wouldHold || c.mayPassEquals && lately > 2*c.lately
}

// givingWayTo returns the session that has lately held most, of those over which a claim
// prevails, or nil. A host within its even share never loses anything.
//
// A thief can size his claim so that it prevails over one honest host alone. So while saves are
// quick, a session that has lately held over twice as much as that one gives way in its place.
func (l *sessionList) givingWayTo(c claim, evenShare int64, now time.Duration) *session {
	l.mu.Lock()
	defer l.mu.Unlock()
	var beaten, greediest *session
	mostOfBeaten, most := -1.0, -1.0
	for _, s := range l.byKey {
		held := s.held.Load()
		if held <= evenShare {
			continue
		}
		lately := s.lately.average(now)
		if lately > most {
			greediest = s
			most = lately
		}
		if lately > mostOfBeaten && c.prevailsOver(held, lately) {
			beaten = s
			mostOfBeaten = lately
		}
	}
	if beaten != nil && c.savesAreQuick && most > 2*mostOfBeaten {
		return greediest
	}
	return beaten
}

// A recentUse is the memory that a session has lately held, as an average in which the past fades.
type recentUse struct {
	mu     sync.Mutex
	held   int64
	since  time.Duration // the relay's uptime when it came to hold that
	before float64       // the average then
}

func (u *recentUse) average(now time.Duration) float64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.averageLocked(now)
}

func (u *recentUse) averageLocked(now time.Duration) float64 {
	past := math.Exp2(-float64(max(now-u.since, 0)) / float64(useHalfLife))
	return past*u.before + (1-past)*float64(u.held)
}

func (u *recentUse) set(held int64, now time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.before = u.averageLocked(now)
	u.held = held
	u.since = now
}

// turns share half of the processors among the hosts that send more than is usual, one
// request at a time. Any number of floods then leave the other half to the usual hosts,
// and an honest host that is merely loud gets as much as a flood does.
type turns struct{ cores *semaphore.Weighted }

func newTurns(cores int) turns {
	return turns{cores: semaphore.NewWeighted(int64(max(cores/2, 1)))}
}

// newUsualRate returns the account that says whether one host sends more than is usual.
func newUsualRate() *rate.Limiter { return rate.NewLimiter(usualBytesPerSecond, usualBytesAtOnce) }

// run does the work for a request of so many bytes. If those are beyond the host's usual
// rate, it waits for a turn first.
func (t turns) run(ctx context.Context, usual *rate.Limiter, bytes int, work func() error) error {
	isUsual := usual.AllowN(time.Now(), requestOverhead+bytes)
	if isUsual {
		return work()
	}
	if err := t.cores.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.cores.Release(1)
	return work()
}
