package emitter_test

import (
	"bytes"
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/rebuild"
)

// appendUntilStopped returns the entries that h has accepted.
func appendUntilStopped(t *testing.T, h *emitter.Host, pause time.Duration) (accepted [][]byte) {
	for _, entry := range entries("a", 10_000, 10) {
		if _, err := h.AppendWait(t.Context(), entry); err != nil {
			return accepted
		}
		accepted = append(accepted, entry)
		time.Sleep(pause)
	}
	t.Fatal("the host was never stopped")
	return nil
}

// The long linger keeps entries in the open batch when the servers deny the host.
func TestWhatWasAcceptedWhenAnEnrollmentEndedIsSavedAfterItsRenewal(t *testing.T) {
	for name, isKilled := range map[string]bool{"closed": false, "killed a second later": true} {
		runOnFakeClock(t, name, func(t *testing.T) {
			w := up(t, "a")
			w.enrollUntil("a", time.Now().Add(6*time.Second))
			config := w.config("a")
			config.Linger = time.Hour
			e := w.open(config)
			h := e.Hosts()[0]
			check(t, e.WaitOpened(w.ctx))
			w.stop(0, 1, 2, 3, 4, 5, 6)
			time.Sleep(7 * time.Second)
			h.Turn()
			w.start(0, 1, 2, 3, 4, 5, 6)
			accepted := appendUntilStopped(t, h, 10*time.Millisecond)

			verdict := rebuild.Open
			if isKilled {
				time.Sleep(time.Second)
				e.Kill()
			} else {
				verdict = rebuild.Intact
				h.Refused(3) // what an input had read by then
				if err := e.Close(w.ctx); !errors.Is(err, emitter.ErrDenied) {
					t.Fatalf("Close gives %v", err)
				}
			}

			w.enrollUntil("a", time.Now().Add(24*time.Hour))
			check(t, w.open(w.config("a")).Close(w.ctx))
			report := w.expect("a", verdict, accepted)
			var refused uint64
			for _, finding := range report.Findings {
				if finding.Kind == rebuild.Refused {
					refused += finding.Count
				}
			}
			if !isKilled && refused != 3 {
				t.Errorf("the findings are %+v", report.Findings)
			}
		})
	}
}

func TestASpoolThatHasLostItsEndNamesTheEntriesAndDoesNotStart(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := newWorld(t, "a")
		disk := diskOf(t, w.Host("a"))
		e := w.open(w.config("a").WithFS(disk))
		name := filepath.Join(w.Host("a"), "spool", "0000000000000001.log")
		for _, entry := range entries("a", 4, 300) {
			must(e.Hosts()[0].Append(entry))(t)
		}
		time.Sleep(100 * time.Millisecond)
		withFour := must(durable.ReadFile(disk, name))(t)
		for _, entry := range entries("b", 6, 300) {
			must(e.Hosts()[0].Append(entry))(t)
		}
		time.Sleep(100 * time.Millisecond)
		withTen := must(durable.ReadFile(disk, name))(t)
		cutShort := withTen[:bytes.LastIndex(withTen, []byte("SWS1"))+100]

		killed := disk.Image(faultfs.KeepAll, 0)
		if err := e.Close(briefly(t)); !errors.Is(err, emitter.ErrUnsaved) {
			t.Fatalf("Close gives %v", err)
		}
		poweredOff := disk.Image(faultfs.LoseAll, 0)

		for how, lose := range map[string]func(*faultfs.FS) error{
			"removed":       func(disk *faultfs.FS) error { return disk.Remove(name) },
			"cut short":     func(disk *faultfs.FS) error { return durable.WriteFile(disk, name, cutShort) },
			"partly zeroed": func(disk *faultfs.FS) error { return durable.WriteFile(disk, name, withFour) },
		} {
			want := "with entries 5 to 10"
			if how == "removed" {
				want = "could reuse sequence numbers" // the key file shows that already
			}
			for _, image := range []*faultfs.FS{killed, poweredOff} {
				damaged := image.Image(faultfs.KeepAll, 0)
				check(t, lose(damaged))
				for range 2 { // a start that fails must not hide the loss from the next
					e, err := emitter.Open(w.ctx, w.config("a").WithFS(damaged))
					if err == nil {
						e.Kill()
					}
					if err == nil || !strings.Contains(err.Error(), want) {
						t.Errorf("the last file is %s, and a start gives %v", how, err)
					}
				}
			}
		}
	})
}
