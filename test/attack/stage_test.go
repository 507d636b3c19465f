package attack

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// These set the stage for attacks on repair.

// holdRepair has some honest servers drop their peers' fetches of one host for as long as the
// result is true. It stands for a sweep that has not reached that host yet, as in any large fleet.
func (s *site) holdRepair(honest disperse.Set, host string) *atomic.Bool {
	isHeld := new(atomic.Bool)
	s.tellPeers(honest, host, &hostile.Story{Honest: true, Manner: func(q wire.Kind) hostile.Manner {
		if q == wire.KindFetch && isHeld.Load() {
			return hostile.HangUp
		}
		return hostile.Prompt
	}})
	return isHeld
}

// steal returns whoever has taken a host's memory just now.
func steal(t *testing.T, h *host) *theft {
	thief := h.clone(t)
	thief.says = func(seq uint64) string { return fmt.Sprintf("thief %04d", seq) }
	return &theft{h.site, h, thief}
}

// isGreen is the test of `status --wait` for one server.
func (s *site) isGreen(i int) bool {
	status := s.nodes[i].Status()
	return status.State == chain.Ready && status.BehindEntries == 0 && status.Unsettled == 0
}

func (s *site) areGreen(which disperse.Set) bool {
	for i := range which.All() {
		if !s.isGreen(i) {
			return false
		}
	}
	return true
}

// within reports whether something comes to be so in the given time.
func within(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func (s *site) has(t *testing.T, server int, p *part) bool {
	if p.batch == nil {
		isIt := func(c *chain.Checkpoint) bool { return c.Hash() == p.hash() }
		return slices.ContainsFunc(s.checkpoints(t, server, p.checkpoint.Stream()), isIt)
	}
	isIt := func(share chain.Share) bool { return share.Fingerprint == p.hash() }
	return slices.ContainsFunc(s.shares(t, server, p.checkpoint.Stream()), isIt)
}

// stoppedSite returns a site of its own whose servers have not been started.
func stoppedSite(t *testing.T, ring disperse.Set) *site { return marked.stoppedSite(t, ring) }

func (r rules) stoppedSite(t *testing.T, ring disperse.Set) *site {
	hold(t, ownSites)
	s := layOut(t, r, ring)
	t.Cleanup(s.close)
	return s
}

// put writes parts to the disks of servers that are not running.
func (s *site) put(t *testing.T, which disperse.Set, parts ...*part) {
	for i := range which.All() {
		var records []store.Record
		for _, p := range parts {
			record := store.Record{Stream: p.checkpoint.Stream(), Epoch: p.checkpoint.Epoch, Received: time.Now().UnixMicro()}
			if p.batch == nil {
				record.Checkpoint = p.checkpoint
			} else {
				record.Share = fixture.ShareOf(p.batch, i)
			}
			records = append(records, record)
		}
		disk, err := store.Open(filepath.Join(s.data(i), "store"), store.Options{FS: s.machines[i].Disk(), Owner: store.OwnerOf(s.Cluster.ID(), i)})
		check(t, err)
		check(t, errors.Join(disk.Append(records), disk.Close()))
	}
}

// takenBeforeTheUpgrade leaves unsigned, unmarked batches on some running servers' disks.
// Releases up to 93b3c97c stored those on their tickets alone.
func (s *site) takenBeforeTheUpgrade(t *testing.T, which disperse.Set, parts ...*part) {
	t.Helper()
	s.stop(which)
	s.put(t, which, parts...)
	s.start(t, which)
	s.waitReady(t, everyone)
}

// filler returns the codeword of so many bytes that nobody can open.
func filler(size int, mark byte) *disperse.Codeword {
	ciphertext := make([]byte, size, disperse.Expanded(size))
	ciphertext[0] = mark
	return disperse.Encode(ciphertext)
}

// after returns a batch that follows a part. It is signed if there is a key.
func after(p *part, codeword *disperse.Codeword, count uint32, key []byte) *part {
	c := p.checkpoint
	b := &chain.Batch{Codeword: codeword}
	b.Header = chain.Header{Checkpoint: c.Hash(), Index: 1, FirstSeq: c.FirstSeq, Count: count, Prev: p.hash(),
		Size: uint32(disperse.Needed * len(codeword.Share(0))), Root: codeword.Root(), MinTime: c.Time, MaxTime: c.Time}
	if p.batch != nil {
		b.Index, b.FirstSeq = p.batch.Index+1, p.batch.NextSeq()
	}
	b.Fingerprint = b.Sum()
	if key != nil {
		b.Signature = trust.Sign(key, b.Fingerprint[:])
	}
	return &part{checkpoint: c, batch: b}
}
