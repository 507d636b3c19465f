package test

import (
	"os"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hideBirthTimes has statx fail in every program that the calling goroutine starts. To those, no
// file system says when files were made. The goroutine keeps its thread, which ends with it.
func hideBirthTimes(t *testing.T) {
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the number of the call
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_STATX, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	must(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	_, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		t.Fatal("this kernel cannot filter system calls:", errno)
	}
}

// R25. A rotation removes the oldest file, and the next log gets its inode. The test makes sure
// of that by writing the old file anew, which looks the same without birth times.
func TestALogThatGetsAnOldInodeIsReadWithoutBirthTimes(t *testing.T) {
	runOnHosts(t, map[string]func(*emitRig){"no-birth-times": func(r *emitRig) {
		hideBirthTimes(r.T)
		r.appendTo("app.log.1", "from before the first start\n")
		time.Sleep(fileTick)
		r.appendTo("app.log", "a\n")
		r.start("--follow", r.path("app.log"))
		r.untilSaved(1)
		r.betweenTwoLooks(func() {
			must(r, os.Rename(r.path("app.log"), r.path("app.log.2")))
			r.overwrite("app.log.1", "b\n")
			time.Sleep(fileTick)
			r.appendTo("app.log", "c\n")
		})
		r.untilRebuilt("c")
		r.stop()
		r.expectTroubles(r.expect("a", "b", "c"))
	}})
}
