package oneserver

import (
	"context"
	"flag"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	relayBacklog "github.com/shardwitness/shardwitness/internal/relay/backlog"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file keeps what a server misses, and replays it as a real relay does (R47).

var replays = flag.Bool("replays", true, "the relays replay the absence to a server that returns, and keep 270 MB for each second of it")

// sharesInABlock is about what a real relay's have. Each block has seven commits of its own, which costs
// the server about as many signatures as a fleet's do.
const sharesInABlock = 400

// bytesOfEntry is the ciphertext that one of the fleet's takes, with its padding.
const bytesOfEntry = 340

// A keptAbsence is one relay's backlog.
type keptAbsence struct {
	*fleet
	portions []portion
	slots    map[chain.Hash]uint32 // by checkpoint
	trails   []wire.Trail          // by slot

	// Of the block that is being filled.
	checkpoints, shares []byte
	names               []chain.Hash
	entries             float64
}

type portion struct {
	frames  []byte
	entries float64
}

// add keeps the share of h's last batch.
func (k *keptAbsence) add(h *host, share *wire.OfferedShare) {
	slot, isBound := k.slots[h.last.Checkpoint]
	if !isBound {
		slot = uint32(len(k.trails))
		k.slots[h.last.Checkpoint] = slot
		k.trails = append(k.trails, wire.Trail{})
		bind := *h.checkpoint.(*wire.OfferCheckpoint)
		bind.Slot = slot
		k.checkpoints = wire.AppendFrame(k.checkpoints, &bind)
	}
	k.shares = k.trails[slot].Append(k.shares, slot, share)
	k.names = append(k.names, h.last.Name())
	k.entries += float64(h.last.Size) / bytesOfEntry
	if len(k.names) == sharesInABlock {
		k.endBlock()
	}
}

func (k *keptAbsence) endBlock() {
	if len(k.names) == 0 {
		return
	}
	m := &wire.Replayed{Count: len(k.names), Shares: k.shares}
	for server := 1; server <= disperse.Quorum; server++ {
		m.Vouchers = append(m.Vouchers, offers.Voucher(k.Cluster, server, k.Servers[server].Link(), k.names...))
	}
	block := wire.AppendFrame(k.checkpoints, m)
	if len(k.portions) == 0 || len(k.portions[len(k.portions)-1].frames)+len(block) > wire.MaxPortion {
		k.portions = append(k.portions, portion{frames: make([]byte, 0, wire.MaxPortion)})
	}
	last := &k.portions[len(k.portions)-1]
	last.frames = append(last.frames, block...)
	last.entries += k.entries
	k.checkpoints, k.shares, k.names, k.entries = block[:0], k.shares[:0], k.names[:0], 0
}

// replay returns once the server has stored all, or ctx has ended.
func (e *relay) replay(ctx context.Context, kept *keptAbsence, taken *takenShares) {
	conn, _, err := wire.Dial(ctx, e.Cluster, 0, wire.AsReplay(e.key))
	must(err)
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for _, p := range kept.portions {
		isAllStored, err := relayBacklog.Offer(conn, p.frames)
		if ctx.Err() != nil {
			return
		}
		must(err)
		if !isAllStored {
			continue
		}
		now := min(int(time.Since(taken.began)/slice), len(taken.slices)-1)
		taken.slices[now].replayed.Add(int64(p.entries))
	}
}
