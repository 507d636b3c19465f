package watch

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// This file keeps track of the epochs that a watcher has yet to read for events (R39).
//
// An event rests on the host's signature, so one server that shows it is enough, and liars can invent none.
// An epoch is left behind once four servers have given all of it. One of them is honest, so liars can hide none.

// An EventKind says what a host's signed headers have shown.
type EventKind string

// The kinds of event.
const (
	Trouble   EventKind = "trouble"   // a header is troubled; only the sealed notes say why
	Restarted EventKind = "restarted" // an epoch follows a clean stop
	Crashed   EventKind = "crashed"   // an epoch follows one that was broken off
)

// EventKinds lists them all.
var EventKinds = []EventKind{Trouble, Restarted, Crashed}

// An Event is told once for each epoch that has it.
type Event struct {
	Host string    `json:"host"`
	Kind EventKind `json:"event"`
	At   time.Time `json:"at"` // by the host's clock: of the troubled batch, or of the new start
	Life uint32    `json:"life"`
}

// A trail is how far one life has been read.
type trail struct {
	stream chain.Stream
	next   uint32 // the first epoch that may have an untold event
	known  map[uint32]*epochFacts

	// Since stuckSince, the life has reached the epoch stuckBelow, and next has not.
	stuckSince time.Time
	stuckBelow uint32
}

// epochFacts are what has been shown of an epoch.
type epochFacts struct {
	isTroubled bool
	lastPart   chain.Hash                   // as the following checkpoint names it; zero until that is shown
	searched   [disperse.Servers]chain.Hash // the tip up to which each server's headers have had no trouble
	givenBy    disperse.Set                 // the servers that have given all of it
}

func (t *trail) factsOf(epoch uint32) *epochFacts {
	if t.known[epoch] == nil {
		t.known[epoch] = new(epochFacts)
	}
	return t.known[epoch]
}

// window is what one look reads.
func (t *trail) window() chain.Range {
	return chain.Range{First: t.next, Last: max(t.next, t.next+epochsOfALook)}
}

// mayHaveNews reports whether a server with the given head can have anything to show.
func (t *trail) mayHaveNews(claim head) bool {
	if claim.end.life != t.stream.Life {
		return true // its list speaks of another life, or of none
	}
	facts := t.known[t.next]
	isTroubleTold := facts != nil && facts.isTroubled
	return claim.end.Epoch > t.next || claim.end.Epoch == t.next && claim.isEventful && !isTroubleTold
}

// advance leaves behind the epochs that four servers have given. Part of an epoch may be lost or
// have expired, so it also leaves those that were asked for in vain for a long time.
func (t *trail) advance(lastEpoch uint32, now time.Time) {
	asked := t.window()
	if t.next < t.stuckBelow && now.Sub(t.stuckSince) > epochPatience {
		t.next = t.stuckBelow
	}
	for facts := t.known[t.next]; facts != nil && quorum.Believed(facts.givenBy); facts = t.known[t.next] {
		t.next++
	}
	maps.DeleteFunc(t.known, func(epoch uint32, _ *epochFacts) bool { return epoch < t.next })
	if t.next >= t.stuckBelow {
		t.stuckSince, t.stuckBelow = now, min(lastEpoch, asked.Last)
	}
}

// An eventSearch is one call of Events.
type eventSearch struct {
	*Watcher
	mu    sync.Mutex // for the trails and found
	found []Event
}

// Events returns what has happened since its last call, and follows a Look that went well. The first call
// begins with each host's last epoch. What it returns with an error is good too, and a later call finds the rest.
func (w *Watcher) Events(ctx context.Context) ([]Event, error) {
	w.beginTrails()
	search := &eventSearch{Watcher: w}
	var err error
	for trails := range slices.Chunk(slices.Collect(maps.Values(w.trails)), 8*partsAtOnce) {
		_, err = askServers(ctx, func(ctx context.Context, server int) (struct{}, error) {
			return struct{}{}, search.read(ctx, server, trails)
		})
		if err != nil {
			break
		}
		for _, t := range trails {
			w.advanceTrail(t)
		}
	}
	slices.SortFunc(search.found, func(a, b Event) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Life, b.Life), a.At.Compare(b.At))
	})
	return search.found, err
}

// beginTrails gives each life that is new to the watcher its trail.
func (w *Watcher) beginTrails() {
	isFirstLook := w.trails == nil
	if isFirstLook {
		w.trails = map[chain.Stream]*trail{}
	}
	for name, h := range w.hosts {
		stream := h.stream(name)
		if w.trails[stream] != nil {
			continue
		}
		w.trails[stream] = &trail{stream: stream, next: 1, known: map[uint32]*epochFacts{}}
		if isFirstLook {
			w.trails[stream].next = h.end.Epoch
		}
	}
}

// advanceTrail follows a reading by seven servers. A life that no longer speaks for its host is read to its end, and then forgotten.
func (w *Watcher) advanceTrail(t *trail) {
	if h := w.hosts[t.stream.Host]; h != nil && h.end.life == t.stream.Life {
		t.advance(h.end.Epoch, time.Now())
		return
	}
	before := t.next
	t.advance(0, time.Now())
	if t.next == before {
		delete(w.trails, t.stream)
	}
}
