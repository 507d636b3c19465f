package watch

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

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

// An eventSearch is one call of Events.
type eventSearch struct {
	*Watcher
	mu    sync.Mutex // for the trails and found
	found []Event
}

// A reading is some epochs of a trail that the servers are asked for.
type reading struct {
	*trail
	epochs  chain.Range
	isRetry bool
}

// Events returns what servers have received since the watcher began, and it has not returned yet. It follows
// a Look that went well. What it returns with an error is good too, and a later call finds the rest.
func (w *Watcher) Events(ctx context.Context) ([]Event, error) {
	if err := w.beginTrails(ctx); err != nil {
		return nil, err
	}
	w.listedAt = w.lookedAt
	search := &eventSearch{Watcher: w}
	var err error
	for trails := range slices.Chunk(slices.Collect(maps.Values(w.trails)), 8*partsAtOnce) {
		if err = search.follow(ctx, trails); err != nil {
			break
		}
	}
	slices.SortFunc(search.found, func(a, b Event) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Life, b.Life), a.At.Compare(b.At))
	})
	return search.found, err
}

// follow has seven servers or more show what is new of some trails, and then advances those.
func (s *eventSearch) follow(ctx context.Context, trails []*trail) error {
	var readings []reading
	for _, t := range trails {
		readings = append(readings, reading{trail: t, epochs: t.window()})
		if epochs, isAny := t.nextRetry(); isAny {
			readings = append(readings, reading{trail: t, epochs: epochs, isRetry: true})
		}
	}
	_, err := askServers(ctx, func(ctx context.Context, server int) (struct{}, error) {
		return struct{}{}, s.read(ctx, server, readings)
	})
	if err != nil {
		return err
	}
	for _, r := range readings {
		if r.isRetry {
			continue
		}
		for _, facts := range r.known {
			if start := facts.restart.settle(); start != nil {
				s.tell(r.stream, Restarted, start.Time)
			}
		}
		r.advance(min(s.lastEpochOf(r.stream), r.epochs.Last))
	}
	return nil
}

// lastEpochOf returns the fourth highest claim of the last look, which is zero unless four servers list the life.
func (w *Watcher) lastEpochOf(stream chain.Stream) uint32 {
	return fourthHighest(w.lists, func(l list) uint32 { return l.headOf(stream).end.Epoch }, cmp.Compare)
}
