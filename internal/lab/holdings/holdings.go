// Package holdings compares what servers really hold with what was saved.
//
// A server's "ready" is only its word. Seven servers in turn could lose everything
// and each say it, and a rebuild shows the loss only once it is too late. So the lab
// asks a server for its shares when it says so, and at the end reads its files.
package holdings

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/lab/record"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Saves are the batches that emitters reported as saved, by the number of their host.
type Saves map[int][]record.Saved

// ReadSaves collects the saves from the records in a folder.
func ReadSaves(records string) (Saves, error) {
	names, err := record.List(records)
	if err != nil {
		return nil, err
	}
	saves := Saves{}
	for _, name := range names {
		err := record.ReadFile(name, func(event any) error {
			if s, ok := event.(*record.Saved); ok {
				saves[s.Host] = append(saves[s.Host], *s)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return saves, nil
}

// Held is what one server has of one host.
type Held struct {
	checkpoints map[chain.Hash]bool  // whether each is marked
	shares      map[chain.Hash]share // by fingerprint, and again by name: a receipt is for one of the two (R11)
}

type share struct {
	checkpoint chain.Hash
	root       chain.Hash // as its header claims
	size       int        // likewise
	leaf       chain.Hash // of the bytes that are there
	isByName   bool
}

func newHeld() *Held {
	return &Held{checkpoints: map[chain.Hash]bool{}, shares: map[chain.Hash]share{}}
}

// addCheckpoint and addRun pass over what does not decode: it is then not held.
func (h *Held) addCheckpoint(b []byte) {
	if c, err := chain.ParseCheckpoint(b); err == nil {
		h.checkpoints[c.Hash()] = c.Marked
	}
}

func (h *Held) addRun(b []byte) {
	shares, _ := chain.ParseRun(nil, b)
	for _, s := range shares {
		if s.Data != nil {
			held := share{checkpoint: s.Checkpoint, root: s.Root, size: int(s.Size), leaf: disperse.Leaf(s.Data)}
			h.shares[s.Fingerprint] = held
			held.isByName = true
			h.shares[s.Name()] = held
		}
	}
}

// has needs the checkpoint too, since the server's share of the key is in there.
func (h *Held) has(receiptHash record.Hash) bool {
	s, ok := h.shares[chain.Hash(receiptHash)]
	isMarked, hasCheckpoint := h.checkpoints[s.checkpoint]
	return ok && hasCheckpoint && s.isByName == isMarked
}

// Lacks returns an error if h is without one of the batches that were saved before a time.
func (h *Held) Lacks(saves []record.Saved, before time.Time) error {
	var owed int
	var lacking []record.Saved
	for _, s := range saves {
		if s.Time >= before.UnixMicro() {
			continue
		}
		owed++
		if !h.has(s.ReceiptHash) {
			lacking = append(lacking, s)
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	first := lacking[0]
	return fmt.Errorf("%d of %d saved batches of %s are missing; the first has entry %d, and was saved at %s",
		len(lacking), owed, workload.HostName(first.Host), first.First, time.UnixMicro(first.Time).Format("15:04:05.000"))
}

func streamOf(host int) chain.Stream { return chain.Stream{Host: workload.HostName(host), Life: 1} }

// Ask fetches all that a running server will serve of a host.
func Ask(ctx context.Context, client *wire.Client, server, host int) (*Held, error) {
	held := newHeld()
	fetch := &wire.Fetch{Stream: streamOf(host), Epochs: chain.Everything, Indexes: chain.Everything, Want: wire.Checkpoints | wire.Headers | wire.Data}
	err := client.Ask(ctx, server, fetch, func(f wire.Frame) error {
		if f.Kind == wire.KindHeldCheckpoint {
			var m wire.HeldCheckpoint
			err := f.Decode(&m)
			held.addCheckpoint(m.Checkpoint)
			return err
		}
		var m wire.HeldRun
		err := f.Decode(&m)
		held.addRun(m.Run)
		return err
	})
	if refusal, ok := errors.AsType[*wire.Error](err); ok && refusal.Code == wire.CodeFailed {
		return held, nil // what it cannot read, it does not serve
	}
	return held, err
}

// CheckFiles opens the data folders of the ten servers, which must be stopped. It
// calls wrong, concurrently, if one lacks a batch that was saved before a time, or
// if the ten shares of a saved batch are not the ones that its host signed for.
//
// Asking would not show as much. A running server can still read a file that was
// deleted, and one that is started again repairs itself while it is being asked.
func CheckFiles(ctx context.Context, cluster trust.ClusterID, folders [disperse.Servers]string, saves Saves, before time.Time, wrong func(error)) (err error) {
	var stores [disperse.Servers]*store.Store
	for n, folder := range folders {
		stores[n], err = open(cluster, n, folder)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, stores[n].Close()) }()
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for host, saved := range saves {
		group.Go(func() error {
			var all [disperse.Servers]*Held
			for n, s := range stores {
				held, readErr := read(s, host)
				all[n] = held
				if lack := held.Lacks(saved, before); lack != nil {
					wrong(fmt.Errorf("in the files of server %d, %w", n, errors.Join(lack, readErr)))
				}
			}
			if err := checkRoots(all, saved); err != nil {
				wrong(err)
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// CountStored returns of how many hosts' first lives a stopped server's files have a batch.
func CountStored(cluster trust.ClusterID, server int, folder string, hosts []string) (count int, err error) {
	s, err := open(cluster, server, folder)
	if err != nil {
		return 0, err
	}
	errFound := errors.New("there is a batch")
	stopAtBatch := func(b store.Block) error {
		if b.Checkpoint {
			return nil
		}
		return errFound
	}
	for _, host := range hosts {
		if errors.Is(s.Read(chain.Stream{Host: host, Life: 1}, chain.Everything, chain.Everything, true, stopAtBatch), errFound) {
			count++
		}
	}
	return count, s.Close()
}

func open(cluster trust.ClusterID, server int, folder string) (*store.Store, error) {
	s, err := store.Open(filepath.Join(folder, "store"), store.Options{Owner: store.OwnerOf(cluster, server)})
	if err != nil {
		return nil, fmt.Errorf("server %d: %w", server, err)
	}
	return s, nil
}

func read(s *store.Store, host int) (*Held, error) {
	held := newHeld()
	err := s.Read(streamOf(host), chain.Everything, chain.Everything, true, func(b store.Block) error {
		if b.Checkpoint {
			held.addCheckpoint(b.Bytes)
		} else {
			held.addRun(b.Bytes)
		}
		return nil
	})
	return held, err
}

// checkRoots finds a share that is there but wrong, as a faulty repair could leave it.
func checkRoots(all [disperse.Servers]*Held, saves []record.Saved) error {
	for _, saved := range saves {
		var last share
		var leaves []chain.Hash
		for _, held := range all {
			if s, ok := held.shares[chain.Hash(saved.ReceiptHash)]; ok {
				last = s
				leaves = append(leaves, s.leaf)
			}
		}
		if len(leaves) < disperse.Servers {
			continue
		}
		if disperse.RootOver((*[disperse.Servers]chain.Hash)(leaves), last.size) != last.root {
			return fmt.Errorf("the ten shares of %s from entry %d do not give the root in their header", workload.HostName(saved.Host), saved.First)
		}
	}
	return nil
}
