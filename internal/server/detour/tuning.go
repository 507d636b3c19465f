package detour

import "time"

// Tuning. None of it is part of the protocol.
const (
	reviewEvery = time.Second
	// probePatience is for a peer's word on whom it hears, and for a handshake by the direct way.
	probePatience = 1500 * time.Millisecond
)
