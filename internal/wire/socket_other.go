//go:build !linux

package wire

import (
	"net"
	"syscall"
)

// Elsewhere than on Linux, a socket makes its calls by way of package net.

func (*socket) useRawCalls(*net.TCPConn)               {}
func preferCubic(_, _ string, _ syscall.RawConn) error { return nil }
func hasHungUp(syscall.RawConn) bool                   { return false }
func unacknowledgedBytes(syscall.RawConn) int64        { return 0 }

func wakeOnlyFor(syscall.RawConn, int) error { return nil }
