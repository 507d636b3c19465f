//go:build !race

package process

const hasRaceDetector = false
