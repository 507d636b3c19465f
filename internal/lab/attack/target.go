package attack

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A target is a server or a relay that is attacked. This file has all that differs between the two.
type target struct {
	address string
	server  int          // unless it is a relay
	relay   *trust.Relay // nil for a server
}

// aim returns the targets, and refuses any address that is not the cluster's.
func aim(cluster *trust.Cluster, addresses []string) (targets []target, err error) {
	for _, address := range addresses {
		server := slices.IndexFunc(cluster.Servers, func(s trust.Server) bool { return s.Address == address })
		relay := slices.IndexFunc(cluster.Relays, func(r trust.Relay) bool { return r.Address == address })
		switch {
		case server >= 0:
			targets = append(targets, target{address: address, server: server})
		case relay >= 0:
			targets = append(targets, target{address: address, relay: &cluster.Relays[relay]})
		default:
			return nil, fmt.Errorf("%s is not in the lab's cluster file, and nothing else may be attacked", address)
		}
	}
	if len(targets) == 0 {
		return nil, errors.New("an attack needs a target")
	}
	return targets, nil
}

func (t target) dial(ctx context.Context, from network, cluster *trust.Cluster, key *wire.Credentials) (conn *wire.Conn, err error) {
	if t.relay != nil {
		conn, _, err = wire.DialRelay(ctx, from, cluster, t.address, t.relay.Key, key, wire.MaxFrame)
	} else {
		conn, _, err = wire.DialFrom(ctx, from, cluster, t.server, key)
	}
	return conn, err
}

// largestOffer returns the kind and the size of the largest frame in which it takes batches.
func (t target) largestOffer() (wire.Kind, int) {
	if t.relay != nil {
		return wire.KindRelayBatch, wire.MaxRelayRequest
	}
	return wire.KindOfferShares, wire.MaxOffer
}

// appendCheckpoint appends the frame that offers a checkpoint, in slot 0.
func (t target) appendCheckpoint(frames []byte, priority wire.Priority, checkpoint *chain.Checkpoint) []byte {
	offer := offers.Checkpoint(0, priority, checkpoint)
	if t.relay != nil {
		return wire.AppendFrame(frames, &wire.RelayCheckpoint{ID: freshID(), Priority: priority, Checkpoint: offer.Checkpoint})
	}
	return wire.AppendFrame(frames, offer)
}

// appendBatches appends the frames that offer batches, in slot 0. A server gets as many
// shares in each frame as fit.
func (t target) appendBatches(frames []byte, priority wire.Priority, batches []*chain.Batch) []byte {
	if t.relay != nil {
		for _, b := range batches {
			offer := &wire.RelayBatch{ID: freshID(), Header: b.SignedHeader, Tickets: b.Tickets, Ciphertext: b.Codeword.Ciphertext()}
			frames = wire.AppendFrame(frames, offer)
		}
		return frames
	}
	largest := 0
	for _, b := range batches {
		largest = max(largest, int(b.Size))
	}
	perFrame := (wire.MaxOffer - 1) / (wire.MaxShareOverhead + largest/disperse.Needed)
	for some := range slices.Chunk(batches, perFrame) {
		frames = wire.AppendFrame(frames, offers.Batches(0, priority, t.server, some...))
	}
	return frames
}

// freshID returns one that no open request is likely to have.
func freshID() uint64 { return uint64(rand.Uint32()) }
