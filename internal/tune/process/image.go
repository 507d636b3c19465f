//go:build linux

package process

import (
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// leastForAnImage is what an image's server divides among its parts.
const leastForAnImage = 4 << 30

// LimitImageMemory is for the process of an image, whose files may ask for any amount. It gets a tenth of the machine,
// and dies if it takes more. If the machine runs out before that, the kernel kills the largest such process, and not their reader.
func LimitImageMemory() error {
	limit := max(leastForAnImage, availableMemory()/disperse.Servers)
	debug.SetMemoryLimit(limit / 4 * 3)
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0) // some sandboxes lack it, and the limit holds without
	if hasRaceDetector {
		return nil // which maps far more than it uses
	}
	var data unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_DATA, &data); err != nil {
		return err
	}
	data.Cur = min(data.Cur, uint64(limit))
	return unix.Setrlimit(unix.RLIMIT_DATA, &data)
}
