package repair

import (
	"context"
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// WasNeverSaved reports whether seven peers deny having anything at some indexes of an epoch, which
// are given by the hash of their checkpoint. This server must have lost those before the call.
//
// That repair has not brought them shows too little, since the other holders' objects may be away
// too. But a peer that awaits an object is not ready for that host (R18). At most three of the seven
// lie, so at most three honest servers can hold or await such a batch, this one included. A saved
// batch is on four. Nor can it still be saved with this server's old receipt, once that has lapsed (R36).
func (r *Repairer) WasNeverSaved(ctx context.Context, stream chain.Stream, epoch uint32, indexes map[chain.Hash]catchup.Ranges) bool {
	if r.StateFor(stream.Host) != chain.Ready || r.Status().IsOnProbation {
		return false
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, denialsPatience)
	defer cancel()

	answers := make(chan bool, disperse.Servers)
	for peer := range r.peers.All() {
		asking.Go(func() {
			// An object that goes missing, or comes back, between two of these must show in one.
			answers <- r.isReadyFor(ctx, peer, stream.Host) &&
				r.hasNothingAt(ctx, peer, stream, epoch, indexes) &&
				r.isReadyFor(ctx, peer, stream.Host)
		})
	}
	denials, possible := 0, r.peers.Len()
	for denials < disperse.Quorum && possible >= disperse.Quorum {
		isDenial := <-answers
		if isDenial {
			denials++
		} else {
			possible--
		}
	}
	return denials >= disperse.Quorum
}

func (r *Repairer) isReadyFor(ctx context.Context, peer int, host string) bool {
	var statement wire.Statement
	question := &wire.AskStatement{Question: chain.Question{Host: host, Window: chain.Whole}}
	err := r.client.AskOne(ctx, peer, question, &statement)
	return err == nil && statement.State == chain.Ready
}

// hasNothingAt takes no answer that carries a cut for a denial, since that fails to decode as an outline.
func (r *Repairer) hasNothingAt(ctx context.Context, peer int, stream chain.Stream, epoch uint32, indexes map[chain.Hash]catchup.Ranges) bool {
	hasSome := false
	err := r.client.Ask(ctx, peer, &wire.AskOutlines{Stream: stream, Epochs: chain.Only(epoch)}, func(frame wire.Frame) error {
		var listed wire.Listed
		if err := frame.Decode(&listed); err != nil {
			return err
		}
		for _, span := range listed.Outline.Spans {
			hasSome = hasSome || indexes[span.Checkpoint].Overlaps(span.Indexes)
		}
		return nil
	})
	return err == nil && !hasSome
}
