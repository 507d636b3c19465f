package server

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file has what a host acts on, other than receipts (R29).

// errLeftToRepair takes the place of a word. A host resends nothing without one, and asks again later (R31).
var errLeftToRepair = refusef(wire.CodeLater, "this server takes nothing that is resent just now")

// sayWhatIsHeld answers AskHeld. The host lets go of its own copy of whatever all ten servers
// list (R31). So the word is sent only once all that it lists is durable.
func (in *intake) sayWhatIsHeld(try attempt) error {
	b := try.binding
	if !b.isAccepted() {
		return ledger.ErrNeedCheckpoint
	}
	if err := b.checkInForce(try.burst.Cluster, try.burst.Time); err != nil {
		return err
	}
	isChallenge := try.nonce.Answer() == chain.WordHeldNow
	if !isChallenge && in.server.repairer.IsLeftToRepair(b.claimedStream) {
		return errLeftToRepair
	}
	word := in.unsignedWord(try, chain.WordHeld, nil)
	group, err := try.listIn(&word)
	if err != nil {
		return err
	}
	in.server.committer.SignAndSendAfter(group, in.outbox, &wire.Held{ID: try.id, Word: word})
	return nil
}

// listIn fills in the word that a question asks for, and returns the commit that makes all of it durable.
func (try attempt) listIn(word *chain.Word) (group uint64, err error) {
	b := try.binding
	isChallenge := try.nonce.Answer() == chain.WordHeldNow
	lookUp := b.stream.HeldAtOnce
	switch {
	case isChallenge && !try.mayWait:
		return 0, ledger.ErrWouldWait
	case isChallenge:
		return 0, b.stream.AnswerChallenge(word, b.epochNumber, try.nonce, &try.burst.Bill)
	case try.mayWait:
		lookUp = b.stream.Held
	}
	held, group, err := lookUp(b.epochNumber, b.hash, &try.burst.Bill)
	word.SetHeld(held)
	return group, err
}

// wordOverAllowance returns the word that goes with the refusal of a host that writes too
// much, or nil if its queue has lately had one. A flood thus costs few signatures.
func (in *intake) wordOverAllowance(try attempt) *chain.Word {
	q := try.binding.queue
	if try.burst.Uptime < q.nextWordAt {
		return nil
	}
	q.nextWordAt = try.burst.Uptime + wordEvery
	try.burst.Bill += price.Word

	index := uint32(0)
	if try.kind == wire.KindOfferShares {
		index = try.offered.Share.Index
	}
	word := in.unsignedWord(try, chain.WordOverAllowance, []chain.Range{chain.Only(index)})
	word.Sign(try.burst.Cluster.ID(), in.server.key)
	return &word
}

func (in *intake) unsignedWord(try attempt, kind chain.WordKind, indexes []chain.Range) chain.Word {
	return chain.Word{
		Server:     uint8(in.server.index),
		Time:       try.burst.Time.UnixMicro(),
		Kind:       kind,
		Checkpoint: try.binding.hash,
		Indexes:    indexes,
	}
}
