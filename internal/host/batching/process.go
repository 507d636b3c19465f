package batching

import (
	"cmp"
	"log/slog"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// forbidCoreDumps keeps live keys and plaintext off the disk. Lowering a limit
// cannot fail.
func forbidCoreDumps() { unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{}) }

// wipeDeadKeys has the copies of the keys that have just died wiped. In a build
// that cannot erase them, collecting garbage for that would be wasted.
func (e *Emitter) wipeDeadKeys() {
	if seal.Erases {
		e.config.Machine.WipeDeadKeys()
	}
}

// warnThatKeysStay tells a program that it was built without key erasure. Nothing
// else would show that: all works, until a thief reads the process's memory. A
// program that gave no logger is told through the default one.
func warnThatKeysStay(logger *slog.Logger) {
	cmp.Or(logger, slog.Default()).Warn("this program was built without key erasure, so an intruder may find used keys in its memory and forge earlier entries: build it with GOEXPERIMENT=runtimesecret")
}
