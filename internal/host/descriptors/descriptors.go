// Package descriptors keeps an emitter's inputs from using up its file descriptors. Without one for the
// spool's next file it would have to end, with all its inputs.
//
// The kernel hands out the lowest number that is free. So inputs that keep only low ones leave the rest.
package descriptors

import (
	"errors"
	"math"
	"sync"
	"syscall"
)

// ErrTooMany is for a file or a connection that must not be kept open.
var ErrTooMany = errors.New("too many files are open: raise the limit, with LimitNOFILE or 'ulimit -n'")

// Limit returns how many the process may have.
var Limit = sync.OnceValue(func() int {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only for an unknown resource
	return int(min(limit.Cur, math.MaxInt32))
})

// CheckFile says whether a log may stay open. Logs leave a quarter of the numbers.
func CheckFile(file syscall.Conn) error { return check(file, Limit()-Limit()/4) }

// CheckConnection says whether a client may stay. Clients leave an eighth.
func CheckConnection(conn syscall.Conn) error { return check(conn, Limit()-Limit()/8) }

func check(open syscall.Conn, bound int) error {
	raw, err := open.SyscallConn()
	if err != nil {
		return err
	}
	var isBeyond bool
	err = raw.Control(func(fd uintptr) { isBeyond = int(fd) >= bound })
	if isBeyond {
		return ErrTooMany
	}
	return err
}
