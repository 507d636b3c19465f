// Package descriptors keeps an emitter's inputs from using up its file descriptors. Without one for the
// spool's next file it would have to end, with all its inputs.
//
// The kernel hands out the lowest number that is free. So inputs that keep only low ones leave the rest.
// A number is known only once the file is open, so whatever is opened for a moment, or has yet to be
// checked, comes out of a few loans. Logs and loans together leave a quarter, and clients and loans an eighth.
package descriptors

import (
	"cmp"
	"errors"
	"math"
	"os"
	"sync"
	"syscall"
	"time"
)

// ErrTooMany is for a file or a connection that must not be kept open.
var ErrTooMany = errors.New("too many files are open: raise the limit, with LimitNOFILE or 'ulimit -n'")

// Limit returns how many the process may have.
var Limit = sync.OnceValue(func() int {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only for an unknown resource
	return int(min(limit.Cur, math.MaxInt32))
})

// perLoan is for a log, and for two steps on its path.
const perLoan = 3

// longestLoan is when a call counts as hung. Its loan is then written off, or one file system would stop the logs of all others.
const longestLoan = 5 * time.Second

// loans has one element for each that is out. They come to a sixteenth of the limit.
var loans = make(chan struct{}, max(1, Limit()/16/perLoan))

// Loans returns how many can be out at once.
func Loans() int { return cap(loans) }

// Borrow waits until the caller may open perLoan descriptors. By giveBack, each has to be closed or to have
// passed its check. Until then the caller must not borrow again, nor wait for anyone who might.
func Borrow() (giveBack func()) {
	loans <- struct{}{}
	end := sync.OnceFunc(func() { <-loans })
	writeOff := time.AfterFunc(longestLoan, end)
	return func() {
		writeOff.Stop()
		end()
	}
}

// ReadDir is os.ReadDir with a loan.
func ReadDir(folder string) ([]os.DirEntry, error) {
	defer Borrow()()
	return os.ReadDir(folder)
}

// CheckFile says whether a log may stay open.
func CheckFile(file syscall.Conn) error { return check(file, Limit()/4) }

// CheckConnection says whether a client may stay.
func CheckConnection(conn syscall.Conn) error { return check(conn, Limit()/8) }

func check(open syscall.Conn, reserve int) error {
	raw, err := open.SyscallConn()
	if err != nil {
		return err
	}
	var refusal error
	err = raw.Control(func(fd uintptr) { refusal = checkNumber(int(fd), reserve) })
	return cmp.Or(refusal, err)
}

func checkNumber(fd, reserve int) error {
	if fd >= Limit()-reserve-Loans()*perLoan {
		return ErrTooMany
	}
	return nil
}
