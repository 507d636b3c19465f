package repair

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file has peers make this server's shares of long holes (R44). That takes under a third of the link
// that four shares would, and spreads the decoding over nine machines.
//
// It concludes nothing. It only stores what proves itself, and leaves all else to the fetch that follows.
// So nothing that a maker does can make the server ready, or make it take a batch for junk.

// fetchMade fills the holes of the epoch that seem to have at least some size, until one of them fails. It returns
// errPutOff, or an error for a fault of this server's own.
func (f *epochFetch) fetchMade(ctx context.Context, leastSize int) error {
	if f.visit.isRetry() || !f.visit.repairer.client.Known().Agreement() {
		return nil
	}
	for _, hole := range f.wanted.Without(catchup.Ranges{chain.Only(0)}) {
		if f.expectedSize(catchup.Ranges{hole}) < leastSize {
			continue
		}
		isFilled, err := f.fillHole(ctx, hole)
		if !isFilled || err != nil {
			return err
		}
	}
	return nil
}

// fillHole fetches one piece after another. It reports whether what is left, if anything, is too short to be made.
func (f *epochFetch) fillHole(ctx context.Context, hole chain.Range) (isFilled bool, err error) {
	for {
		holders := f.likelyHolders(hole)
		piece, sum := f.choosePiece(ctx, hole, holders)
		if sum.Size == 0 {
			return false, nil
		}
		if sum.Size < leastMade && piece == hole {
			return true, nil
		}
		if err := f.fetchPiece(ctx, piece, holders, sum); err != nil {
			return false, err
		}
		left := f.wanted.Within(catchup.Ranges{hole})
		if len(left) == 0 || left.Has(hole.First) {
			return len(left) == 0, nil
		}
		hole = left[0]
	}
}

// choosePiece returns some first indexes of a hole, and their sum. A maker needs three times
// as long as this link does, and is silent meanwhile. So a slow link gets small pieces.
func (f *epochFetch) choosePiece(ctx context.Context, hole chain.Range, holders disperse.Set) (chain.Range, chain.PieceSum) {
	largest := max(f.visit.repairer.link.State().Window()/piecesInWindow, smallPiece)
	cut := func(indexes chain.Range, size int) chain.Range {
		if size > largest && largest < chain.MaxPieceSize {
			indexes.Last = indexes.First + (indexes.Last-indexes.First)/uint32(size/largest+1)
		}
		return indexes
	}
	piece := cut(hole, f.expectedSize(catchup.Ranges{hole}))
	for {
		sum := f.askForSum(ctx, piece, holders)
		if sum.Size <= 2*largest || piece.First == piece.Last {
			return piece, sum
		}
		piece = cut(piece, sum.Size)
	}
}

// likelyHolders returns the peers that may be asked to make a hole.
func (f *epochFetch) likelyHolders(hole chain.Range) disperse.Set {
	all, partial := f.holders(hole)
	unlisted := f.visit.repairer.peers &^ f.visit.pass.Listers()
	return enoughMakers(all&^partial, unlisted&^partial)
}

// enoughMakers returns the peers that have outlined all of a hole. If those are few, it adds the peers whose lists
// the pass began without, so that four do not have to do all the making. A round's first passes begin with
// four lists, and some of a later pass's six may be those of servers that have been away too.
func enoughMakers(outlined, unlisted disperse.Set) disperse.Set {
	if outlined.Len() < catchup.Witnesses {
		return outlined | unlisted
	}
	return outlined
}

// askForSum returns the sum that four peers give for the first piece of a hole, or the zero value.
func (f *epochFetch) askForSum(ctx context.Context, hole chain.Range, holders disperse.Set) chain.PieceSum {
	if holders.Len() < disperse.Needed {
		return chain.PieceSum{}
	}
	v := f.visit
	var answers [disperse.Servers]*wire.PieceSum
	keepSum := func(peer int, frame wire.Frame) error {
		if answers[peer] != nil {
			return fetch.ErrJunk
		}
		answers[peer] = new(wire.PieceSum)
		return frame.Decode(answers[peer])
	}
	part := &wire.Fetch{Stream: v.stream, Epochs: chain.Only(f.epoch), Indexes: hole, Want: wire.Headers | wire.Sum}
	asker := v.newAsker(ctx, part, f.expectedSize(catchup.Ranges{hole}))
	defer asker.close()
	asker.ask(v.repairer.fetcher.Choose(holders, 0), keepSum)

	outlined, _ := f.holders(hole)
	givers := map[chain.PieceSum]disperse.Set{}
	var heard disperse.Set
	for {
		what, peer := asker.next()
		if what == exhausted {
			return chain.PieceSum{}
		}
		// One that was only taken for a holder says nothing of the others by having no piece.
		if what == answered && (answers[peer] != nil || outlined.Has(peer)) {
			var sum chain.PieceSum
			if answers[peer] != nil {
				sum = answers[peer].PieceSum
			}
			heard = heard.With(peer)
			givers[sum] = givers[sum].With(peer)
			if givers[sum].Len() >= disperse.Needed {
				v.repairer.fetcher.Suspect(heard &^ givers[sum])
				return sum
			}
			if len(givers) == 1 {
				continue
			}
		}
		asker.ask(holders, keepSum)
	}
}

// fetchPiece stores the first piece of a hole, if one of a few makers brings it.
func (f *epochFetch) fetchPiece(ctx context.Context, hole chain.Range, holders disperse.Set, sum chain.PieceSum) error {
	v := f.visit
	r := v.repairer
	room := sum.Size / disperse.Needed // since room is counted for each peer, of four or more
	if err := f.awaitRoom(ctx, room); err != nil {
		return err
	}
	defer v.memory.bytes.Release(int64(room))
	defer r.throttle.leave(room)
	if err := f.compareIfReplayed(); err != nil || !f.wanted.Has(hole.First) {
		return err
	}

	part := &wire.Fetch{Stream: v.stream, Epochs: chain.Only(f.epoch), Indexes: hole, Want: wire.Made}
	var held *chain.Checkpoint
	if !f.wanted.Has(0) {
		held = r.holder.MarkedCheckpoint(v.stream, f.epoch)
	}
	if held != nil {
		part.Except = []chain.Range{chain.Only(0)}
	}
	answer := madeAnswers.Get().(*madeAnswer)
	defer madeAnswers.Put(answer)
	// Those that were only taken for holders must not use up the tries that are meant for getting past liars.
	outlined, _ := f.holders(hole)
	for range makersTried + (holders &^ outlined).Len() {
		maker, err := r.makers.ask(ctx, &r.workload, holders, part, sum.Size, answer.keeperFor(sum))
		if errors.Is(err, errNoMaker) || ctx.Err() != nil {
			return ctx.Err()
		}
		var piece rebuilt
		if err == nil {
			piece, err = r.checkPiece(answer, sum, held)
		}
		if err != nil {
			r.log.Debug("a peer has not made a piece", "peer", maker, "stream", v.stream, "error", err)
			f.failedMakers = f.failedMakers.With(maker)
			r.makers.passOver(maker)
			continue
		}
		if err := f.store(piece); err != nil {
			return err
		}
		return f.compare()
	}
	return nil
}

// A madeAnswer is the memory in which one piece is received and checked.
type madeAnswer struct {
	body   []byte
	made   wire.MadePiece
	shares []chain.Share
}

var madeAnswers = sync.Pool{New: func() any { return new(madeAnswer) }}

// keeperFor empties the answer, and returns a function that takes one frame of no more than the piece's size.
func (a *madeAnswer) keeperFor(sum chain.PieceSum) func(wire.Frame) error {
	a.body = a.body[:0]
	return func(frame wire.Frame) error {
		hasRightSize := 0 < len(frame.Body) && len(frame.Body) <= sum.Size+leastRoom
		if len(a.body) > 0 || frame.Kind != wire.KindMadePiece || !hasRightSize {
			return fetch.ErrJunk
		}
		a.body = append(a.body, frame.Body...)
		return nil
	}
}

var errWrongPiece = errors.New("its shares are not those of the piece")

// checkPiece returns what a maker has sent, if that is this server's part of the piece with a sum.
// Held is the epoch's checkpoint, if this server has it. It has then checked that, and opened its key share, when it took it.
func (r *Repairer) checkPiece(answer *madeAnswer, sum chain.PieceSum, held *chain.Checkpoint) (piece rebuilt, err error) {
	r.holder.PayForChecking(len(answer.body))
	made := &answer.made
	if err := (wire.Frame{Kind: wire.KindMadePiece, Body: answer.body}).Decode(made); err != nil {
		return rebuilt{}, err
	}
	answer.shares, err = chain.ParseRun(answer.shares[:0], made.Run)
	if err != nil {
		return rebuilt{}, err
	}
	piece = rebuilt{checkpoint: held, shares: answer.shares}
	if held == nil {
		piece.checkpoint, err = chain.ParseCheckpoint(slices.Clone(made.Checkpoint))
		if err != nil {
			return rebuilt{}, err
		}
	}
	// An honest peer has found the sum in this stream and epoch, under a marked checkpoint that each header names.
	if piece.shares[0].Checkpoint != piece.checkpoint.Hash() || !sum.Proves(r.index, piece.shares, made.Paths) {
		return rebuilt{}, errWrongPiece
	}
	if held != nil {
		return piece, nil
	}
	return piece, r.holder.Check(piece.checkpoint)
}
