package fanout

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// A link is the way to one server. It has what must outlast a connection, so that a liar
// gains nothing by hanging up.
type link struct {
	server     int
	connection *connection // nil while there is none

	isAway     bool      // a connection has ended or failed, and the server has not been said to be back
	dialled    time.Time // when the last attempt began
	isAskedFor bool      // a question or a resending waits for the next attempt

	extraTicks      int       // for an echo; see tickLink
	largeFrameUntil time.Time // until when the server claims to need one
}

// A connection has what is forgotten when a link's connection ends.
type connection struct {
	server int

	// What waits to be sent.
	lines      [backfill]line
	loudTurns  uint64 // how often a track has joined the loud line
	owedToLoud int    // bytes; see takeLive
	resting    []*track
	latelyKept fading // see mayResendMore
	nextWaking time.Time
	resendLine queue[*track]
	resendFrom time.Time // until then the resendings wait
	column     column    // is begun only within a round

	// What was sent.
	open            openParts
	firstFresh      uint64         // the first number that was sent after an acknowledgment; zero before one
	unanswered      [laneCount]int // bytes
	highestAnswered uint64
	inWindow        map[*track]bool // those with resendings that count in unanswered
	keptBack        int             // bytes of the other resendings
	slotCount       uint32
	freeSlots       []uint32
	paidChecks      int          // signature checks that the server may have without waiting
	acknowledged    []sent       // what the acknowledgment in hand names
	hashes          []chain.Hash // of those

	liveness liveness
	gauge    gauge
	progress progress
}

// dialling says that an attempt to connect to a server begins.
func (d *dispatcher) dialling(server int, now time.Time) {
	l := &d.links[server]
	l.dialled = now
	l.isAskedFor = false
}

// connected starts a connection with all that is owed to its server.
func (d *dispatcher) connected(server int) {
	l := &d.links[server]
	l.connection = &connection{server: server, inWindow: map[*track]bool{}}
	d.stats.Connected = d.stats.Connected.With(server)
	for place := d.streams.Front(); place != nil; place = place.Next() {
		s := place.Value.(*stream)
		for _, r := range s.open {
			if r.tally.HasOnlyWeakReceiptFrom(server) {
				r.owedAgain = r.owedAgain.With(server) // it may have been restarted with its old keys
			}
			if r.isOwedTo(server) {
				d.enqueue(l, r)
			}
		}
	}
}

// disconnected says that a connection has ended, or that an attempt has failed. There must
// be no further event for that connection.
//
// Offers wait for the next connection. Questions and resendings do without the server,
// unless they came during an attempt that has failed. A host that is closing asks once, and
// must find a server that has just come back.
func (d *dispatcher) disconnected(server int) {
	l := &d.links[server]
	l.isAway = true
	wasConnected := l.connection != nil
	for _, r := range d.errands {
		if wasConnected || !r.cameAt.After(l.dialled) {
			d.doWithout(r, server)
		}
	}
	if !wasConnected {
		return
	}
	l.connection = nil
	d.stats.Connected &^= disperse.Set(0).With(server)
	for place := d.streams.Front(); place != nil; place = place.Next() {
		t := &place.Value.(*stream).tracks[server]
		*t = track{answerState: answerState{pacing: t.pacing}}
	}
}

// noteReturn takes the number of something that a server has acknowledged.
//
// A server that starts accepts connections at once, and then takes a while over all that has piled
// up. A question would run out of patience behind that. So the server is back only once it has
// got through what it was sent before its first acknowledgment.
func (d *dispatcher) noteReturn(l *link, acknowledged uint64) {
	c := l.connection
	if c.firstFresh == 0 {
		c.firstFresh = c.open.next
	}
	if l.isAway && acknowledged >= c.firstFresh {
		l.isAway = false
		d.effects.returned = d.effects.returned.With(l.server)
	}
}

// endOverdueErrands ends the questions and resendings that a silent server is holding up.
func (d *dispatcher) endOverdueErrands(now time.Time) {
	for _, r := range d.errands {
		patience := questionPatience
		if r.kind == resending {
			patience = resendingPatience
		}
		if r.isChallenge() {
			patience = quorum.FreshFor
		}
		if now.Sub(r.cameAt) < patience {
			continue
		}
		for server := range disperse.Servers {
			d.doWithout(r, server)
		}
	}
	d.errands = slices.DeleteFunc(d.errands, hasEnded)
	for server := range d.stats.Connected.All() {
		d.links[server].connection.dropEndedResendings()
	}
}

// isNeeded reports whether a server without a connection should be dialled again without
// the usual pause.
func (d *dispatcher) isNeeded(server int, now time.Time) bool {
	if d.links[server].isAskedFor {
		return true
	}
	tooFew := d.stats.Connected.Len() < disperse.Quorum
	stalled := now.Sub(d.lastSave) > savesStalledAfter
	return d.stats.OpenOffers > 0 && (tooFew || stalled)
}

// sentLargeFrame says that a server's connection has ended for a frame above the limit.
func (d *dispatcher) sentLargeFrame(server int, now time.Time) {
	d.links[server].largeFrameUntil = now.Add(largeFrameLasts)
}

// allowsLargeFrames reports whether frames above the usual size should be taken in (R26).
//
// A cluster file can have 4 MiB. Three liars that keep sending so much would double
// an emitter's memory, before any signature could be checked. So an unusual size is
// allowed only once four servers, and thus an honest one, have lately needed it.
func (d *dispatcher) allowsLargeFrames(now time.Time) bool {
	var claims [disperse.Servers]time.Time
	for server := range d.links {
		claims[server] = d.links[server].largeFrameUntil
	}
	return now.Before(quorum.BelievedUntil(claims))
}
