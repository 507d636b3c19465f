package repair

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const (
	followEvery = time.Second
	// inFlight is how long a peer's newest batches get to arrive here by themselves.
	inFlight = 100 * time.Millisecond
	// Each peer's claims have their own workers and bounds, so a liar can only
	// waste its own.
	workersPerPeer = 12
	maxHoleSpans   = 1 << 17
	maxRetries     = 1 << 10
	maxSampled     = 1 << 6
	firmTries      = 3 // before repair says that it has failed
	// patientFor is how long a hole keeps the server behind while peers that are
	// up fail to answer in time. It has to end, as those may be the liars.
	patientFor    = 20 * time.Second
	maxRetryPause = 5 * time.Minute
	// wastePause follows each try that fails, once a pass has had more failures
	// than maxRetries and its successes together: a liar's list need never end.
	wastePause = 100 * time.Millisecond
	// assuredFor bridges the moments in which a batch is still on its way here.
	assuredFor = 2 * time.Second
	// listPatience is how long a peer may take over its next outline.
	listPatience = 30 * time.Second
	// shunFor is how long a peer that failed or dawdled is asked only if needed.
	shunFor = 2 * time.Second
)

// A follower is the state of following one peer. It is guarded by Repairer.mu.
type follower struct {
	mark    int64     // the next pass starts here
	putOff  *int64    // from here on, its fragments are still to be checked
	rewinds int       // counts resets of the marks, which void a pass under way
	level   time.Time // the start of the last complete pass that included open epochs
	heard   time.Time // when its last list ended
	alive   time.Time // when it last answered, if only to say that it is not ready
	state   chain.State
	failed  time.Time // when it last failed to answer
	mute    time.Time // when it last failed although it was given all the time
	suspect time.Time // when it last gave a wrong share, or was the slowest

	holes   int // found in this pass, and not yet tried
	behind  uint64
	retries map[*hole]bool
	givenUp uint64 // holes that four peers list, such as those wrapped to a lost key
}

// owed counts the holes that failed but still keep the server behind, and all
// failed ones that four peers list.
func (f *follower) owed() (owed, listed uint64) {
	for h := range f.retries {
		if h.outcome.listed || h.outcome.hurried {
			listed++
		}
		if h.outcome.ownFault || h.outcome.listed && h.tries < firmTries || h.outcome.hurried && time.Since(h.found) < patientFor {
			owed++
		}
	}
	return owed, listed + f.givenUp
}

// safe returns the mark before which nothing is left to retry.
func (f *follower) safe() int64 {
	mark := f.mark
	if f.putOff != nil {
		mark = min(mark, *f.putOff)
	}
	for h := range f.retries {
		mark = min(mark, h.since)
	}
	return mark
}

// A hole is a peer's claim to hold something that this server lacks.
type hole struct {
	wire.Listed
	lack    Lack
	moot    bool  // filled on another peer's claim
	since   int64 // the mark before it was found
	found   time.Time
	tries   int
	due     time.Time
	outcome outcome
}

// follow repairs whatever one peer lists and this server lacks, for ever.
func (r *Repairer) follow(ctx context.Context, peer int) {
	for failures := 0; ctx.Err() == nil; {
		began := time.Now()
		p := &pass{Repairer: r, peer: peer, f: &r.followers[peer]}
		err := p.run(ctx)
		pause := followEvery
		if err != nil {
			failures++
			pause = min(followEvery, 20*time.Millisecond<<min(failures, 8))
			r.Logger.Debug("following a peer", "peer", peer, "error", err)
		} else {
			failures = 0
		}
		if p.wasted > p.filled {
			// Its claims led nowhere. It is slowed down, but never ignored: an
			// honest peer also holds batches that were never saved.
			pause += min(time.Since(began), silentAfter/2)
		}
		r.pause(ctx, pause, began)
	}
}

// pause sleeps, but not past a new doubt.
func (r *Repairer) pause(ctx context.Context, d time.Duration, began time.Time) {
	for end := time.Now().Add(d); time.Now().Before(end) && sleep(ctx, min(time.Until(end), heartbeat)); {
		r.mu.Lock()
		doubted := r.doubted.After(began)
		r.mu.Unlock()
		if doubted {
			return
		}
	}
}

// A pass reads one peer's changes once, and tries every hole in them.
type pass struct {
	*Repairer
	peer  int
	f     *follower
	since int64
	holes []*hole
	spans int

	filled, wasted int
	overflowed     bool
	hollow         bool // the list was not whole, and a sample of it led nowhere
	exact, unsure  bool
}

func (p *pass) run(ctx context.Context) error {
	p.mu.Lock()
	began, rewinds := time.Now(), p.f.rewinds
	if began.Sub(p.f.alive) > silentAfter {
		p.f.level = time.Time{} // one of the two was cut off
	}
	question := &wire.AskChanges{Since: p.f.mark, Open: !p.f.level.After(p.doubted)}
	// Any six peers are enough. So while six are ready, one that is catching up is
	// spared listing its fragments, and this server comparing them.
	question.IfReady = p.assured.After(p.doubted) && began.Sub(p.assured) < assuredFor
	// A peer that is behind holds fragments, and checking each of them for rivals
	// takes a disk read. That is put off until it is ready, and they are whole.
	if p.exact = question.IfReady || p.f.state == chain.Ready; p.exact && p.f.putOff != nil {
		question.Since = min(question.Since, *p.f.putOff)
	}
	p.mu.Unlock()
	p.since = question.Since

	mark, err := p.list(ctx, question)
	p.noteAnswer(p.peer, err)
	if len(p.holes) > 0 {
		sleep(ctx, inFlight)
	}
	p.tryNew(ctx, err == nil)
	if err != nil || ctx.Err() != nil {
		return errors.Join(err, ctx.Err())
	}

	p.mu.Lock()
	p.f.alive, p.f.state = time.Now(), mark.State
	if !question.IfReady || mark.State == chain.Ready {
		if p.f.heard = p.f.alive; question.Open {
			p.f.level = began
		}
		if rewinds == p.f.rewinds && !p.overflowed {
			p.advance(mark.Since)
		}
	}
	p.mu.Unlock()
	if cluster := p.Client.Cluster(); mark.ClusterVersion < cluster.Version {
		ctx, cancel := context.WithTimeout(ctx, silentAfter)
		defer cancel()
		return p.Client.Ask(ctx, p.peer, &wire.ClusterFile{File: cluster.Marshal()}, func(wire.Frame) error { return wire.ErrEnough })
	}
	return nil
}

// advance moves the mark past a list that was read whole. The caller holds p.mu.
func (p *pass) advance(mark int64) {
	p.f.mark = mark
	if p.exact {
		p.f.putOff = nil
	} else if p.unsure && p.f.putOff == nil {
		p.f.putOff = new(p.since)
	}
}

// list collects the holes. Finding them costs one comparison for each epoch
// that the peer has written since the mark, however much either side stores.
func (p *pass) list(ctx context.Context, question *wire.AskChanges) (*wire.Mark, error) {
	listing, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := time.AfterFunc(listPatience, cancel)
	defer patience.Stop()
	began, rows, worked := time.Now(), 0, time.Duration(0)
	mark, err := p.askList(listing, p.peer, question, func(l *wire.Listed) error {
		patience.Stop()
		defer patience.Reset(listPatience)
		if rows += 1 + len(l.Outline.Spans); rows > 1<<12 {
			// No list, however long, may take more than a part of one core. Once the
			// server is level with six peers, a long list is probably a liar's.
			rest := min(time.Since(began), 20*time.Millisecond)
			if p.State() == chain.Ready {
				rest *= 10
			}
			sleep(ctx, rest)
			began, rows = time.Now(), 0
		}
		asked := time.Now()
		lack, err := p.Holder.Lacks(l, p.exact)
		if worked += time.Since(asked); worked > 2*time.Millisecond {
			p.Holder.Worked(worked)
			worked = 0
		}
		p.unsure = p.unsure || lack.Unsure
		if !lack.Some || err != nil {
			return err
		}
		h := &hole{Listed: *l, lack: lack, since: p.since}
		p.holes = append(p.holes, h)
		p.mu.Lock()
		p.note(p.peer, h)
		p.f.holes++
		p.f.behind += lack.Entries
		p.mu.Unlock()
		if p.spans += len(l.Outline.Spans); p.spans >= maxHoleSpans {
			if p.tryNew(ctx, false); p.hollow {
				return errors.New("lists far more than can be found")
			}
		}
		return nil
	})
	if err == nil && mark == nil {
		err = errors.New("a list without its mark")
	}
	return mark, err
}

// futile reports whether the pass has found mostly what is not there.
func (p *pass) futile() bool { return p.wasted > maxRetries+p.filled }

// tryNew tries the holes that were collected. Unless the list was whole, it
// leaves the rest once that looks hollow: the mark stays, so true ones come again,
// and a liar's inventions are not chased for minutes after it has gone.
func (p *pass) tryNew(ctx context.Context, whole bool) {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	settle := func(h *hole) {
		p.f.holes--
		p.tick(h)
		p.f.behind -= h.lack.Entries // unless that has taken them off already
	}
	p.try(ctx, p.holes, func(h *hole) (rest bool) {
		settle(h)
		switch {
		case h.outcome.filled:
			p.filled++
			return false
		case len(p.f.retries) >= maxRetries || len(h.Outline.Spans)*len(p.f.retries) > maxHoleSpans:
			p.overflowed = true // the mark stays, so the hole is found again
		default:
			p.f.retries[h], h.found = true, time.Now()
		}
		if p.wasted++; !whole && p.wasted > maxSampled+p.filled {
			p.hollow = true // whatever becomes of the tries that are under way
			giveUp()
		}
		return p.futile()
	})
	p.mu.Lock()
	defer p.mu.Unlock()
	if ctx.Err() != nil {
		p.f.level = time.Time{} // it vouches for nothing until it has been read again
	}
	for _, h := range p.holes {
		if h.tries == 0 {
			settle(h)
		}
	}
	p.holes, p.spans = nil, 0
}

// retry tries again, ever more rarely, the holes that could not be filled. It
// gives one up only when every peer has answered and none is behind: whoever
// gets more of that epoch later will list it again.
func (r *Repairer) retry(ctx context.Context, f *follower) {
	for sleep(ctx, heartbeat) {
		var due []*hole
		r.mu.Lock()
		for h := range f.retries {
			if time.Now().After(h.due) {
				due = append(due, h)
			}
		}
		r.mu.Unlock()
		r.try(ctx, due, func(h *hole) (rest bool) {
			if h.outcome.filled || h.tries >= firmTries && !h.outcome.hopeful {
				delete(f.retries, h)
				if !h.outcome.filled && h.outcome.listed {
					f.givenUp++
				}
			}
			return false
		})
	}
}

// try works through holes, calling tried for each under the lock.
func (r *Repairer) try(ctx context.Context, holes []*hole, tried func(*hole) (rest bool)) {
	// Nine peers list the same holes. In different orders, they rarely collide.
	rand.Shuffle(len(holes), func(i, j int) { holes[i], holes[j] = holes[j], holes[i] })
	var workers sync.WaitGroup
	next := 0
	for range min(len(holes), workersPerPeer) {
		workers.Go(func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			for next < len(holes) && ctx.Err() == nil {
				h := holes[next]
				next++
				outcome := outcome{filled: true}
				if !h.moot {
					r.mu.Unlock()
					outcome = r.fill(ctx, &h.Listed, h.tries >= firmTries)
					r.mu.Lock()
				}
				h.outcome, h.due = outcome, time.Now().Add(min(maxRetryPause, heartbeat<<min(h.tries, 16)))
				h.tries++
				if tried(h) {
					r.mu.Unlock()
					sleep(ctx, wastePause)
					r.mu.Lock()
				}
			}
		})
	}
	workers.Wait()
}

// noteAnswer records a peer that failed to answer, or was not waited for.
func (r *Repairer) noteAnswer(peer int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		r.followers[peer].failed = time.Now()
	}
}

// responsive returns the peers worth asking: all, unless enough remain without
// those that have just failed.
func (r *Repairer) responsive() (peers disperse.Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for peer := range r.peers.All() {
		if time.Since(r.followers[peer].failed) > shunFor {
			peers = peers.With(peer)
		}
	}
	if peers.Len() < Witnesses {
		return r.peers
	}
	return peers
}
