package server

import (
	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file is the price list: what package budget charges for each thing that a
// caller can ask. Prices are fixed, and not measured as the work is done, because on
// a busy machine a clock would charge honest callers for the time of others.

// Processor time. A bare number is the work of reading and sending so many bytes.
const (
	readWork      = 5 * budget.Microsecond // one read of a socket
	frameWork     = 3 * budget.Microsecond // checking a share and answering it, apart from its bytes
	signatureWork = 60 * budget.Microsecond
	// burstWork is waking for a connection's frames, and one write to answer them. It is
	// refunded if any of them is a first copy.
	burstWork = 100 * budget.Microsecond
	// checkpointWork is up to nine signatures, and the opening of a key share.
	checkpointWork = 500 * budget.Microsecond
	// spanWork is what one more span of an epoch costs, each time that peers compare it.
	spanWork = 100 * budget.Microsecond
	// fine is added for an offer that is invalid or has a rival. No honest emitter
	// sends many, so this only makes an attack cost more than it takes.
	fine = 2 * budget.Millisecond

	lookUp   = 16 << 10 // finding an epoch on the disk
	fetching = 4 * lookUp
	// Each fragment of a stream adds to that, up to as many as one index can have.
	fragmentWork  = budget.Microsecond
	mostFragments = 256 * maxSpans
	// repairTimes is the work of fetching, decoding and storing one byte.
	repairTimes = 6

	questionCost = 16 << 10
	answerCost   = 1 << 10
	stretchCost  = 256
	payEvery     = 256 << 10 // of a long answer
)

// Memory, in bytes.
const (
	// openingMemory is an opening, and the epoch that it keeps from being collected.
	openingMemory = 1 << 10
	// questionMemory is what any answer under way takes, apart from its buffers.
	questionMemory = 32 << 10
	// listedStreamMemory is added for each stream, if the answer goes through them all.
	listedStreamMemory = 32
	// usageMemory is added for each stream, to add up the room that it takes.
	usageMemory = 128

	epochMemory = 512
	spanMemory  = 256
	pageMemory  = 520 // of fingerprints
)

// workOf returns what taking an offer costs.
func workOf(kind wire.Kind, size int) budget.Work {
	if kind == wire.KindOfferCheckpoint {
		return checkpointWork
	}
	return frameWork + budget.Work(size/2)
}

// refundFor returns what a key gets back for bringing the first copy of a record,
// which the life's allowance pays for.
//
// A share is refunded with an eighth more, which pays for the checkpoints of a host
// that fills its epochs quickly. A checkpoint is not refunded in full, or a thief
// could spend its whole allowance on them, at a hundred times the work for each byte.
func refundFor(record *store.Record) budget.Work {
	if record.Checkpoint != nil {
		return checkpointWork / 2
	}
	const headerAndPath = 350
	paid := workOf(wire.KindOfferShare, headerAndPath+len(record.Share.Data))
	return paid + paid/8
}

// allowanceFor returns what a record takes from its life's allowance (R27). That is in
// bytes of ciphertext, and includes the header, so a batch without entries is not free.
func allowanceFor(record *store.Record) int64 {
	if record.Checkpoint != nil {
		return trust.CheckpointCost
	}
	return trust.BatchOverhead + int64(record.Share.Size)
}

// diskFor returns what a record takes on this server's disk.
func diskFor(record *store.Record) int64 { return allowanceFor(record) / disperse.Needed }

// memoryFor returns what a question holds until it is answered, apart from buffers.
func memoryFor(question wire.Frame, asker *visit, streams int) int {
	decoded := 2 * len(question.Body)
	switch question.Kind {
	case wire.KindClusterFile:
		return questionMemory // it is parsed only if the authority has signed it
	case wire.KindAskStatus, wire.KindAskStatement, wire.KindAskOutlines, wire.KindFetch:
		return questionMemory + decoded
	}
	if asker.enrollment != nil {
		return questionMemory + decoded // a host is refused before anything is listed
	}
	return questionMemory + decoded + streams*listedStreamMemory
}
