//go:build !race

package seal

import (
	"bytes"
	"runtime/debug"
	"testing"
	"unsafe"
)

// leaveKey puts a key on the stack, some frames down, and returns where it was.
//
//go:noinline
func leaveKey(depth int) (at uintptr) {
	var frame [1 << 10]byte
	for i := range frame {
		frame[i] = 0xa5
	}
	if depth > 0 {
		return leaveKey(depth-1) + uintptr(frame[depth]-0xa5)
	}
	return uintptr(unsafe.Pointer(&frame))
}

// P4, in a build without runtime/secret. The collector is off, since it could move the stack.
func TestAPlainBuildWipesTheStackAfterAKeyWasUsed(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	isLeftBy := func(run func(func())) bool {
		coverStack(false)
		var at uintptr
		run(func() { at = leaveKey(16) })
		dead := **(**[32]byte)(unsafe.Pointer(&at))
		return bytes.Count(dead[:], []byte{0xa5}) > 0
	}
	if !isLeftBy(below) {
		t.Fatal("the test finds no key even where nothing is wiped")
	}
	if isLeftBy(onWipedStack) {
		t.Error("the key is still there")
	}
}
