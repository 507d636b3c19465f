package test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// The kernel reports each opening and closing in order, so this sees moments that a look into /proc would miss.
func TestRefusedLogsNeverHoldTheReserveOfDescriptors(t *testing.T) {
	t.Parallel()
	const limit, logs = 256, 512
	r := newEmitRig(t, labtest.Up(t, "web"), "web")
	r.under = []string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, limit), "sh"}
	r.makeFolder("logs")
	for i := range logs {
		r.appendTo(fmt.Sprintf("logs/%d.log", i), "line\n")
	}
	inotify, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	must(t, err)
	defer unix.Close(inotify)
	_, err = unix.InotifyAddWatch(inotify, r.path("logs"), unix.IN_OPEN|unix.IN_CLOSE_NOWRITE)
	must(t, err)

	r.start("--follow", r.path("logs/*.log"))
	const enough = 16_000 // reports, which the kernel's queue holds by default
	open, buffer := map[string]bool{}, make([]byte, 1<<20)
	var reports, most int
	r.until("refused logs to try again", func() bool {
		n, _ := unix.Read(inotify, buffer)
		for rest := buffer[:max(n, 0)]; len(rest) > 0 && reports < enough; reports++ {
			var event unix.InotifyEvent
			size, err := binary.Decode(rest, binary.NativeEndian, &event)
			must(t, err)
			name := string(bytes.TrimRight(rest[size:][:event.Len], "\x00"))
			rest = rest[size:][event.Len:]
			delete(open, name)
			if event.Mask == unix.IN_OPEN {
				open[name] = true
			}
			most = max(most, len(open))
		}
		return reports == enough
	})
	if most > limit*3/4 {
		t.Fatalf("%d logs were open at once, of %d files in all", most, limit)
	}
	r.untilSaved(limit / 2)
	r.stop()
}
