package store

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
)

func TestAPurgeFreesAFloodThatIsStillInALog(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := open(t, dir, Options{manual: true})
	flooder := newHost(0)
	must(t, s.Append(flooder.epochs(150, 8)))
	taken := func() int64 {
		logs, err := filepath.Glob(filepath.Join(dir, logDir, "*.log"))
		must(t, err)
		bytes := roomTaken(t, dir)
		for _, name := range logs {
			info, err := os.Stat(name)
			must(t, err)
			bytes += 512 * info.Sys().(*syscall.Stat_t).Blocks
		}
		return bytes
	}
	s.opts.Reserve = 1 << 60 // so that nothing fits
	before := taken()

	s.SetPolicy(purging(flooder.stream, 2))
	must(t, s.freePurged())
	after := taken()
	knownbug.Expect(t, "a purge frees nothing of a log until there is room to rewrite it", func(t testing.TB) {
		if after > before/2 {
			t.Errorf("%d bytes of %d are still taken", after, before)
		}
	})
}
