package input

import (
	"bytes"
	"encoding/binary"
	"iter"

	"golang.org/x/sys/unix"
)

// A fileHandle is how fanotify says which file of a file system is meant. Unlike an inode's number, it is not used again.
type fileHandle struct {
	kind  int32
	bytes string
}

// A folderHandle also says which file system is meant.
type folderHandle struct {
	system unix.Fsid
	fileHandle
}

// handleAt returns the zero handle if there is no such file, or its file system has no handles.
func handleAt(dirfd int, path string, flags int) (fileHandle, error) {
	handle, _, err := unix.NameToHandleAt(dirfd, path, flags)
	if err != nil {
		return fileHandle{}, err
	}
	return fileHandle{handle.Type(), string(handle.Bytes())}, nil
}

func handleOfFolder(path string) (folderHandle, error) {
	var system unix.Statfs_t
	if err := unix.Statfs(path, &system); err != nil {
		return folderHandle{}, err
	}
	handle, err := handleAt(unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW)
	return folderHandle{system.Fsid, handle}, err
}

// A fileEvent is what fanotify reports of one name in a folder.
type fileEvent struct {
	mask   uint64
	folder folderHandle
	name   string
	file   fileHandle // only of a write
}

// openFanotify needs no privilege since Linux 5.13.
func openFanotify() (int, error) {
	return unix.FanotifyInit(unix.FAN_CLOEXEC|unix.FAN_NONBLOCK|unix.FAN_REPORT_FID|unix.FAN_REPORT_DFID_NAME, unix.O_RDONLY)
}

// fileEventsOf yields what an instance of fanotify has queued. Busy writers cannot keep it from ending.
func fileEventsOf(fanotify int, buffer []byte) iter.Seq[fileEvent] {
	return func(yield func(fileEvent) bool) {
		for count := 0; count <= mostReportedWrites; {
			n, _ := unix.Read(fanotify, buffer)
			if n <= 0 {
				return
			}
			for rest := buffer[:n]; len(rest) > 0; count++ { // the kernel gives only whole events
				size := binary.NativeEndian.Uint32(rest)
				if !yield(decodeFileEvent(rest[:size])) {
					return
				}
				rest = rest[size:]
			}
		}
	}
}

// decodeFileEvent takes a fanotify_event_metadata, and each fanotify_event_info_fid that follows it.
func decodeFileEvent(b []byte) fileEvent {
	const atMetadataSize, atMask = 6, 8
	const atInfoSize, atSystem, atHandleSize, atHandleKind, atHandle = 2, 4, 12, 16, 20
	native := binary.NativeEndian
	event := fileEvent{mask: native.Uint64(b[atMask:])}
	for rest := b[native.Uint16(b[atMetadataSize:]):]; len(rest) > 0; {
		info := rest[:native.Uint16(rest[atInfoSize:])]
		rest = rest[len(info):]
		number := func(at int) int32 { return int32(native.Uint32(info[at:])) }
		handleEnd := atHandle + number(atHandleSize)
		handle := fileHandle{number(atHandleKind), string(info[atHandle:handleEnd])}
		switch info[0] {
		case unix.FAN_EVENT_INFO_TYPE_FID:
			event.file = handle
		case unix.FAN_EVENT_INFO_TYPE_DFID_NAME:
			system := unix.Fsid{Val: [2]int32{number(atSystem), number(atSystem + 4)}}
			name, _, _ := bytes.Cut(info[handleEnd:], []byte{0})
			event.folder, event.name = folderHandle{system, handle}, string(name)
		}
	}
	return event
}
