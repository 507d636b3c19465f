package gather

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file hears the signed ends of servers whose statements a run no longer waits for (R35).
//
// A distant server looks just like a liar who is a little late, so a run cannot wait for it at every host.
// It asks such a server once where all its streams end, and from then on waits for it only at the hosts
// of which that list claims more than the others do. An honest server shows what it has listed, and is
// never given up for that. A liar who does not has an allowance of his own, so he cannot use up another's.
//
// But a thief can leave badly signed last batches on an honest server, which it lists and cannot back. So a
// server that has used up its allowance is asked for all its disputed ends at once. From then on the run goes
// by what the hosts have signed of those, which it has in hand. So there is no false claim left to wait for.

// A headList is where one server has said that all its streams end.
type headList struct {
	asked  time.Time
	came   chan struct{} // closed once ends is set
	ends   []listedEnd   // in the order of streams
	wasted atomic.Int64  // the time that the run has lost on claims that were not backed

	proving sync.Once
	proven  *headList                  // see provenList
	answers map[chain.Stream]*shownEnd // of a proven list: what shows each of its ends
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

// awaitHeadLists returns the lists of some servers, without those that are late. Of one
// that has wasted its allowance, it returns only what is proven.
func (g *Gatherer) awaitHeadLists(ctx context.Context, servers disperse.Set) (lists [disperse.Servers]*headList) {
	for server := range servers.All() {
		lists[server] = g.headListOf(server)
	}
	for server := range servers.All() {
		hasCome := lists[server].await(ctx, g.patience/headListWaitRatio)
		isSpent := time.Duration(lists[server].wasted.Load()) >= g.patience/headListWasteRatio
		if !hasCome {
			lists[server] = nil
		} else if isSpent {
			lists[server] = g.provenList(server, lists[server])
		}
	}
	// The proofs are made side by side, and have their own limits of time.
	for server, list := range lists {
		if list != nil && !list.await(ctx, patiencesOfHeadList*g.patience) {
			lists[server] = nil
		}
	}
	return lists
}

// provenList returns the last signed positions of those streams whose ends in a list are
// disputed. They may still be on their way. The server is asked for them only once.
func (g *Gatherer) provenList(server int, list *headList) *headList {
	list.proving.Do(func() {
		list.proven = &headList{asked: time.Now(), came: make(chan struct{})}
		go func() {
			defer close(list.proven.came)
			list.proven.ends, list.proven.answers = g.proveEnds(server, g.disputedEnds(list))
		}()
	})
	return list.proven
}

// disputedEnds leaves out of a list the ends that seven servers' lists reach, which is nearly all.
// Four honest servers hold those, so any seven statements lead to them.
func (g *Gatherer) disputedEnds(list *headList) []listedEnd {
	var asked, lists []*headList
	for server := range disperse.Servers {
		asked = append(asked, g.headListOf(server))
	}
	for _, other := range asked {
		if other.await(context.Background(), g.patience/headListWaitRatio) {
			lists = append(lists, other)
		}
	}
	return slices.DeleteFunc(slices.Clone(list.ends), func(end listedEnd) bool {
		reaching := 0
		for _, other := range lists {
			if other.reaches(end) {
				reaching++
			}
		}
		return reaching >= disperse.Quorum
	})
}

// reaches reports whether the list has a stream go at least as far as an end.
func (l *headList) reaches(end listedEnd) bool {
	return slices.ContainsFunc(l.endsOf(end.Host), func(own listedEnd) bool {
		return own.Life == end.Life && own.Position.Compare(end.Position) >= 0
	})
}

// proveEnds has a server show some ends. It returns how far their streams are signed, in the order
// of streams, and the answers that show it. It leaves out those that are not shown in time.
func (g *Gatherer) proveEnds(server int, claimed []listedEnd) (proven []listedEnd, answers map[chain.Stream]*shownEnd) {
	ctx, cancel := context.WithTimeout(context.Background(), g.patience/headListWaitRatio)
	defer cancel()
	answers = map[chain.Stream]*shownEnd{}
	for ends := range slices.Chunk(claimed, showsAtOnce) {
		if ctx.Err() != nil {
			break
		}
		var shown []*shownEnd
		var requests []fetch.Request
		for _, end := range ends {
			answer := &shownEnd{listed: end}
			request := answer.request(server)
			request.Size = largePart + 1 // so it is asked alone, and an end that a thief has made slow holds up no other
			shown = append(shown, answer)
			requests = append(requests, request)
		}
		g.fetcher.AskAll(ctx, requests) // what came of an answer that failed proves itself all the same

		for _, answer := range shown {
			signed := answer.keepSigned(g.client.Cluster())
			if signed.Epoch > 0 {
				proven = append(proven, listedEnd{Stream: answer.listed.Stream, Position: signed})
				answers[answer.listed.Stream] = answer
			}
		}
	}
	return proven, answers
}

// keepSigned drops the checkpoints that are not signed or came twice, since the answer may be kept for
// long. It returns the last position that is signed, whose epoch is 0 if there is none.
func (s *shownEnd) keepSigned(cluster *trust.Cluster) (last chain.Position) {
	var kept []*chain.Checkpoint
	isSeen := map[chain.Hash]bool{}
	for _, checkpoint := range s.checkpoints {
		hash := checkpoint.Hash()
		if isSeen[hash] || checkpoint.Verify(cluster, nil) != nil {
			continue
		}
		isSeen[hash] = true
		kept = append(kept, checkpoint)
		signed := lastSignedOf(checkpoint, s.lastHeaders).Position
		if signed.Compare(last) > 0 {
			last = signed
		}
	}
	s.checkpoints = kept
	return last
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
