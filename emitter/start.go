package emitter

import (
	"cmp"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func (e *Emitter) start(ctx context.Context) error {
	if err := e.loadCluster(); err != nil {
		return err
	}
	for i := range e.config.Identities {
		h := &Host{e: e, index: i, sources: map[string]bool{}}
		h.direct.host = h
		h.life, h.end = context.WithCancelCause(context.Background())
		h.turning = time.AfterFunc(time.Hour, h.turnIfDue)
		h.turning.Stop()
		e.hosts = append(e.hosts, h)
	}
	if err := e.eachHost(ctx, runtime.GOMAXPROCS(0), (*Host).load); err != nil {
		return err
	}
	if err := e.recover(ctx); err != nil {
		return err
	}
	e.tasks.Go(e.write)
	if err := e.eachHost(ctx, runtime.GOMAXPROCS(0), (*Host).firstBegin); err != nil {
		return err
	}
	// A disk that cannot take the checkpoints should fail Open, not the first entry.
	var i int
	err := e.await(ctx, func() bool {
		for i < len(e.hosts) && (e.hosts[i].stopped || e.hosts[i].erased >= e.hosts[i].firstEpoch) {
			i++
		}
		return i == len(e.hosts) || e.room.diskFull.Load()
	})
	if err = cmp.Or(e.Err(), err); err != nil {
		return err
	}
	for _, task := range []func(){e.report, e.tidy, e.watch, e.watchForFreezes} {
		e.tasks.Go(task)
	}
	for _, l := range e.links {
		e.tasks.Go(l.run)
	}
	return nil
}

// eachHost calls f for the hosts on several goroutines, until one call fails.
func (e *Emitter) eachHost(ctx context.Context, workers int, f func(*Host) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var next atomic.Int64
	var wg sync.WaitGroup
	for range min(workers, len(e.hosts)) {
		wg.Go(func() {
			for i := next.Add(1); i <= int64(len(e.hosts)) && ctx.Err() == nil; i = next.Add(1) {
				if err := f(e.hosts[i-1]); err != nil {
					fail(err)
				}
			}
		})
	}
	wg.Wait()
	return context.Cause(ctx)
}

// await waits until done, which is called under e.mu, reports true.
func (e *Emitter) await(ctx context.Context, done func() bool) error {
	for {
		progress := e.progress.wait()
		e.mu.Lock()
		ok := done()
		e.mu.Unlock()
		if ok {
			return nil
		}
		select {
		case <-progress:
		case <-e.Failed():
			return e.Err()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// load locks h's identity, and reads it.
func (h *Host) load() (err error) {
	dir := h.e.config.Identities[h.index]
	if h.identity, err = identity.LoadFrom(h.e.config.Machine.Disk(), dir); err != nil {
		return err
	}
	if err := h.identity.Expect(identity.Host); err != nil {
		return err
	}
	if err := h.identity.Enrollment.Verify(h.e.cluster.Load()); err != nil {
		return err
	}
	if h.lock, err = h.e.config.Machine.LockFile(filepath.Join(dir, identity.TreeFile)); err != nil {
		return err
	}
	if h.tree, err = identity.LoadTree(h.e.config.fs, dir); err == nil && h.tree.Root() != h.identity.Enrollment.Root {
		return fmt.Errorf("the checkpoint keys in %s are not those that were enrolled: %s", dir, reenroll)
	}
	return err
}

// recover opens the spool, and queues what earlier runs left unsaved.
func (e *Emitter) recover(ctx context.Context) error {
	s, found, err := spool.Open(e.config.fs, e.config.Spool, fileSize(e.config.Buffer))
	if errors.Is(err, spool.ErrDamaged) {
		return fmt.Errorf("%w. Going on could reuse sequence numbers: move %s aside and, unless the last run stopped cleanly, %s", err, e.config.Spool, reenroll)
	} else if err != nil {
		return err
	}
	e.spool = s
	files := map[uint64]*file{}
	for _, n := range slices.Sorted(maps.Keys(found.Files)) {
		files[n] = &file{number: n, size: found.Files[n]}
		e.files = append(e.files, files[n])
	}
	if found.Open {
		e.files[len(e.files)-1].open = true
	}
	streams := map[chain.Stream]*spool.Stream{}
	for _, h := range e.hosts {
		id := h.stream()
		if streams[id] != nil {
			return fmt.Errorf("two of the identities are %s: give each host once", id)
		}
		streams[id] = cmp.Or(found.Streams[id], &spool.Stream{Saved: spool.NewLife(id), Last: spool.NewLife(id)})
	}
	for id, st := range found.Streams {
		if streams[id] == nil && len(st.Unsaved) > 0 {
			e.log.Warn("the spool holds unsaved batches of a host that was not given: they stay until it is", "host", id)
			for _, p := range st.Unsaved {
				files[p.Place.File].unsaved++
			}
		}
	}
	if err := e.eachHost(ctx, maxErasing, func(h *Host) error { return h.resume(streams[h.stream()]) }); err != nil {
		return err
	}
	var moved []spool.State
	for _, h := range e.hosts {
		st := streams[h.stream()]
		if h.requeue(st, files); h.dirty {
			moved, h.dirty = append(moved, h.state), false
		}
	}
	if err := e.spool.Save(moved); err != nil {
		return err
	}
	if err := e.reserve(); err != nil {
		return err
	}
	e.disk.written(0, e.usableRoom())
	if err := e.keepRoomAhead(); err != nil {
		return err
	}
	e.recovered = true
	return nil
}

// resume checks that the spool, the key file and the receipts file tell one
// story. Keys are erased and receipts are got only for what is spooled, so if
// either file is ahead, the spool is missing something.
func (h *Host) resume(st *spool.Stream) error {
	proven, stopped := h.provenAfter(st.Last.Position)
	if stopped && proven.Epoch+1 == h.tree.Next() { // such a host needs nothing from its old spool
		proven.Sources = st.Last.Sources
		*st, h.dirty = spool.Stream{Saved: proven, Last: proven}, true
	} else if h.tree.Next() > st.Last.Epoch+1 || proven.Epoch > 0 {
		return fmt.Errorf("%s has written more than the spool %s knows of. Going on could reuse sequence numbers: use the spool of its last run or, if that is lost, %s",
			h.stream(), h.e.config.Spool, reenroll)
	}
	if st.Last.Epoch > 0 {
		if c, err := chain.ParseCheckpoint(st.Last.Checkpoint); err != nil || c.Enrollment.Root != h.identity.Enrollment.Root {
			return fmt.Errorf("the spool %s was written by another %s, with other keys: choose an empty folder", h.e.config.Spool, h.stream())
		}
	}
	if h.tree.Next() <= st.Last.Epoch { // a crash came between the checkpoint and the erasure
		h.tree.EraseThrough(st.Last.Epoch)
		if err := identity.ImageOf(h.tree).Save(h.e.config.fs, h.identity.Dir); err != nil {
			return err
		}
	}
	h.state, h.erased, h.positions = st.Saved, st.Last.Epoch, st.Last.Sources
	h.tip, h.firstSeq, h.firstEpoch = st.Last.Tip, st.Last.Tip.NextSeq, st.Last.Epoch+1
	h.savedThrough.Store(st.Saved.Tip.NextSeq - 1 - st.Saved.GivenUp)
	for _, s := range h.positions {
		h.sources[s.Name] = true
	}
	return nil
}

// provenAfter returns how far h's receipts file shows its stream to be saved, if
// that is after the given position, and whether the emitter stopped there.
func (h *Host) provenAfter(known chain.Position) (_ spool.State, stopped bool) {
	file, _ := durable.ReadFile(h.e.config.fs, filepath.Join(h.identity.Dir, ReceiptsFile))
	block, _ := pem.Decode(file)
	if block == nil {
		return spool.State{}, false
	}
	last, err := chain.ParseLastSaved(block.Bytes)
	if err != nil || last.Checkpoint.Enrollment.Root != h.tree.Root() {
		return spool.State{}, false
	}
	at, header := chain.Position{Epoch: last.Checkpoint.Epoch, Index: last.Header.Index}, &last.Header
	if at.Compare(known) <= 0 || !last.Valid(h.e.cluster.Load()) {
		return spool.State{}, false
	}
	tip := chain.Tip{Checkpoint: header.Checkpoint, Batch: header.Fingerprint, NextSeq: header.NextSeq()}
	return spool.State{Stream: h.stream(), Position: at, Tip: tip, Checkpoint: last.Checkpoint.Append(nil), Noted: true}, header.End == chain.Stop
}

// requeue makes items of what is unsaved. No other goroutine runs yet.
func (h *Host) requeue(st *spool.Stream, files map[uint64]*file) {
	var current *head
	if c, err := chain.ParseCheckpoint(st.Saved.Checkpoint); err == nil {
		current = &head{c.Epoch, st.Saved.Tip.Checkpoint, c.FirstSeq, st.Saved.Checkpoint}
		if !st.Saved.Noted { // its receipts died with the last run, but the servers will give new ones
			h.unsaved = append(h.unsaved, checkpointItem(h, current))
		} else {
			h.noted = c.Epoch
		}
		h.cutThrough.Store(c.Epoch)
	}
	for _, p := range st.Unsaved {
		var it *item
		if p.Checkpoint != nil {
			current = &head{p.Epoch, p.Header.Fingerprint, p.Header.FirstSeq, p.Checkpoint}
			it = checkpointItem(h, current)
		} else {
			it = &item{host: h, head: current, header: p.Header, sources: p.Sources, made: time.Now(), cost: int64(p.Header.Size) + batchCost}
		}
		h.cutThrough.Store(p.Epoch)
		files[p.Place.File].add(it, p.Place)
		h.unsaved = append(h.unsaved, it)
	}
	for _, it := range h.unsaved {
		h.e.room.unsaved.Add(it.cost)
		h.unsavedBytes.Add(it.cost)
	}
	h.e.release(h)
}

// firstBegin opens the first epoch of this run, unless h may not write. Its
// length is random, so that hosts that start together do not turn together.
func (h *Host) firstBegin() error {
	if h.state.Stopped != "" {
		h.stop(fmt.Errorf("%w%s", ErrRival, strings.TrimPrefix(h.state.Stopped, ErrRival.Error())))
		return nil
	}
	if err := h.identity.Enrollment.InForce(h.e.cluster.Load(), time.Now()); err != nil {
		h.stop(fmt.Errorf("%w: %w", ErrDenied, err))
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.startMeter()
	h.e.disk.overdraw(checkpointRoom)
	return h.begin(h.tip, h.e.config.Now(), EpochLength-rand.N(EpochLength-time.Second))
}
