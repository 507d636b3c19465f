package watch

import (
	"maps"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// This file keeps track of the epochs that a watcher has yet to read for events (R39).
//
// An event rests on the host's signature, so one server that shows it is enough, and liars can invent none.
// An epoch is read once four servers have given all of it. One of them is honest, so liars can hide none.

// A trail is how far one life has been read. It keeps up with the life's end, and
// comes back for the epochs that it has left unread, since a backlog can arrive after what is newer.
type trail struct {
	stream chain.Stream
	old    chain.Position // in its epoch, a trouble up to here is no news
	next   uint32         // no epoch from here on is left behind yet
	unread []chain.Range  // below next, in order

	retryFrom uint32 // where the next look goes on among the unread
	known     map[uint32]*epochFacts
}

// epochFacts are what has been shown of an epoch.
type epochFacts struct {
	isTroubled bool
	lastPart   chain.Hash                   // as the following checkpoint names it; zero until that is shown
	searched   [disperse.Servers]chain.Hash // the tip up to which each server's headers have had no trouble
	givenBy    disperse.Set                 // the servers that have given all of it
	restart    restart                      // that follows it
}

func newTrail(stream chain.Stream, old chain.Position) *trail {
	return &trail{stream: stream, old: old, next: max(old.Epoch, 1), known: map[uint32]*epochFacts{}}
}

func (t *trail) factsOf(epoch uint32) *epochFacts {
	if t.known[epoch] == nil {
		t.known[epoch] = new(epochFacts)
	}
	return t.known[epoch]
}

// window is what one look reads of the life's end.
func (t *trail) window() chain.Range { return windowFrom(t.next) }

func windowFrom(epoch uint32) chain.Range {
	return chain.Range{First: epoch, Last: max(epoch, epoch+epochsOfALook)}
}

// nextRetry returns some of the unread epochs, with the one that follows them. Each call takes the next.
func (t *trail) nextRetry() (epochs chain.Range, isAny bool) {
	if len(t.unread) == 0 {
		return chain.Range{}, false
	}
	if t.retryFrom > t.unread[len(t.unread)-1].Last {
		t.retryFrom = 0
	}
	rest := t.unread[slices.IndexFunc(t.unread, func(r chain.Range) bool { return r.Last >= t.retryFrom }):]
	epochs = windowFrom(max(rest[0].First, t.retryFrom))
	epochs.Last = min(epochs.Last, rest[len(rest)-1].Last+1)
	t.retryFrom = epochs.Last
	return epochs, true
}

func (t *trail) isUnread(epoch uint32) bool {
	return epoch >= t.next || slices.ContainsFunc(t.unread, func(r chain.Range) bool { return r.Has(epoch) })
}

// mayHaveNews reports whether a server with the given head can have anything to show in the window.
func (t *trail) mayHaveNews(claim head) bool {
	if claim.end.Epoch != t.next {
		return claim.end.Epoch > t.next
	}
	return claim.isEventful && claim.end.Position.Compare(t.troubleToldUpTo()) > 0
}

// troubleToldUpTo speaks only of the first epoch of the window.
func (t *trail) troubleToldUpTo() chain.Position {
	if facts := t.known[t.next]; facts != nil && facts.isTroubled {
		return chain.Position{Epoch: t.next, Index: chain.MaxEpochBatches}
	}
	return t.old
}

// advance follows a reading by seven servers, which has reached the given epoch.
func (t *trail) advance(next uint32) {
	if next > t.next {
		t.leaveUnread(chain.Range{First: t.next, Last: next - 1})
		t.next = next
	}
	for epoch, facts := range t.known {
		if quorum.Believed(facts.givenBy) && !facts.restart.isPending() {
			t.markRead(chain.Only(epoch))
		}
	}
	t.unread = t.unread[max(len(t.unread)-mostUnread, 0):]
	maps.DeleteFunc(t.known, func(epoch uint32, facts *epochFacts) bool {
		hasEvent := facts.isTroubled || facts.lastPart != chain.Hash{}
		return !t.isUnread(epoch) || epoch < t.next && !hasEvent
	})
}

func (t *trail) leaveUnread(epochs chain.Range) {
	if n := len(t.unread); n > 0 && t.unread[n-1].Last+1 == epochs.First {
		t.unread[n-1].Last = epochs.Last
		return
	}
	t.unread = append(t.unread, epochs)
}

func (t *trail) markRead(epochs chain.Range) {
	var left []chain.Range
	for _, r := range t.unread {
		if r.First < epochs.First {
			left = append(left, chain.Range{First: r.First, Last: min(r.Last, epochs.First-1)})
		}
		if r.Last > epochs.Last {
			left = append(left, chain.Range{First: max(r.First, epochs.Last+1), Last: r.Last})
		}
	}
	t.unread = left
}

// passExpired takes the first epoch that a cut keeps.
func (t *trail) passExpired(firstKept uint32) {
	t.markRead(chain.Range{Last: max(firstKept, 1) - 1})
	t.next = max(t.next, firstKept)
}
