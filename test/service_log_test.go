package test

import (
	"encoding/json"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// Both log that they listen before they answer anyone, and the server logs each cluster file under a lock.
func TestAServerAndARelayGoOnWhateverBecomesOfTheirLogs(t *testing.T) {
	t.Parallel()
	for name, hasReaderGone := range map[string]bool{"stalled": false, "gone": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := labtest.Create(t)
			_, err := c.EnsureRelays(1)
			must(t, err)
			must(t, c.Start(t.Context(), 1, 2, 3, 4, 5, 6, 7, 8, 9))

			reader, log, err := os.Pipe()
			must(t, err)
			defer reader.Close()
			defer log.Close()
			size, err := unix.FcntlInt(log.Fd(), unix.F_GETPIPE_SZ, 0)
			must(t, err)
			_, err = log.Write(make([]byte, size))
			must(t, err)
			if hasReaderGone {
				must(t, reader.Close())
			}
			for _, args := range [][]string{
				{"serve", "--identity", c.Identity(0), "--data", c.Data(0)},
				{"relay", "--identity", c.RelayIdentity(0)},
			} {
				cmd := labtest.Command(t.Context(), c.Programs.Shardwitness(), append(args, "--cluster", c.File(), "--memory-limit", "512MiB")...)
				cmd.Stderr = log
				must(t, cmd.Start())
				defer func() {
					must(t, cmd.Process.Signal(syscall.SIGTERM))
					if err := cmd.Wait(); err != nil {
						t.Errorf("%s: %v", args[0], err)
					}
				}()
			}

			must(t, c.RevokeStrangers(1))
			if out := runAsInvestigator(t, c, "publish", "--timeout", "1m"); out.Exit != 0 {
				t.Fatalf("publish: exit %d\n%s", out.Exit, out.Stderr)
			}
			for end := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
				out := runAsInvestigator(t, c, "status", "--json")
				var status struct{ Relays []struct{ State string } }
				must(t, json.Unmarshal([]byte(out.Stdout), &status))
				if status.Relays[0].State != "unreachable" {
					break
				}
				if time.Now().After(end) {
					t.Fatalf("the relay does not answer: %s", out.Stdout)
				}
			}
		})
	}
}
