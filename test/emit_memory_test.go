package test

import (
	"io"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// Promise 45. The unfinished messages alone are larger than the bound, so it is passed however slowly emit reads them.
func TestManyListenersKeepWithinTheEmittersMemory(t *testing.T) {
	t.Parallel()
	const listeners, largeMessagesOfEach, bound = 4, 24, 64 << 20
	r := newEmitRig(t, labtest.Create(t, "web"), "web")
	r.start("--syslog", "tcp://127.0.0.1:0", "--syslog", "tcp://127.0.0.2:0", "--syslog", "tcp://127.0.0.3:0", "--syslog", "tcp://127.0.0.4:0")
	var addresses [][][]byte
	r.until("all listeners", func() bool {
		log, _ := os.ReadFile(r.path("emit.log"))
		addresses = regexp.MustCompile(`msg=reading input="syslog tcp://(.*?)"`).FindAllSubmatch(log, -1)
		return len(addresses) == listeners
	})
	for _, address := range addresses {
		for range largeMessagesOfEach {
			conn := r.send("tcp", string(address[1]), "<38>")
			go io.WriteString(conn, largestEntry[100:]) // emit may make it wait, until it is killed
		}
	}

	var peak int64
	for deadline := time.Now().Add(2 * time.Minute); peak <= bound && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		peak = cluster.WatchPeakRSS(r.cmd.Process.Pid)()
	}
	r.kill()
	knownbug.Expect(t, "each listener has a budget of its own", func(t testing.TB) {
		if peak > bound {
			t.Errorf("emit took %d MiB", peak>>20)
		}
	})
}
