package watch

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file has the questions that a watcher puts to the servers.

var (
	// ErrTooFew means that fewer than seven servers have answered. Nothing can be said of any host then.
	ErrTooFew = errors.New("fewer than seven servers have answered")
	// ErrDenied means that four servers refuse the grant.
	ErrDenied = errors.New("the servers refuse the grant")
)

// askServers returns the answers of at least seven servers, and of all that are not much slower.
func askServers[Answer any](ctx context.Context, ask census.Question[Answer]) ([]Answer, error) {
	asking, stopAsking := context.WithTimeout(ctx, patience)
	defer stopAsking()
	result := census.Ask(asking, ask, census.Seven, census.AsLongAgain(leastGrace))
	denial := result.Failures.Denial()
	switch {
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case census.Seven(result.Answers):
		return result.Answers, nil
	case denial != nil:
		return nil, fmt.Errorf("%w, and one says: %.200q", ErrDenied, denial.Text)
	}
	return nil, fmt.Errorf("%w: only %d", ErrTooFew, len(result.Answers))
}

// A retirement is what one server says of a life's orders and notices.
type retirement struct {
	epoch        uint32
	hasOrder     bool
	hasStopOrder bool // which names no end
}

// askRetirements returns what one server says of each life that is retired or stopped. Like its
// heads those are only claims, so no signature is checked. An honest server leaves out what is void.
func (w *Watcher) askRetirements(ctx context.Context, server int) (map[chain.Stream]retirement, error) {
	if !w.client.Cluster().HasRegistrars() {
		return nil, nil
	}
	retirements := map[chain.Stream]retirement{}
	var listed, nameBytes int
	return retirements, w.fetcher.AskWhole(ctx, server, &wire.AskRetirements{}, func(f wire.Frame) error {
		var m wire.Retirements
		if err := f.Decode(&m); err != nil {
			return err
		}
		for _, r := range m.List {
			listed++
			nameBytes += len(r.Host)
			if listed > census.MaxListed || nameBytes > census.MaxNameBytes {
				return census.ErrTooLong
			}
			life := chain.Stream{Host: r.Host, Life: r.Life}
			before := retirements[life]
			retirements[life] = retirement{
				epoch:        max(before.epoch, r.Epoch),
				hasOrder:     before.hasOrder || r.IsOrder(),
				hasStopOrder: before.hasStopOrder || r.IsStop(),
			}
		}
		return nil
	})
}

// A list is where one server says that each life ends.
type list struct {
	server    int
	heads     map[string]head       // of the life that speaks for each host
	outranked map[chain.Stream]head // of the others
}

// headOf returns the zero head if the list lacks the life.
func (l list) headOf(stream chain.Stream) head {
	if speaking := l.heads[stream.Host]; speaking.end.life == stream.Life {
		return speaking
	}
	return l.outranked[stream]
}

func (l list) lives() iter.Seq[chain.Stream] {
	return func(yield func(chain.Stream) bool) {
		for name, speaking := range l.heads {
			if !yield(speaking.stream(name)) {
				return
			}
		}
		maps.Keys(l.outranked)(yield)
	}
}

func (w *Watcher) askHeads(ctx context.Context, server int) (list, error) {
	retirements, err := w.askRetirements(ctx, server)
	if err != nil {
		return list{}, err
	}
	heads, outranked := map[string]head{}, map[chain.Stream]head{}
	take := func(m *census.Head) {
		if m.IsEmpty() {
			return
		}
		listed := headOf(m.Stream.Life, &m.Outline)
		listed.isClosed = retirements[m.Stream].hasOrder || w.revoked[m.Stream]
		if m.HasLostEnd {
			listed.lostAfter = listed.end
		}
		if retirements[m.Stream].hasStopOrder {
			listed.orderedToStop = listed.end.life
		}
		if retirements[m.Stream].epoch >= listed.end.Epoch {
			listed.retired = listed.end
		}
		other := heads[m.Stream.Host]
		if !listed.outranks(other) {
			outranked[m.Stream] = listed
			return
		}
		heads[m.Stream.Host] = listed
		if other.exists() {
			outranked[other.stream(m.Stream.Host)] = other
		}
	}
	_, err = census.ListReader{Head: take}.Ask(ctx, w.fetcher, server)
	return list{server, heads, outranked}, err
}

// askParts asks one server a part for each of some hosts. Each is given a frame with its host's place among them.
func (w *Watcher) askParts(ctx context.Context, server int, parts []wire.Part, each func(place int, f wire.Frame) error) error {
	return w.askLongParts(ctx, server, parts, framesOfAPart, each)
}

// askLongParts is askParts for answers of up to so many frames.
func (w *Watcher) askLongParts(ctx context.Context, server int, parts []wire.Part, mostFrames int, each func(place int, f wire.Frame) error) error {
	var requests []fetch.Request
	for place, part := range parts {
		frames := 0
		requests = append(requests, fetch.Request{Server: server, Part: part, Each: func(f wire.Frame) error {
			frames++
			if frames > mostFrames {
				return wire.ErrEnough
			}
			return each(place, f)
		}})
	}
	for some := range slices.Chunk(requests, partsAtOnce) {
		if err := errors.Join(w.fetcher.AskAll(ctx, some)...); err != nil {
			return err
		}
	}
	return nil
}

type epochOfALife struct {
	stream chain.Stream
	epoch  uint32
}

// askEarlierHeads returns where one server says that some epochs end.
func (w *Watcher) askEarlierHeads(ctx context.Context, server int, epochs []epochOfALife) ([]head, error) {
	var parts []wire.Part
	for _, e := range epochs {
		parts = append(parts, &wire.AskOutlines{Stream: e.stream, Epochs: chain.Only(e.epoch)})
	}
	heads := make([]head, len(epochs))
	return heads, w.askParts(ctx, server, parts, func(place int, f wire.Frame) error {
		var m wire.Listed
		if f.Kind == wire.KindListed && f.Decode(&m) == nil && len(m.Outline.Spans) > 0 {
			heads[place] = headOf(epochs[place].stream.Life, &m.Outline)
		}
		return nil
	})
}

// askCheckpoints returns what one server shows as the last checkpoint of each host. None is verified.
func (w *Watcher) askCheckpoints(ctx context.Context, server int, hosts []*host) ([]showing, error) {
	var parts []wire.Part
	for _, h := range hosts {
		parts = append(parts, &wire.Fetch{Stream: h.stream(h.name), Epochs: chain.Only(h.end.Epoch), Indexes: chain.Only(0), Want: wire.Checkpoints})
	}
	shown := make([]showing, len(hosts))
	return shown, w.askParts(ctx, server, parts, func(place int, f wire.Frame) error {
		var m wire.HeldCheckpoint
		if f.Kind == wire.KindHeldCheckpoint && f.Decode(&m) == nil {
			shown[place].checkpoint = slices.Clone(m.Checkpoint)
		}
		var cut wire.Cut
		if f.Kind == wire.KindCut && f.Decode(&cut) == nil {
			shown[place].cut = &cut.Cut
		}
		return nil
	})
}
