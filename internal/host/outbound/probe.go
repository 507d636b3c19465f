package outbound

import (
	"cmp"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A late save may have waited on a narrow link, or for slow disks. On the link the host has to keep
// little open, or its challenges would come too late (R36). For the disks it has to keep much open, or
// its backlog grows. Receipts do not tell the two apart.
//
// So a host whose saves are late, and that has more to offer than it may, sends a probe behind its
// offers. That is a challenge about a checkpoint which has its receipts, and so waits for no disk. Once
// seven servers have answered, the link has carried those offers, and the window goes by that time.
//
// A probe proves nothing and saves nothing. Liars who answer it early only get more offers sooner.

// A burst is the offers that a host has made on a route within probeAfter of the first.
type burst struct {
	since time.Time
	bytes int64
}

func (b *burst) add(size int64, now time.Time) {
	if now.Sub(b.since) > probeAfter {
		*b = burst{since: now}
	}
	b.bytes += size
}

// A probe has a request for each server, so that none has to wait for a silent one.
type probe struct {
	behind   burst
	requests []*request
	answered disperse.Set
}

// probing is what a feed knows of its link.
type probing struct {
	burst      burst
	checkpoint *Checkpoint // of the last item that the route has saved late; nil while its saves are in time
	last       *probe
	restUntil  time.Time
	linkWindow int64 // what a probe has shown that the link carries in longestQueue, or zero
}

// noteSave takes an offer that has its receipts. While those are in time they show enough.
func (p *probing) noteSave(q *request, now time.Time) {
	p.checkpoint = q.Checkpoint
	if now.Sub(q.since) <= behindAfter {
		p.checkpoint = nil
		p.linkWindow = 0
	}
}

// noteWords takes how long seven servers have taken to answer a challenge or a probe, and reports whether
// the link is clear. If it is not, further probes would only add to its queue.
func (p *probing) noteWords(took time.Duration, now time.Time) (isClear bool) {
	if took > clearLink {
		p.linkWindow = 0
		p.restUntil = now.Add(probeRest)
	}
	return took <= clearLink
}

// A headStart is the room that a host has earned while only the disks were slow. A host with relays then changes
// its route often (R32), and would never catch up if each had to earn that anew. It can be used once, so
// what is sent twice is still bounded by what is saved.
type headStart struct {
	earned     int
	checkpoint *Checkpoint
}

// noteHeadStart follows a save by the main route.
func (h *hostQueue) noteHeadStart(f *feed) {
	if f.probing.linkWindow > 0 {
		h.headStart = headStart{earned: f.earned, checkpoint: f.probing.checkpoint}
	} else {
		h.headStart = headStart{}
	}
}

// useHeadStart is for a new main route. Its link may be another, so its window still waits for a probe.
func (h *hostQueue) useHeadStart(f *feed) {
	f.earned = max(f.earned, h.headStart.earned)
	f.probing.checkpoint = cmp.Or(f.probing.checkpoint, h.headStart.checkpoint)
	h.headStart = headStart{}
}

// probeLink is for a host that has more to offer than the route has room for.
func (o *Outbox) probeLink(h *hostQueue, r *Route, now time.Time) {
	p := &r.feeds[h.index].probing
	wasJustProbed := p.last != nil && p.burst.since.Sub(p.last.behind.since) < probeEvery
	if p.checkpoint == nil || wasJustProbed || now.Before(p.restUntil) || now.Sub(p.burst.since) >= longestQueue {
		return
	}
	if burstEnds := p.burst.since.Add(probeAfter); now.Before(burstEnds) {
		o.reviewHostAt(h, burstEnds)
		return
	}

	if r.roomForChallenges(mostChallengesForAProbe) == 0 {
		return
	}
	if p.last != nil {
		for _, q := range p.last.requests {
			o.closeRequest(q)
		}
	}
	p.last = &probe{behind: p.burst}
	for server := range disperse.Servers {
		what := Request{Kind: Challenge, Host: h.index, Checkpoint: p.checkpoint, Servers: disperse.Set(0).With(server)}
		what.Nonce = chain.NewWordNonce(chain.Only(0))
		q := o.openRequest(r, what, 0, now)
		q.probe = p.last
		p.last.requests = append(p.last.requests, q)
	}
}

// takeProbesAnswer takes the verified words, if any, with which a route has answered one request of a probe.
func (o *Outbox) takeProbesAnswer(q *request, words []chain.Word, now time.Time) {
	if len(words) == 0 {
		return
	}
	q.probe.answered |= q.Servers
	if q.probe.answered.Len() != disperse.Quorum {
		return
	}
	behind := q.probe.behind
	canCarry := behind.bytes * int64(longestQueue) / int64(now.Sub(behind.since))
	p := &q.route.feeds[q.Host].probing
	isClear := p.noteWords(now.Sub(behind.since), now)
	if isClear {
		// A small burst says little of a quick link, so the window does not shrink for that.
		p.linkWindow = min(max(p.linkWindow, canCarry), hostWindow)
		o.feedMain(&o.hosts[q.Host], now)
	}
}
