package store

import (
	"github.com/shardwitness/shardwitness/internal/server/store/catalogue"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// MaxOpenFiles is the most files that a store keeps open: those of its readers and
// its catalogue, and a few for the logs and the background work. Each call that
// is reading at this moment may hold one more.
const MaxOpenFiles = maxHandles + catalogue.MaxOpenFiles + 32

// Memory is what a store needs, for the server to leave room for.
type Memory struct {
	// Fixed does not grow with what is stored. It is the catalogue's cache and
	// tables, the two logs that may be being rewritten, and the buffers of a merge.
	Fixed int64

	// PerStream is for an ordinary stream that is being written, and PerBrokenStream
	// the most that a stolen host can add to that by breaking its chain.
	PerStream, PerBrokenStream int64

	// PerLoggedRun is for each checkpoint and each run of shares in a log, until the
	// log is rewritten. Options.Backlog bounds those.
	PerLoggedRun int64
}

// Memory returns what a store with these options needs.
func (o Options) Memory() Memory {
	o = o.withDefaults()
	logs := 2 * (o.LogSize + o.LogSize/8)
	merge := int64(o.FanIn) * (sweepSize + sweepSize/8 + segment.ClusterSize)
	return Memory{
		Fixed:           o.CatalogueCache + logs + merge, // Pebble takes its tables out of its cache
		PerStream:       2 << 10,
		PerBrokenStream: 512 << 10,
		PerLoggedRun:    512,
	}
}
