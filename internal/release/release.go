// Package release names the version of the running program.
package release

import "runtime/debug"

// stamped is set by the linker in 'make dist'.
var stamped string

// Version returns the stamped version, or else the one that Go has taken from the module or the checkout.
func Version() string {
	if stamped != "" {
		return stamped
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(unknown)"
}
