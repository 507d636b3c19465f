package durable

import (
	"testing"

	"golang.org/x/sys/unix"
)

// A child process has a copy of every descriptor from its fork until its exec.
func TestALockIsReleasedAlthoughAChildHasItsDescriptor(t *testing.T) {
	dir := t.TempDir()
	lock, err := OS.Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	copied, err := unix.Dup(int(lock.(interface{ Fd() uintptr }).Fd()))
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(copied)
	if err := lock.Close(); err != nil {
		t.Fatal(err)
	}

	again, err := OS.Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	again.Close()
}
