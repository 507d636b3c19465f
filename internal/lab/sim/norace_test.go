//go:build !race

package sim

const (
	raceDetector     = false
	schedulesInTests = 200
)
