package server

import (
	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/server/commit"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file has the checks that only unmarked epochs need (R37). Their records may have been saved
// without agreement, so votes do not protect them, and their receipts do not cover a signature.

// bidFor returns a record as the peers are asked about it.
func bidFor(record *agree.Vote) wire.Bid {
	return wire.Bid{
		Stream:     record.Stream,
		Position:   record.Position,
		Checkpoint: record.Checkpoint,
		Hash:       record.Fingerprint,
		Seq:        record.NextSeq,
	}
}

// clearIfBeyondDoubt notes that a checkpoint which is being offered needs no peer check, if so.
func (in *intake) clearIfBeyondDoubt(b *binding, checkpoint *agree.Vote) {
	bid := bidFor(checkpoint)
	if !b.cleared.Load() && !in.server.repairer.NeedsPeerCheck(&bid) {
		b.cleared.Store(true)
	}
}

// A doubt says what this server may once have given a receipt to a rival of, on a disk that it
// has lost (R16). A second receipt would then let both be saved.
type doubt uint8

const (
	noDoubt doubt = iota
	// The offer is beyond all that the peers hold, but its checkpoint has not been cleared.
	doubtOfCheckpoint
	doubtOfOffer
)

// doubtAbout is called while the ledger enters an offer, so the ledger has compared the offer
// with all that was held when the doubt was judged.
func (in *intake) doubtAbout(b *binding, offer *ledger.Offer) doubt {
	if b.isMarked || in.server.repairer.IsSure() {
		return noDoubt
	}
	bid := bidFor(&offer.Vote)
	if in.server.repairer.NeedsPeerCheck(&bid) {
		return doubtOfOffer
	}
	if !b.cleared.Load() {
		return doubtOfCheckpoint
	}
	return noDoubt
}

// remains reports whether the peers still have to be asked about an offer in the given slot.
//
// A doubt of the offer itself always remains. Its stream may have been settled since, but the
// offer has not been compared with what repair brought in for that.
func (d doubt) remains(b *binding) bool { return d == doubtOfOffer || !b.cleared.Load() }

// errNotCleared puts off an offer that has not passed its peer check. If it has a rival, the
// servers that hold that show it to the host themselves (R7).
var errNotCleared = &wire.Error{Code: wire.CodeLater, Text: "this server is catching up, and fewer than six peers have said that the position is free"}

// answerOnceStored returns the call of answerAfterPeerCheck for a record that has to be agreed first.
func (in *intake) answerOnceStored(b *binding, stream *ledger.StreamState, record agree.Vote, doubt doubt, answer commit.Answer) func() {
	return func() {
		if err := in.answerAfterPeerCheck(b, stream, record, doubt, answer); err != nil {
			in.server.putOff(&answer, asWireError(err))
		}
	}
}

// answerAfterPeerCheck queues a receipt once six peers have said that they hold no rival. A saved
// rival is on seven servers, of which at most three are faulty, so one of any six of nine peers
// would object, or else show the cut under which it was deleted (R33).
func (in *intake) answerAfterPeerCheck(b *binding, stream *ledger.StreamState, record agree.Vote, doubt doubt, answer commit.Answer) error {
	isNeeded := func() bool { return doubt.remains(b) }
	queued := in.server.repairer.CheckWithPeers(bidFor(&record), isNeeded, func(hasPassed bool) {
		refusal := stream.CheckNotCut(record.Position.Epoch)
		if refusal == nil && !hasPassed {
			refusal = errNotCleared
		}
		if refusal == nil {
			b.cleared.Store(true)
			offer := ledger.Offer{Vote: record, Answer: answer, Enrollment: b.enrollment}
			burst := ledger.Burst{Cluster: in.server.Cluster(), Uptime: in.server.uptime(), WaitsForAgreement: in.server.waitsForAgreement()}
			refusal = stream.AnswerWithheld(&offer, &burst)
		}
		if refusal != nil {
			var fine budget.Work
			in.refuse(answer.ID, refusal, nil, &fine)
			in.outbox.Flush()
			b.queue.tab.Add(in.server.uptime(), fine)
			in.from.account.Charge(fine)
		}
	})
	if !queued {
		return refusef(wire.CodeLater, "this server is catching up")
	}
	return nil
}
