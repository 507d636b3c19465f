package emitter

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/seal"
)

// forbidCoreDumps keeps live keys and plaintext off the disk. Lowering a limit
// cannot fail.
func forbidCoreDumps() { unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{}) }

const lockTries, lockRetry = 100, 10 * time.Millisecond

// lockIdentity keeps other emitters from a host's keys. A lock lasts for as long
// as the open file does, and a mapping keeps that open without a descriptor, of
// which a process that carries thousands of hosts has too few.
func lockIdentity(dir string) (io.Closer, error) {
	f, err := os.Open(filepath.Join(dir, identity.TreeFile))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	// A killed process keeps its mappings while anyone is looking at it in /proc.
	for range lockTries {
		if err = unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
			break
		}
		time.Sleep(lockRetry)
	}
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("%s is %w", dir, durable.ErrLocked)
	} else if err != nil {
		return nil, &os.PathError{Op: "lock", Path: f.Name(), Err: err}
	}
	m, err := unix.Mmap(int(f.Fd()), 0, 1, unix.PROT_NONE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("locking %s: %w: raise vm.max_map_count, or carry fewer hosts", f.Name(), err)
	}
	return mapping(m), nil
}

type mapping []byte

func (m mapping) Close() error { return unix.Munmap(m) }

// The standard library copies AES keys to the heap, where they are wiped only when
// the collector frees them. The first cycle may find one still in use.
const (
	collectCycles = 2
	collectEvery  = 2 * time.Second
	collectRest   = 100 // times as long as a cycle took, for a process with a large heap
	collectLatest = 30 * time.Second
)

// cyclesOwed is shared by all emitters, as the heap is.
var cyclesOwed atomic.Int32

// collectSoon has the copies of the keys that have just died wiped.
func collectSoon() {
	if seal.Erases && cyclesOwed.Load() != collectCycles && cyclesOwed.Swap(collectCycles) == 0 {
		go collect()
	}
}

func collect() {
	cycles := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	for rest, owed := collectEvery, true; owed; {
		metrics.Read(cycles)
		before := cycles[0].Value.Uint64()
		time.Sleep(rest)
		owed = cyclesOwed.Add(-1) > 0
		// A busy process collects often enough by itself.
		if metrics.Read(cycles); cycles[0].Value.Uint64() < before+2 {
			began := time.Now()
			runtime.GC()
			rest = min(max(collectRest*time.Since(began), collectEvery), collectLatest)
		}
	}
}
