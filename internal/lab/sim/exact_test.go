//go:build exactreplay

package sim

import "runtime"

const exactReplay = true

// seedRuntime exists only in the runtime that package overlay makes.
func seedRuntime(seed uint64) { runtime.SeedBubbles(seed) }
