package fanout

import (
	"math"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// This file has servers that are short of time finish what they have begun, before they are sent more.
//
// The horizon bounds only what a server has not read. Reading is the smaller part of its work, so it goes on reading
// while its votes, echoes and commits fall seconds behind. Then the echoes no longer count, and every record takes
// questions to nine peers, and is put off and sent again. So while pings show a queue, a relay goes no further beyond
// its newest saved offer than it has lately been saving in begunAhead. The rest waits here, in the order of arrival.
//
// Quick pings lift that bound. Saves are then slow for another reason, such as a slow disk, and fewer would be no quicker.
// A thief's offers may never be saved. Any later save passes over those. If there is none, they stop counting after
// hopelessAfter and make as much more room, so each such wait lets twice as many through.

// begun is what a dispatcher knows of that. Offers are counted in the order in which they came.
type begun struct {
	offers  uint64
	last    uint64          // the count of the last that may be sent
	waiting queue[*request] // those after it
	counted queue[begunOffer]

	newestSaved uint64
	latelySaved fading // offers, over about the time that may be begun
	hopeless    int    // offers that have stopped counting since the last save
	ahead       time.Duration
	boundUntil  time.Time
}

type begunOffer struct {
	request *request
	at      time.Time
}

// add takes any new request. A question waits for the offers before it.
func (b *begun) add(r *request) {
	if r.kind == offering {
		b.offers++
		b.waiting.push(r)
	}
	r.offersUpTo = b.offers
}

func (b *begun) noteSaved(r *request, now time.Time) {
	b.newestSaved = max(b.newestSaved, r.offersUpTo)
	b.latelySaved.fade(now, max(b.ahead, begunAhead))
	b.latelySaved.amount++
	b.hopeless = 0
}

// lastToBegin returns the count of the last offer that may be sent now.
func (d *dispatcher) lastToBegin(now time.Time) uint64 {
	b := &d.begun
	b.passOverFinished(now)
	room := math.MaxInt
	if d.areServersShortOfTime(now) {
		b.latelySaved.fade(now, b.ahead)
		room = leastBegun + int(b.latelySaved.amount) + b.hopeless
	}
	for !b.waiting.isEmpty() && len(b.counted.rest()) < room {
		r := b.waiting.pop()
		b.last = r.offersUpTo
		if d.timesLinks && !r.hasEnded {
			b.counted.push(begunOffer{request: r, at: now})
		}
	}
	if b.waiting.isEmpty() {
		b.last = b.offers
	}
	return b.last
}

func (b *begun) passOverFinished(now time.Time) {
	for !b.counted.isEmpty() {
		oldest := b.counted.rest()[0]
		switch {
		case oldest.request.hasEnded || oldest.request.offersUpTo < b.newestSaved:
		case now.Sub(oldest.at) >= hopelessAfter:
			b.hopeless++
		default:
			return
		}
		b.counted.pop()
	}
}

func (d *dispatcher) areServersShortOfTime(now time.Time) bool {
	if !d.timesLinks || d.stats.Connected.Len() < disperse.Quorum {
		return false
	}
	b := &d.begun
	queue, distance := d.seventhPing(now)
	if queue > shortOfTimeFrom {
		b.boundUntil = now.Add(shortOfTimeLasts)
	}
	b.ahead = begunAhead + roundTripsOfASave*distance
	return now.Before(b.boundUntil)
}

// seventhPing is queue without the wait in the relay's own line, which that bound causes itself.
func (d *dispatcher) seventhPing(now time.Time) (queue, distance time.Duration) {
	delays := make([]time.Duration, 0, disperse.Servers)
	distances := make([]time.Duration, 0, disperse.Servers)
	for server := range d.stats.Connected.All() {
		g := &d.links[server].connection.gauge
		delays = append(delays, g.delay(now))
		distances = append(distances, g.least)
	}
	slices.Sort(delays)
	slices.Sort(distances)
	distance = distances[disperse.Quorum-1]
	return delays[disperse.Quorum-1] - distance, distance
}
