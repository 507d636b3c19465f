package gather

import (
	"context"
	"errors"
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
// server that has used up its allowance is asked for its disputed ends ahead of their hosts' turn.
//
// All of this only saves time. Each end that a rebuild of its host alone would ask for is asked for, and gets as
// long. An end that was not answered ahead stays a claim, and a server that gives no whole list is waited for at each host.

// A headList is where one server has said that all its streams end.
type headList struct {
	asked   time.Time
	came    chan struct{} // closed once ends and isWhole are set
	ends    []listedEnd   // in the order of streams
	isWhole bool
	wasted  atomic.Int64 // the time that the run has lost on claims that were not backed

	proving sync.Once
	proven  *headList // see provenList

	// Only a proven list has these.
	mu      sync.Mutex
	answers map[chain.Stream]*shownEnd // to the questions that were put ahead
	unasked []listedEnd                // may still be asked for ahead
}

// headLists has the list of each server that was asked for one.
type headLists struct {
	mu    sync.Mutex
	lists [disperse.Servers]*headList
	begun sync.Map // has the hosts whose turn has come
}

func (h *headLists) hasHadItsTurn(host string) bool {
	_, hasBegun := h.begun.Load(host)
	return hasBegun
}

func (h *headLists) forget() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lists = [disperse.Servers]*headList{}
	h.begun.Clear()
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
		ends, err := u.list(ctx, server)
		list.ends = ends
		list.isWhole = err == nil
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

// awaitHeadLists returns the lists of some servers, without those that are late or broke off. Of one
// that has wasted its allowance, it returns the proven list.
func (g *Gatherer) awaitHeadLists(ctx context.Context, servers disperse.Set) (lists [disperse.Servers]*headList) {
	for server := range servers.All() {
		lists[server] = g.headListOf(server)
	}
	for server := range servers.All() {
		hasCome := lists[server].await(ctx, g.patience/headListWaitRatio)
		isSpent := time.Duration(lists[server].wasted.Load()) >= g.patience/headListWasteRatio
		if !hasCome || !lists[server].isWhole {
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

// provenList returns the disputed ends of a list, each lowered to what is signed if its server has answered
// for it. They may still be on their way. The server is asked for all of them only once.
func (g *Gatherer) provenList(server int, list *headList) *headList {
	list.proving.Do(func() {
		list.proven = &headList{asked: time.Now(), came: make(chan struct{}), answers: map[chain.Stream]*shownEnd{}}
		go func() {
			defer close(list.proven.came)
			g.proveEnds(server, list.ends, list.proven)
		}()
	})
	return list.proven
}

// allHeadLists returns the lists of all servers that give theirs in time.
func (g *Gatherer) allHeadLists() (lists []*headList) {
	for server := range disperse.Servers {
		lists = append(lists, g.headListOf(server))
	}
	return slices.DeleteFunc(lists, func(list *headList) bool {
		return !list.await(context.Background(), g.patience/headListWaitRatio)
	})
}

// countReaching returns how many lists have a stream go at least as far as an end.
func countReaching(lists []*headList, end listedEnd) (reaching int) {
	for _, list := range lists {
		if list.reaches(end) {
			reaching++
		}
	}
	return reaching
}

// countNaming returns how many lists have any stream of a host.
func countNaming(lists []*headList, host string) (naming int) {
	for _, list := range lists {
		if len(list.endsOf(host)) > 0 {
			naming++
		}
	}
	return naming
}

// reaches reports whether the list has a stream go at least as far as an end.
func (l *headList) reaches(end listedEnd) bool {
	return slices.ContainsFunc(l.endsOf(end.Host), func(own listedEnd) bool {
		return own.Life == end.Life && own.Position.Compare(end.Position) >= 0
	})
}

// proveEnds fills a proven list. It leaves out the ends that seven servers' lists reach, which is
// nearly all. Four honest servers hold those, so any seven statements lead to them.
func (g *Gatherer) proveEnds(server int, listed []listedEnd, proven *headList) {
	lists := g.allHeadLists()
	disputed := slices.DeleteFunc(slices.Clone(listed), func(end listedEnd) bool { return countReaching(lists, end) >= disperse.Quorum })

	ctx, stopAsking := context.WithTimeout(context.Background(), g.patience/headListWaitRatio)
	defer stopAsking()
	for ends := range slices.Chunk(disputed, largeAtOnce) {
		var shown []*shownEnd
		var requests []fetch.Request
		for _, end := range ends {
			answer := &shownEnd{listed: end}
			shown = append(shown, answer)
			requests = append(requests, answer.requestAlone(server))
		}
		stalled := time.AfterFunc(g.patience/headListWasteRatio, stopAsking)
		failures := g.fetcher.AskAll(ctx, requests)
		stalled.Stop()

		for i, failure := range failures {
			end := ends[i]
			if failure != nil {
				proven.ends = append(proven.ends, end)
				// A liar can invent any number of hosts, and the run will come to none of them.
				if countNaming(lists, end.Host) >= disperse.Needed && !g.heads.hasHadItsTurn(end.Host) {
					proven.unasked = append(proven.unasked, end)
				}
			} else if signed := shown[i].keepSigned(g.client.Cluster()); signed.Epoch > 0 {
				proven.ends = append(proven.ends, listedEnd{Stream: end.Stream, Position: signed})
				proven.answers[end.Stream] = shown[i]
			}
		}
	}
}

// answerOn returns what came when a stream's end was asked for ahead, or nil if it has yet to be asked for. The list may be nil.
func (l *headList) answerOn(stream chain.Stream) *shownEnd {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.answers[stream]
}

// takeUnasked removes a stream's end from those that may be asked for ahead, and then removes and returns up to so many others.
func (l *headList) takeUnasked(beside chain.Stream, count int) []listedEnd {
	l.mu.Lock()
	defer l.mu.Unlock()
	others := slices.DeleteFunc(l.unasked, func(end listedEnd) bool { return end.Stream == beside })
	count = min(count, len(others))
	l.unasked = others[count:]
	return others[:count]
}

// askAhead is for a job that is about to wait for a stream's end. It has the server show a few more meanwhile.
//
// Those are not asked for again, so each must get as good a try as its own job would give it: a question
// of its own, and a read at the server. Only a job that runs alone can be sure of that. Others share their waits anyway.
func (g *Gatherer) askAhead(ctx context.Context, server int, list *headList, beside chain.Stream, asking *sync.WaitGroup) {
	if list == nil || !g.runsOneJob() {
		return
	}
	for _, end := range list.takeUnasked(beside, slowEpochsAtOnce-1) {
		asking.Go(func() {
			answer := &shownEnd{listed: end}
			err := g.fetcher.Ask(ctx, answer.requestAlone(server))
			hasHadItsTry := err == nil || errors.Is(err, context.DeadlineExceeded)
			if !hasHadItsTry {
				return
			}
			answer.keepSigned(g.client.Cluster())
			list.mu.Lock()
			defer list.mu.Unlock()
			list.answers[end.Stream] = answer
		})
	}
}

// requestAlone gives an end a question of its own, so that one which a thief has made slow holds up no other.
func (s *shownEnd) requestAlone(server int) fetch.Request {
	request := s.request(server)
	request.IsAlone = true
	return request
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
