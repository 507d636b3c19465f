//go:build !goexperiment.runtimesecret

package seal

// Erases is false: without GOEXPERIMENT=runtimesecret, a copy of an erased key can stay in the registers, in what
// a signal has saved of those, and in a stack that the collector has moved.
const Erases = false

// Erasing runs f, and then wipes the stack that it has used.
func Erasing(f func()) { onWipedStack(f) }
