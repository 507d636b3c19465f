package backlog

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/fanout"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/lab/pipes"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/replay"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// absent is the server that misses everything.
const absent = 9

// A rig is a backlog between a scripted fanout and the real replayer of one server, whose store is a map.
type rig struct {
	*fixture.World
	*pipes.Machine
	t       *testing.T
	backlog *Backlog
	disk    *faultfs.FS
	hosts   []*fixture.Host
	epochs  []*fanout.Checkpoint
	saved   []*chain.Batch

	mu         sync.Mutex
	missed     []fanout.Missed
	isBack     bool
	stored     map[chain.Hash][]byte
	pieces     int
	breakAfter int // so many pieces, unless that is zero
	breakEvery int
	queue      time.Duration
	conn       net.Conn
	pieceTakes time.Duration       // on the relay's link, after it was pulled
	refused    map[chain.Hash]bool // the server has no room for these
	hasNoSize  bool                // the relay's file system does not say how large it is
	storeFails bool                // it is stopped before it has synced
}

func withRig(t *testing.T, limit int64, test func(r *rig)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var addresses []string
		for server := range disperse.Servers {
			addresses = append(addresses, fmt.Sprintf("10.0.0.%d:7400", server+1))
		}
		r := &rig{World: fixture.New(addresses...), t: t, stored: map[chain.Hash][]byte{}}
		r.Cluster.RetentionDays = 1
		if err := r.Cluster.Sign(r.Authority); err != nil {
			t.Fatal(err)
		}
		for i := range 3 {
			h := r.Enroll(fmt.Sprint("web-", i), 1)
			c := h.Begin()
			r.hosts, r.epochs = append(r.hosts, h), append(r.epochs, &fanout.Checkpoint{Hash: c.Hash(), Marked: true, Encoded: c.Append(nil)})
		}
		network := new(pipes.Network)
		machine := network.NewMachine()
		r.disk = machine.FS
		r.Machine = machine
		_, key, _ := ed25519.GenerateKey(nil)
		r.backlog = New(Config{
			Dir: "/backlog", Limit: limit, Source: r, Machine: r, Credentials: wire.AsReplay(key),
			Cluster: func() *trust.Cluster { return r.Cluster }, Log: slog.New(slog.DiscardHandler),
		})
		go r.backlog.Run(t.Context())
		listener := network.Listen(addresses[absent])
		defer listener.Close()
		go r.serve(listener)
		test(r)
	})
}

func (r *rig) serve(listener net.Listener) {
	replayer := replay.New(replay.Config{Index: absent, Holder: r, Link: r, Logger: slog.New(slog.DiscardHandler)})
	for {
		raw, err := listener.Accept()
		if err != nil {
			return
		}
		r.locked(func() { r.conn = raw })
		conn, caller, err := wire.Accept(raw, wire.AsServer(r.Servers[absent].Link()))
		if err == nil && conn.Send(&wire.Welcome{}) == nil {
			_ = replayer.Serve(r.t.Context(), caller.Key, conn, r) // the tests look at what it has stored
		}
		raw.Close()
	}
}

func (r *rig) Disk() durable.FS { return rigDisk{r.disk, r} }

type rigDisk struct {
	durable.FS
	rig *rig
}

func (d rigDisk) Space(dir string) (free, total int64, err error) {
	d.rig.mu.Lock()
	defer d.rig.mu.Unlock()
	if d.rig.hasNoSize {
		return 0, 0, nil
	}
	return d.FS.Space(dir)
}

func (r *rig) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

// save has the hosts save some batches of a size without the absent server, and lets the backlog take them.
func (r *rig) save(count, size int) {
	var missed []fanout.Missed
	var names []chain.Hash
	for i := range count {
		host := (i + i/5) % len(r.hosts)
		batch := r.hosts[host].Batch(chain.More, make([]byte, size))
		r.saved = append(r.saved, batch)
		names = append(names, batch.ReceiptHash(true))
		missed = append(missed, fanout.Missed{By: disperse.Set(0).With(absent), Checkpoint: r.epochs[host], Batch: batch})
	}
	for server := range disperse.Quorum {
		signed := quorum.SignedCommit{Commit: offers.Voucher(r.Cluster, server, r.Servers[server].Link(), names...).Commit}
		checked, _ := quorum.Check(r.Cluster, server, signed, names)
		for i := range missed {
			missed[i].Receipts = append(missed[i].Receipts, checked.Receipt(i))
		}
	}
	r.locked(func() { r.missed = append(r.missed, missed...) })
	time.Sleep(2 * collectEvery)
}

// bringBack lets the server pull its backlog, and returns how many of the newest batches it then has, and how many in all.
func (r *rig) bringBack() (newest, all int) {
	r.locked(func() { r.isBack = true })
	time.Sleep(time.Minute)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, batch := range r.saved {
		newest++
		if bytes.Equal(r.stored[batch.Fingerprint], batch.Codeword.Share(absent)) {
			all++
		} else {
			newest = 0
		}
	}
	if all != len(r.stored) || r.backlog.size() != 0 || r.backlog.Stats().Waiting[absent] != 0 {
		r.t.Errorf("%d of %d stored shares are right, and %d bytes are still kept", all, len(r.stored), r.backlog.size())
	}
	return newest, all
}

func (r *rig) TakeMissed(missed []fanout.Missed) []fanout.Missed {
	r.locked(func() { missed, r.missed = append(missed, r.missed...), nil })
	return missed
}

func (r *rig) Stats() (stats fanout.Stats) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.isBack {
		stats.Connected = disperse.Everyone
	}
	return stats
}

func (r *rig) Queue() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.queue
}

func (r *rig) AwaitTerms(context.Context) (replay.Terms, error) {
	return replay.TermsWithSix(r.Cluster), nil
}

func (r *rig) Pay(budget.Work)         {}
func (r *rig) Hold(int) error          { return nil }
func (r *rig) Release(int)             {}
func (r *rig) Ample() bool             { return true }
func (r *rig) PayAhead(int, int) error { return nil }

func (r *rig) Holds(*chain.Checkpoint) bool               { return false }
func (r *rig) Lacks(*chain.Checkpoint, *chain.Share) bool { return true }
func (r *rig) Check(*chain.Checkpoint) error              { return nil }

func (r *rig) AwaitPiece(_ context.Context, wanted int) (int, error) {
	time.Sleep(time.Millisecond)
	return min(wanted, 50_000), nil
}

func (r *rig) NotePiece(int) {
	var takes time.Duration
	r.locked(func() { takes = r.pieceTakes })
	time.Sleep(takes)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pieces++
	if r.pieces == r.breakAfter || r.breakEvery > 0 && r.pieces%r.breakEvery == 0 {
		r.isBack = r.breakEvery == 0 // a liar ends the other connection too
		r.conn.Close()
	}
}

func (r *rig) Store(runs []replay.Proven) (added int, isAll bool, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.storeFails {
		return 0, false, errors.New("stopped")
	}
	before := len(r.stored)
	isAll = true
	for _, run := range runs {
		for _, share := range run.Shares {
			if r.refused[share.Fingerprint] {
				isAll = false
				continue
			}
			r.stored[share.Fingerprint] = bytes.Clone(share.Data)
		}
	}
	return len(r.stored) - before, isAll, nil
}

func TestWhatWasPulledAndNotStoredIsKept(t *testing.T) {
	withRig(t, 1<<30, func(r *rig) {
		r.save(20, 100)
		r.locked(func() { r.isBack, r.storeFails = true, true })
		time.Sleep(time.Minute)
		r.locked(func() { r.storeFails = false })
		if _, all := r.bringBack(); all != len(r.saved) {
			r.t.Errorf("it has got %d of %d", all, len(r.saved))
		}
	})
}

func TestAShareThatWasLeftOutIsOfferedAgainAndHoldsUpNoOther(t *testing.T) {
	withRig(t, 32<<20, func(r *rig) {
		r.save(500, 100_000)
		r.locked(func() { r.isBack, r.refused = true, map[chain.Hash]bool{r.saved[1].Fingerprint: true} })
		for range 24 {
			time.Sleep(5 * time.Minute)
			r.save(3, 100)
		}
		time.Sleep(time.Minute)
		r.locked(func() {
			if len(r.stored) != len(r.saved)-1 {
				r.t.Errorf("it has got %d of %d", len(r.stored), len(r.saved))
			}
			r.refused = nil
		})
		if waiting := r.backlog.Stats().Waiting[absent]; waiting == 0 || waiting > 2*r.backlog.fileSize() {
			r.t.Errorf("%d bytes are waiting, in place of one file", waiting)
		}
		if _, all := r.bringBack(); all != len(r.saved) {
			r.t.Errorf("it has got %d of %d", all, len(r.saved))
		}
	})
}

func TestOnceAServerHasRoomAgainItsWholeBacklogFollowsSoon(t *testing.T) {
	withRig(t, 64<<20, func(r *rig) {
		r.save(2000, 100_000)
		refused := map[chain.Hash]bool{}
		for _, batch := range r.saved {
			refused[batch.Fingerprint] = true
		}
		r.locked(func() { r.isBack, r.refused = true, refused })
		time.Sleep(130 * time.Second)
		r.locked(func() { r.refused = nil })
		time.Sleep(20 * time.Second)
		if waiting := r.backlog.Stats().Waiting[absent]; waiting > 0 {
			r.t.Errorf("%d bytes are still waiting", waiting)
		}
	})
}

// R26.
func TestALiarThatStoresNothingIsSentLittleAgain(t *testing.T) {
	withRig(t, 32<<20, func(r *rig) {
		r.save(1000, 100_000)
		refused := map[chain.Hash]bool{}
		for _, batch := range r.saved {
			refused[batch.Fingerprint] = true
		}
		r.locked(func() { r.isBack, r.refused = true, refused })
		const seconds = 300
		time.Sleep(seconds * time.Second)
		if sent := r.backlog.Stats().Replayed; sent > seconds*repeatedPerSecond/8 {
			r.t.Errorf("it was sent %d bytes", sent)
		}
	})
}

// The server's own link is wide, so it pulls all at once. The relay's carries 100 kB a second.
func TestABacklogGoesOnceThroughANarrowLink(t *testing.T) {
	withRig(t, 1<<30, func(r *rig) {
		r.save(200, 100_000)
		size := r.backlog.size()
		r.locked(func() { r.pieceTakes = time.Second / 2 })
		if _, all := r.bringBack(); all != len(r.saved) || r.backlog.Stats().Replayed != uint64(size) {
			r.t.Errorf("it has got %d of %d, for %d bytes of %d", all, len(r.saved), r.backlog.Stats().Replayed, size)
		}
	})
}

func TestAServerPullsAllThatItHasMissed(t *testing.T) {
	withRig(t, 48<<20, func(r *rig) {
		r.save(2*wire.MaxReplayed+1, 100)
		r.save(3, chain.MaxBatch/2)
		r.save(600, 50_000)
		if names, _ := r.disk.List("/backlog"); len(names) > 0 || r.backlog.size() <= r.backlog.fileSize() {
			r.t.Errorf("the backlog has %d bytes, and has left the names %q", r.backlog.size(), names)
		}
		r.locked(func() { r.breakAfter = 100 }) // in the second portion of the first file
		if _, all := r.bringBack(); all != len(r.saved) {
			r.t.Errorf("it has got %d of %d", all, len(r.saved))
		}
	})
}

func TestASlowServerIsReplayedWhatItMissesAsItGoes(t *testing.T) {
	withRig(t, 1<<30, func(r *rig) {
		r.locked(func() { r.isBack = true })
		for _, pause := range []time.Duration{0, time.Second, idleFor - 2*collectEvery, idleFor, 10 * time.Minute, 0} {
			r.save(5, 100)
			time.Sleep(2*collectEvery + pause)
			r.locked(func() {
				if len(r.stored) != len(r.saved) {
					r.t.Errorf("it has got %d of %d", len(r.stored), len(r.saved))
				}
			})
		}
	})
}

// R26.
func TestALiarCannotHaveAFileSentAgainAndAgain(t *testing.T) {
	withRig(t, 1<<30, func(r *rig) {
		r.save(80, 1<<20/2)
		r.save(400, 100_000)
		r.locked(func() { r.breakEvery = 300 })
		const seconds = 20
		for range 4 * seconds {
			r.locked(func() { r.isBack = true })
			time.Sleep(time.Second / 4)
		}
		r.locked(func() {
			if sent := r.pieces * 50_000; sent < 3*300*50_000 || sent > seconds*repeatedPerSecond {
				r.t.Errorf("it was sent %d bytes", sent)
			}
		})
	})
}

// R17.
func TestAReplayGivesWayToTheRelaysLiveOffersButNeverStops(t *testing.T) {
	withRig(t, 1<<30, func(r *rig) {
		r.save(600, 100_000)
		r.locked(func() { r.isBack, r.queue = true, time.Second })
		time.Sleep(time.Second)
		if r.backlog.Stats().Waiting[absent] == 0 {
			r.t.Error("it has not given way")
		}
		if _, all := r.bringBack(); all != len(r.saved) {
			r.t.Errorf("it has got %d of %d", all, len(r.saved))
		}
	})
}

func TestBeyondTheLimitTheOldestAreDropped(t *testing.T) {
	const limit = 400_000
	withRig(t, limit, func(r *rig) {
		for range 100 {
			r.save(10, 4000)
			if size := r.backlog.Stats().Waiting[absent]; size > limit {
				r.t.Fatalf("it keeps %d bytes", size)
			}
		}
		if newest, all := r.bringBack(); newest != all || all < 200 || all > 400 || r.backlog.Stats().Dropped == 0 {
			r.t.Errorf("it has got %d shares, of which %d are the newest", all, newest)
		}
	})
}

// Neither a cut nor a purge reaches a relay's disk.
func TestSharesAreKeptForTheRetentionAndNoLonger(t *testing.T) {
	withRig(t, 1<<30, func(r *rig) {
		r.save(10, 100)
		time.Sleep(r.Cluster.Retention() / 8)
		r.save(7, 100)
		time.Sleep(r.Cluster.Retention() * 7 / 8)
		if newest, all := r.bringBack(); newest != 7 || all != 7 {
			r.t.Errorf("it has got %d shares, of which %d are the newest", all, newest)
		}
	})
}

func TestADiskThatFailsCostsOnlyWhatItDidNotTake(t *testing.T) {
	for step := 1; step <= 6; step++ {
		t.Run(fmt.Sprint("step ", step), func(t *testing.T) {
			withRig(t, 1<<30, func(r *rig) {
				r.disk.Fail(faultfs.Fault{Step: step, Persist: step%2 == 0, Err: syscall.ENOSPC})
				for range 5 {
					r.save(10, 100)
				}
				if _, all := r.bringBack(); all != 40 || r.backlog.Stats().Unwritten != 10 {
					r.t.Errorf("after a failed %s, it has got %d of 50", r.disk.Failed(), all)
				}
			})
		})
	}
}

func TestATenthOfTheDiskIsLeftFree(t *testing.T) {
	withRig(t, 1<<30, func(r *rig) {
		r.disk.SetCapacity(1 << 20)
		other, err := r.disk.Open("/other", durable.Create)
		if err == nil {
			_, err = other.WriteAt(make([]byte, 950<<10), 0)
		}
		if err != nil {
			r.t.Fatal(err)
		}
		r.save(10, 100)
		r.disk.SetCapacity(1 << 30)
		r.save(7, 100)
		if newest, all := r.bringBack(); newest != 7 || all != 7 {
			r.t.Errorf("it has got %d shares, of which %d are the newest", all, newest)
		}
	})
}

func TestAFileThatGrowsDoesNotFillASmallDisk(t *testing.T) {
	const capacity = 16 << 20
	withRig(t, 1<<30, func(r *rig) {
		r.disk.SetCapacity(capacity)
		for range 20 {
			r.save(40, 100_000)
			if free := capacity - r.disk.Used(); free < capacity/10 {
				r.t.Fatalf("%d bytes are free", free)
			}
		}
		if newest, all := r.bringBack(); newest != all || all < 250 {
			r.t.Errorf("it has got %d shares, of which %d are the newest", all, newest)
		}
	})
}

func TestABacklogIsKeptOnAFileSystemThatGivesNoSize(t *testing.T) {
	withRig(t, 1<<30, func(r *rig) {
		r.locked(func() { r.hasNoSize = true })
		r.save(10, 100)
		if _, all := r.bringBack(); all != 10 {
			r.t.Errorf("it has got %d of 10", all)
		}
	})
}
