package emitter

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

const (
	// maxTick is the grid that lingers are rounded down to. The batches that are due
	// in one tick share a sync of the spool, and one write to each server.
	maxTick        = 4 * time.Millisecond
	hostsPerWorker = 8
	// A server's work also goes by the message. So an emitter of many hosts uses only
	// every fourth tick while the servers have little to do but wake up, for as many
	// hosts as it can sign in a moment.
	coarseTicks = 4
	coarseFrom  = 16 // hosts
	coarseMost  = 160
	coarseUntil = DefaultLinger + maxTick // a longer linger says that the servers are busy
	// When they are busy, a large emitter fills every tick. A small one would send a
	// batch or two in each, so it uses only every tenth.
	sparseTicks = 10
	sparseTo    = 256 // hosts
)

// A metronome cuts the batches whose linger is over. It has a timer only for
// ticks at which something is due.
type metronome struct {
	origin  time.Time
	tick    time.Duration
	cutting atomic.Int32 // ticks that are under way

	mu  sync.Mutex
	due map[time.Duration][]*Host // by time since origin
}

func (m *metronome) init(linger time.Duration) {
	m.origin, m.tick, m.due = time.Now(), min(linger/8+1, maxTick), map[time.Duration][]*Host{}
}

// linger decides how long a batch that is being opened may wait for more entries.
// It goes by the fourth busiest server: that one completes the quorum, and three
// liars cannot lengthen the wait.
func (e *Emitter) linger() time.Duration {
	if e.config.Linger > 0 {
		return e.config.Linger
	}
	var loads [disperse.Servers]uint32
	for i, l := range e.links {
		loads[i] = l.load.Load()
	}
	slices.Sort(loads[:])
	return DefaultLinger + (LongestLinger-DefaultLinger)*time.Duration(loads[disperse.Quorum-1])/255
}

func (h *Host) startLinger() {
	if h.open.due == 0 {
		h.cutIn(h.e.linger())
	}
}

// grid returns the spacing of the ticks that a linger of d should end on.
func (e *Emitter) grid(d time.Duration) time.Duration {
	busy, tick := d > max(coarseUntil, e.config.Linger), e.metronome.tick
	switch hosts := len(e.hosts); {
	case busy && 1 < hosts && hosts <= sparseTo:
		return sparseTicks * tick
	case !busy && hosts >= coarseFrom:
		return coarseTicks * tick
	}
	return tick
}

// cutIn has the open batch cut after at most d. The caller holds h.mu.
func (h *Host) cutIn(d time.Duration) {
	m := &h.e.metronome
	now := time.Since(m.origin)
	m.mu.Lock()
	defer m.mu.Unlock()
	at := (now + d).Truncate(h.e.grid(d))
	if at < now+d/2 || at == 0 || len(m.due[at]) >= coarseMost {
		at = max((now + d).Truncate(m.tick), 1)
	}
	h.open.due = at
	if m.due[at] = append(m.due[at], h); len(m.due[at]) == 1 {
		time.AfterFunc(at-now, func() { h.e.beat(at) })
	}
}

// beat cuts and signs the batches of one tick, on as many cores as they are worth.
func (e *Emitter) beat(at time.Duration) {
	m := &e.metronome
	m.mu.Lock()
	hosts := m.due[at]
	delete(m.due, at)
	m.mu.Unlock()

	var next atomic.Int64
	var some atomic.Bool
	work := func() {
		for i := next.Add(1); i <= int64(len(hosts)); i = next.Add(1) {
			if it := hosts[i-1].lingered(at); it != nil {
				it.host.sign(it)
				some.Store(true)
			}
		}
	}
	m.cutting.Add(1)
	var workers sync.WaitGroup
	for range min(len(hosts)/hostsPerWorker, runtime.GOMAXPROCS(0)) - 1 {
		workers.Go(work)
	}
	work()
	workers.Wait()
	if m.cutting.Add(-1); some.Load() {
		e.hurry.raise()
	}
}

// lingered cuts the batch that was due at a tick, and returns it if it is still
// to be signed.
func (h *Host) lingered(at time.Duration) *item {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case h.writable() != nil || h.open.due != at:
		// That batch has been cut.
	case h.open.onDisk > 0 || h.e.room.ample(h) && h.promiseRoom(0, chain.More):
		return h.cutOnly(h.e.config.Now(), chain.More, false)
	default:
		h.open.due = 0 // refusals alone must not fill the spool: they go with the next batch
	}
	return nil
}
