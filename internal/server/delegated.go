package server

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file is the server's part in a peer's delegated repair (R44).

func (r *response) checkMayDelegate(q *wire.Fetch) error {
	if !r.to.isPeer() {
		return errPeersOnly
	}
	isWellFormed := q.Want == wire.Made || q.Want == wire.Headers|wire.Sum
	if !isWellFormed || q.Epochs.First != q.Epochs.Last {
		return refusef(wire.CodeInvalid, "a piece is of one epoch, and nothing else comes with it")
	}
	return nil
}

// sendPieceSum tells a peer the sum of the piece that begins at the first index of its question.
func (r *response) sendPieceSum(q *wire.Fetch, read func(each func(store.Block) error) error) error {
	piece := takeHeldPiece()
	defer heldPieces.Put(piece)
	err := r.readPiece(piece, q, read)
	if err != nil || len(piece.shares) == 0 {
		return err
	}
	return r.send(&wire.PieceSum{PieceSum: chain.SumOfPiece(piece.shares)}, 0)
}

var (
	errCannotMake = refusef(wire.CodeLater, "this server makes no shares for others just now")
	errNoPiece    = refusef(wire.CodeLater, "this server does not hold that batch")
)

// sendMadePiece gives a peer its own shares of that piece. The peer pays before the others are asked for anything (R26).
func (r *response) sendMadePiece(q *wire.Fetch) error {
	s, ctx := r.server, r.to.meter.Context()
	taker := s.Cluster().IndexOf(r.to.key)
	if taker < 0 || !s.repairer.MayMake() {
		return errCannotMake
	}
	endMaking, err := s.repairer.BeginMaking(ctx, taker)
	if err != nil {
		return err
	}
	defer endMaking()

	piece := takeHeldPiece()
	defer heldPieces.Put(piece)
	if err := r.readPieceToMake(piece, q); err != nil {
		return err
	}
	if len(piece.shares) == 0 {
		return errNoPiece
	}
	if err := r.holdMemory(disperse.Servers * piece.size); err != nil {
		return err
	}
	if err := r.charge(price.MadeByte * budget.Work(piece.size)); err != nil {
		return err
	}
	if err := s.makePiece(ctx, taker, q, piece); err != nil {
		return err
	}
	return r.send(&piece.made, 0)
}

// makePiece fills in what is to be sent of a piece that has been read.
func (s *Server) makePiece(ctx context.Context, taker int, q *wire.Fetch, piece *heldPiece) error {
	if err := s.repairer.Make(ctx, taker, q, piece.shares, &piece.made); err != nil {
		return refusef(wire.CodeLater, "%v", err)
	}
	if !slices.Contains(q.Except, chain.Only(0)) {
		piece.made.Checkpoint = piece.checkpoint
	}
	return nil
}

// readPieceToMake has one of the peer's places only while it reads.
func (r *response) readPieceToMake(piece *heldPiece, q *wire.Fetch) error {
	endRead, err := r.beginRead(budget.LongRead, q.About())
	if err != nil {
		return err
	}
	defer endRead()
	r.unpaid += price.Fetch
	r.chargeForFragments(q.Stream)
	return r.readPiece(piece, q, func(each func(store.Block) error) error {
		return r.server.store.Read(q.Stream, q.Epochs, q.Indexes, true, func(block store.Block) error {
			block.Bytes = piece.copyOf(block.Bytes)
			return each(block)
		})
	})
}

// A heldPiece is this server's own shares of a piece.
type heldPiece struct {
	checkpoint []byte // a marked one
	hash       chain.Hash
	shares     []chain.Share // their data points into the blocks
	size       int
	blocks     []byte
	made       wire.MadePiece
}

var heldPieces = sync.Pool{New: func() any { return new(heldPiece) }}

// takeHeldPiece returns an empty piece, in the memory of an earlier one.
func takeHeldPiece() *heldPiece {
	p := heldPieces.Get().(*heldPiece)
	*p = heldPiece{shares: p.shares[:0], blocks: p.blocks[:0], made: p.made}
	return p
}

func (p *heldPiece) copyOf(block []byte) []byte {
	start := len(p.blocks)
	p.blocks = append(p.blocks, block...)
	return p.blocks[start:]
}

var errPieceEnds = errors.New("the piece ends here")

// readPiece reads the longest piece that begins at the first index of a question, and ends within its indexes.
func (r *response) readPiece(piece *heldPiece, q *wire.Fetch, read func(each func(store.Block) error) error) error {
	err := read(func(block store.Block) error {
		batches := budget.Work(block.Indexes.Last - block.Indexes.First + 1)
		if err := r.charge(budget.Work(len(block.Bytes)) + price.ParsedHeader*batches); err != nil {
			return err
		}
		if block.Checkpoint {
			return piece.addCheckpoint(block.Bytes)
		}
		return piece.addRun(block, q.Indexes)
	})
	if errors.Is(err, errPieceEnds) {
		return nil
	}
	return err
}

func (p *heldPiece) addCheckpoint(encoded []byte) error {
	checkpoint, err := chain.ParseCheckpoint(encoded)
	if err == nil && checkpoint.Marked {
		p.checkpoint, p.hash = encoded, checkpoint.Hash()
	}
	return err
}

func (p *heldPiece) addRun(block store.Block, indexes chain.Range) error {
	if p.checkpoint == nil {
		return errPieceEnds
	}
	batches := int(block.Indexes.Last - block.Indexes.First + 1)
	all, err := chain.ParseRun(slices.Grow(p.shares, batches), block.Bytes)
	if err != nil {
		return err
	}
	parsed := all[len(p.shares):]
	p.shares = all[:len(p.shares)]
	for i := range parsed {
		share := &parsed[i]
		if share.Index < indexes.First {
			continue
		}
		if !p.goesOnWith(share, indexes) {
			return errPieceEnds
		}
		p.size += share.SizeInPiece()
		p.shares = append(p.shares, *share)
	}
	return nil
}

func (p *heldPiece) goesOnWith(share *chain.Share, indexes chain.Range) bool {
	if share.Index > indexes.Last || p.size+share.SizeInPiece() > chain.MaxPieceSize {
		return false
	}
	if len(p.shares) == 0 {
		return share.Index == indexes.First && share.Checkpoint == p.hash
	}
	return share.Follows(&p.shares[len(p.shares)-1].SignedHeader)
}
