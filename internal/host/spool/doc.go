// Package spool keeps an emitter's checkpoints and batches on disk until they
// are saved, and remembers for ever how far each stream has got.
//
// A spool is a log, cut into numbered files, and a state file. The state says
// how far each stream is saved, and the log holds everything after that. So a
// log file may go once the state has passed all that is in it. README.md
// gives the formats, and what a crash at each step leaves.
package spool

import (
	"errors"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// Bounds on what a stream remembers besides its batches.
const (
	MaxSources  = 1 << 15 // sources with a position
	MaxSource   = 4 << 10 // bytes in a source's name, and in its position
	maxStopping = 4 << 10
)

// ErrDamaged means that something which was once synced cannot be read back.
var ErrDamaged = errors.New("the spool is damaged")

// ErrOtherFormat means that a record is just as it was written, and yet cannot be decoded.
var ErrOtherFormat = errors.New("the spool is not in the format of this release")

// ErrFull means that the disk had no room. Nothing was written, and the same
// call may be made again.
var ErrFull = errors.New("the spool's disk is full")

// A Source is how far one input has been read.
type Source struct {
	Name     string
	Position []byte // empty: forget this source
}

// Merge returns the sources after the changes. It alters neither argument.
func Merge(sources, changes []Source) []Source {
	if len(changes) == 0 {
		return sources
	}
	merged := slices.Clone(sources)
	for _, c := range changes {
		if i := Find(merged, c.Name); i >= 0 {
			merged[i] = c
		} else {
			merged = append(merged, c)
		}
	}
	return slices.DeleteFunc(merged, func(s Source) bool { return len(s.Position) == 0 })
}

// Find returns the index of the named source, or -1.
func Find(sources []Source, name string) int {
	return slices.IndexFunc(sources, func(s Source) bool { return s.Name == name })
}

// A Record is a checkpoint or a batch.
type Record struct {
	Stream chain.Stream
	Epoch  uint32

	Checkpoint []byte // if set, the rest is not
	IsOfState  bool   // Remains has found the checkpoint in the state, and not in the log

	Header     chain.SignedHeader
	Tickets    [disperse.Servers]seal.Tag
	Leaves     [disperse.Servers]chain.Hash // of the shares, which are not kept
	Sources    []Source                     // the positions that moved with this batch
	Ciphertext []byte
	// CarriesReceipts is the last epoch whose checkpoint's receipts are sealed in the batch, or zero.
	CarriesReceipts uint32
}

// A Place says where in the log a record is.
type Place struct {
	File         uint64
	Offset, Size uint32
}

// A State is a stream as of its last saved checkpoint or batch.
type State struct {
	Stream chain.Stream
	chain.Position
	Tip        chain.Tip
	End        chain.End // whether that batch closes its epoch; More for a checkpoint
	Time       int64     // the last that the batch claims; zero for a checkpoint
	Checkpoint []byte    // of Epoch; empty in a new life
	Noted      bool      // a saved batch carries that checkpoint's receipts
	GivenUp    uint64    // how many of the last entries were not saved, because their epoch had expired
	RefilledBy int64     // the Unix time by which the host has its whole burst again
	Sources    []Source
	Stopped    string // why this life must never write again, if so
}

// A Stream is what Open found of one stream.
type Stream struct {
	Saved State
	// Passed has, in order, the records that Saved has passed and that some server may
	// lack (R31), as far as the log still has them.
	Passed  []Pending
	Unsaved []Pending // in order, each following the one before
	Last    State     // as it will be once all of them are saved
	// MayLackItsEnd says that none of its records follows the log's damage, which may have taken some that
	// are not saved. After a clean stop it cannot have: the next would be a checkpoint, which the key file shows.
	MayLackItsEnd bool

	unconfirmedOn   disperse.Set // see MayLack
	unconfirmedFrom uint32
}

// A Pending is a record that the servers may still need. Its ciphertext and its
// tickets stay on disk.
type Pending struct {
	Place      Place
	Epoch      uint32
	Checkpoint []byte
	Header     chain.SignedHeader // of a checkpoint: its hash as the fingerprint, and FirstSeq
	Sources    []Source

	CarriesReceipts uint32 // as in its Record
}
