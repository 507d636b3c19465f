//go:build !goexperiment.runtimesecret

package seal

// Erases is false: without GOEXPERIMENT=runtimesecret, copies of erased keys
// can stay in dead stack frames and freed memory.
const Erases = false

// Erasing runs f.
func Erasing(f func()) { f() }
