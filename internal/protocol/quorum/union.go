package quorum

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// This file is R18: whom a rebuild has to hear, and what it may then conclude.
//
// A rebuild takes the union of what the servers show, and never a vote. Six servers may
// deny a batch that was saved: three that lie, and three that never got it. So one
// server's claim is always a reason to look, and only what the host signed is believed.
// Counting servers answers a single question, which is when to stop looking.
//
// Every argument here starts from the same fact. A saved batch has seven receipts, so
// four honest servers hold it (R11). Any seven of the ten include one of those four.

// HeardEnough reports whether so many servers, each past starting and each having shown
// all that it holds, have between them shown everything that was saved.
//
// Six would not do: they could be the three liars and the three that never got it.
// To wait for eight would let three silent servers stop every rebuild.
func HeardEnough(servers int) bool {
	return servers >= disperse.Quorum
}

// RuledOut reports whether something cannot have been saved, given the servers that are
// past starting and say that they do not hold it.
func RuledOut(deniers disperse.Set) bool {
	return HeardEnough(deniers.Len())
}

// MustLook reports whether a rebuild has to look for something that some servers claim.
// The servers in heard are past starting, and have said all that they claim.
//
// One claimant is enough, unless seven servers deny it. That server may be the only
// honest holder that has answered. A life or an epoch that liars invent stops costing
// anything as soon as the seven honest servers have been heard.
func MustLook(claimants, heard disperse.Set) bool {
	return claimants != 0 && !RuledOut(heard&^claimants)
}

// CanRebuild reports whether the shares of some servers are enough in number to give a
// batch, or an epoch's secret. Whether they do give it is for the host's signature to say.
func CanRebuild(holders disperse.Set) bool {
	return holders.Len() >= disperse.Needed
}

// BelievedValue returns the highest value that four servers claim or exceed, given each
// server's claim, which is zero for one that makes none.
//
// An honest server claims at least that much, so three liars cannot raise it. If four
// honest servers claim a value, liars cannot bring it below that either.
func BelievedValue[Value cmp.Ordered](claims [disperse.Servers]Value) Value {
	slices.Sort(claims[:])
	return claims[fourthHighest]
}

// A Turnout counts the servers that accounted for all that they hold of some epochs.
type Turnout struct {
	Heard int // were past starting
	Ready int // were also caught up
}

// FullTurnout is that of all ten.
func FullTurnout() Turnout {
	return Turnout{Heard: disperse.Servers, Ready: disperse.Servers}
}

// Min returns the lower of each count. A conclusion about several epochs rests on the
// one for which the fewest servers answered.
func (t Turnout) Min(other Turnout) Turnout {
	return Turnout{Heard: min(t.Heard, other.Heard), Ready: min(t.Ready, other.Ready)}
}

// ShowsAllSaved reports whether nothing that was saved can have been overlooked.
func (t Turnout) ShowsAllSaved() bool {
	return HeardEnough(t.Heard)
}

// ProvesAbsence reports whether what none of these servers has may be called missing,
// which is damage, and not merely unavailable (R20).
//
// That takes seven that are ready. An honest server that is still catching up may have
// lost its disk, and its "I do not have it" would then raise a false alarm (R16).
func (t Turnout) ProvesAbsence() bool {
	return HeardEnough(t.Ready)
}

// MayDoWithout reports whether a rebuild can leave the claims of some servers unfollowed
// and still find every entry that can be rebuilt, whether those servers lie or not.
//
// An entry takes the shares of four servers. If no more than three are left out, one of the
// four is still followed, and its word leads the rebuild to the entry.
func MayDoWithout(servers disperse.Set) bool {
	return servers.Len() < disperse.Needed
}

// ListedThrough returns how far a rebuild may go by some servers' listings, which were asked
// for up to last and are complete up to ends. That is the end of the fourth shortest.
//
// Three liars cannot make a rebuild crawl by listing little at a time: they only stop counting.
// And of the four servers whose shares an entry needs, at least one has not broken off before
// the result. Servers that are caught are left out already, and count among the three.
func ListedThrough(listers disperse.Set, ends [disperse.Servers]uint32, caught disperse.Set, last uint32) uint32 {
	shortestFirst := slices.SortedFunc((listers &^ caught).All(), func(a, b int) int {
		return cmp.Compare(ends[a], ends[b])
	})
	leftOut := caught
	for _, server := range shortestFirst {
		leftOut = leftOut.With(server)
		if !MayDoWithout(leftOut) {
			return ends[server]
		}
	}
	return last
}

// WhomToDoubt returns the servers whose word alone no longer sends a rebuild anywhere:
// those that were caught, and then the worst of those that have wasted their allowance
// of time, for as long as MayDoWithout allows.
//
// A doubted server is still asked for every share that is missing, so doubt loses no entry.
// This is what lets a rebuild hold wasted time against a server without knowing whose
// fault it was. A thief can make honest servers slow, wrong and long-winded.
//
// Only the caught can be more than three. To be caught, a server has to be unable to
// show a checkpoint that it claims to hold, and no thief can do that to an honest one.
func WhomToDoubt(wasted [disperse.Servers]time.Duration, allowance time.Duration, caught disperse.Set) disperse.Set {
	worstFirst := slices.SortedStableFunc(disperse.Everyone.All(), func(a, b int) int {
		return cmp.Compare(wasted[b], wasted[a])
	})
	doubted := caught
	for _, server := range worstFirst {
		if wasted[server] < allowance || !MayDoWithout(doubted.With(server)) {
			break
		}
		doubted = doubted.With(server)
	}
	return doubted
}
