package repair

import (
	"bytes"
	"context"
	"errors"

	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// ThinEnds returns the ends of streams that a peer lists, and that too few others do for a fetch.
func (r *Repairer) ThinEnds(peer int) []catchup.ThinEnd {
	return r.published.Load().view.ThinEnds(peer)
}

// SignedEnd asks a peer for the header at such an end, and also returns whose it is. It returns
// nil if the answer has none that the host has signed, or if a purge may have taken it.
func (r *Repairer) SignedEnd(ctx context.Context, peer int, end catchup.ThinEnd) (*chain.Header, *trust.Enrollment, error) {
	var checkpoints []*chain.Checkpoint
	var headers []chain.SignedHeader
	question := &wire.Fetch{Stream: end.Stream, Epochs: chain.Only(end.At.Epoch), Indexes: chain.Only(end.At.Index), Want: wire.Checkpoints | wire.Headers}
	err := r.client.Ask(ctx, peer, question, func(frame wire.Frame) error {
		if len(checkpoints)+len(headers) == 2*chain.MaxCandidates {
			return wire.ErrEnough
		}
		if frame.Kind == wire.KindHeldCheckpoint {
			checkpoint, err := checkpointIn(frame)
			checkpoints = append(checkpoints, checkpoint)
			return err
		}
		header, err := lastHeaderIn(frame)
		headers = append(headers, header)
		return err
	})
	if err != nil {
		return nil, nil, err
	}

	r.holder.PayForSignatures(2*len(checkpoints) + len(headers))
	cluster := r.client.Cluster()
	for _, c := range checkpoints {
		isAskedFor := c.Stream() == end.Stream && c.Epoch == end.At.Epoch
		if !isAskedFor || c.Verify(cluster, nil) != nil || mayBePurged(c, cluster) {
			continue
		}
		hash := c.Hash()
		for i := range headers {
			if headers[i].SignedUnder(c, hash) {
				return &headers[i].Header, &c.Enrollment, nil
			}
		}
	}
	return nil, nil, nil
}

// mayBePurged allows for a purge that was carried out before it was suspended.
func mayBePurged(c *chain.Checkpoint, cluster *trust.Cluster) bool {
	order, isOrdered := cluster.PurgeOf(c.Enrollment.Digest())
	return isOrdered && order.MayHaveErased(c.Epoch)
}

func checkpointIn(frame wire.Frame) (*chain.Checkpoint, error) {
	var held wire.HeldCheckpoint
	if err := frame.Decode(&held); err != nil {
		return nil, err
	}
	return chain.ParseCheckpoint(bytes.Clone(held.Checkpoint))
}

var errEmptyRun = errors.New("a run has no batch")

func lastHeaderIn(frame wire.Frame) (chain.SignedHeader, error) {
	var held wire.HeldRun
	if err := frame.Decode(&held); err != nil {
		return chain.SignedHeader{}, err
	}
	shares, err := chain.ParseRun(nil, held.Run)
	if err != nil {
		return chain.SignedHeader{}, err
	}
	if len(shares) == 0 {
		return chain.SignedHeader{}, errEmptyRun
	}
	return shares[len(shares)-1].SignedHeader, nil
}
