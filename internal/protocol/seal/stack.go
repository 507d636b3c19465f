package seal

// This file is as much of runtime/secret as a program can do for itself. See journal/erasing-in-a-plain-build.md.

// wipedStack is more than any step with a key takes.
const wipedStack = 32 << 10

// onWipedStack runs f, and then overwrites the frames that it has left.
func onWipedStack(f func()) {
	coverStack(false) // or the stack might grow while it has keys, which leaves a copy
	below(f)
	coverStack(true)
}

// below keeps f from being inlined into a frame that is not wiped.
//
//go:noinline
func below(f func()) { f() }

// coverStack has a frame as large as all that f may use.
//
//go:noinline
func coverStack(withZeros bool) {
	if withZeros {
		var frame [wipedStack]byte
		keep(&frame)
	}
}

//go:noinline
func keep(*[wipedStack]byte) {}
