package server

import (
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
	"github.com/shardwitness/shardwitness/internal/tune/lanes"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file names the shares that have been read, and checks their tickets (R8).

var errInvalidShare = &wire.Error{Code: wire.CodeInvalid, Text: "the share, its header and its ticket do not agree"}

var errLostTrail = &wire.Error{Code: wire.CodeLater, Text: "the share follows one that was not read"}

var arrivalBatches = sync.Pool{New: func() any { return new([parcel.MaxItems]chain.Arrival) }}

// nameShares makes the headers of at most a parcel's shares whole, and computes their names. It is for all
// that are read, whatever becomes of them, since the root of their parcel cannot be computed otherwise.
func (in *intake) nameShares(shares []request) {
	arrivals := arrivalBatches.Get().(*[parcel.MaxItems]chain.Arrival)
	defer arrivalBatches.Put(arrivals)
	defer clear(arrivals[:len(shares)]) // they point into the connection's buffer
	var arrived [parcel.MaxItems]*request
	count := 0
	for i := range shares {
		shares[i].binding = in.bindingOf(shares[i].slot)
	}
	for i := range shares {
		prefetch.HintAt(shares[i].binding).Load()
	}
	for i := range shares {
		r := &shares[i]
		arrivals[count] = r.arrive()
		if r.flaw == nil {
			arrived[count] = r
			count++
		}
	}
	for _, r := range arrived[:count] {
		prefetch.HintAt(r.binding.queue).Load()
	}
	chain.NameArrivals(in.server.index, arrivals[:count])
	for i, r := range arrived[:count] {
		r.name = arrivals[i].Name
		r.binding.trail.Advance(&r.offered.Share.SignedHeader) // even if it is invalid, as the carrier's has
		r.binding.unnamed = nil
	}
}

// arrive makes a share's header whole but for its hashes, or else sets its flaw.
func (r *request) arrive() chain.Arrival {
	b := r.binding
	share := &r.offered.Share
	r.isChecked = false
	r.flaw = nil
	r.name = chain.Hash{}
	if b == nil {
		r.flaw = ledger.ErrNeedCheckpoint
		return chain.Arrival{}
	}

	arrival := chain.Arrival{Share: share, Path: r.offered.Path}
	if r.follows {
		if !b.trail.Place(&share.Header) {
			r.flaw = errLostTrail
			return chain.Arrival{}
		}
		arrival.After = b.unnamed
	}
	share.Checkpoint = b.hash
	b.trail.Advance(&share.SignedHeader)
	b.unnamed = share
	return arrival
}

// checkShares is R8 for at most a parcel's shares that are named: the host has vouched with a ticket (R10)
// for a header that has the root to which the share and its path lead.
func (in *intake) checkShares(shares []request) {
	arrivals := arrivalBatches.Get().(*[parcel.MaxItems]chain.Arrival)
	defer arrivalBatches.Put(arrivals)
	defer clear(arrivals[:len(shares)]) // they point into the connection's buffer
	advanceTickets(shares)
	var checked [parcel.MaxItems]*request
	count := 0
	for i := range shares {
		r := &shares[i]
		b := r.binding
		r.isChecked = true
		b.isStepping = false
		if !b.isAccepted() {
			r.flaw = ledger.ErrNeedCheckpoint
			continue
		}
		share := &r.offered.Share
		arrivals[count] = chain.Arrival{Share: share, Path: r.offered.Path, Ticket: r.offered.Ticket, Key: b.ticketKey(share.Index)}
		checked[count] = r
		count++
	}
	chain.CheckArrivals(in.server.index, arrivals[:count])
	for i, r := range checked[:count] {
		// Without the key no ticket passes, and the peers vouch for the header instead.
		isGood := arrivals[i].Good || r.binding.hasLostKey && arrivals[i].PathFits(in.server.index)
		if !isGood || !r.offered.Share.Within(r.binding.firstSeq) {
			r.flaw = errInvalidShare
		}
	}
}

// advanceTickets steps the ratchets of some shares side by side, so that ticketKey finds most of them ready.
func advanceTickets(shares []request) {
	h := lanes.Get()
	defer h.Close()
	for i := range shares {
		b := shares[i].binding
		if b.isAccepted() && !b.isStepping {
			b.isStepping = true
			b.tickets.AdvanceIn(h, shares[i].offered.Share.Index)
		}
	}
}

// checkShare is checkShares for one.
func (in *intake) checkShare(r *request) {
	alone := []request{*r}
	in.checkShares(alone)
	*r = alone[0]
}
