package emitter

import (
	"errors"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A server pays for the work that it has an emitter do in vain (R26). This file
// has the two accounts: for offers that it refuses, and for frames that are large.

// waste is a server's account of the offers that it has refused. Each has to be
// read back, encoded and sent again, and a liar can refuse for ever. The account
// belongs to the link, so hanging up does not clear it.
type waste struct {
	paidOff time.Time
}

// add charges a refused offer, at the rate that an emitter of so many hosts allows.
// The debt is bounded, so that an honest server that was in trouble for long is
// soon tried again.
func (w *waste) add(size, hosts int, now time.Time) {
	rate := wasteRate + hosts*wasteRatePerHost
	cost := time.Duration(size+refusalCost) * time.Second / time.Duration(rate)
	debt := max(w.paidOff.Sub(now), 0) + cost
	w.paidOff = now.Add(min(debt, wasteCredit+longestWasteRest))
}

// restUntil returns when the server may next be sent something for the second time.
func (w *waste) restUntil() time.Time { return w.paidOff.Add(-wasteCredit) }

// chargeRefusal charges the server for an offer that it has refused, and reports
// whether it has to wait now before anything is offered again. New offers never
// wait. The caller holds e.mu.
func (c *conn) chargeRefusal(f *flight, code wire.Code, now time.Time) (overdrawn bool) {
	if code == wire.CodeOverAllowance && !f.item.done && f.item.host.isPutOff() {
		return false // the host is at fault, and its backlog has to drain
	}
	c.waste.add(f.size, len(c.e.hosts), now)
	until := c.waste.restUntil()
	if until.After(c.retryAt) {
		c.retryAt = until
	}
	c.rest(until.Sub(now))
	return until.After(now)
}

// usualFrame returns the largest frame that an honest server sends under a cluster
// file: an acknowledgment of a whole commit, or a newer file of up to twice the size.
func usualFrame(cluster *trust.Cluster) int {
	return min(largestAck+2*len(cluster.Marshal()), wire.MaxWelcome)
}

// frameLimit returns the largest frame that is taken in from a server.
//
// A cluster file can have 4 MiB. Three liars that keep sending so much would double
// an emitter's memory, before any signature could be checked. So an unusual size is
// allowed only once four servers, and thus an honest one, have lately needed it.
func (e *Emitter) frameLimit() int {
	e.mu.Lock()
	claims := e.largeFrames
	e.mu.Unlock()
	if e.uptime() < claims.believedUntil() {
		return wire.MaxWelcome
	}
	return usualFrame(e.cluster.Load())
}

// noteLargeFrame records a connection that ended for a frame above the limit.
func (l *link) noteLargeFrame(err error) {
	if errors.Is(err, wire.ErrLargeFrame) {
		l.e.mu.Lock()
		defer l.e.mu.Unlock()
		l.e.largeFrames[l.server] = l.e.uptime() + largeFrameLasts
	}
}

// claims has, for each server, the emitter's uptime until which it has said something
// that only its word supports.
type claims [disperse.Servers]time.Duration

// believedUntil returns until when four servers say it. They include an honest one,
// so three liars are never believed.
func (c claims) believedUntil() time.Duration {
	slices.Sort(c[:])
	return c[disperse.Servers-1-disperse.Liars]
}
