package gather

import (
	"context"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// A lineage has the checkpoints from which the host's receipts file descends (R21).
//
// The file names only the last batch that was saved. But a host saves in order, and each checkpoint
// names the one before it, so all on the way back from there was saved too. That way is followed
// only for a life whose keys have signed rivals, and only once.
type lineage struct {
	checkpoints map[chain.Hash]bool // nil until it is first needed
	namedEpochs []uint32            // by the file, in order
	unread      uint32              // the highest epoch that has to be read next, or 0
}

func (g *lineage) has(checkpoint chain.Hash) bool { return g.checkpoints[checkpoint] }

// branchOf returns the one checkpoint of e that is in the lineage. It returns nil if there is none,
// or if the file has the receipts of two copies of the host.
func (g *lineage) branchOf(e *proof.SignedEpoch) (found *proof.Branch) {
	for _, br := range e.Branches {
		if g.has(br.Hash) && found != nil {
			return nil
		}
		if g.has(br.Hash) {
			found = br
		}
	}
	return found
}

// extendTo follows the lineage back until it has the checkpoints of an epoch, and of the one before.
func (g *lineage) extendTo(ctx context.Context, l *lifeReader, epoch uint32) error {
	if g.checkpoints == nil {
		g.begin(l)
	}
	for g.unread >= epoch && len(g.checkpoints) < maxLineage {
		first := max(epoch, g.unread-min(g.unread, lineageStep-1))
		if err := g.read(ctx, l, chain.Range{First: first, Last: g.unread}); err != nil {
			return err
		}
	}
	return nil
}

func (g *lineage) begin(l *lifeReader) {
	g.checkpoints = map[chain.Hash]bool{}
	for _, saved := range l.sink.LastSaved() {
		if saved.Checkpoint.Stream() == l.stream {
			g.checkpoints[saved.Header.Checkpoint] = true
			g.namedEpochs = append(g.namedEpochs, saved.Checkpoint.Epoch)
			g.unread = max(g.unread, saved.Checkpoint.Epoch)
		}
	}
	slices.Sort(g.namedEpochs)
}

// read follows the lineage through some epochs, as an audit reads them. If it breaks off there, it goes
// on from the next epoch that the file names. A thief's receipts may be for any epoch, however high.
func (g *lineage) read(ctx context.Context, l *lifeReader, epochs chain.Range) error {
	type link struct {
		epoch              uint32
		checkpoint, parent chain.Hash
	}
	var links []link
	err := l.auditor().sweep(ctx, epochs, chain.MaxEpochBatches, func(it item) error {
		l.basis.relyOnEpochs(it)
		for _, br := range it.Branches {
			links = append(links, link{epoch: it.Epoch, checkpoint: br.Hash, parent: br.Checkpoint.PrevCheckpoint})
		}
		return nil
	})
	if err != nil {
		return err
	}

	g.unread = 0
	for _, named := range g.namedEpochs {
		if named < epochs.First {
			g.unread = named
		}
	}
	for _, link := range slices.Backward(links) {
		if !g.has(link.checkpoint) {
			continue
		}
		g.checkpoints[link.parent] = true
		if link.epoch == epochs.First {
			g.unread = epochs.First - 1
		}
	}
	return nil
}

// followReceiptsFile gives the held epoch its heir, if it has rivals and the host's receipts file names a later epoch.
// A thief's checkpoint may have receipts too (R36), so those of the lineage are looked for whatever others are at hand.
func (o *outlet) followReceiptsFile(ctx context.Context, next *proof.SignedEpoch) error {
	l, e := o.reader, o.held.SignedEpoch
	if l.job.HeadersOnly || !e.HasRivals(next) {
		return nil
	}
	if err := o.lineage.extendTo(ctx, l, e.Epoch+1); err != nil {
		return err
	}
	own := o.lineage.branchOf(e)
	if own != nil && len(e.Branches) > 1 {
		if err := o.ahead.findReceiptsOf(ctx, l, e, own); err != nil {
			return err
		}
	}
	if next == nil {
		return nil
	}
	if heir := o.lineage.branchOf(next); heir != nil {
		if err := o.ahead.findReceiptsOf(ctx, l, next, heir); err != nil {
			return err
		}
		e.NameHeir(heir, l.job.TrustsReceipts)
		if next.MayYetProveSaved(heir) {
			e.AwaitHeir(heir)
		}
	}
	return nil
}
