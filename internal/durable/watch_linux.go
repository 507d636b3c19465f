package durable

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func (osFS) Stat(name string) (Info, error) { return thisMachine.stat(name) }

func (m *machine) stat(name string) (Info, error) {
	var st unix.Stat_t
	err := unix.Stat(name, &st)
	for err == unix.EINTR {
		err = unix.Stat(name, &st)
	}
	if err != nil {
		return Info{}, &os.PathError{Op: "stat", Path: name, Err: err}
	}
	if st.Mode&unix.S_IFMT == unix.S_IFDIR {
		m.forgetIfUnmounted(st.Dev)
	}
	mark, stamp := m.markOf(st.Dev), st.Ctim.Nano()
	return Info{Size: st.Size, Identity: st.Ino, Changed: stamp ^ mark.mounting, Stamp: stamp, Device: mark.device, FileSystem: st.Dev}, nil
}

// A Watch collects the names in one folder that anyone has changed.
type Watch struct {
	fd     int
	events []byte
}

// WatchFolder begins to watch a folder. Only the machine's own file system can,
// and its kernel may have no watches left, so the caller needs another way too.
func WatchFolder(fsys FS, dir string) (*Watch, error) {
	if fsys != OS {
		return nil, errors.ErrUnsupported
	}
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil, &os.PathError{Op: "watch", Path: dir, Err: err}
	}
	const changes = unix.IN_CREATE | unix.IN_DELETE | unix.IN_MODIFY | unix.IN_CLOSE_WRITE | unix.IN_MOVE |
		unix.IN_DELETE_SELF | unix.IN_MOVE_SELF
	_, err = unix.InotifyAddWatch(fd, dir, changes)
	if err != nil {
		unix.Close(fd)
		return nil, &os.PathError{Op: "watch", Path: dir, Err: err}
	}
	return &Watch{fd: fd, events: make([]byte, 64<<10)}, nil
}

// Changes returns the names that have changed since the last call, and never
// waits. If complete is false, then the kernel has dropped some, or the folder
// itself is gone: the watch is of no more use, and anything may have changed.
func (w *Watch) Changes() (names map[string]bool, complete bool) {
	names = map[string]bool{}
	for {
		n, err := unix.Read(w.fd, w.events)
		if err == unix.EINTR {
			continue
		} else if err != nil {
			return names, err == unix.EAGAIN
		}
		for rest := w.events[:n]; len(rest) > 0; {
			// An event is a watch, a mask, a cookie and the length of a padded name.
			end := unix.SizeofInotifyEvent + int(binary.NativeEndian.Uint32(rest[12:]))
			name := bytes.TrimRight(rest[unix.SizeofInotifyEvent:end], "\x00")
			if len(name) == 0 {
				return names, false
			}
			names[string(name)] = true
			rest = rest[end:]
		}
	}
}

// Close ends the watch.
func (w *Watch) Close() error { return unix.Close(w.fd) }
