package server

import (
	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/exhibit"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file gives an investigator this server's word that it stores a batch (R42).
// It goes by the files alone, so an offer that is not agreed yet gets no word.

var errWordsForGrants = refusef(wire.CodeDenied, "words for an exhibit are only for the holder of a grant")

func (r *response) wordsForExhibit(q *wire.AskWords) error {
	if !r.to.isInvestigator() {
		return errWordsForGrants
	}
	if err := r.to.checkMayHaveShares(); err != nil {
		return err
	}
	s := r.server
	for i, asked := range q.Batches {
		if err := r.checkMaySee(asked.Stream.Host); err != nil {
			return err
		}
		header, err := r.storedHeader(asked)
		if err != nil {
			return err
		}
		if header == nil {
			continue
		}
		word := exhibit.UnsignedWord(header, s.index, s.now())
		word.Sign(s.Cluster().ID(), s.key)
		if err := r.send(&wire.Vouched{Batch: i, Signature: header.Signature, Word: word}, price.Word); err != nil {
			return err
		}
	}
	return nil
}

// storedHeader returns nil if the files do not have the batch.
func (r *response) storedHeader(asked wire.AskedBatch) (header *chain.SignedHeader, err error) {
	if err := r.charge(price.Fetch); err != nil {
		return nil, err
	}
	endRead, err := r.beginRead(budget.LongRead, asked.Stream.Host)
	if err != nil {
		return nil, err
	}
	defer endRead()
	r.chargeForFragments(asked.Stream)

	const withData = false
	epoch, index := r.shown(asked.Stream, chain.Only(asked.Position.Epoch)), chain.Only(asked.Position.Index)
	err = r.server.store.Read(asked.Stream, epoch, index, withData, func(block store.Block) error {
		if block.Checkpoint {
			return nil
		}
		shares, err := chain.ParseRun(nil, block.Bytes)
		r.unpaid += budget.Work(block.Buffer) + price.ParsedHeader*budget.Work(len(shares))
		for _, share := range shares {
			if share.Fingerprint == asked.Fingerprint {
				header = &share.SignedHeader
			}
		}
		return err
	})
	return header, err
}
