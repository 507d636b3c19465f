package emitter_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/rebuild"
)

// squeezed is a disk on which another program, while it is told to, takes every
// byte that is free or that the emitter gives back.
type squeezed struct {
	*faultfs.FS
}

func (d squeezed) squeeze() { d.SetCapacity(0) }
func (d squeezed) relent()  { d.SetCapacity(1 << 30) }

// appendUntilRefused returns the entries that were accepted before the first refusal.
func appendUntilRefused(t *testing.T, h *emitter.Host, label string, size int) (accepted [][]byte) {
	t.Helper()
	for i := range (32 << 20) / size {
		entry := fmt.Appendf(nil, "%s %0*d", label, size, i)
		_, err := h.Append(entry)
		if errors.Is(err, emitter.ErrBackpressure) {
			return accepted
		}
		check(t, err)
		accepted = append(accepted, entry)
	}
	t.Fatal("a full disk refused nothing")
	return nil
}

// R4. Whatever was accepted is on the disk when Close says so, although the disk
// filled during an outage and stays full through two more starts.
func TestWhatIsAcceptedHasItsRoomOnTheDisk(t *testing.T) {
	t.Parallel()
	for _, size := range []int{60, 5 << 10, 200 << 10} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			w := up(t, "a", "b")
			disk := squeezed{diskOf(t, w.Host("a"))}
			copyKeys(t, disk, w.Host("b"))
			config := w.config("a", "b").WithFS(disk)
			e := w.open(config)
			want := map[string][][]byte{"a": entries("first", 1, 10), "b": entries("first", 1, 10)}
			for _, h := range e.Hosts() {
				w.save(h, want[h.Name()]...)
			}

			w.stop(6, 7, 8, 9)
			disk.squeeze()
			for _, h := range e.Hosts() {
				want[h.Name()] = append(want[h.Name()], appendUntilRefused(t, h, h.Name(), size)...)
				h.Turn()
			}
			if len(want["a"]) == 1 {
				t.Fatal("no room had been set aside")
			}
			if err := e.Close(briefly(t)); !errors.Is(err, emitter.ErrUnsaved) {
				t.Fatalf("closing on a full disk: %v", err)
			}
			if err := w.open(config).Close(briefly(t)); !errors.Is(err, emitter.ErrUnsaved) {
				t.Fatalf("a start and a stop on the full disk: %v", err)
			}

			w.start(6, 7, 8, 9)
			e = w.open(config)
			check(t, e.WaitOpened(w.ctx))
			disk.relent()
			for _, h := range e.Hosts() {
				more := entries("with room again", 3, size)
				w.save(h, more...)
				want[h.Name()] = append(want[h.Name()], more...)
			}
			check(t, e.Close(w.ctx))
			for host, entries := range want {
				w.expect(host, rebuild.Intact, entries)
			}
		})
	}
}

// copying is a disk that, like ZFS, needs new blocks even to overwrite old ones.
type copying struct {
	durable.FS
	full chan struct{} // closed when there are none
}

type copyingFile struct {
	durable.File
	full chan struct{}
}

func (d copying) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil || filepath.Ext(name) != ".log" && filepath.Base(name) != "next-log" && filepath.Base(name) != "closing-room" {
		return f, err
	}
	return copyingFile{f, d.full}, nil
}

func (f copyingFile) WriteAt(b []byte, offset int64) (int, error) {
	select {
	case <-f.full:
		return 0, syscall.ENOSPC
	default:
		return f.File.WriteAt(b, offset)
	}
}

func TestEntriesThatADiskLosesAfterAllAreCounted(t *testing.T) {
	t.Parallel()
	w := up(t, "a")
	disk := copying{diskOf(t, w.Host("a")), make(chan struct{})}
	config := w.config("a").WithFS(disk)
	config.Linger = patience
	e := w.open(config)
	h := e.Hosts()[0]
	check(t, e.WaitOpened(w.ctx))
	close(disk.full)
	for _, entry := range entries("a", 3, 10) {
		must(h.Append(entry))(t)
	}
	err := e.Close(briefly(t))
	lost, ok := errors.AsType[*emitter.LostError](err)
	if !ok || lost.Entries != 3 || errors.Is(err, emitter.ErrUnsaved) {
		t.Fatalf("Close gave %v", err)
	}
}
