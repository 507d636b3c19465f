package store

import "sync"

// Rewriting that has fallen behind would catch up as fast as the disk takes it. A virtual disk takes a few gigabytes at
// once, and then stalls everything for as long as it needs to write them out (journal/saves-come-first.md).
// So all rewriting together has a limit, which goes by the bytes that are logged meanwhile.

const (
	// mostWritten and mostRead are for each byte that is logged. A segment has about 0.8 of its logs' bytes.
	mostWritten = 1.25
	mostRead    = 1.5

	// speedLimitSlack is how many bytes may be saved up, or owed. A store begins with as many saved up,
	// so that the limit does not put off the erasure of a little.
	speedLimitSlack = 32 << 20

	// From this lag on there is no limit, since hosts would soon be held back, and then log less.
	unlimitedFromLag = 1.25
)

// A speedLimit follows some work against an allowance that only grows.
type speedLimit struct {
	mu   sync.Mutex
	used int64
}

func (l *speedLimit) use(bytes, allowed int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.used = max(l.used, allowed) + bytes
	l.used = min(l.used, allowed+2*speedLimitSlack)
}

func (l *speedLimit) isOver(allowed int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.used > allowed+speedLimitSlack
}

// countAgainst counts a piece of rewriting, and returns a test of whether that is going too fast.
func (s *Store) countAgainst(limit *speedLimit, perByteLogged float64, bytes int) (isTooFast func() bool) {
	allowed := func() int64 { return int64(perByteLogged * float64(s.counts.logged.Load())) }
	limit.use(int64(bytes), allowed())
	return func() bool { return limit.isOver(allowed()) && s.lag() < unlimitedFromLag }
}
