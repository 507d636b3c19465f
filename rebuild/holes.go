package rebuild

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/judge"
)

// maxPieces bounds a hole. What does not fit is joined to its last piece.
const maxPieces = 1 << 12

// A hole is what is known of the stream after the last thing that was accepted.
// What it amounts to depends on whether anything later is proven (R20).
type hole struct {
	pieces  []piece       // signed, and not opened
	turnout judge.Turnout // the lowest of its epochs
	forged  bool          // four servers or more offered something unsigned in it
}

// A piece is the numbers from first up to next.
type piece struct {
	first, next uint64
	lack        judge.Lack
}

func (h *hole) add(p piece) {
	if n := len(h.pieces); n > 0 {
		if last := &h.pieces[n-1]; n == maxPieces || last.lack == p.lack && last.next == p.first {
			last.next, last.lack = max(last.next, p.next), max(last.lack, p.lack)
			return
		}
	}
	h.pieces = append(h.pieces, p)
}

// unsigned says why the parts are missing of which not even a header was found.
func (h *hole) unsigned() judge.Lack {
	switch {
	case h.turnout.Ready < disperse.Quorum:
		return judge.Awaited
	case h.forged:
		return judge.Doubtful
	}
	return judge.Absent
}

// worst sums up a hole that has no numbers in it.
func (h *hole) worst() judge.Lack {
	lack := h.unsigned()
	for _, p := range h.pieces {
		lack = max(lack, p.lack)
	}
	return lack
}

// split yields the numbers from first up to next as pieces, in order.
func (h *hole) split(first, next uint64, each func(piece)) {
	for _, p := range h.pieces {
		if p.first, p.next = max(p.first, first), min(p.next, next); p.first < p.next {
			if first < p.first {
				each(piece{first, p.first, h.unsigned()})
			}
			each(p)
			first = p.next
		}
	}
	if first < next {
		each(piece{first, next, h.unsigned()})
	}
}

// miss adds a signed batch that did not open to the hole. Its numbers stay its
// own against later epochs, since it may have been saved (R21).
func (l *life) miss(b *judge.Batch) {
	l.hole.add(piece{b.FirstSeq, b.NextSeq(), b.Lack})
	l.reserved = max(l.reserved, b.NextSeq())
	l.missed.add(chain.Position{Epoch: l.epoch, Index: b.Index}, b.End)
	if span := b.Span(); l.passed && b.Count > 0 && b.FirstSeq >= l.next && l.window.Touches(&span) {
		l.reopen(max(b.FirstSeq, l.window.From))
	}
}

// A frontier is the highest position of some that were signed, and whether all
// that was signed there is a clean stop.
type frontier struct {
	position chain.Position
	stop     bool
}

func (f *frontier) add(at chain.Position, end chain.End) {
	if order := at.Compare(f.position); order > 0 || order == 0 && f.stop {
		*f = frontier{at, end == chain.Stop}
	}
}

// damage names a lack that lies before something proven.
func damage(lack judge.Lack) (Kind, string) {
	switch lack {
	case judge.Awaited:
		return Unavailable, sayAwaited
	case judge.Absent:
		return Gap, sayAbsent
	}
	return Altered, sayUnfit
}

// bridge accounts for the hole before something proven that starts at the number
// first and the given time. Linked says that it names the fold's place as its parent.
func (l *life) bridge(first uint64, time int64, linked bool) {
	switch {
	case !l.inside(time):
		if first > l.next || !linked {
			l.watchBreak(first)
		}
	case first > l.next:
		l.hole.split(max(l.next, l.forked), first, func(p piece) {
			kind, detail := damage(p.lack)
			l.note(kind, p.first, p.next, detail)
		})
	case !linked && l.forked == 0:
		kind, _ := damage(l.hole.worst())
		l.note(kind, first, first, sayUnlinked)
	}
	l.next = max(l.next, first)
	l.passed = l.passed || l.next > l.window.To
}

// finishTail accounts for the hole that nothing proven follows, and reports
// whether there is none because the life ends in a clean stop (R22).
func (l *life) finishTail() (stopped bool) {
	first, ahead := max(l.next, l.forked), l.receiptsAhead()
	if l.expiredWholly(ahead) {
		// Ten servers could say this of any life, so its end stays open.
		l.expired = true
		l.findings.add(Finding{Kind: Expired, Life: l.number, First: 1, Detail: sayExpired})
		l.findings.add(Finding{Kind: OpenEnd, Life: l.number, First: 1, Detail: sayAllExpired})
		return false
	}
	saved, shown := first, l.missed
	for _, r := range ahead {
		saved = max(saved, r.Header.NextSeq())
		shown.add(chain.Position{Epoch: r.Checkpoint.Epoch, Index: r.Header.Index}, r.Header.End)
	}
	if l.nameTail(first, saved, shown.stop) {
		return false
	}
	last := Finding{Kind: OpenEnd, Life: l.number, First: first, Detail: sayOpen, Time: l.lastTime()}
	cut := len(ahead) > 0 && saved == first && l.forked == 0
	switch {
	case slices.ContainsFunc(l.hole.pieces, func(p piece) bool { return p.lack == judge.Awaited }), cut && l.hole.worst() == judge.Awaited:
		last.Kind, last.Detail = Unavailable, sayAwaited
	case cut:
		l.findings.add(Finding{Kind: Truncated, Life: l.number, First: first, Detail: sayEndCut, Time: l.lastTime()})
		if last.Detail = sayOpenBeyond; shown.stop {
			return false
		}
	case l.epoch == 0:
		last.Detail = sayNothing
	case l.end == chain.Stop && len(l.hole.pieces) == 0 && len(ahead) == 0 && l.forked == 0 && l.head <= l.epoch:
		return true
	}
	l.findings.add(last)
	return false
}

// nameTail reports the numbers from first on that are awaited, spoiled, or below
// saved, and returns whether the window has any. Where such damage ends is not
// where the loss ends, unless it reaches a clean stop (R22).
func (l *life) nameTail(first, saved uint64, stop bool) (found bool) {
	end, unnamed, damaged := saved, max(first, l.window.From), false
	for _, p := range l.hole.pieces {
		end = max(end, p.next)
	}
	account := func(p piece) {
		kind, detail := damage(p.lack)
		if p.lack != judge.Awaited && p.lack != judge.Spoiled {
			if kind, detail = Truncated, sayTruncated; p.next > saved {
				return
			}
		}
		if l.note(kind, p.first, p.next, detail) {
			if found, damaged = true, damaged || kind != Unavailable; p.first <= unnamed {
				unnamed = p.next
			}
		}
	}
	l.hole.split(first, saved, account)
	l.hole.split(saved, end, account)
	if damaged && (!stop || unnamed < end) {
		l.note(OpenEnd, unnamed, unnamed, sayOpenBeyond)
	}
	return found
}

// expiredWholly reports whether the servers say that nothing is left of the life
// above their floor, and no recent receipt says otherwise.
func (l *life) expiredWholly(ahead []*chain.LastSaved) bool {
	return max(l.head, l.epoch) < l.floor && l.position.Epoch == 0 &&
		!slices.ContainsFunc(ahead, func(r *chain.LastSaved) bool { return r.Checkpoint.Time > l.horizon() })
}
