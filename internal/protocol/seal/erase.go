//go:build goexperiment.runtimesecret

package seal

import "runtime/secret"

// Erases reports whether this build wipes the copies of keys that the compiler
// and the standard library leave behind. Released builds do.
//
// Go leaves the experiment off, so a plain go build lacks it, and the Makefile turns it on. Turn it on for every
// emitter whose host could be taken. What it gains against a thief was not measured. A tag and a step of the
// ratchet took 0.85 µs with it, and 0.77 µs without (journal/two-layers.md).
const Erases = true

// Erasing runs f, then wipes the registers and the stack that it used. What f
// allocated is wiped when the garbage collector frees it.
func Erasing(f func()) { secret.Do(f) }
