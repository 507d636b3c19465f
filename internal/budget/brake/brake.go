// Package brake stops a process's input while the garbage collector is behind.
//
// The runtime's limit is soft. A collection cannot end while one of its threads waits for a core, and the
// others go on allocating. Once collecting takes half of the time, the runtime gives up the limit altogether.
package brake

import (
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
)

const (
	// A brake looks at the memory once in so many bytes of input.
	brakeLooksEvery = 256 << 10
	// If that much is really in use, the memory may grow by brakeSlack before the input is stopped again.
	brakeSlack = 64 << 20
)

var ofProcess atomic.Pointer[brake]

// Set gives the memory above which Pace waits. Only a program's own commands call it, since it acts on the whole process.
func Set(ceiling int64) { ofProcess.Store(&brake{ceiling: ceiling}) }

// Pace counts bytes that have come in, and waits if the collector is behind. It does nothing before Set.
func Pace(bytes int) {
	if b := ofProcess.Load(); b != nil {
		b.pace(bytes)
	}
}

type brake struct {
	ceiling int64
	input   atomic.Int64
	isOn    atomic.Bool

	mu    sync.Mutex // is held while it is on
	inUse int64      // after the last stop
}

// pace counts some input. Above the ceiling, it has all its callers wait until the garbage is gone.
func (b *brake) pace(bytes int) {
	input := b.input.Add(int64(bytes))
	isLookDue := input%brakeLooksEvery < int64(bytes)
	if !isLookDue && !b.isOn.Load() {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if runtimeMemory() <= max(b.ceiling, b.inUse+brakeSlack) {
		return
	}
	b.isOn.Store(true)
	defer b.isOn.Store(false)
	debug.FreeOSMemory()
	b.inUse = runtimeMemory()
}

// runtimeMemory returns what the runtime counts against its limit.
func runtimeMemory() int64 {
	classes := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(classes)
	return int64(classes[0].Value.Uint64() - classes[1].Value.Uint64())
}
