//go:build goexperiment.runtimesecret

package seal

import "runtime/secret"

// Erases reports whether this build wipes the copies of keys that the compiler
// and the standard library leave behind. Released builds do.
const Erases = true

// Erasing runs f, then wipes the registers and the stack that it used. What f
// allocated is wiped when the garbage collector frees it.
func Erasing(f func()) { secret.Do(f) }
