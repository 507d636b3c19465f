package outbound

import (
	"container/heap"
	"time"
)

// An agenda has the hosts that will have something to do, as a heap with the earliest on top.
// An emitter may carry tens of thousands, and no event is taken while they are looked at.
type agenda []*hostQueue

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].dueAt.Before(a[j].dueAt) }

func (a agenda) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].placeInAgenda = i
	a[j].placeInAgenda = j
}

func (a *agenda) Push(host any) {
	h := host.(*hostQueue)
	h.placeInAgenda = len(*a)
	*a = append(*a, h)
}

func (a *agenda) Pop() any {
	last := len(*a) - 1
	h := (*a)[last]
	*a = (*a)[:last]
	return h
}

// reviewHostAt has a host reviewed at about the given time, unless that will be done sooner.
// Each review has to ask for the next.
func (o *Outbox) reviewHostAt(h *hostQueue, t time.Time) {
	switch {
	case h.dueAt.IsZero():
		h.dueAt = t
		heap.Push(&o.agenda, h)
	case t.Before(h.dueAt):
		h.dueAt = t
		heap.Fix(&o.agenda, h.placeInAgenda)
	}
}

func (o *Outbox) reviewAllHostsAt(t time.Time) {
	for i := range o.hosts {
		o.reviewHostAt(&o.hosts[i], t)
	}
}

// reviewHosts looks at the hosts that are due. Some time is left between two such rounds, so
// that the questions of many hosts go out together.
func (o *Outbox) reviewHosts(now time.Time) {
	var due []*hostQueue
	for len(o.agenda) > 0 && len(due) < hostsInARound && !now.Before(o.nextRoundAt()) {
		h := heap.Pop(&o.agenda).(*hostQueue)
		h.dueAt = time.Time{}
		due = append(due, h)
	}
	for _, h := range due {
		o.feedMain(h, now)
		o.reviewMargin(h, now)
		o.hostsRestUntil = now.Add(hostsSpacing)
		o.effects.HasReviewedHosts = true
	}
	if len(o.agenda) > 0 {
		o.effects.ReviewAt = earlier(o.effects.ReviewAt, o.nextRoundAt())
	}
}

// Reviewed says how long a Review has taken. Events then get at least as long before the next round of hosts.
//
// A round could otherwise outlast the time until its hosts are due again. Each single answer would then wait
// for a whole round.
func (o *Outbox) Reviewed(began, ended time.Time) {
	restUntil := ended.Add(min(ended.Sub(began), longestHostsRest))
	if restUntil.After(o.hostsRestUntil) {
		o.hostsRestUntil = restUntil
	}
}

// nextRoundAt is for an agenda that is not empty.
func (o *Outbox) nextRoundAt() time.Time {
	first := o.agenda[0].dueAt
	if first.Before(o.hostsRestUntil) {
		return o.hostsRestUntil
	}
	return first
}
