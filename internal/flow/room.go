// Package flow shares out what hosts have in common at a relay, or on one connection to a server. Any
// number of those hosts may be stolen (R26). It has no clock, timer or goroutine.
package flow

import (
	"math"
	"slices"
	"sync"
	"time"
)

// halfLife is the time after which what a host has held counts for half as much.
const halfLife = 5 * time.Second

// mostPassedOver bounds the searches that one refused claim can cause.
const mostPassedOver = 16

// A Room is memory that the holders of some keys share. It is safe for concurrent use. Times are those of any
// one steady clock. The zero Room is empty.
//
// Each key has some room of its own, which nobody can take. The rest goes to whoever asks first. When that is
// full, a key takes room from the one that has lately used most. Waiting would not do, since a thief can
// see to it that what he holds is never done with. Nothing is lost by giving way: the host still has its batch.
type Room[K comparable] struct {
	mu   sync.Mutex
	used int64
	// uses goes by key and outlasts a connection, so a thief gains nothing by calling again.
	uses    map[K]*use[K]
	holding []*use[K] // those that hold anything
}

// A use is what one key holds, and has lately held.
type use[K comparable] struct {
	key    K
	place  int // in Room.holding
	held   int64
	since  time.Duration // when it came to hold that
	before float64       // what lately returned then
}

// lately returns an average of what was held, in which the past fades.
func (u *use[K]) lately(now time.Duration) float64 {
	past := math.Exp2(-float64(max(now-u.since, 0)) / float64(halfLife))
	return past*u.before + (1-past)*float64(u.held)
}

// Terms say how a Room is shared just now.
type Terms struct {
	Own    int64 // each key may always hold this much
	Most   int64 // and never more than this
	Shared int64 // up to this total, room goes to whoever asks

	// IsMoving says that honest hosts are being served quickly. Otherwise they hold their room for long
	// too. Equals would then take it from each other in turn, and none might keep it until it is served.
	IsMoving bool
}

// Used returns what all keys hold.
func (r *Room[K]) Used() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.used
}

// Take reports whether a key may hold so many more bytes, and if so counts them.
//
// It may call giveWay for other keys. That should drop the newest thing which the key holds, Release it,
// and return its size. If nothing can be dropped it returns zero, and that key is passed over.
func (r *Room[K]) Take(key K, bytes int64, terms Terms, now time.Duration, giveWay func(K) int64) bool {
	var passedOver []K
	for lacking := bytes; len(passedOver) <= mostPassedOver; {
		isTaken, loser := r.takeOrChoose(key, bytes, lacking <= 0, passedOver, terms, now)
		if loser == nil {
			return isTaken
		}
		freed := giveWay(loser.key)
		if freed == 0 {
			passedOver = append(passedOver, loser.key)
		}
		lacking -= freed
	}
	return false
}

// takeOrChoose counts the bytes if there is room, or if others have made it. Otherwise it returns who has to, if anyone.
func (r *Room[K]) takeOrChoose(key K, bytes int64, wasMade bool, passedOver []K, terms Terms, now time.Duration) (isTaken bool, loser *use[K]) {
	r.mu.Lock()
	defer r.mu.Unlock()
	u := r.useOf(key)
	wouldHold := u.held + bytes
	if wouldHold > terms.Most {
		return false, nil
	}
	if wasMade || wouldHold <= terms.Own || r.used+bytes <= terms.Shared {
		r.add(u, bytes, now)
		return true, nil
	}
	c := claim{wouldHold: wouldHold, lately: u.lately(now), mayPassEquals: terms.IsMoving && u.held <= terms.Own}
	return false, r.givingWayTo(c, passedOver, terms, now)
}

// Release gives back bytes that were taken.
func (r *Room[K]) Release(key K, bytes int64, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.add(r.useOf(key), -bytes, now)
}

// ForgetIdle drops the keys whose past has faded to nothing.
func (r *Room[K]) ForgetIdle(now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for key, u := range r.uses {
		if u.held == 0 && u.lately(now) < 1 {
			delete(r.uses, key)
		}
	}
}

func (r *Room[K]) useOf(key K) *use[K] {
	if u := r.uses[key]; u != nil {
		return u
	}
	if r.uses == nil {
		r.uses = map[K]*use[K]{}
	}
	r.uses[key] = &use[K]{key: key}
	return r.uses[key]
}

func (r *Room[K]) add(u *use[K], bytes int64, now time.Duration) {
	wasHolding := u.held > 0
	u.before = u.lately(now)
	u.since = now
	u.held += bytes
	r.used += bytes
	switch {
	case !wasHolding && u.held > 0:
		u.place = len(r.holding)
		r.holding = append(r.holding, u)
	case wasHolding && u.held == 0:
		last := r.holding[len(r.holding)-1]
		last.place = u.place
		r.holding[u.place] = last
		r.holding = r.holding[:len(r.holding)-1]
	}
}

// A claim is that of a key which finds no room.
type claim struct {
	wouldHold     int64
	lately        float64
	mayPassEquals bool // it is for the key's one large request
}

// prevailsOver reports whether a key that holds so much, and has lately held so much, has to give way.
//
// By size alone, some dozens of thieves could each keep one large batch for ever, and drive out any that
// is larger. But to keep the room they have to hold it, and an honest host does so only until it is served.
func (c claim) prevailsOver(held int64, lately float64) bool {
	if c.lately > 2*lately {
		return false
	}
	return held > c.wouldHold || c.mayPassEquals && lately > 2*c.lately
}

// givingWayTo returns the key that has lately held most, of those over which a claim prevails, or nil.
//
// A thief can size his claim so that it prevails over one honest host alone. So while things are
// moving, a key that has lately held over twice as much as that one gives way in its place.
func (r *Room[K]) givingWayTo(c claim, passedOver []K, terms Terms, now time.Duration) *use[K] {
	var beaten, greediest *use[K]
	mostOfBeaten, most := -1.0, -1.0
	for _, u := range r.holding {
		if u.held <= terms.Own || slices.Contains(passedOver, u.key) {
			continue
		}
		lately := u.lately(now)
		if lately > most {
			greediest = u
			most = lately
		}
		if lately > mostOfBeaten && c.prevailsOver(u.held, lately) {
			beaten = u
			mostOfBeaten = lately
		}
	}
	if beaten != nil && terms.IsMoving && most > 2*mostOfBeaten {
		return greediest
	}
	return beaten
}
