package offers

import (
	"crypto/ed25519"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Replay returns a portion that has a checkpoint and one server's shares of some batches under it (R47).
func Replay(server int, c *chain.Checkpoint, vouchers []quorum.Voucher, batches ...*chain.Batch) []byte {
	portion := wire.AppendFrame(nil, Checkpoint(0, wire.Backfill, c))
	shares := Batches(0, wire.Backfill, server, batches...).Shares
	return wire.AppendFrame(portion, &wire.Replayed{Count: len(batches), Vouchers: vouchers, Shares: shares})
}

// Voucher returns what a key signs, in a server's name, for all of some names.
func Voucher(cluster *trust.Cluster, server int, key ed25519.PrivateKey, names ...chain.Hash) quorum.Voucher {
	commit := chain.Commit{Server: uint8(server), Time: time.Now().UnixMicro(), ClusterVersion: cluster.Version, Size: uint32(len(names)), Keys: cluster.KeysDigest()}
	commit.Sign(cluster.ID(), merkle.Build(names).Root(), key)
	v := quorum.Voucher{Commit: commit}
	for i := range names {
		v.Leaves = append(v.Leaves, quorum.VouchedLeaf{Leaf: i, Name: i})
	}
	return v
}

// VoucherOf returns a receipt as the voucher for a lone batch.
func VoucherOf(r *chain.Receipt) quorum.Voucher {
	return quorum.Voucher{Commit: r.Commit, Leaves: []quorum.VouchedLeaf{{Leaf: int(r.Leaf)}}, Proof: r.Path}
}
