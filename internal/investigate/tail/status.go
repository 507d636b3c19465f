package tail

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

// A Status says how a tail is doing.
type Status struct {
	// CompleteUpTo is a time by which all that the servers had listed has been delivered. That leaves
	// out the lives that wait for a batch which was never saved, since a dead host's may never come.
	CompleteUpTo time.Time
	Servers      int // that answer
	Lives        int
	Waiting      int // lives whose last rebuild has ended at a hole that may still fill

	Entries  uint64 // that were proven, whether or not they were wanted
	Findings map[rebuild.Kind]uint64
}

// Status may be called at any time, from any goroutine.
func (t *Tail) Status() Status {
	status := *t.status.Load()
	status.CompleteUpTo = t.cursor.completeUpTo()
	status.Entries = t.counts.entries.Load()
	status.Findings = t.counts.findingsByKind()
	return status
}

// counts has what the followers have told.
type counts struct {
	entries atomic.Uint64

	mu       sync.Mutex
	findings map[rebuild.Kind]uint64
}

func (c *counts) addFinding(kind rebuild.Kind) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.findings == nil {
		c.findings = map[rebuild.Kind]uint64{}
	}
	c.findings[kind]++
}

func (c *counts) findingsByKind() map[rebuild.Kind]uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.findings)
}

func (c *counts) hasDamage() bool {
	for kind := range c.findingsByKind() {
		if kind.Verdict() == rebuild.Damaged {
			return true
		}
	}
	return false
}
