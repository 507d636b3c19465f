package input

import (
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/host/descriptors"
)

// Whoever may write in a log's folder, or in one above it, can put a link there. The emitter
// must not read for that user what he could not read himself. Many honest logs are links too,
// so a link is judged by its owner, which only root can change.

// mostLinks is the kernel's limit for one path.
const mostLinks = 40

// mayLink reports whether a user's link may lead the emitter to a file. Root and the
// emitter's own user can read that anyway, and so can its owner.
func mayLink(linkOwner, fileOwner, emitterUser uint32) bool {
	return linkOwner == 0 || linkOwner == emitterUser || linkOwner == fileOwner
}

// checkLinks says why the links of an absolute path must not lead to a file that was opened by it.
func checkLinks(path string, opened fs.FileInfo) error {
	end, links, err := walk(path)
	file := opened.Sys().(*syscall.Stat_t)
	hasChanged := err == unix.ENOENT || err == nil && (end.Dev != file.Dev || end.Ino != file.Ino)
	if hasChanged {
		return errRotating
	}
	if err != nil {
		return fmt.Errorf("checking the links of %s: %w", path, err)
	}
	return checkOwners(path, links, file.Uid, uint32(os.Geteuid()))
}

// checkOwners says which of the links on a path must not lead to a file of the given owner.
func checkOwners(path string, links []unix.Stat_t, fileOwner, emitterUser uint32) error {
	for _, link := range links {
		if !mayLink(link.Uid, fileOwner, emitterUser) {
			return fmt.Errorf("%s leads through a link of user %d to a file of user %d: if that is meant, give the link to root with chown -h", path, link.Uid, fileOwner)
		}
	}
	return nil
}

// sumOfLinks changes when a link on a path is replaced, which is the only way to give one another target.
// It is zero if there is none, and stays as it is if one only gets another owner or a second name.
func sumOfLinks(path string) (sum int64, _ error) {
	defer descriptors.Borrow()()
	_, links, err := walk(path)
	for _, link := range links {
		if link.Dev != procDevice() {
			sum += int64(link.Ino) + link.Mtim.Nano()
		}
	}
	return sum, err
}

// procDevice is that of /proc, whose links get new inodes and times whenever the kernel has forgotten them.
var procDevice = sync.OnceValue(func() uint64 {
	var self unix.Stat_t
	unix.Stat("/proc/self", &self)
	return self.Dev
})

// walk returns the file that an absolute path leads to, and the links on the way.
// It goes from one open folder to the next, so no link can be swapped in behind a step.
func walk(path string) (end unix.Stat_t, links []unix.Stat_t, _ error) {
	at := unix.AT_FDCWD
	defer func() { unix.Close(at) }()
	steps := stepsOf(path)
	for len(steps) > 0 {
		name := steps[0]
		steps = steps[1:]
		next, err := openStep(at, name, unix.O_NOFOLLOW, &end)
		if err != nil {
			return end, nil, err
		}
		if end.Mode&unix.S_IFMT == unix.S_IFLNK {
			links = append(links, end)
			target, isOfProc, err := readLink(next)
			unix.Close(next)
			if err != nil {
				return end, nil, err
			}
			if len(links) > mostLinks {
				return end, nil, unix.ELOOP
			}
			if !isOfProc {
				steps = append(stepsOf(target), steps...)
				continue
			}
			// Only the kernel can follow a link such as /proc/1/root, and nobody can replace one.
			next, err = openStep(at, name, 0, &end)
			if err != nil {
				return end, nil, err
			}
		}
		unix.Close(at)
		at = next
	}
	return end, links, nil
}

// stepsOf returns the names in a path. The first of an absolute one is "/".
func stepsOf(path string) []string {
	steps := strings.FieldsFunc(path, func(r rune) bool { return r == '/' })
	if strings.HasPrefix(path, "/") {
		return append([]string{"/"}, steps...)
	}
	return steps
}

// openStep opens a name in a folder without the right to read it, and says what it is.
func openStep(folder int, name string, flags int, stat *unix.Stat_t) (int, error) {
	fd, err := unix.Openat(folder, name, unix.O_PATH|unix.O_CLOEXEC|flags, 0)
	if err != nil {
		return -1, err
	}
	if err := unix.Fstat(fd, stat); err != nil {
		unix.Close(fd)
		return -1, err
	}
	return fd, nil
}

func readLink(link int) (target string, isOfProc bool, _ error) {
	var system unix.Statfs_t
	if err := unix.Fstatfs(link, &system); err != nil {
		return "", false, err
	}
	text := make([]byte, unix.PathMax)
	n, err := unix.Readlinkat(link, "", text)
	if err != nil {
		return "", false, err
	}
	return string(text[:n]), system.Type == unix.PROC_SUPER_MAGIC, nil
}
