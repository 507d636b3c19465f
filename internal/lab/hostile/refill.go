package hostile

import (
	"math/rand/v2"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file tells the lies about votes to a peer that is copying its votes back (R16).

// tellOpenVotes answers a peer that asks for the list.
func (q *inquiry) tellOpenVotes(story *Story, question *wire.AskOpenVotes) error {
	switch q.voteLie(story) {
	case DenyVotes:
		return nil
	case FloodEchoes:
		if err := q.out.Queue(&wire.OpenVotes{Votes: InventVotes(chain.Stream{Host: "invented", Life: 1})}); err != nil {
			return err
		}
	}
	return q.ask(question, q.pass)
}

// InventVotes returns as many votes for batches of a stream's first epoch as one part of a list may have.
func InventVotes(stream chain.Stream) []agree.Vote {
	votes := make([]agree.Vote, wire.MaxVotesListed)
	random := rand.NewChaCha8([32]byte{byte(rand.Uint32()), byte(rand.Uint32())})
	for i := range votes {
		seq := uint64(i + 1)
		votes[i] = agree.Vote{Stream: stream, Position: chain.Position{Epoch: 1, Index: uint32(seq)}, FirstSeq: seq, NextSeq: seq + 1, Size: 1}
		random.Read(votes[i].Name[:])
	}
	return votes
}

// tellHoldings answers a peer that asks about the votes in somebody's list.
func (q *inquiry) tellHoldings(story *Story, question *wire.AskHoldings) error {
	count := len(question.Votes)
	switch q.voteLie(story) {
	case DenyVotes:
		return q.out.Queue(&wire.Holdings{Holdings: slices.Repeat([]agree.Holding{agree.Lacks}, count)})
	case ClaimAll, FloodEchoes:
		return q.out.Queue(&wire.Holdings{Holdings: slices.Repeat([]agree.Holding{agree.HasRecord}, count)})
	case GarbleEchoes:
		return q.out.Queue(&wire.Holdings{Holdings: slices.Repeat([]agree.Holding{agree.Lacks}, count/2)})
	}
	return q.ask(question, q.pass)
}
