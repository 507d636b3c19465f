package fanout

import (
	"container/list"
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A miss is a saved batch that some servers were never sent.
type miss struct {
	checkpoint *Checkpoint
	batch      *chain.Batch
	servers    disperse.Set
}

// noteSave is called for an offer that has its seven receipts, before it ends.
//
// A server signs nothing for backfill and does not check it with its peers, so only what is
// saved may be remembered for it. A batch counts only if this stream has seen its checkpoint
// saved too. The rest of an epoch in which a host has changed relays is left to that host.
func (d *dispatcher) noteSave(r *request) {
	saved := &r.stream.savedCheckpoints
	if !r.isBatch {
		saved[1] = saved[0]
		saved[0] = r.hash
		return
	}
	missed := disperse.Everyone &^ r.sentTo
	checkpointIsSaved := r.checkpoint.Hash == saved[0] || r.checkpoint.Hash == saved[1]
	if missed != 0 && checkpointIsSaved {
		d.effects.misses = append(d.effects.misses, miss{checkpoint: r.checkpoint, batch: r.batch, servers: missed})
	}
}

// A run has the shares of one epoch that one server has missed.
type run struct {
	checkpoint *Checkpoint
	encoded    []byte     // as on the wire, so that the collector has nothing to follow
	trail      wire.Trail // after the last of them
}

func (r *run) size() int64 { return int64(runOverhead + len(r.checkpoint.Encoded) + cap(r.encoded)) }

// A backlog has one server's runs.
type backlog struct {
	runs         list.List // oldest first
	byCheckpoint map[chain.Hash]*run
	size         int64
}

// A memory keeps the shares that servers have missed, up to a limit. Nothing depends on it:
// what it drops, the host resends or the server repairs. It is safe for concurrent use.
type memory struct {
	limit int64

	mu       sync.Mutex
	backlogs [disperse.Servers]backlog
	size     int64
	share    wire.OfferedShare // is used again for every share
}

// keep adds a batch's shares to the backlogs of the servers that have missed it.
func (m *memory) keep(missed miss) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for server := range missed.servers.All() {
		b := &m.backlogs[server]
		r := b.byCheckpoint[missed.checkpoint.Hash]
		if r == nil {
			r = b.beginRun(missed.checkpoint)
			m.count(b, r.size())
		}
		before := r.size()
		m.share.Set(missed.batch, server)
		r.encoded = r.trail.Append(r.encoded, 0, &m.share)
		m.count(b, r.size()-before)
	}
	m.share.Share.Data = nil

	// A server that is gone for good must not take the room of one that is only restarting.
	for m.size > m.limit {
		m.removeOldest(m.largestBacklog())
	}
}

func (b *backlog) beginRun(checkpoint *Checkpoint) *run {
	if b.byCheckpoint == nil {
		b.byCheckpoint = map[chain.Hash]*run{}
	}
	r := &run{checkpoint: checkpoint}
	b.byCheckpoint[checkpoint.Hash] = r
	b.runs.PushBack(r)
	return r
}

func (m *memory) count(b *backlog, bytes int64) {
	b.size += bytes
	m.size += bytes
}

func (m *memory) largestBacklog() *backlog {
	largest := &m.backlogs[0]
	for server := range m.backlogs {
		if m.backlogs[server].size > largest.size {
			largest = &m.backlogs[server]
		}
	}
	return largest
}

func (m *memory) removeOldest(b *backlog) *run {
	r := b.runs.Remove(b.runs.Front()).(*run)
	delete(b.byCheckpoint, r.checkpoint.Hash)
	m.count(b, -r.size())
	return r
}

// take removes a server's oldest run and returns it, or nil if there is none.
func (m *memory) take(server int) *run {
	m.mu.Lock()
	defer m.mu.Unlock()
	b := &m.backlogs[server]
	if b.runs.Len() == 0 {
		return nil
	}
	return m.removeOldest(b)
}

// used returns the bytes that are kept.
func (m *memory) used() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.size
}
