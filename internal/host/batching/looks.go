package batching

import (
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A file or a journal is read by looking at it again and again, and what comes and goes between two looks leaves
// no sign. The emitter does not guess whether anything did. It seals each time in which a look came late, and
// reports state those times (R38). A gap is no trouble: it sets no flag in a header, and changes no verdict.

// A Looker times the looks of one reader of files.
type Looker struct {
	host     *Host
	lastAt   atomic.Int64 // of the emitter's uptime
	interval atomic.Int64 // after which the next look is due
}

// LookerSinceStart is for a reader that the host has had from the start of this run. Its first look can be late too.
func (h *Host) LookerSinceStart(interval time.Duration) *Looker { return h.addLooker(0, interval) }

// LookerSinceNow is for a reader that takes over from another's look.
func (h *Host) LookerSinceNow(interval time.Duration) *Looker {
	return h.addLooker(h.e.uptime(), interval)
}

func (h *Host) addLooker(since, interval time.Duration) *Looker {
	l := &Looker{host: h}
	l.lastAt.Store(int64(since))
	l.SetInterval(interval)
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.lookers == nil {
		h.lookers = map[*Looker]bool{}
	}
	h.lookers[l] = true
	return l
}

// SetInterval says how long after the last look the next is due.
func (l *Looker) SetInterval(interval time.Duration) { l.interval.Store(int64(interval)) }

// gapAt reports whether a look would be late at an uptime, and when the last one was.
func (l *Looker) gapAt(now time.Duration) (began time.Duration, isLate bool) {
	began = time.Duration(l.lastAt.Load())
	return began, now-began > time.Duration(l.interval.Load())+lateLook
}

// Look comes just before each look.
func (l *Looker) Look() {
	now := l.host.e.uptime()
	if began, isLate := l.gapAt(now); isLate {
		l.host.endLookGap(began)
	}
	l.lastAt.Store(int64(now)) // only now, so that no batch in between lacks the gap
}

// End is for a reader that will look no more. Its last gap may end in no look.
func (l *Looker) End() {
	l.Look()
	l.host.mu.Lock()
	defer l.host.mu.Unlock()
	delete(l.host.lookers, l)
}

// endLookGap has the next batch carry a gap from an uptime until now, and sees to it that there is one soon.
func (h *Host) endLookGap(began time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.looks.Gaps) == 0 {
		time.AfterFunc(gapIsSealedAfter, h.sealLookGaps)
	}
	h.addLookGap(began)
}

// addLookGap adds one from an uptime until now. The caller holds h.mu.
func (h *Host) addLookGap(began time.Duration) {
	now := h.e.config.Now()
	since := now.Add(began - h.e.uptime())
	h.looks.Add(chain.LookGap{Since: since.UnixMicro(), Until: now.UnixMicro()})
}

// addOpenLookGap adds the longest gap that has yet to end. A crash is dated by the last batch, so
// each batch has to state all the gaps up to its own time. The caller holds h.mu.
func (h *Host) addOpenLookGap() {
	if len(h.lookers) == 0 {
		return
	}
	now := h.e.uptime()
	earliest := now
	for l := range h.lookers {
		if began, isLate := l.gapAt(now); isLate {
			earliest = min(earliest, began)
		}
	}
	if earliest < now {
		h.addLookGap(earliest)
	}
}

// sealLookGaps cuts a batch for those that no other has carried. If room is short, they wait for one that is cut anyhow.
func (h *Host) sealLookGaps() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.looks.Gaps) > 0 && h.isSealing() {
		h.cutIfThereIsRoom(h.e.config.Now())
	}
}

// loadLooks returns the note for a batch that is being sealed, or nil if that needs none. The caller holds h.mu.
func (h *Host) loadLooks(listsInputs bool) *chain.Looks {
	h.addOpenLookGap()
	if len(h.looks.Gaps) == 0 && !listsInputs {
		return nil
	}
	looks := h.looks
	h.looks = chain.Looks{}
	return &looks
}
