package oneserver

import (
	"flag"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/tune/lanes"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file packs a tick's shares as a real relay does for a server that keeps up.

var parcels = flag.Bool("parcels", true, "the relays pack parcels; otherwise each share costs what a direct host's does")

const (
	shareOverhead = 210
	parcelSize    = 64 << 10
	// A host with two such shares on their way is loud, and a relay gives it parcels of its own.
	loudShare = parcelSize / 2
)

var started = time.Now()

// sentAt is a relay's clock. If it stood still, the server would see its offers queue ever longer, and would
// refuse every question and put its own work off (R17).
func sentAt() uint64 { return uint64(time.Since(started).Milliseconds()) }

// A request is what a relay remembers of something that it has sent.
type request struct {
	due time.Duration // zero unless its wait is measured

	// After a server has returned.
	host  *host
	size  int64
	slice *sliceOfTime // nil for a checkpoint
}

// A bundle is shares that are not yet queued.
type bundle struct {
	shares   []byte
	size     int
	names    []chain.Hash
	requests []request
	urgent   parcel.Set
}

func (b *bundle) isFull(size int) bool {
	return len(b.names) == parcel.MaxItems || b.size > 0 && b.size+size > parcelSize
}

func (b *bundle) empty() {
	*b = bundle{shares: b.shares[:0], names: b.names[:0], requests: b.requests[:0]}
}

// offer adds the share of h's last batch to what is queued next, and returns its length.
func (e *relay) offer(h *host, share *wire.OfferedShare, isUrgent bool, r request) int {
	size := shareOverhead + len(share.Share.Data)
	b := &e.packed
	if !*parcels || size > loudShare || h.packsFrom > e.queued {
		b = &e.alone
	}
	if b.isFull(size) {
		e.queueShares()
	}
	if b == &e.alone {
		h.packsFrom = e.queued + 1 // or its next share would overtake this one
	}
	if isUrgent {
		b.urgent = b.urgent.With(len(b.names))
	}
	before := len(b.shares)
	b.shares = h.trail.Append(b.shares, h.slot, share)
	b.size += size
	b.names = append(b.names, h.last.Name())
	b.requests = append(b.requests, r)
	return len(b.shares) - before
}

// queueShares queues all that offer has been given, and has the peers vote for that.
func (e *relay) queueShares() {
	if len(e.packed.names) > 1 {
		e.queueParcel(&e.packed)
	}
	e.queueAlone(&e.packed)
	e.queueAlone(&e.alone)
	e.queued++
	e.offerToPeers()
}

func (e *relay) queueParcel(b *bundle) {
	m := wire.Parcel{SentAt: sentAt(), Urgent: b.urgent, Shares: b.shares}
	m.Set(b.names, parcel.First(len(b.names)))
	e.number(b.requests...)
	must(e.conn.Queue(&m))

	h := lanes.Get()
	defer h.Close()
	var tree parcel.Tree
	e.unechoed = append(e.unechoed, echoed{root: tree.Build(h, b.names, m.Carried), places: m.Carried})
	b.empty()
}

func (e *relay) queueAlone(b *bundle) {
	if len(b.names) == 0 {
		return
	}
	m := wire.OfferShares{SentAt: sentAt(), Shares: b.shares}
	if b.urgent != 0 {
		m.Priority = wire.Urgent
	}
	e.number(b.requests...)
	must(e.conn.Queue(&m))
	for _, name := range b.names {
		e.unechoed = append(e.unechoed, echoed{root: name, places: 1})
	}
	b.empty()
}

// queueCheckpoint queues h's present checkpoint, ahead of all shares that are not yet queued.
func (e *relay) queueCheckpoint(h *host, r request) {
	e.number(r)
	must(e.conn.Queue(h.checkpoint))
	h.trail = wire.Trail{}
	e.unechoed = append(e.unechoed, echoed{root: h.last.Checkpoint, places: 1})
}

// endTick queues the shares, and then the checkpoints of the hosts whose epochs those have ended.
func (e *relay) endTick() {
	e.queueShares()
	for _, h := range e.turning {
		e.begin(h)
		e.queueCheckpoint(h, request{})
	}
	e.turning = e.turning[:0]
	e.offerToPeers()
}

// number notes the connection's next requests.
func (e *relay) number(requests ...request) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.requests = append(e.requests, requests...)
}

// answers is the memory into which a relay decodes.
type answers struct {
	ack       wire.Ack
	parcelAck wire.ParcelAck
	ids       []uint64
}

// idsIn returns the requests that a frame answers. They are valid until the next call.
func (a *answers) idsIn(frame wire.Frame) []uint64 {
	a.ids = a.ids[:0]
	switch frame.Kind {
	case wire.KindPing:
	case wire.KindRefusal:
		var refusal wire.Refusal
		must(frame.Decode(&refusal))
		noteRefusal(&refusal.Reason)
		a.ids = append(a.ids, refusal.ID)
	case wire.KindHeld:
		var held wire.Held
		must(frame.Decode(&held))
		a.ids = append(a.ids, held.ID)
	case wire.KindParcelAck:
		must(frame.Decode(&a.parcelAck))
		a.ids = a.parcelAck.AppendIDs(a.ids)
	default:
		must(frame.Decode(&a.ack))
		return a.ack.IDs
	}
	return a.ids
}
