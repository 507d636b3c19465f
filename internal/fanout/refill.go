package fanout

import (
	"context"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A refiller gives one server what the memory has kept for it, one run at a time. It has a
// stream of its own, so it goes on after the host has left.
//
// It does what the host would do (R31): it asks the server what it holds of the epoch, and
// resends the rest. So the host, the server's repair and the refiller need not know of each
// other. Whoever comes second finds the work done. A share goes twice only if two of them
// are at the same epoch at the same time.
type refiller struct {
	fanout *Fanout
	server int
	stream *Stream

	// It has one request open at most, so its Owner's methods never wait.
	words   chan []chain.Word
	tookAll chan bool
}

// refill runs one refiller until ctx ends.
func (f *Fanout) refill(ctx context.Context, server int) {
	r := &refiller{fanout: f, server: server, words: make(chan []chain.Word, 1), tookAll: make(chan bool, 1)}
	r.stream = f.Open(r)
	defer r.stream.Close()
	for ctx.Err() == nil {
		var next *run
		if f.Stats().Connected.Has(server) {
			next = f.memory.take(server)
		}
		// A run that fails is dropped, or a liar could have it sent for ever (R26).
		wentWell := next != nil && r.deliver(ctx, next)
		if !wentWell {
			sleep(ctx, refillerRest)
		}
	}
}

// deliver reports whether the server claims to have all of the run afterwards.
func (r *refiller) deliver(ctx context.Context, kept *run) bool {
	r.stream.AskHeld(0, kept.checkpoint, disperse.Set(0).With(r.server))
	words := receive(ctx, r.words)
	if len(words) == 0 {
		return false
	}

	// The word is not verified. A server that lies in it only changes what it is sent itself.
	word := &words[0]
	var trail wire.Trail
	for reader := codec.NewReader(kept.encoded); reader.Len() > 0; {
		var lacking []wire.OfferedShare
		for size := 0; size < refillSize && reader.Len() > 0; {
			var share wire.OfferedShare
			_, follows := share.Read(reader, r.server)
			isWhole := reader.Err() == nil && trail.Complete(&share, follows, kept.checkpoint.Hash, r.server)
			if !isWhole {
				return false
			}
			if !word.Has(share.Share.Index) {
				lacking = append(lacking, share)
				size += shareOverhead + len(share.Share.Data)
			}
		}
		if len(lacking) == 0 {
			break
		}
		r.stream.Resend(0, kept.checkpoint, r.server, lacking)
		if !receive(ctx, r.tookAll) {
			return false
		}
	}
	return true
}

// receive returns the next value, or the zero value once ctx has ended.
func receive[T any](ctx context.Context, from <-chan T) (value T) {
	select {
	case value = <-from:
	case <-ctx.Done():
	}
	return value
}

// Held implements Owner.
func (r *refiller) Held(_ uint64, words []chain.Word) { r.words <- words }

// Resent implements Owner.
func (r *refiller) Resent(_ uint64, tookAll bool) { r.tookAll <- tookAll }

// Saved implements Owner. A refiller makes no offers.
func (r *refiller) Saved(uint64, []quorum.Receipt) {}

// Failed implements Owner.
func (r *refiller) Failed(uint64) {}

// Refused implements Owner. The request's end says all that a refiller needs.
func (r *refiller) Refused(int, *wire.Refusal) {}
