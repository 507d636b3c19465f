package taker

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math/bits"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/rig"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

const (
	epochLength = time.Minute
	// What a batch has beside the bytes of its entries.
	entryOverhead = 21
	batchOverhead = 29
)

// A past is what the peers hold, and the taker lacks.
type past struct{ Entries, Batches, ShareBytes int }

func (p *past) count(share *chain.Share) {
	p.Batches++
	p.Entries += int(share.Count)
	p.ShareBytes += len(share.Data)
}

// hostName scatters the loud hosts among the quiet ones, as real names do.
func hostName(n int) string { return fmt.Sprintf("host-%08x", bits.Reverse32(uint32(n))) }

// writePast gives the peers an even sample of the hosts of workloads/fleet.json, in the batches that those would cut.
func (c *cluster) writePast() (all past) {
	fleet, err := workload.Load("../../workloads/fleet.json")
	must(err)
	fleet.Bursts = nil
	fleet.Duration = workload.Seconds(absence.Seconds())
	plan := fleet.Plan()
	var stores [taker]*store.Store
	for peer := range stores {
		stores[peer], err = store.Open(filepath.Join(c.data(peer), "store"), store.Options{Owner: store.OwnerOf(c.Cluster.ID(), peer)})
		must(err)
	}

	ofHosts := make([]past, *hosts)
	var writing errgroup.Group
	writing.SetLimit(runtime.GOMAXPROCS(0))
	for n := range ofHosts {
		writing.Go(func() error {
			inFleet := (2*n + 1) * plan.Hosts / *hosts / 2
			shapes := rig.Batches(plan, []int{inFleet}, *linger, *absence)
			return ofHosts[n].write(c.Enroll(hostName(n), 1), shapes, stores[:])
		})
	}
	must(writing.Wait())
	for _, s := range stores {
		must(s.Close())
	}
	for _, p := range ofHosts {
		all.Entries += p.Entries
		all.Batches += p.Batches
		all.ShareBytes += p.ShareBytes
	}
	return all
}

func (p *past) write(h *fixture.Host, shapes []rig.Batch, stores []*store.Store) (err error) {
	for len(shapes) > 0 {
		checkpoint := h.Begin()
		batches := sealEpoch(h, shapes)
		shapes = shapes[len(batches):]
		for _, batch := range batches {
			p.count(new(fixture.ShareOf(batch, taker)))
		}
		for peer, s := range stores {
			now := time.Now().UnixMicro()
			records := []store.Record{{Stream: h.Stream(), Epoch: checkpoint.Epoch, Received: now, Checkpoint: checkpoint}}
			for _, batch := range batches {
				records = append(records, store.Record{Stream: h.Stream(), Epoch: checkpoint.Epoch, Received: now, Share: fixture.ShareOf(batch, peer)})
			}
			err = errors.Join(err, s.Append(records))
		}
	}
	return err
}

// sealEpoch seals as many of some batches as make one epoch.
func sealEpoch(h *fixture.Host, shapes []rig.Batch) (batches []*chain.Batch) {
	size := 0
	for i, shape := range shapes {
		entries := make([][]byte, shape.Entries)
		for n := range entries {
			entries[n] = make([]byte, (shape.Unpadded-batchOverhead)/shape.Entries-entryOverhead)
			rand.Read(entries[n])
		}
		size += shape.Unpadded
		isFull := size > chain.MaxEpochBytes/2 || shape.Cut-shapes[0].Cut >= epochLength
		if isFull || i == len(shapes)-1 {
			return append(batches, h.Batch(chain.Turn, entries...))
		}
		batches = append(batches, h.Batch(chain.More, entries...))
	}
	return batches
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
