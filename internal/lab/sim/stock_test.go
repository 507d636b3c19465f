//go:build !exactreplay

package sim

const exactReplay = false

// seedRuntime does nothing on stock Go. A seed then gives the same plan, but the
// runtime's own choices make each run of it go differently.
func seedRuntime(uint64) {}
