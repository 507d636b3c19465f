package agree

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
)

// This file counts the peers' words that they have stored a record (R41). Such a word is only the number of
// the peer's earlier echo, which has been matched with a tally already. So it needs no name, no MAC and no search.

// A numberedEcho joins a peer's echo with its word that it has stored the record. The tally may come before or after that.
type numberedEcho struct {
	number uint32
	tally  uint32
	// nonceAt is when the nonce was made that came with the echo, or with the peer's word on it once it has a tally.
	nonceAt coarseTime

	isHeard, hasTally, isStored bool
}

func (e *numberedEcho) counts(now time.Duration) bool {
	return e.isHeard && now-e.nonceAt.duration() < storedCountsFor
}

// numberedEchoes has one peer's newest echoes, by the low bits of their numbers. Its length is a power of two.
type numberedEchoes []numberedEcho

func (n numberedEchoes) at(number uint32) *numberedEcho { return &n[int(number)&(len(n)-1)] }

// warm has the processor load the places of some echoes, from one on.
func (n numberedEchoes) warm(first uint32) {
	at := int(first) & (len(n) - 1)
	prefetch.ToWrite(n[at:min(at+2*warmAtOnce, len(n))])
}

// find returns nil if the echo was never heard, or is forgotten.
func (n numberedEchoes) find(number uint32, now time.Duration) *numberedEcho {
	if e := n.at(number); e.number == number && e.counts(now) {
		return e
	}
	return nil
}

// add doubles the table, within its room, before it overwrites an echo that still counts.
func (n *numberedEchoes) add(number uint32, nonceAt, now time.Duration, room int) {
	if old := *n; old.at(number).counts(now) && 2*len(old) <= room {
		*n = make(numberedEchoes, 2*len(old))
		for _, e := range old {
			if e.isHeard {
				*n.at(e.number) = e
			}
		}
	}
	*n.at(number) = numberedEcho{number: number, nonceAt: coarse(nonceAt), isHeard: true}
}

// matchNumber notes which tally a peer's echo has been credited to.
func (c *Count[B]) matchNumber(peer int, number, tally uint32, now time.Duration) {
	if e := c.links[peer].numbered.find(number, now); e != nil {
		e.tally = tally
		e.hasTally = true
		c.creditIfStored(peer, e, now)
	}
}

func (c *Count[B]) hearStored(peer int, numbers []uint32, nonceAt, now time.Duration) {
	for _, number := range numbers {
		if e := c.links[peer].numbered.find(number, now); e != nil {
			if e.hasTally { // until then this is also the age of the echo, which no later word renews
				e.nonceAt = coarse(nonceAt)
			}
			e.isStored = true
			c.creditIfStored(peer, e, now)
		}
	}
}

func (c *Count[B]) creditIfStored(peer int, e *numberedEcho, now time.Duration) {
	if !e.hasTally || !e.isStored {
		return
	}
	e.isHeard = false // its place is free
	if !c.tallies.has(e.tally) {
		return
	}
	t := &c.tallies.at(e.tally).item
	if t.stored == 0 || e.nonceAt.duration() < t.storedSince {
		t.storedSince = e.nonceAt.duration()
	}
	t.stored = t.stored.With(peer)
	if now-t.openedAt < promptWithin {
		c.links[peer].promptWords++
	}
	c.secureIfStoredBySeven(t, now)
}

func (c *Count[B]) secureIfStoredBySeven(t *tally[B], now time.Duration) {
	areSeven := t.isStoredHere && t.stored.Len() >= peersToEcho
	if t.isSecured || !areSeven || now-t.storedSince >= storedCountsFor {
		return
	}
	c.secured = append(c.secured, t.ballot)
	var none B
	t.ballot = none
	t.isSecured = true
	c.noteSecuredAfter(now-t.openedAt, now)
}

// NoteStored says that this server has synced the record of a tally. It reports whether the ballot
// is sure to come out of TakeSecured or TakeLate. If it is not, the caller has to ask the peers.
func (c *Count[B]) NoteStored(tally uint32, ballot B, now time.Duration) (isLookedAfter bool) {
	t := &c.tallies.at(tally).item
	if !c.tallies.has(tally) || t.ballot != ballot {
		return false
	}
	t.isStoredHere = true
	c.secureIfStoredBySeven(t, now)
	return t.isSecured || !t.isLate && c.tallies.newest-tally < c.unexamined
}

// TakeSecured is TakeAgreed for the records that seven servers have stored.
func (c *Count[B]) TakeSecured() []B {
	secured := c.secured
	c.secured = c.secured[:0]
	return secured
}

// TakePromptPeers returns the peers that have promptly said of most votes since the last call that they have stored the record.
// A liar can say that too, so it is only for tuning.
func (c *Count[B]) TakePromptPeers() (peers disperse.Set) {
	for peer := range c.links {
		l := &c.links[peer]
		if l.promptWords > c.opened*3/4 {
			peers = peers.With(peer)
		}
		l.promptWords = 0
	}
	c.opened = 0
	return peers
}
