// Package seal holds the keys that evolve: the ratchets of an epoch, and
// the tree of one-time checkpoint keys. Each use of a key erases it. The
// package does no I/O and reads no clock.
package seal

import "crypto/sha256"

// Prefixes keep the uses of one ratchet value apart.
const (
	stepEntry byte = iota + 0x10
	stepBatch
	useBatch
	stepTree
	useNodeKey
	useNodeChildren
	stepTicket
	useTicket
	useStamp
	commitCipher
)

func derive(prefix byte, key *[32]byte) [32]byte {
	var b [33]byte
	b[0] = prefix
	copy(b[1:], key[:])
	return sha256.Sum256(b[:])
}
