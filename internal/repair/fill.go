package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const (
	outlineTimeout = 5 * time.Second
	fetchTimeout   = time.Minute
	// firstHedge is the wait before a fifth peer is asked, if none has answered.
	firstHedge = 5 * time.Second
	suspectFor = 30 * time.Second
	// maxFetched bounds one peer's answer for one epoch. Rivals can make it several
	// times that, which only one worker at a time has room for.
	maxFetched = chain.MaxEpochBytes/disperse.Needed + chain.MaxEpochBatches*(128+64)
	maxRivals  = chain.MaxCandidates * maxFetched
)

// An outcome is how an attempt to fill a hole ended.
type outcome struct {
	filled   bool
	listed   bool // four peers claim to hold part of it
	hopeful  bool // a peer that was silent or behind may yet make the difference
	hurried  bool // a peer that is up did not answer in time, and could have made the difference
	ownFault bool // this server could not read or keep it
}

// fill tries to get what one peer's claim has and this server lacks. It does
// not depend on that peer: the others are asked what they hold, and the best
// four for their shares. A thorough try waits even for peers that have been mute.
func (r *Repairer) fill(ctx context.Context, claim *wire.Listed, thorough bool) outcome {
	if lack, err := r.Holder.Lacks(claim, true); !lack.Some && err == nil {
		return outcome{filled: true} // it has arrived by itself
	}
	if s, ok := r.surveyFromLists(claim); ok {
		r.Holder.TakeTurn()
		if o := r.gather(ctx, claim, s, maxFetched); o.filled || o.ownFault {
			return o
		}
	}
	o, left := r.fillFrom(ctx, claim, r.responsive(), Witnesses, thorough)
	if o.filled || o.ownFault || left == 0 {
		return o
	}
	// The holders may be exactly those who answer last.
	peers := r.peers
	r.mu.Lock()
	for peer := range left.All() {
		if !thorough && time.Since(r.followers[peer].mute) < suspectFor {
			peers &^= 1 << peer
		}
	}
	r.mu.Unlock()
	var muted disperse.Set
	if peers&left != 0 {
		o, left = r.fillFrom(ctx, claim, peers, peers.Len(), thorough)
		muted = left & peers
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for peer := range left.All() {
		f := &r.followers[peer]
		o.hurried = o.hurried || f.holes > 0 || time.Since(f.alive) < silentAfter
		if muted.Has(peer) {
			f.mute = time.Now()
		}
	}
	return o
}

// acquire waits until no other worker is at this epoch.
func (r *Repairer) acquire(ctx context.Context, key epochKey) bool {
	for ctx.Err() == nil {
		r.mu.Lock()
		taken := r.busy[key]
		r.busy[key] = true
		r.mu.Unlock()
		if !taken {
			return true
		}
		sleep(ctx, 10*time.Millisecond)
	}
	return false
}

func (r *Repairer) release(key epochKey) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.busy, key)
}

type fetched struct {
	peer   int
	frames []wire.Frame
	err    error
}

// fillFrom is one attempt. It also returns the peers that were not heard, if
// they could have made a difference.
func (r *Repairer) fillFrom(ctx context.Context, claim *wire.Listed, peers disperse.Set, enough int, thorough bool) (outcome, disperse.Set) {
	lack, err := r.Holder.Lacks(claim, true)
	if !lack.Some || err != nil {
		return outcome{filled: err == nil, hopeful: true, ownFault: err != nil}, 0
	}
	r.Holder.TakeTurn()
	s := r.survey(ctx, claim, lack.Indexes, peers, enough)
	switch {
	case len(s.holders) >= disperse.Needed:
		limit := maxFetched
		if thorough && r.roomy.TryLock() {
			defer r.roomy.Unlock()
			limit = maxRivals
		}
		return r.gather(ctx, claim, s, limit), s.slow
	case len(s.holders)+s.slow.Len() >= disperse.Needed:
		return outcome{hopeful: true}, s.slow
	}
	return outcome{hopeful: s.doubtful}, 0
}

// gather fetches from four holders, and from more when one is slow or wrong.
func (r *Repairer) gather(ctx context.Context, claim *wire.Listed, s survey, limit int) outcome {
	key := keyOf(claim)
	if !r.acquire(ctx, key) {
		return outcome{hopeful: true}
	}
	release := sync.OnceFunc(func() { r.release(key) })
	defer release()
	lack, err := r.Holder.Lacks(claim, true) // less, if another worker was at it
	if !lack.Some || err != nil {
		return outcome{filled: err == nil, hopeful: true, ownFault: err != nil}
	}
	o := outcome{listed: true, hopeful: s.doubtful || s.slow != 0}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	question := &wire.Fetch{Stream: claim.Stream, Epochs: chain.Only(claim.Outline.Epoch), Indexes: lack.Indexes, Parts: wire.Checkpoints | wire.Headers | wire.Data}
	results, rest := make(chan fetched, disperse.Servers), slices.AppendSeq(s.holders, s.slow.All())
	var waiting disperse.Set
	askMore := func(n int) {
		for ; n > 0 && len(rest) > 0; n, rest = n-1, rest[1:] {
			waiting = waiting.With(rest[0])
			go func(peer int) { results <- r.fetch(ctx, peer, question, limit, s.slow.Has(peer)) }(rest[0])
		}
	}
	askMore(disperse.Needed)
	began, hedge := time.Now(), time.NewTimer(firstHedge)
	defer hedge.Stop()
	for gathered := newGathering(claim.Stream, claim.Outline.Epoch); waiting != 0; {
		select {
		case <-hedge.C:
			release() // a liar must not keep the other workers from the epoch by stalling this one
			r.suspect(waiting)
			askMore(disperse.Liars)
			hedge.Reset(firstHedge)
		case f := <-results:
			waiting &^= 1 << f.peer
			if f.err != nil || gathered.add(f.peer, f.frames) != nil {
				o.hopeful, o.hurried = true, true
				r.suspect(1 << f.peer)
				askMore(1)
				continue
			}
			hedge.Reset(3*time.Since(began) + 200*time.Millisecond)
			if gathered.from.Len() < disperse.Needed {
				continue
			}
			if filled, err := r.keep(gathered, claim, s.received); filled || err != nil {
				return outcome{filled: filled, listed: true, hopeful: true, ownFault: err != nil}
			}
			askMore(len(rest))
		}
	}
	return o
}

// fetch takes one peer's answer. A peer that gave no outline in time is a guess,
// and gets no longer for its shares: the liars may have been all that was heard.
func (r *Repairer) fetch(ctx context.Context, peer int, question *wire.Fetch, limit int, guess bool) fetched {
	if guess {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, outlineTimeout)
		defer cancel()
	}
	f, size := fetched{peer: peer}, 0
	f.err = r.Client.Ask(ctx, peer, question, func(frame wire.Frame) error {
		if size += len(frame.Body) + 64; size > limit {
			return errors.New("more than an epoch can hold")
		}
		f.frames = append(f.frames, wire.Frame{Kind: frame.Kind, Body: slices.Clone(frame.Body)})
		return nil
	})
	return f
}

// keep stores this server's share of all that can be rebuilt so far, and reports
// whether that settles the claim.
func (r *Repairer) keep(g *gathering, claim *wire.Listed, received int64) (bool, error) {
	r.decoding <- struct{}{}
	all, wrong := g.rebuild(r.Index, r.Holder.Check)
	<-r.decoding
	r.suspect(wrong)
	for _, one := range all {
		entries, err := r.Holder.Keep(one.checkpoint, one.shares, received)
		if r.entries.Add(entries); err != nil {
			return false, err
		}
	}
	lack, err := r.Holder.Lacks(claim, true)
	return !lack.Some && err == nil, err
}

func (r *Repairer) suspect(peers disperse.Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for peer := range peers.All() {
		r.followers[peer].suspect = time.Now()
	}
}
