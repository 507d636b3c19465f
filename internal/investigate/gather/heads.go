package gather

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// This file hears the signed ends of servers whose statements a run no longer waits for (R35).
//
// A distant server looks just like a liar who is a little late, so a run cannot wait for it at every host.
// It asks such a server once where all its streams end, and from then on waits for it only at the hosts
// of which that list claims more than the others do. An honest server shows what it has listed, and is
// never given up for that. A liar who does not has an allowance of his own, so he cannot use up another's.

// A headList is where one server has said that all its streams end.
type headList struct {
	asked  time.Time
	came   chan struct{} // closed once ends is set
	ends   []listedEnd   // in the order of streams
	wasted atomic.Int64  // the time that the run has lost on claims that were not backed
}

// headLists has the list of each server that was asked for one.
type headLists struct {
	mu    sync.Mutex
	lists [disperse.Servers]*headList
}

func (h *headLists) forget() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lists = [disperse.Servers]*headList{}
}

// headListOf returns a server's list, which may still be on its way. It asks for one unless it has done so lately.
func (g *Gatherer) headListOf(server int) *headList {
	g.heads.mu.Lock()
	defer g.heads.mu.Unlock()
	list := g.heads.lists[server]
	if list != nil && time.Since(list.asked) < patiencesOfHeadList*g.patience {
		return list
	}
	list = &headList{asked: time.Now(), came: make(chan struct{})}
	g.heads.lists[server] = list
	go func() {
		defer close(list.came)
		ctx, cancel := context.WithTimeout(context.Background(), patiencesOfHeadList*g.patience)
		defer cancel()
		u := &streamUnion{gatherer: g, covered: func(string) bool { return true }, wholeCuts: map[chain.Stream]*wholeCut{}}
		list.ends, _ = u.list(ctx, server) // a list that broke off is worth as much, since every claim has to be shown
	}()
	return list
}

// await reports whether the list has come. It waits only until some time after the list was asked for.
func (l *headList) await(ctx context.Context, limit time.Duration) bool {
	ctx, cancel := context.WithDeadline(ctx, l.asked.Add(limit))
	defer cancel()
	select {
	case <-l.came:
	case <-ctx.Done():
	}
	select {
	case <-l.came:
		return true
	default:
		return false
	}
}

// endsOf returns the listed ends of a host's lives.
func (l *headList) endsOf(host string) []listedEnd {
	first, _ := slices.BinarySearchFunc(l.ends, chain.Stream{Host: host}, func(end listedEnd, s chain.Stream) int { return end.Stream.Compare(s) })
	last := first
	for last < len(l.ends) && l.ends[last].Host == host {
		last++
	}
	return l.ends[first:last]
}

// awaitHeadLists returns the lists of some servers, without those that are late or have wasted their allowance.
func (g *Gatherer) awaitHeadLists(ctx context.Context, servers disperse.Set) (lists [disperse.Servers]*headList) {
	for server := range servers.All() {
		lists[server] = g.headListOf(server)
	}
	for server := range servers.All() {
		hasCome := lists[server].await(ctx, g.patience/headListWaitRatio)
		isSpent := time.Duration(lists[server].wasted.Load()) >= g.patience/headListWasteRatio
		if !hasCome || isSpent {
			lists[server] = nil
		}
	}
	return lists
}

// listedClaims returns those of a list's ends that fewer than four of the heard servers reach, from the last life to the first.
// Four that do reach an end include an honest one, and its statement speaks for that end.
func (g *gathering) listedClaims(v *view, heard disperse.Set, list *headList) (claims []listedEnd) {
	for _, claim := range slices.Backward(list.endsOf(g.job.Host)) {
		if g.isAskedFor(v, claim) && !quorum.Believed(v.reaching(claim)&heard) {
			claims = append(claims, claim)
		}
	}
	return claims
}

// backs reports whether the host has signed the very position that was claimed. A liar could
// otherwise list more than any host has, and show of each running host whatever has come since the statements.
func backs(shown []*proof.SignedEpoch, claim listedEnd) bool {
	isClaimed := func(b *proof.Batch) bool { return b.Index == claim.Index }
	for _, e := range shown {
		if e.Life != claim.Life || e.Epoch != claim.Epoch {
			continue
		}
		for _, branch := range e.Branches {
			if claim.Index == 0 || slices.ContainsFunc(branch.Batches, isClaimed) {
				return true
			}
		}
	}
	return false
}
