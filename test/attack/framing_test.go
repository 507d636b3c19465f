package attack

import (
	"bytes"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Servers take a marked header on its ticket, as earlier releases did an unmarked one. So a thief can fill honest ones with
// headers that are not signed. A rebuild must not take them for liars, and stop
// asking them: the host's next life may be on no others (P1).
func TestThiefCannotFrameHonestServers(t *testing.T) {
	t.Run("unmarked", func(t *testing.T) {
		t.Parallel()
		testThiefCannotFrameHonestServers(t, unmarked.ownSite(t, accomplices))
	})
	// The thief offers nothing twice, and starved servers would put off what they cannot agree on in time (R8).
	t.Run("marked", func(t *testing.T) {
		onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
			s.startAll(t)
			testThiefCannotFrameHonestServers(t, s)
		})
	})
}

func testThiefCannotFrameHonestServers(t *testing.T, s *site) {
	f := newTheft(t, s, "frame", 0)
	f.unsigned(t, laggards, 9, chain.MaxEpochBatches, func(*chain.Header) {})
	next := s.life(f.victim.name(), 2)
	next.to = accomplices | laggards | servers(3)
	next.epoch(t, 1, chain.Stop)
	next.save(t)

	o := s.investigator(t).hears(accomplices, down).rebuild(t, whole(f.victim))
	if o.is(t, o.String()); ranges(o.valid) != "1-30 2:1-5" {
		t.Errorf("got %v, want all that was saved of both lives", o)
	}
}

// Unsigned headers also make honest servers state that epochs touch a window,
// and then fail to prove it. That must not cost the window its witnesses (P4).
func TestThiefCannotDiscreditHonestStatements(t *testing.T) {
	underBothRules(t, testThiefCannotDiscreditHonestStatements)
}

func testThiefCannotDiscreditHonestStatements(t *testing.T, r rules) {
	t.Parallel()
	s := r.siteForUnsigned(t, accomplices)
	f := newTheft(t, s, "discredit", 0)
	window := between(f.victim.at(1, 2), f.victim.at(1, 3))
	for _, framed := range []disperse.Set{servers(3, 4, 5), servers(6, 7, 8), servers(9)} {
		f.unsigned(t, framed, 17, 1, func(h *chain.Header) { h.MinTime = window.Since.UnixMicro() })
	}
	s.investigator(t).hears(accomplices, down).rebuild(t, window).is(t, "intact; valid 6-15")
}

// siteForUnsigned returns a site that can be given unsigned batches. For unmarked ones, its servers have to be stopped.
func (r rules) siteForUnsigned(t *testing.T, ring disperse.Set) *site {
	if r == marked {
		return r.sharedSite(t, ring)
	}
	return r.ownSite(t, ring)
}

// unsigned opens some epochs on all servers, and gives some of those n batches in each, with
// good tickets and bad signatures.
func (f *theft) unsigned(t *testing.T, to disperse.Set, epochs, n int, change func(*chain.Header)) {
	var taken []*part
	for range epochs {
		f.queueUnsignedEpoch(t, n, change)
		if f.site.MarksEpochs() {
			f.thief.save(t) // with agreement it takes seven to store anything, and he gives them to all
			continue
		}
		taken = append(taken, f.thief.parts[f.thief.sent:]...)
		f.thief.sent = len(f.thief.parts)
	}
	if len(taken) > 0 {
		f.site.takenBeforeTheUpgrade(t, to, taken...)
	}
}

func (f *theft) queueUnsignedEpoch(t *testing.T, n int, change func(*chain.Header)) {
	f.thief.to = everyone
	f.thief.begin()
	f.thief.save(t)
	b := *f.thief.batch(0, chain.More).batch
	f.thief.parts = f.thief.parts[:f.thief.sent]
	change(&b.Header)
	b.Signature = trust.Signature(bytes.Repeat([]byte{0xff}, len(b.Signature))) // out of range, so it fails quickly

	// The keys are recovered once and not for each batch, since that takes ten key exchanges.
	f.recoverTicketKeys()
	for range n {
		b.Fingerprint = b.Sum()
		f.addWithStolenKeys(new(b))
		b.Index, b.Prev = b.Index+1, b.Fingerprint
	}
}
