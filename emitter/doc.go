// Package emitter seals the log entries of one host or many, and gets them saved
// on a ShardWitness cluster.
//
// An entry is sealed as it is appended, and its key is erased. It is then synced to a
// spool on the host's disk, in a batch with others, and each of the ten servers is offered
// a share of that batch. It is saved once seven have signed for theirs.
//
// An emitter of one host goes by relays if the cluster file lists any, and checks all that
// they bring back. One that carries several hosts always calls the servers itself.
//
// Open affects the whole process in two ways, both so that erased keys stay erased: it
// turns core dumps off, and it has garbage collected every few seconds.
//
// Build with GOEXPERIMENT=runtimesecret, or copies of erased keys can stay in memory. In
// a program that was built without it, Open says so on Config.Logger, or on slog's
// default logger if none is given.
package emitter

import (
	"github.com/shardwitness/shardwitness/internal/host/batching"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// Limits and defaults.
const (
	MaxEntry      = chain.MaxEntry         // 1 MiB
	DefaultBuffer = batching.DefaultBuffer // 256 MiB
	DefaultLinger = batching.DefaultLinger // 64 ms
	LongestLinger = batching.LongestLinger // 140 ms, which the default grows to under load
	EpochLength   = batching.EpochLength   // a minute
)

// ReceiptsFile, in a host's identity folder, proves how far its stream was
// saved. Given to a rebuild, it turns a tail that was cut off into a truncation.
const ReceiptsFile = batching.ReceiptsFile

// Why an entry is not accepted, or not saved.
var (
	ErrBackpressure = batching.ErrBackpressure // the spool or its disk is full, or the host is over its allowance
	ErrTooLarge     = batching.ErrTooLarge     // the entry is over MaxEntry
	ErrClosed       = batching.ErrClosed       // Close has been called
	ErrUnsaved      = batching.ErrUnsaved      // Close has left something in the spool, for the next start
	ErrDenied       = batching.ErrDenied       // the servers refuse the host's identity
	ErrExpired      = batching.ErrExpired      // the entry was given up: see HostStats.GivenUp
	ErrWeaklyStored = batching.ErrWeaklyStored // see HostStats.WeaklyStored
	ErrNotAllSaved  = batching.ErrNotAllSaved  // all else is saved, but one of those two errors holds for some entry
	ErrRival        = batching.ErrRival        // something else has written with the host's keys
)

// A LostError says that entries were taken and could not be written to the spool
// after all. Its field Entries says how many, and Stats counts them as refused, not as accepted.
// That takes a disk which fails, or a file system which cannot set room aside.
// If the emitter has failed, it wraps the reason.
type LostError = batching.LostError
