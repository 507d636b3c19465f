package input

import (
	"bytes"
	"encoding/binary"
	"iter"

	"golang.org/x/sys/unix"
)

// folderWatch is for a watch that is asked for again at each look. To replace it would clear its mask for a moment.
const folderWatch = unix.IN_ONLYDIR | unix.IN_MASK_ADD

// eventsOf yields what an instance of inotify has queued, each with its name, which is in the buffer.
func eventsOf(inotify int, buffer []byte) iter.Seq2[unix.InotifyEvent, []byte] {
	return func(yield func(unix.InotifyEvent, []byte) bool) {
		for {
			n, _ := unix.Read(inotify, buffer)
			if n <= 0 {
				return
			}
			for rest := buffer[:n]; len(rest) > 0; { // the kernel gives only whole events
				field := func(i int) uint32 { return binary.NativeEndian.Uint32(rest[4*i:]) }
				event := unix.InotifyEvent{Wd: int32(field(0)), Mask: field(1), Cookie: field(2), Len: field(3)}
				name := rest[unix.SizeofInotifyEvent:][:event.Len]
				rest = rest[unix.SizeofInotifyEvent+event.Len:]
				if !yield(event, bytes.TrimRight(name, "\x00")) {
					return
				}
			}
		}
	}
}
