package command

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

// Version describes this build. The Go toolchain derives the number from the
// repository's tag or commit, and its own version lists the experiments.
func Version() string {
	number := "(unknown)"
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		number = info.Main.Version
	}
	return fmt.Sprintf("%s, %s, %s/%s", number, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
