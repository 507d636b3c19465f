// Package price is a server's price list: what package budget charges for each thing
// that a caller can ask (R26). All of it is tuning.
//
// Prices are fixed, and not measured as the work is done, because on a busy machine a
// clock would charge honest callers for the time of others.
package price

import (
	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Processor time for offers. A bare number is the work of reading and sending so many bytes.
const (
	// Signature is the check of one signature.
	Signature = 60 * budget.Microsecond
	// Burst is waking for a connection's frames, and one write to answer them. It is
	// refunded if any of them is a first copy.
	Burst = 100 * budget.Microsecond
	// Span is what one more span of an epoch costs, each time that peers compare it.
	Span = 100 * budget.Microsecond
	// Storing is committing, indexing and rewriting one batch, apart from its bytes.
	// It is charged only for those that their life does not cover.
	Storing = 12 * budget.Microsecond
	// Fine is added for an offer that is invalid or has a rival. No honest emitter
	// sends many, so this only makes an attack cost more than it takes.
	Fine = 2 * budget.Millisecond

	// Checkpoint is up to nine signatures, and the opening of a key share.
	Checkpoint = 500 * budget.Microsecond
	// Rebinding is what is left of that if the very same checkpoint was opened before.
	Rebinding = 50 * budget.Microsecond
	// Word is finding out what a word says, and signing it if no other shares its signature.
	Word = 40 * budget.Microsecond
	// Parcel is the root of one, and two echoes that nine peers may each have to keep. It is never refunded,
	// since a carrier can make any number of parcels around one good item. It must stay near the price of a
	// share, or a thief behind an honest relay could run up its bill with batches that have to be sent again one by one.
	Parcel = 4 * budget.Microsecond
	// Ping is reading one, and echoing it.
	Ping = 3 * budget.Microsecond

	// shareOffer is checking a share and answering it, apart from the bytes of its data.
	shareOffer = 4 * budget.Microsecond
)

// Processor time for questions and for repair.
const (
	// Question is any question, with one look-up.
	Question budget.Work = 16 << 10
	// Answer is one message of an answer, or one header that is read for it.
	Answer budget.Work = 1 << 10
	// ParsedHeader is one header of a run that is sent only in part.
	ParsedHeader budget.Work = 256
	// ListedStretch and ListedSpan are each one item of a list.
	ListedStretch budget.Work = 256
	ListedSpan    budget.Work = 128
	// ListedVote is one vote in a list or a question, apart from any look at the disk.
	ListedVote budget.Work = 512
	// ListedMark is hashing one batch's mark, for the answer to a challenge.
	ListedMark budget.Work = 40
	// Standing is saying from memory whether one record has a vote or is stored.
	Standing = budget.Microsecond
	// KeptCut is one cut in a list, or in the file of all cuts.
	KeptCut budget.Work = 256

	// LookUp is finding an epoch on the disk.
	LookUp budget.Work = 16 << 10
	// Fragment is added to that for each fragment of the stream.
	Fragment = budget.Microsecond
	// Fetch is beginning to read an epoch's shares.
	Fetch = 4 * LookUp
	// SharedLookUp and SharedFetch take the place of those two for a part that shares its
	// question. Its neighbours have just been read, and no system call is made for it alone.
	SharedLookUp budget.Work = 4 << 10
	SharedFetch              = 2 * SharedLookUp
	// WastedDraft is finding out that a statement or a list is too long to share a question.
	WastedDraft budget.Work = 256 << 10
	// CatalogueRow is reading what one file holds of one chapter of a stream.
	CatalogueRow budget.Work = 192
	// ComparedStretch is looking up one stretch, or comparing it with a peer's.
	ComparedStretch = 2 * budget.Microsecond
	// RepairedEpoch is asking the peers for an epoch. Each of its batches adds a Signature.
	RepairedEpoch = 140 * budget.Microsecond
	// RepairedByte is what one byte of a peer's answer adds to receiving, decoding and storing.
	RepairedByte budget.Work = 6
	// MadePiece is asking three peers for their shares of one.
	MadePiece = 60 * budget.Microsecond
	// MadeByte is gathering, decoding and sending one byte of a piece for a peer, and CheckedByte is what that peer is left to do (R44).
	MadeByte    budget.Work = 2
	CheckedByte budget.Work = 2
)

// Memory, in bytes.
const (
	// CheckpointMemory is what a connection keeps of a checkpoint that it has offered,
	// and the epoch that it thereby keeps from being collected.
	CheckpointMemory = 1 << 10
	// SlotMemory is one place in a connection's table of slots, whether it is bound or not.
	SlotMemory = 8
	// StreamQueueMemory is what a connection keeps for each stream that it has named.
	StreamQueueMemory = 256
	// RequestMemory is a request that waits in a queue, apart from its share or its checkpoint.
	RequestMemory = 640
	// QuestionMemory is what any answer under way takes, apart from its buffers.
	QuestionMemory = 32 << 10
	// PartMemory is added for each of its parts, if it has several.
	PartMemory = 1 << 10
	// ListedStreamMemory is added for each stream, if the answer goes through them all.
	ListedStreamMemory = 32
	// VotesMemory is one part of a list of votes, and ListedVoteMemory is added for each that is open.
	VotesMemory      = 512 * wire.MaxVotesListed
	ListedVoteMemory = 8
	// ListedOrderMemory is added for each order in one part of a list of them.
	ListedOrderMemory = 256
	// ProposalMemory is added for each proposed cut, whose checkpoint is kept until all are judged.
	ProposalMemory = 2 << 10
	// UsageMemory is added for each stream, to add up the room that it takes.
	UsageMemory = 128

	// EpochMemory, SpanMemory and FingerprintPageMemory make up an epoch that is loaded.
	EpochMemory           = 512
	SpanMemory            = 256
	FingerprintPageMemory = 1536
)

// OfEffort returns what some reading of the store costs. BenchmarkStatement, in the store, measures it.
func OfEffort(e store.Effort) budget.Work {
	const row, piece = 3 * budget.Microsecond / 2, budget.Microsecond / 2
	return CatalogueRow*budget.Work(e.Keys) + row*budget.Work(e.Rows) + LookUp*budget.Work(e.Indexes) +
		SharedLookUp*budget.Work(e.Chapters) + piece*budget.Work(e.Pieces)
}

// OfStatement returns what a statement about so many lives costs, apart from its Effort.
func OfStatement(lives int) budget.Work { return SharedLookUp * budget.Work(max(lives, 1)) }

// OfShare returns what it costs to check and answer a share with so many bytes of data.
func OfShare(size int) budget.Work { return shareOffer + budget.Work(size/2) }

// OfUnread returns what it costs to receive a request of this size, name it, and refuse it without a check.
func OfUnread(size int) budget.Work { return budget.Work(size / 2) }

// Deposit returns what a carrier pays for a frame before any of it is read. For shares
// that is less than their price, since they have not been counted.
func Deposit(frame wire.Frame) budget.Work {
	switch frame.Kind {
	case wire.KindOfferCheckpoint:
		return Checkpoint
	case wire.KindAskHeld:
		return Word
	}
	return OfShare(len(frame.Body))
}

// Refund returns what a key gets back for bringing the first copy of a record,
// which the life's allowance pays for.
//
// A share is refunded with an eighth more, which pays for the checkpoints of a host
// that fills its epochs quickly. A checkpoint is not refunded in full, or a thief
// could spend its whole allowance on them, at a hundred times the work for each byte.
func Refund(record *store.Record) budget.Work {
	if record.Checkpoint != nil {
		return Checkpoint / 2
	}
	paid := OfShare(len(record.Share.Data))
	return paid + paid/8
}

// Allowance returns what a record takes from its life's allowance (R27). That is in
// bytes of ciphertext, and includes the header, so a batch without entries is not free.
func Allowance(record *agree.Vote) int64 {
	if record.IsForCheckpoint() {
		return trust.CheckpointCost
	}
	return trust.BatchOverhead + int64(record.Size)
}

// Disk returns what a record takes on this server's disk.
func Disk(record *agree.Vote) int64 { return Allowance(record) / disperse.Needed }

// What a peer pays to have its call passed on to another server: once, and for each read beside its bytes.
const (
	Detour     = 200 * budget.Microsecond
	DetourRead = 4 * budget.Microsecond
)
