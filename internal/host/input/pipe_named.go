package input

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// A named pipe lets new writers in for as long as it has a reader, and its bytes vanish with the last
// descriptor. So an emitter that has read one to its end must cease to be its reader at once. Later
// writers then wait for the next emitter.

func (p *pipe) isNamed() bool {
	var file unix.Stat_t
	var fileSystem unix.Statfs_t
	if unix.Fstat(int(p.fd), &file) != nil || unix.Fstatfs(int(p.fd), &fileSystem) != nil {
		return false
	}
	return file.Mode&unix.S_IFMT == unix.S_IFIFO && fileSystem.Type != unix.PIPEFS_MAGIC
}

// letGoIfEmpty is for a pipe that has given io.EOF. It reports false if a writer has come since, and Read is to go on.
//
// It exchanges the reading end for a writing one. That shuts writers out and still shows what
// the pipe holds, so nothing can slip in between the last look and the closing.
func (p *pipe) letGoIfEmpty() (hasEnded bool) {
	if !p.isNamed() {
		return true
	}
	itself := "/proc/self/fd/" + strconv.Itoa(int(p.fd))
	if err := p.replaceBy(itself, unix.O_WRONLY); err != nil {
		// The emitter may only read this pipe, so it has to look first.
		if p.hasBytes() {
			return false
		}
		p.replaceBy(os.DevNull, unix.O_RDONLY) // if that fails, what comes later is reported as unread
		return true
	}
	if !p.hasBytes() {
		return true
	}
	err := p.replaceBy(itself, unix.O_RDONLY)
	if err == nil {
		p.poller.Control(func(epoll uintptr) { err = p.addTo(int(epoll)) })
	}
	return err != nil // the bytes are then reported as unread
}

// replaceBy keeps the descriptor's number, which must not go to some other file.
func (p *pipe) replaceBy(path string, mode int) error {
	opened, err := unix.Open(path, mode|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(opened)
	return unix.Dup3(opened, int(p.fd), unix.O_CLOEXEC)
}
