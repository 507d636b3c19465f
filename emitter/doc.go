// Package emitter seals the log entries of one host or many, and gets them saved
// on a ShardWitness cluster.
//
// An entry goes through these steps, each in the file named:
//
//	input.go    it waits, or is refused, if the host has no allowance or no room for it
//	host.go     room is reserved, the entry is tagged, and its key is erased
//	linger.go   its batch waits briefly for more
//	epoch.go    the batch is cut, encrypted, dispersed and signed
//	write.go    the batch is synced to the spool
//	send.go     each of the ten servers is offered its share
//	receive.go  their receipts are checked
//	quorum.go   seven make it saved, which is reported in order
//	tidy.go     the spool forgets it
//
// Open affects the whole process in two ways, both so that erased keys stay
// erased: it turns core dumps off, and it has garbage collected every few
// seconds. Build with GOEXPERIMENT=runtimesecret, or copies of erased keys can
// stay in memory.
package emitter

import (
	"errors"
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// Limits and defaults.
const (
	MaxEntry      = chain.MaxEntry
	DefaultBuffer = 256 << 20
	DefaultLinger = 80 * time.Millisecond
	LongestLinger = 170 * time.Millisecond // what the default grows to under load
	EpochLength   = 60 * time.Second
)

// Why an entry is not accepted, or not saved.
var (
	ErrBackpressure = errors.New("the spool or its disk is full, or the host is over its allowance: try again later")
	ErrTooLarge     = errors.New("an entry may have at most 1 MiB: split it")
	ErrClosed       = errors.New("the emitter is closed")
	ErrUnsaved      = errors.New("not everything is saved yet: the spool keeps it for the next start")
	ErrDenied       = errors.New("the servers refuse this identity")
	ErrRival        = errors.New("something else has written with this host's keys")
)

// A LostError says that entries were accepted and could not be written to the
// spool after all. That takes a file system which cannot set room aside.
type LostError struct {
	Entries uint64
}

func (e *LostError) Error() string {
	return fmt.Sprintf("the last %d entries that were accepted are lost: the spool's disk is full, and did not keep the room that was set aside for them. Put the spool on ext4 or XFS", e.Entries)
}

const reenroll = "make new keys in a new folder with 'shardwitness keygen', and have the authority enroll them as the host's next life"
