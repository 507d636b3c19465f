package watch

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// This file decides what to believe of the servers' claims (R39).
//
// Each fact is the fourth highest of at least seven claims. So an honest server has claimed at least as
// much, and an honest one at most as much. Three liars can only choose among what honest servers say.
//
// Silence goes by when the servers last received something, and not by whether the believed position still moves.
// If honest servers differ about a dead host's last batch, liars could move that for ever, one index at a time.

// A place is a position among all lives of a host.
type place struct {
	life uint32
	chain.Position
}

func (p place) compare(q place) int {
	return cmp.Or(cmp.Compare(p.life, q.life), p.Position.Compare(q.Position))
}

// A count says how far a host's entries have got.
type count struct {
	life    uint32
	nextSeq uint64
}

func (c count) compare(d count) int {
	return cmp.Or(cmp.Compare(c.life, d.life), cmp.Compare(c.nextSeq, d.nextSeq))
}

// A head is where one of a host's lives ends. The zero head is that of a host of which nothing is held.
type head struct {
	end         place
	plainStop   place // the end, if that is a stop without trouble, and so not one for a freeze
	lostAfter   place // the end, if what has followed it is lost (R43)
	retired     place // the end, if a retirement names its epoch, and all other lives are retired too
	entries     count
	beforeEpoch count // the entries before the last epoch
	received    int64 // when the newest part of that epoch came

	orderedToStop uint32 // the life, if the authority has stopped it, which is a revocation (R50)

	// Only in one server's claim.
	opened     int64 // the earliest time that the host claims in its last epoch
	endsInStop bool  // of either kind
	isEventful bool  // its last epoch is
	isClosed   bool  // the authority has ordered that nobody may write this life
}

func headOf(life uint32, outline *chain.Outline) head {
	last := slices.MaxFunc(outline.Spans, func(a, b chain.Span) int { return cmp.Compare(a.Indexes.Last, b.Indexes.Last) })
	h := head{
		end:         place{life, chain.Position{Epoch: outline.Epoch, Index: last.Indexes.Last}},
		entries:     count{life, last.NextSeq},
		beforeEpoch: count{life, outline.Spans[0].FirstSeq},
		received:    outline.Received,
		opened:      outline.Spans[0].MinTime,
	}
	h.isEventful = slices.ContainsFunc(outline.Spans, func(s chain.Span) bool { return s.Eventful })
	h.endsInStop = last.End == chain.Stop
	if h.endsInStop && !last.Eventful {
		h.plainStop = h.end
	}
	return h
}

// outranks reports whether a server's list speaks of a host by h rather than by another of its lives.
// That is the last one that has not been replaced, or the last of all if all have ended.
func (h *head) outranks(other head) bool {
	if !other.exists() {
		return true
	}
	if h.end.life <= other.end.life {
		return !other.standsFor(h)
	}
	return h.standsFor(&other)
}

func (h *head) standsFor(earlier *head) bool {
	return earlier.hasEnded() || census.Replaces(census.Life{IsRetired: h.hasEnded()}, census.Life{})
}

// believe takes the claims of at least seven servers.
func believe(claims []head) head {
	return head{
		end:         fourthHighest(claims, func(h head) place { return h.end }, place.compare),
		plainStop:   fourthHighest(claims, func(h head) place { return h.plainStop }, place.compare),
		lostAfter:   fourthHighest(claims, func(h head) place { return h.lostAfter }, place.compare),
		retired:     fourthHighest(claims, func(h head) place { return h.retired }, place.compare),
		entries:     fourthHighest(claims, func(h head) count { return h.entries }, count.compare),
		beforeEpoch: fourthHighest(claims, func(h head) count { return h.beforeEpoch }, count.compare),
		received:    fourthHighest(claims, func(h head) int64 { return h.received }, cmp.Compare),

		orderedToStop: fourthHighest(claims, func(h head) uint32 { return h.orderedToStop }, cmp.Compare),
	}
}

func fourthHighest[Claim, Fact any](claims []Claim, factOf func(Claim) Fact, compare func(a, b Fact) int) Fact {
	facts := make([]Fact, len(claims))
	for i, claim := range claims {
		facts[i] = factOf(claim)
	}
	slices.SortFunc(facts, compare)
	return facts[len(facts)-1-disperse.Liars]
}

func (h *head) exists() bool   { return h.end.life != 0 }
func (h *head) hasEnded() bool { return h.isClosed || h.isRetired() }
func (h *head) isRetired() bool {
	return h.retired.life == h.end.life && h.retired.Epoch == h.end.Epoch
}
func (h *head) lastHeard() time.Time            { return time.UnixMicro(h.received).UTC() }
func (h *head) stream(host string) chain.Stream { return chain.Stream{Host: host, Life: h.end.life} }
