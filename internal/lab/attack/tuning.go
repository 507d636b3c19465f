package attack

import "time"

// MaxDuration bounds an attack, so that one that was forgotten does not run for ever.
const MaxDuration = time.Hour

const (
	// dialsPerSecond is divided among the kinds. Without it, an attacker who is
	// turned away would spend all his processor time on calling again.
	dialsPerSecond = 4000
	// A connection that is lost is made again after a random time of up to this.
	maxRedialPause = 500 * time.Millisecond
	dialTimeout    = 2 * time.Second
	// stalledWrite is how long a writer waits for one server before it hangs up and serves the others.
	stalledWrite = 2 * time.Second

	// A slow caller sends a byte this often, and a hoarder shows a sign of life.
	dribbleEvery   = 2 * time.Second
	keepAliveEvery = 5 * time.Second

	// Small messages are sent this many at a time.
	burst = 16
	// tinyBurst is that for the smallest batches. It divides the batches of an epoch.
	tinyBurst = 128
	// floodEntry is the size of a flood's entries, each in a batch of its own.
	floodEntry = 64 << 10
	// One epoch of fragments in so many is full, and the others have so many batches.
	denseEvery      = 4
	sparseFragments = 64
	// crowdEvery is how often a member of a crowd writes.
	crowdEvery = time.Second
	// swellRest outlasts the time for which a server keeps an epoch in memory once a later one has begun.
	swellRest = 14 * time.Second
)
