package outbound

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// Seven receipts save a batch, but the margin is thin until all ten servers have it.
// So the Outbox goes on offering what is saved to the servers that lack it, for as long
// as the spool keeps it. Nothing is queued for that. The items are listed once, by the
// spool file that has them, and each connection searches that list at its own pace.

// A spoolFile lists the items that are in one file of the spool.
type spoolFile struct {
	number    uint64
	items     []*Item // nil where all ten servers hold the item
	unsettled int
	lacking   [disperse.Servers]int // how many of the items each server does not hold
}

func (f *spoolFile) add(it *Item) {
	it.file = f
	it.slot = len(f.items)
	f.items = append(f.items, it)
	f.unsettled++
	for server := range f.lacking {
		f.lacking[server]++
	}
}

func (o *Outbox) findFile(number uint64) (index int, found bool) {
	return slices.BinarySearchFunc(o.files, number, func(f *spoolFile, number uint64) int {
		return cmp.Compare(f.number, number)
	})
}

func (o *Outbox) fileFor(number uint64) *spoolFile {
	index, found := o.findFile(number)
	if !found {
		o.files = slices.Insert(o.files, index, &spoolFile{number: number})
	}
	return o.files[index]
}

// AwaitingBackfill returns about how many items of a spool file are saved, and are
// remembered only because some server lacks them.
func (o *Outbox) AwaitingBackfill(file uint64) int {
	index, found := o.findFile(file)
	if !found {
		return 0
	}
	f := o.files[index]
	return max(slices.Max(f.lacking[:])-f.unsettled, 0)
}

// FileRemoved says that the spool no longer keeps a file, all of whose items were
// settled. What a server still lacks of them is left to that server's repair.
func (o *Outbox) FileRemoved(file uint64) {
	index, found := o.findFile(file)
	if found {
		o.files = slices.Delete(o.files, index, index+1)
	}
}

// Stragglers returns the servers that an emitter which is closing should wait for,
// because they lack something that is saved and may still be up.
func (o *Outbox) Stragglers() (stragglers disperse.Set) {
	for _, f := range o.files {
		if f.unsettled > 0 {
			continue
		}
		for server, lacking := range f.lacking {
			if lacking > 0 && !o.routes[server].gone {
				stragglers = stragglers.With(server)
			}
		}
	}
	return stragglers
}

// AnsweredSince returns the connected servers that have answered, or have had nothing
// to answer, after the given time.
func (o *Outbox) AnsweredSince(since time.Time) (servers disperse.Set) {
	for server := range o.routes {
		c := o.routes[server].connection
		if c != nil && c.lastAnswer.After(since) {
			servers = servers.With(server)
		}
	}
	return servers
}

// A backfillSearch is one connection's way through the spool's files.
type backfillSearch struct {
	wanted    bool // some saved item may be neither held nor on its way: search from the start
	underWay  bool
	file      uint64 // where the search that is under way goes on
	slot      int
	restUntil time.Time
}

// rest holds backfill back until the given time at least.
func (s *backfillSearch) rest(until time.Time) {
	if until.After(s.restUntil) {
		s.restUntil = until
	}
}

// BackfillWritten says how long it took to read a round of backfill and write it.
// The connection rests several times as long, so that a server which has much to
// catch up on takes only a small share of the processor from live offers.
func (o *Outbox) BackfillWritten(server int, took time.Duration, now time.Time) {
	rest := min(backfillRest*took, retryAfter)
	o.routes[server].connection.search.rest(now.Add(rest))
}

// addBackfill fills a round that has no unsaved items.
func (o *Outbox) addBackfill(r *route, round *Round, now time.Time) {
	c := r.connection
	search := &c.search
	if !search.wanted && !search.underWay {
		return
	}
	if c.unanswered[backfill] >= c.roundLimit(backfill, now) {
		return // the next answer wakes the connection
	}
	liveIsBehind := len(c.queues[live]) > 0 || o.cached > o.cacheLimit*3/4
	if liveIsBehind {
		search.rest(now.Add(retryAfter))
	}
	if !now.Before(search.restUntil) {
		search.rest(now)
		round.Offers = o.continueSearch(r, round.Offers, now)
	}
	if round.AskAgainAt.IsZero() || search.restUntil.Before(round.AskAgainAt) {
		round.AskAgainAt = search.restUntil
	}
}

// continueSearch offers the next saved items that a server lacks. It looks at only so
// many, because every other event waits meanwhile.
func (o *Outbox) continueSearch(r *route, offers []Offer, now time.Time) []Offer {
	c := r.connection
	search := &c.search
	if !search.underWay {
		*search = backfillSearch{underWay: true, restUntil: search.restUntil}
	}
	limit := c.roundLimit(backfill, now)
	lookedAt := 0
	for _, f := range o.files {
		if f.number < search.file || f.lacking[r.server] == 0 {
			continue
		}
		if f.number > search.file {
			search.file = f.number
			search.slot = 0
		}
		for ; search.slot < len(f.items); search.slot++ {
			if lookedAt == backfillScan || c.unanswered[backfill] >= limit {
				return offers
			}
			lookedAt++
			it := f.items[search.slot]
			if it != nil && r.needsBackfill(it) {
				offers = r.offer(offers, backfill, it)
			}
		}
	}
	search.underWay = false
	search.rest(now.Add(retryAfter))
	return offers
}

// needsBackfill reports whether an item is saved, and is neither on the route's server
// nor on its way there. A server does not check backfill with its peers and signs
// nothing for it, so nothing that is unsaved may ever go in that lane.
func (r *route) needsBackfill(it *Item) bool {
	onItsWay := it.openOn[r.server] == r.connection.number
	return it.tally.Saved() && !it.holders.Has(r.server) && !onItsWay
}
