package repair

import (
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A hostWatch collects what the connections see the hosts do, for the tracker.
type hostWatch struct {
	mu       sync.Mutex
	present  catchup.HostsSeen
	previous catchup.HostsSeen
}

// NoteArrival says that a stream has made its first request on a connection.
func (r *Repairer) NoteArrival() {
	w := &r.hosts
	w.mu.Lock()
	defer w.mu.Unlock()
	w.present.Arrivals++
}

// NoteResent says that a host has resent a batch that was lacking, with so many entries.
func (r *Repairer) NoteResent(stream chain.Stream, entries uint32) {
	w := &r.hosts
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.present.Resending == nil {
		w.present.Resending = map[chain.Stream]bool{}
	}
	w.present.Resending[stream] = true
	w.present.ResentEntries += uint64(entries)
}

// take is called at each heartbeat. It returns what was noted before the last one, since a
// comparison sees a batch only once it has been committed.
func (w *hostWatch) take() catchup.HostsSeen {
	w.mu.Lock()
	defer w.mu.Unlock()
	taken := w.previous
	w.previous = w.present
	w.present = catchup.HostsSeen{}
	return taken
}

// entriesNotTaken returns how many entries have been resent that the tracker has yet to hear of.
func (w *hostWatch) entriesNotTaken() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.previous.ResentEntries + w.present.ResentEntries
}
