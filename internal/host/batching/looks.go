package batching

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A file or a journal is read by looking at it again and again, and what comes and goes between two looks leaves
// no sign. The emitter does not guess whether anything did. It seals each time in which a look came late, and
// reports state those times (R38). A gap is no trouble: it sets no flag in a header, and changes no verdict.

// A Looker times the looks of one reader of files. It is not safe for concurrent use.
type Looker struct {
	host   *Host
	lastAt time.Duration // of the emitter's uptime
}

// LookerSinceStart is for a reader that the host has had from the start of this run. Its first look can be late too.
func (h *Host) LookerSinceStart() Looker { return Looker{host: h} }

// LookerSinceNow is for a reader that takes over from another's look.
func (h *Host) LookerSinceNow() Looker { return Looker{host: h, lastAt: h.e.uptime()} }

// Look comes just before each look. It takes how long after the last one this one was due.
func (l *Looker) Look(interval time.Duration) {
	now := l.host.e.uptime()
	away := now - l.lastAt
	l.lastAt = now
	if away > interval+lateLook {
		l.host.addLookGap(now - away)
	}
}

// addLookGap has the next batch carry a gap from an uptime until now, and sees to it that there is one soon.
func (h *Host) addLookGap(began time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.looks.Gaps) == 0 {
		time.AfterFunc(gapIsSealedAfter, h.sealLookGaps)
	}
	now := h.e.config.Now()
	since := now.Add(began - h.e.uptime())
	h.looks.Add(chain.LookGap{Since: since.UnixMicro(), Until: now.UnixMicro()})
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
	if len(h.looks.Gaps) == 0 && !listsInputs {
		return nil
	}
	looks := h.looks
	h.looks = chain.Looks{}
	return &looks
}
