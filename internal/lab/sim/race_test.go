//go:build race

package sim

// The race detector makes a schedule about ten times dearer.
const (
	raceDetector     = true
	schedulesInTests = 20
)
