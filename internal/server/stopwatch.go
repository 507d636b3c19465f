package server

import "time"

// A stopwatch is the clock for all pacing: it never jumps. The parts of one
// server have copies of one stopwatch, so their readings can be compared.
type stopwatch struct{ started time.Time }

func startStopwatch() stopwatch { return stopwatch{started: time.Now()} }

// uptime returns how long ago the server started.
func (w stopwatch) uptime() time.Duration { return time.Since(w.started) }
