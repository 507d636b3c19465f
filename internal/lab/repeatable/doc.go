// Package repeatable runs a test on a fake clock and on the simulator's runtime, where it goes the same way every time.
//
// A fake clock alone does not fix the order of goroutines, nor any random choice. So a model that
// asserts a rate or a wait near its result would fail by chance. Here it passes or fails by the source alone.
package repeatable
