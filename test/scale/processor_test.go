package scale

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// This file lets a node's link stand for its processor. All that the node receives, all that it
// syncs, and each call that it takes or makes then wait in one queue, and take time by their bytes.

// handshakeBytes is the work of a handshake, which is that of about sixteen small batches.
const handshakeBytes = 16 << 10

// A workingDisk charges its node for what is written.
type workingDisk struct {
	durable.FS
	node *node
}

func (d workingDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	file, err := d.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return &workingFile{File: file, node: d.node}, nil
}

type workingFile struct {
	durable.File
	node     *node
	unsynced atomic.Int64
}

// WriteAt leaves out zeros, which are padding or room that is set aside.
func (f *workingFile) WriteAt(b []byte, at int64) (int, error) {
	f.unsynced.Add(int64(len(b) - bytes.Count(b, []byte{0})))
	return f.File.WriteAt(b, at)
}

// Sync takes turns with the node's other work, as a goroutine does.
func (f *workingFile) Sync() error {
	const turn = 16 << 10
	for left := int(f.unsynced.Swap(0)); left > 0; left -= turn {
		time.Sleep(time.Until(f.node.pass(min(left, turn))))
	}
	return f.File.Sync()
}

// watchBusyShare returns a function that says how much of the last fifth of a second the node's work has taken.
func (n *node) watchBusyShare(ctx context.Context) func() float64 {
	var percent atomic.Int64
	go func() {
		for ctx.Err() == nil {
			busy := 0
			for range 20 {
				time.Sleep(10 * time.Millisecond)
				if time.Until(n.pass(0)) > 0 {
					busy += 5
				}
			}
			percent.Store(int64(busy))
		}
	}()
	return func() float64 { return float64(percent.Load()) / 100 }
}

// endStarvation lets the servers save the backlog at once, when all that is judged is over.
func (r *run) endStarvation() {
	for n := range disperse.Servers {
		if at := r.network.nodes[r.Address(n)]; at.isProcessor {
			at.mu.Lock()
			at.rate = 0
			at.mu.Unlock()
		}
	}
}
