package catchup

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// This file says for how long a peer's list counts (R36).
//
// A comparison adds up lists that were read at different times. If they counted for ever, it could take
// one from a peer with an empty disk, wait until that peer was sound again, and take another from the
// next fault. Any number of faults could then deny a saved batch, although only three were faults at once.
//
// The invariant is this: a peer that was a fault when it gave a list is still one while that list counts.
// For the list counts until PeerFreshFor after the peer was asked for it, or was last asked for its
// term and named the same as before the list. An honest peer draws a new term before its second wait,
// which is longer than that. So a list may take any time to read, and the wait need not allow for it.

// A Term is a random number by which a server stands by its lists. It draws a new one at each start, and
// whenever a refill has given it something that it may have denied. The zero Term is that of a
// release which has none.
type Term [16]byte

// A namedTerm is a peer's answer when it was asked for its term.
type namedTerm struct {
	term    Term
	askedAt time.Duration
}

// renew lets the peer's list count for longer, if the peer still names that list's term.
func (p *peerState) renew() {
	if p.named.term == p.term {
		p.renewedAt = max(p.renewedAt, p.named.askedAt)
	}
}

// listers returns the peers whose whole lists have been read, and count at present. Every
// conclusion that something is not lacking takes all other peers for holders.
func (t *Tracker) listers() disperse.Set {
	var listers disperse.Set
	for peer := range t.peersThatAre(heard).All() {
		if t.now-t.peers[peer].renewedAt < quorum.PeerFreshFor {
			listers = listers.With(peer)
		}
	}
	return listers
}

// terms returns the term of each peer's latest list.
func (t *Tracker) terms() (terms [disperse.Servers]Term) {
	for peer := range t.peers {
		terms[peer] = t.peers[peer].term
	}
	return terms
}

// listersOf returns the peers whose lists, as a pass began with them, still count.
func (t *Tracker) listersOf(pass *Pass) disperse.Set {
	listers := pass.listers & t.listers()
	for peer := range listers.All() {
		if pass.terms[peer] != t.peers[peer].term {
			listers = listers.Without(peer)
		}
	}
	return listers
}

// noteTerm takes a peer's answer, which may make a list count again that had lapsed.
func (t *Tracker) noteTerm(e TermNamed) {
	before := t.listers()
	p := &t.peers[e.Peer]
	p.named = namedTerm{term: e.Term, askedAt: e.AskedAt}
	p.renew()
	if t.listers() != before {
		t.hasNewLists = true
		t.conclude()
	}
}
