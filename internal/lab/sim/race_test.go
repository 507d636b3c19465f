//go:build race

package sim

// The race detector makes a schedule about fifteen times dearer.
const (
	raceDetector     = true
	schedulesInTests = 10
)
