package server

import (
	"errors"
	"slices"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file takes a request at once, sets it aside, or refuses it.

// takeChecked is for shares of one parcel, or that came alone, which have been paid for and checked.
// Their memory and their data are used again once it returns.
func (in *intake) takeChecked(shares []request) {
	defer in.server.ledger.Submit(&in.burst)
	for some := range slices.Chunk(shares, sharesWarmedAtOnce) {
		warmStreams(some)
		for i := range some {
			in.takeOrSetAside(&some[i])
		}
	}
}

// warmStreams has the processor load what the ledger will need for some shares. It is for the connection's goroutine.
func warmStreams(shares []request) {
	streams := make([]*ledger.StreamState, 0, sharesWarmedAtOnce)
	for i := range shares {
		if b := shares[i].binding; !b.queue.busy.Load() && b.isAccepted() {
			b.stream.WarmFor(b.epoch)
			streams = append(streams, b.stream)
		}
	}
	for _, stream := range streams {
		stream.WarmName()
	}
}

// takeOrSetAside is for a request that has been paid for. After a share, the caller goes on to the ledger's Submit.
func (in *intake) takeOrSetAside(r *request) {
	if !r.binding.queue.busy.Load() {
		wasTaken := in.tryToTake(r)
		if wasTaken {
			return
		}
	}
	in.server.ledger.Submit(&in.burst)
	hadRoom := in.setAside(r)
	if !hadRoom {
		in.refuse(r.id, errQueueFull, nil, &in.burst.Bill)
	}
}

// payAndSetAside charges for a request that has not been looked at, and sets it aside.
// If its queue has no room, it is refused unread.
func (in *intake) payAndSetAside(r *request) {
	b := r.binding
	if b == nil {
		in.refuseUnread(r, ledger.ErrNeedCheckpoint)
		return
	}
	if r.flaw != nil {
		in.refuseUnread(r, r.flaw)
		return
	}
	isShare := r.kind == wire.KindOfferShares
	if isShare && r.follows && b.wasLastPutOff {
		in.refuseUnread(r, errLostTrail)
		return
	}

	cost := r.price()
	b.queue.tab.Add(in.burst.Uptime, cost)
	hadRoom := in.setAside(r)
	if isShare {
		b.wasLastPutOff = !hadRoom
	}
	if !hadRoom {
		b.queue.tab.Add(in.burst.Uptime, -cost)
		in.refuseUnread(r, errQueueFull)
		return
	}
	in.burst.Bill += cost
}

// refuseUnread charges only the key, and only for the bytes that it has sent. So a relay has
// to back off from a stream that is refused, but that stream's debt does not grow.
func (in *intake) refuseUnread(r *request, reason error) {
	in.burst.Bill += price.OfUnread(r.size())
	in.server.counters.unread.Add(1)
	in.refuse(r.id, reason, nil, &in.burst.Bill)
}

// refuse tells the carrier why a request is not granted, and adds any fine to the bill.
// Any goroutine may call it.
func (in *intake) refuse(id uint64, reason error, word *chain.Word, bill *budget.Work) {
	refusal := &wire.Refusal{ID: id, Word: word}
	if withEvidence, ok := errors.AsType[*ledger.Refusal](reason); ok {
		refusal.Reason = withEvidence.Reason
		refusal.Rival = withEvidence.Shown
		refusal.Cut = withEvidence.Cut
	} else {
		refusal.Reason = *asWireError(reason)
	}
	code := refusal.Reason.Code
	if code == wire.CodeInvalid || code == wire.CodeRival {
		*bill += price.Fine
	}
	in.server.counters.refused[code].Add(1)
	if reason == errLeftToRepair {
		// A server that is behind refuses thousands of these questions a second, and can least afford a packet for each.
		in.outbox.SendSoon(refusal)
		return
	}
	in.outbox.Queue(refusal)
}
