package verdict

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// This file exports the rest of a fork that is too large to be opened at once (R21).
//
// Any of a fork's chains may be the host's, so none may be left out for want of room. The batches that were
// shut come afterwards, in one remainder or more. A remainder adds entries that are apart, and changes no finding.

// A shutRival is a batch of a fork that has yet to be exported.
type shutRival struct {
	index    uint32
	template Entry
}

// noteShutRivals takes the batches of a fork.
func (l *lifeFold) noteShutRivals(br *proof.Branch, batches []*proof.Batch) {
	for _, b := range batches {
		if !b.Shut || !touchesWindow(&l.window, b) {
			continue
		}
		if l.shutRivals == nil {
			l.shutRivals = map[chain.Hash]shutRival{}
		}
		l.shutRivals[b.Fingerprint] = shutRival{index: b.Index, template: l.entryTemplate(br)}
	}
}

// ShutRivals returns, by fingerprint, the indexes of the last epoch's batches that a remainder should bring.
func (f *Fold) ShutRivals() map[chain.Hash]uint32 {
	if f.current == nil || len(f.current.shutRivals) == 0 {
		return nil
	}
	indexes := map[chain.Hash]uint32{}
	for fingerprint, rival := range f.current.shutRivals {
		indexes[fingerprint] = rival.index
	}
	return indexes
}

// Remainder takes a further reading of the last epoch.
func (f *Fold) Remainder(e *proof.SignedEpoch) error {
	if err := f.checkNamed(e); err != nil {
		return err
	}
	l := f.current
	if l == nil || l.number != e.Life || l.lastEpoch != e.Epoch {
		return ErrOrder
	}
	for _, br := range e.Branches {
		for _, b := range br.Batches {
			if rival, isDue := l.shutRivals[b.Fingerprint]; isDue && b.Lack == proof.None {
				delete(l.shutRivals, b.Fingerprint)
				l.exportBatchApart(b, rival.template, sayFork)
			}
		}
	}
	return nil
}
