package fanout

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// This file has servers that are short of time finish what they have begun, before they are sent more.
//
// The horizon bounds only what a server has not read. Reading is the smaller part of its work, so it goes on reading
// while its votes, echoes and commits fall seconds behind. Then the echoes no longer count, and every record takes
// questions to nine peers, and is put off and sent again. So while pings show a queue, a relay has no more
// begun and unsaved than it has lately been saving in begunAhead. The rest waits here, in the order of arrival.
//
// That time is long enough not to draw out a short stall. It must be the same for all relays: one that aims at a shorter
// queue than the others keep standing gives up ever more of its room to them.
//
// Each host has room for one offer besides. If saves take longer than begunAhead whatever the load, as on a slow disk, the room
// shrinks with the very saves that it allows, and only that part is left. It also keeps a relay whose saves are a little later than the others' from starving.
//
// Quick pings lift the bound. Saves are then slow for another reason, such as a slow disk, and fewer would be no quicker.
//
// A thief's offers may never be saved. A later save passes over those, once they are twice as old as usual: the copy of a batch
// that another relay has brought is saved at once, and says nothing of those before it. They stop counting
// after hopelessAfter in any case. If nothing is saved in that time they make as much more room, so each such wait lets twice as many through.

// begun is what a dispatcher knows of that. Offers are counted in the order in which they came.
type begun struct {
	offers  uint64
	last    uint64          // the count of the last that may be sent
	waiting queue[*request] // those after it
	counted queue[begunOffer]
	unsaved int // of those
	room    int // for such offers

	newestSaved uint64
	savedAt     time.Time     // of any offer
	usualTime   time.Duration // from begun to saved
	latelySaved fading        // offers
	hopeless    int           // offers that have stopped counting since the last save
	ahead       time.Duration
	boundUntil  time.Time
	isHolding   bool // some had to go on waiting at the last look
}

type begunOffer struct {
	request *request
	number  uint64
	at      time.Time
	isSaved bool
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
	took := min(now.Sub(r.cameAt), hopelessAfter) // if it has been passed over too soon
	counted := b.counted.rest()
	byNumber := func(offer begunOffer, number uint64) int { return cmp.Compare(offer.number, number) }
	if i, isCounted := slices.BinarySearchFunc(counted, r.offersUpTo, byNumber); isCounted && !counted[i].isSaved {
		counted[i].isSaved = true
		took = now.Sub(counted[i].at)
		b.unsaved--
	}
	b.usualTime += (took - b.usualTime) / usualOfSaves
	b.newestSaved = max(b.newestSaved, r.offersUpTo)
	b.latelySaved.fade(now, savesCountFor)
	b.latelySaved.amount++
	b.savedAt = now
	b.hopeless = 0
}

// lastToBegin returns the count of the last offer that may be sent now.
func (d *dispatcher) lastToBegin(now time.Time) uint64 {
	b := &d.begun
	b.passOverFinished(now)
	b.room = math.MaxInt32
	if d.areServersShortOfTime(now) {
		b.latelySaved.fade(now, savesCountFor)
		savedInASecond := b.latelySaved.amount / savesCountFor.Seconds()
		b.room = max(leastBegun, d.streams.Len()) + int(savedInASecond*b.ahead.Seconds()) + b.hopeless
	}
	for !b.waiting.isEmpty() && b.unsaved < b.room {
		r := b.waiting.pop()
		b.last = r.offersUpTo
		if d.timesLinks && !r.hasEnded {
			b.counted.push(begunOffer{request: r, number: r.offersUpTo, at: now})
			b.unsaved++
		}
	}
	b.isHolding = !b.waiting.isEmpty()
	if !b.isHolding {
		b.last = b.offers
	}
	return b.last
}

// hasEnoughBegun holds a server to about the same bound while saves go on without it. Otherwise it would fall
// seconds behind what it has read, and ask the others about each record. And it may be needed at any moment.
func (d *dispatcher) hasEnoughBegun(c *connection) bool {
	return c.open.next-c.highestAnswered > uint64(d.begun.room)*3/2
}

func (b *begun) passOverFinished(now time.Time) {
	for !b.counted.isEmpty() {
		oldest := b.counted.rest()[0]
		age := now.Sub(oldest.at)
		switch {
		case oldest.isSaved:
		case oldest.request.hasEnded, oldest.number < b.newestSaved && age >= passedOverAtTimes*b.usualTime:
			b.unsaved--
		case age >= hopelessAfter:
			b.unsaved--
			if now.Sub(b.savedAt) >= hopelessAfter {
				b.hopeless++
			}
		default:
			return
		}
		b.counted.pop()
	}
}

func (d *dispatcher) areServersShortOfTime(now time.Time) bool {
	b := &d.begun
	if !d.timesLinks || d.stats.Connected.Len() < disperse.Quorum {
		return b.isHolding // starved servers lose connections, and must not be sent the whole backlog for that
	}
	// The wait in the relay's own line is left out, since the bound causes that itself.
	queue, distance := d.neededQueue(now, func(c *connection) time.Duration { return c.gauge.delay(now) })
	if queue > shortOfTimeFrom {
		b.boundUntil = now.Add(shortOfTimeLasts)
	}
	b.ahead = begunAhead + roundTripsOfASave*distance
	return now.Before(b.boundUntil)
}

// unsavedFor returns about how long ago the offers were begun that are being saved now, or zero if that does not show.
// It goes by several hosts, so a thief's hopeless offers alone show nothing.
func (b *begun) unsavedFor(now time.Time) time.Duration {
	counted := b.counted.rest()
	ifSavedInOrder := counted[len(counted)-b.unsaved:]
	hosts := make([]*stream, 0, hostsOfLateSaves)
	for _, offer := range ifSavedInOrder[:min(b.unsaved, mostOffersSearched)] {
		if !offer.isSaved && !slices.Contains(hosts, offer.request.stream) {
			hosts = append(hosts, offer.request.stream)
		}
		if len(hosts) == hostsOfLateSaves {
			return now.Sub(offer.at)
		}
	}
	return 0
}
