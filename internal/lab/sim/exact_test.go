//go:build exactreplay

package sim

import "runtime"

// seedRuntime exists only in the runtime that package overlay makes.
func seedRuntime(seed uint64) { runtime.SeedBubbles(seed) }
