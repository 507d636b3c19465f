package command

import (
	"fmt"
	"runtime"

	"github.com/shardwitness/shardwitness/internal/release"
)

// Version describes this build. The Go toolchain derives the number from the
// repository's tag or commit, and its own version lists the experiments.
func Version() string {
	return fmt.Sprintf("%s, %s, %s/%s", release.Version(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
