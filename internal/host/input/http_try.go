package input

import (
	"context"
	"errors"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A try is one sending of a request. A listener hands over the entries of one try at a time.
type try struct {
	progress
	client       *requestConn
	route        routeID
	ownTurn      uint64 // the entries of a listener's tries are in the stream in this order
	earlier      int    // how many entries earlier tries handed over
	wasConfirmed bool   // to one of those
	tooLarge     int

	// One of these is set.
	keyed   *keyedRequest
	unkeyed *unkeyedRequest

	move batching.Move // is used again for each entry
}

// handOver gives the emitter those of a request's entries that no earlier try has given it.
func (t *try) handOver(ctx context.Context, from emitter.Source, p posted, out *sink) error {
	passed := 0
	mustFlush := false
	for entry, isPicked := range p.entries {
		if out.abort.Err() != nil {
			return out.abort.Err()
		}
		if len(entry) > chain.MaxEntry {
			t.tooLarge++
			if t.tooLarge > t.refused && p.mayHaveBatches && mayBeSeveral(entry) {
				out.noteGap(0)
			}
			if err := t.refuseTooLarge(ctx, out); err != nil {
				return err
			}
			continue
		}
		mustFlush = mustFlush || isPicked
		passed++
		if passed <= t.entries {
			continue
		}
		next := progress{entries: passed, first: t.first, refused: t.refused, turn: t.ownTurn}
		var err error
		next.last, err = out.putMoving(ctx, from, entry, t.moveTo(next))
		if err != nil {
			return err
		}
		if passed == 1 {
			next.first = next.last
		}
		t.progress = next
		out.flushFor(entry)
	}
	if mustFlush {
		out.host.Flush()
	}
	return nil
}

// moveTo returns nil for a request without a key, which has no position.
func (t *try) moveTo(next progress) *batching.Move {
	if t.keyed == nil {
		return nil
	}
	t.move.Name = t.keyed.name
	t.move.Position = next.appendPosition(t.move.Position[:0], false)
	return &t.move
}

// refuseTooLarge seals the refusal of the entry that was just counted, at its place, unless an earlier try has done so.
func (t *try) refuseTooLarge(ctx context.Context, out *sink) error {
	if t.tooLarge <= t.refused {
		return nil
	}
	next := t.progress
	next.refused = t.tooLarge
	if t.keyed == nil {
		out.refuse(1, errTooLarge)
	} else if err := out.refuseOnceThereIsRoom(ctx, errTooLarge, t.moveTo(next)); err != nil {
		return err
	}
	t.progress = next
	return nil
}

// refuseOnceThereIsRoom is refuseAt, but waits as the entries around the refused one do.
func (s *sink) refuseOnceThereIsRoom(ctx context.Context, why error, at *batching.Move) error {
	for {
		err := s.refuseAt(why, at)
		lacksRoom := err == errBufferFull || errors.Is(err, emitter.ErrBackpressure)
		if !lacksRoom || !pause(ctx, roomRetry) {
			return err
		}
	}
}

// awaitSave waits until the request's last entry is saved, for as long as that is of use. present ends when its client is gone.
func (t *try) awaitSave(stop, present context.Context, out *sink) error {
	if t.entries == 0 || t.wasConfirmed {
		return nil
	}
	ctx, cancel := out.whileSaving(stop, present)
	defer cancel()
	err := out.awaitEntry(ctx, t.last)
	if (*batching.Host)(out.host).IsAnyWeaklyStored(batching.Mark(t.first), batching.Mark(t.last)) {
		return emitter.ErrWeaklyStored
	}
	// A position does not say where its entries are, so any that were given up may be among them.
	if t.keyed != nil && t.keyed.isOfEarlierRun && out.hasMetExpiry() {
		return emitter.ErrExpired
	}
	// A request may be forgotten once it is confirmed, so that is left to a try that will hear of it.
	if err == nil && t.unkeyed != nil {
		askClients(true, t.client)
	}
	if err == nil && t.client.isGone() {
		return context.Canceled
	}
	return err
}

// awaitEntry waits for the save of one entry. An earlier one that can never be saved is another client's concern.
func (s *sink) awaitEntry(ctx context.Context, entry emitter.Mark) error {
	_, err := (*batching.Host)(s.host).Wait(ctx, batching.Mark(entry))
	return err
}

// hasMetExpiry reports whether a cut has settled any entries in this run, which no receipt then confirms.
func (s *sink) hasMetExpiry() bool {
	stats := s.host.Stats()
	return stats.GivenUp > 0 || stats.ExpiredOnServers > 0
}

func (s *sink) isSettled(mark emitter.Mark) bool {
	return (*batching.Host)(s.host).IsSettled(batching.Mark(mark))
}

// whyNotConfirmed tells the client whether this try has added to the stream.
func (t *try) whyNotConfirmed() error {
	if t.entries == t.earlier {
		return errBusy
	}
	return errNotSaved
}

// An outcome is how a try has ended.
type outcome int

const (
	confirmed   outcome = iota // its entries are saved, and the client is told so
	unconfirmed                // the client is told to try again, or has stopped waiting
	expired                    // some of its entries will never be saved, so the next try has to be stored anew
)

// outcomeOf takes the error, if any, of a try's handing over or saving.
func outcomeOf(err error) outcome {
	switch {
	case err == nil:
		return confirmed
	case errors.Is(err, emitter.ErrExpired), errors.Is(err, emitter.ErrWeaklyStored):
		return expired
	}
	return unconfirmed
}
