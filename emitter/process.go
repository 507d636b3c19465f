package emitter

import (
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
