package expiry

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file is a server's part of R33: how far it has reached in one life.

const (
	// sealedSlack is how far a sealed time may lie ahead of a server's clock, and still
	// count as a claim to be young.
	sealedSlack = int64(time.Hour / time.Microsecond)

	// usualDelay is the longest that an epoch ordinarily stays young after its first
	// record has become old. It decides only which Stop is reported.
	usualDelay = int64(24 * time.Hour / time.Microsecond)
)

// CheckDate refuses a date that lies within the retention, by the clock of whoever calls
// it. Each server does, and the authority does so again.
func CheckDate(date time.Time, cluster *trust.Cluster, now time.Time) error {
	if date.Unix() <= 0 || date.Nanosecond() != 0 {
		return fmt.Errorf("bad date %s: use whole seconds after 1970", date)
	}
	latest := now.Add(-cluster.Retention())
	if date.After(latest) {
		return fmt.Errorf("the date %s lies within the retention of %d days, since it is now %s: check the clocks, or name an earlier date",
			date.UTC().Format(time.RFC3339), cluster.RetentionDays, now.UTC().Format(time.RFC3339))
	}
	return nil
}

// clockMargin is how far a server's clock may be behind the asker's before it refuses the date.
const clockMargin = 10 * time.Minute

// LatestDate returns the date to ask about, if the operator names none. It is a little
// earlier than the retention allows, so that a server whose clock is slow does not refuse it.
func LatestDate(cluster *trust.Cluster, now time.Time) time.Time {
	return now.Add(-cluster.Retention() - clockMargin).Truncate(time.Second).UTC()
}

// Times bounds when some records were received by the servers, and when their host claims
// to have sealed them. All are in microseconds.
type Times struct {
	FirstReceived, LastReceived int64
	FirstSealed, LastSealed     int64
}

func (t Times) first() int64 { return min(t.FirstReceived, t.FirstSealed) }
func (t Times) last() int64  { return max(t.LastReceived, t.LastSealed) }

// Hull returns the narrowest times that bound both t and u.
func (t Times) Hull(u Times) Times {
	return Times{
		FirstReceived: min(t.FirstReceived, u.FirstReceived),
		LastReceived:  max(t.LastReceived, u.LastReceived),
		FirstSealed:   min(t.FirstSealed, u.FirstSealed),
		LastSealed:    max(t.LastSealed, u.LastSealed),
	}
}

// Held is all that a server holds of one epoch, rivals included.
//
// It may instead be a summary of consecutive epochs, which has no spans. Walk.IsPlainlyOld
// must be true of those. They must lie in one whole stretch, and so must the epoch after
// them, and the epoch before them unless the walk begins with them.
type Held struct {
	Times
	Epochs  chain.Range
	NextSeq uint64       // follows the highest entry number; a summary may give none, or that of a later epoch
	Spans   []chain.Span // each checkpoint's linked span, and then those of the runs of batches
}

func (h *Held) isSummary() bool { return len(h.Spans) == 0 }

func (h *Held) hasCheckpoints() bool { return h.isSummary() || h.Spans[0].Indexes.First == 0 }

// A Stop says why a server has reached no further.
type Stop uint8

// The stops. The first two are the ordinary ones.
const (
	AtEnd       Stop = iota // it holds nothing later
	AtYoung                 // the next epoch came after the date, or about then
	AtLate                  // the next epoch is old, but something was added to it after the date
	AtClaim                 // the next epoch is old, but claims a time between the date and now
	AtHold                  // a legal hold covers the next epoch
	AtMissing               // the chain breaks before the next epoch, and it has old ones beyond
	NotCaughtUp             // it is not ready, or awaits a remote object of the life, and so has reached nothing
)

// A Reach is how far one server has reached in one life. An epoch of zero stands for none.
type Reach struct {
	Stream chain.Stream

	// Unbroken is the last epoch up to which the server holds a chain of checkpoints, one for
	// every number since its cut, and nothing that must be kept. Stop says why it is no later one.
	Unbroken uint32
	Stop     Stop

	// PassingOver is the same if breaks in the chain are passed over. A server consents to
	// that only in a life that is revoked.
	PassingOver uint32

	// IsWhole says that the life is revoked, and that nothing of it must be kept.
	IsWhole bool
}

// A Walk goes through what one server holds of one life, and finds its reach.
//
// # Why nothing young is lost to a cut
//
// A cut at epoch E takes seven servers that have reached E, at one [Moment]. An epoch is saved
// once seven servers have given it a receipt. The two sevens have four servers in common, and at
// that moment at most three are liars or lack what they have lost (R16). Call the fourth the
// witness. Take any number up to E:
//
//   - If the witness gave a receipt there before it looked, it held that record when it looked.
//     It would have stopped there if the record were young or on hold.
//   - If it gives the receipt later, it holds an old checkpoint at that very number, and gives
//     a receipt to no other (R9). It also holds an old batch at every position from there to
//     the end that the next checkpoint names. So the receipt repeats one for something old.
//
// The second case is why no number may be missing, and no batch. A thief can give servers
// an epoch with a high number while the host is silent. Once that is old, a cut there would
// take all that the host saves when it wakes.
//
// The witness must also go on holding that checkpoint, and repair restores only what four
// servers hold. So each checkpoint must follow the epoch before. The seven sign for the same
// checkpoint at E, which then commits to one at every lower number: the four honest signers
// hold the same ones, just as if those were saved. An answer therefore never goes stale, and the
// authority may take its time.
//
// Only a revoked life does without the second case, since it gets no more receipts from any
// honest signer. So its cuts pass over whatever is missing, and the last one takes it whole.
// Nothing else may pass over a break, not even on the authority's word: no server can tell
// a number that the host has left behind from one that it has yet to use.
//
// # Whose clocks it trusts
//
// Age goes by the time of receipt, so that no claim of a host hastens a cut. That time is
// too early if the server's clock was behind, so a sealed time after the date keeps an
// epoch too. One that lies in the future does not, or it could keep the life for ever.
// Both can be wrong together, so the authority also goes by a [Sighting] of its own.
type Walk struct {
	date, now int64
	holds     []trust.Hold // that name the host
	kept      uint32       // the lowest epoch that is not cut yet

	next uint32 // the number that an unbroken life has next
	// ends has what the next checkpoint may follow. It is nil if any will do: at the start,
	// and after a summary, for which a whole stretch vouches.
	ends map[chain.Hash]bool

	earliest     int64 // of all times so far
	lastReceived int64 // of all that need not be kept
	lastSealed   int64 // in the last step
	nextSeq      uint64
	// takenBelow follows the numbers of the epochs before the last step, and takenSoFar includes that step.
	takenBelow, takenSoFar uint64

	isOver bool // it has met an epoch that must be kept
	reach  Reach
}

// NewWalk begins at a life's cut, which is nil if it has none.
func NewWalk(cluster *trust.Cluster, stream chain.Stream, cut *trust.Cut, date, now time.Time) *Walk {
	kept := max(1, cut.FirstKept())
	w := &Walk{
		date:     date.UnixMicro(),
		now:      now.UnixMicro(),
		kept:     kept,
		next:     kept,
		earliest: math.MaxInt64,
		reach:    Reach{Stream: stream},
	}
	if date.Equal(SightingDate) {
		return w
	}
	for _, hold := range cluster.Holds {
		if hold.Covers(stream.Host) {
			w.holds = append(w.holds, hold)
		}
	}
	return w
}

// WidenHolds has each hold's period begin earlier and end later. It comes before the first step.
func (w *Walk) WidenHolds(by time.Duration) {
	for i := range w.holds {
		hold := &w.holds[i]
		if !hold.Since.IsZero() {
			hold.Since = hold.Since.Add(-by)
		}
		if !hold.Until.IsZero() {
			hold.Until = hold.Until.Add(by)
		}
	}
}

// StopAtHold ends a walk before its first step, because something below the life's cut is on hold.
func (w *Walk) StopAtHold() { w.isOver, w.reach.Stop = true, AtHold }

// IsPlainlyOld reports whether nothing within some times can be a reason to stop. Such
// epochs need not be looked at one by one.
func (w *Walk) IsPlainlyOld(t Times) bool { return t.last() <= w.date && !w.isOnHold(t) }

// Step takes the next that is held, in order of epochs, and reports whether to go on.
func (w *Walk) Step(held Held) bool {
	w.earliest = min(w.earliest, held.first())
	stop, mustBeKept := w.reasonToKeep(held.Times)
	if mustBeKept {
		w.isOver = true
		if w.reach.Stop != AtMissing {
			w.reach.Stop = stop
		}
		return false
	}

	w.lastReceived = max(w.lastReceived, held.LastReceived)
	w.lastSealed = held.LastSealed
	w.nextSeq = max(w.nextSeq, held.NextSeq)
	w.takenBelow = w.takenSoFar
	if !held.isSummary() {
		w.takenSoFar = max(w.takenSoFar, held.NextSeq)
	}
	if !held.hasCheckpoints() {
		return true // the next checkpoint shows that this number is missing
	}
	w.reach.PassingOver = held.Epochs.Last

	ends := w.endsOf(&held)
	follows := held.isSummary() || len(ends) > 0
	if held.Epochs.First != w.next || !follows {
		w.reach.Stop = AtMissing
		return true
	}
	w.reach.Unbroken = held.Epochs.Last
	w.next = held.Epochs.Last + 1
	w.ends = ends
	return true
}

// endsOf returns the last hash of each span of an epoch whose checkpoint follows the epoch
// before. Each of those commits to its checkpoint, and so to the whole chain.
//
// A span beyond a hole is no end, since the host may yet save a batch in that hole.
func (w *Walk) endsOf(held *Held) map[chain.Hash]bool {
	if held.isSummary() {
		return nil
	}
	ends := map[chain.Hash]bool{}
	heldThrough := map[chain.Hash]uint32{} // for each such checkpoint, the last index before a hole
	byIndex := func(a, b chain.Span) int { return cmp.Compare(a.Indexes.First, b.Indexes.First) }
	for _, span := range slices.SortedFunc(slices.Values(held.Spans), byIndex) {
		isCheckpoint := span.Indexes.First == 0
		startsInChain := isCheckpoint && (w.ends == nil || w.ends[span.Prev])
		through, isInChain := heldThrough[span.Checkpoint]
		adjoins := isInChain && span.Indexes.First <= through+1
		if startsInChain || adjoins {
			ends[span.Tip] = true
			heldThrough[span.Checkpoint] = max(through, span.Indexes.Last)
		}
	}
	return ends
}

func (w *Walk) reasonToKeep(t Times) (stop Stop, mustBeKept bool) {
	wasReceivedLater := t.LastReceived > w.date
	claimsToBeYoung := w.isYoungClaim(t.FirstSealed) || w.isYoungClaim(t.LastSealed)
	beganLongBefore := t.FirstReceived < w.date-usualDelay
	wasAhead := !wasReceivedLater && t.LastSealed > t.LastReceived+sealedSlack
	switch {
	case wasReceivedLater && beganLongBefore:
		return AtLate, true
	case claimsToBeYoung && (beganLongBefore || wasAhead):
		return AtClaim, true
	case wasReceivedLater || claimsToBeYoung:
		return AtYoung, true
	case w.isOnHold(t):
		return AtHold, true
	}
	return AtEnd, false
}

func (w *Walk) isYoungClaim(sealed int64) bool {
	return w.date < sealed && sealed <= w.now+sealedSlack
}

// isOnHold reports whether a hold's period touches the life up to the end of an epoch.
//
// It takes the life so far, and not the epoch alone, because a period may fall between two
// epochs. That the host recorded nothing then is evidence too, and it takes both to show it.
func (w *Walk) isOnHold(t Times) bool {
	earliest := min(w.earliest, t.first())
	for _, hold := range w.holds {
		hasBegun := hold.Since.IsZero() || hold.Since.UnixMicro() <= t.last()
		endedBeforeTheLife := !hold.Until.IsZero() && hold.Until.UnixMicro() < earliest
		if hasBegun && !endedBeforeTheLife {
			return true
		}
	}
	return false
}

// Reach returns how far the walk has come. A cut keeps its own epoch, so to have reached
// only the lowest that is kept is to have reached none.
func (w *Walk) Reach() Reach {
	reach := w.reach
	if reach.Unbroken <= w.kept {
		reach.Unbroken = 0
	}
	if reach.PassingOver <= w.kept {
		reach.PassingOver = 0
	}
	return reach
}

// IsTaken reports whether an epoch before those of the last step has used an entry number.
//
// A cut's checkpoint must not start at such a number. Its entries are insertions only for as long
// as the earlier ones are there (R21), and would afterwards be valid in their place.
//
// Summaries do not count, since they may have the numbers of later epochs. Nor need they: numbers
// never go back in a whole stretch, and its last epoch is never in a summary.
func (w *Walk) IsTaken(seq uint64) bool { return seq < w.takenBelow }

// MayLoseVersion reports whether an epoch of the walk may name a re-keying that its last, which has this checkpoint, does not.
//
// A cut must not keep such a checkpoint as the life's first. A rebuild counts receipts under the highest version that a life has
// named (R21), and a thief names an old one. With the honest epochs gone, keys that were stolen and retired would count again.
//
// Nothing that was received before a re-keying was signed can name it, so no checkpoint need be read. An honest host
// names it as soon as it is published, and so the cut is only put off until those epochs are old.
func (w *Walk) MayLoseVersion(cluster *trust.Cluster, last *chain.Checkpoint) bool {
	return cluster.WasRekeyedBefore(last.ReceiptVersion(), time.UnixMicro(w.lastReceived))
}

// Ending is for a walk that was given all that is held. If none of that must be kept, it
// returns the last epoch that has a checkpoint, and the number after the last entry.
//
// A last epoch that claims a time in the future is kept, since our clock may be the wrong one. Without it, nothing
// would show a rebuild that the cut's date is too early. The authority takes it by a sighting, a retention later.
func (w *Walk) Ending() (lastEpoch uint32, nextSeq uint64, isAllOld bool) {
	mayEndLater := w.lastSealed > w.date && w.date != SightingDate.UnixMicro()
	isAllOld = !w.isOver && w.reach.PassingOver != 0 && !mayEndLater
	return w.reach.PassingOver, w.nextSeq, isAllOld
}

// IsOverSince reports whether a life can have no record that came after a date, besides those that
// a walk is given. It must be revoked or have an order of retirement, which may be nil, so that nothing more
// is saved. If it is purged, that must be old too, since the servers can no longer date what it hides.
//
// A rebuild takes a whole cut's date for one by which the life was retired (R51). So where there are
// orders, the cut waits until the life's own is old. A host that lay dead for months before its
// retirement would otherwise come to look absent in those months.
func IsOverSince(date time.Time, cluster *trust.Cluster, life *trust.Enrollment, order *trust.Retirement) bool {
	if purge, isPurged := cluster.PurgeOf(life.Digest()); isPurged {
		return !purge.Ordered.After(date)
	}
	if cluster.HasRegistrars() {
		return order != nil && !order.Date.After(date)
	}
	return life.IsRevoked(cluster)
}
