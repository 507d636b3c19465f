package input

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A mapped log that was closed in a stop looks like one that was also begun anew, with lines of the same length.
// A position can have no checksum. But ext4 gives a file that is emptied other blocks, and otherwise leaves them
// where they are. So at a stop the position of such a log says where its first block is (R25).

// firstBlockOf returns where a file begins on its disk. It returns zero if the file has no block there yet, and on
// other file systems, which may move blocks by themselves.
func firstBlockOf(file *os.File) uint64 {
	var system unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &system) != nil || system.Type != unix.EXT4_SUPER_MAGIC {
		return 0
	}
	const fiemap = 0xc020660b // FS_IOC_FIEMAP, which takes a struct fiemap, here with room for one extent
	request := struct {
		start, length              uint64
		flags, found, wanted, _    uint32
		logical, physical, covered uint64
		_                          [32]byte
	}{length: 1, wanted: 1}
	if _, _, failure := unix.Syscall(unix.SYS_IOCTL, file.Fd(), fiemap, uintptr(unsafe.Pointer(&request))); failure != 0 {
		return 0
	}
	return request.physical
}

func (p position) wasEmptiedSince(file *os.File) bool {
	return p.firstBlock != 0 && p.firstBlock != firstBlockOf(file)
}
