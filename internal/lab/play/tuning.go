package play

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

const (
	// steady is how long a server must say that it is ready before it counts as caught up.
	steady = 3 * time.Second
	// catchUpPatience, and the length of the run, is how long servers may take to get ready.
	catchUpPatience = 2 * time.Minute
	// noticeLimit is how long a running server may take to notice that it lacks something (R24).
	noticeLimit = 10 * time.Second
	// From largeFleet hosts on, a server rests for half of that or more between two lists of a peer.
	largeFleet = 2500

	// maxRollback bounds the age of the disk, or of the files, that a fault puts back.
	maxRollback workload.Seconds = 10

	// What an emit and a rebuild may hold, in MB, whatever an attacker does (R26).
	emitMemory    = 64
	rebuildMemory = 1 << 30 / 1e6

	// attackerStopLimit is how long an attacker may take to report once he is told to stop.
	attackerStopLimit = time.Minute
	// A stolen host saves so many entries in its next life, and its rebuild may take so long.
	nextLifeLines    = 100
	nextLifePatience = 5 * time.Minute

	// A sighting is tried this often, and reads at most so many hosts and entries.
	sightEvery    = 100 * time.Millisecond
	sampleHosts   = 100
	sampleEntries = 150_000
)
