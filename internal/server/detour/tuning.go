package detour

import "time"

// Tuning. None of it is part of the protocol.
const (
	// A site that has sent no echoes for silentAfter is reviewed, and from then on at most once in reviewEvery.
	silentAfter = 1200 * time.Millisecond
	reviewEvery = time.Second
	// The peers beyond a cut link fall silent within this time of each other, if anything is being saved.
	fallSilentWithin = 100 * time.Millisecond

	silentSitePatience = 400 * time.Millisecond
	// probePatience is for a peer's word on whom it hears, and for a handshake by the direct way.
	probePatience = 1500 * time.Millisecond
)
