package store

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// The importer looks after files that are outside the view, and may have records that the store lacks:
//
//   - one that the disk has failed to read, or that a start has found replaced (importer_kept.go, importer_leftovers.go);
//   - one that is still being copied in (importer_copies.go);
//   - an object without indexes, which is a stray (importer_strays.go), or without all of them (importer_cut_short.go).
//
// It has one invariant for all of them. Such a file is removed only after a pass over all of it has found nothing
// lacking, while neither the file nor the store has changed. Until it has been read once, the store denies nothing.
type importer struct {
	store *Store

	// The server takes no writes while there is anything in these two.
	awaitedFiles  sync.Map // from paths in the data folder to their files
	awaitedStrays sync.Map // the places of those on the disks
	// hasAwaited is set before anything is put into either. Each offer asks, and nearly no server ever has one.
	hasAwaited atomic.Bool
	copyEnded  chan struct{}

	leftovers []*file // only the start and compareLeftovers use them

	cutShort sync.Map // from the segments whose indexes have lost their end, to whether their object may be there

	unreadStrays unreadStrays
	straysTried  map[strayCopy]time.Duration // when settleStrays, which alone uses it, has last tried each
}

func newImporter(s *Store) *importer {
	return &importer{store: s, copyEnded: make(chan struct{}, 1), straysTried: map[strayCopy]time.Duration{}}
}

// MayHoldMore reports whether a file or an object may have records that the store has yet to read. They may be of any stream.
func (s *Store) MayHoldMore() bool {
	u := &s.importer.unreadStrays
	return s.HasUnfinishedCopies() || s.importer.hasUnreadObjects() || u.onDisks.Load() || u.inBucket.Load()
}

// HasUnfinishedCopies reports whether a file may have records that the store has yet to read. They may be of any stream.
func (s *Store) HasUnfinishedCopies() bool {
	return s.importer.hasAwaited.Load() && countOf(&s.importer.awaitedFiles)+countOf(&s.importer.awaitedStrays) > 0
}

func countOf(m *sync.Map) (count int64) {
	for range m.Range {
		count++
	}
	return count
}

// drain appends what the store lacks of f, given a way to go through its indexes. It fails with errUnreadable if the disk has failed a read.
//
// As in a rewrite, bytes that are wrong for the first time are read again. A scan of a log marks no damage, so a log
// always gets two passes. All is held only if the last pass has met no loss, and taking anything back counts as one.
func (i *importer) drain(f *file, eachIndex func(visit func(*segment.Index) error) error) (isAllHeld bool, err error) {
	s := i.store
	for pass := 1; ; pass++ {
		marks, losses, purges := f.marks(), s.Losses(), s.purges.Load()
		if err := eachIndex(func(x *segment.Index) error { return i.takeBack(f, x) }); err != nil {
			return false, err
		}
		if f.failedReads.Load() > 0 {
			return false, errUnreadable
		}
		isAllHeld = s.Losses() == losses && !s.isAnyLifted(purges)
		needsSecondPass := pass == 1 && (f.log != nil || !isAllHeld)
		if f.marks() == marks && !needsSecondPass {
			return isAllHeld, nil
		}
	}
}

// takeBack appends those pieces of a kept file's index that are wanted, lacking and sound.
func (i *importer) takeBack(f *file, x *segment.Index) error {
	s := i.store
	d := decoder{store: s, stream: x.Stream, source: s.readBlock}
	pieces := appendPieces(nil, f, x.Pieces)
	if err := s.provePurged(&d, pieces); err != nil {
		return err
	}
	slices.SortFunc(pieces, comparePieces)
	for epoch := range byEpoch(pieces) {
		lacking, err := i.piecesToTakeBack(f, x.Stream, epoch)
		if err != nil {
			return err
		}
		records, err := d.records(lacking)
		if err != nil {
			return err
		}
		if err := i.appendTakenBack(records); err != nil {
			return err
		}
	}
	return s.sleep(0)
}

// piecesToTakeBack chooses among those that f has of one epoch.
//
// No read shows what the store has of a purged epoch. So a piece of it that may not be deleted is taken back once in any case.
func (i *importer) piecesToTakeBack(f *file, name chain.Stream, pieces []piece) (chosen []piece, err error) {
	s := i.store
	epoch := pieces[0].Epoch
	if epoch < s.unexpired(name).First {
		return nil, nil
	}
	if s.unexpired(name).Has(epoch) {
		lacking, err := i.lackingPieces(name, pieces)
		if _, isAwaited := i.awaitedFiles.Load(s.path(f)); isAwaited && errors.Is(err, ErrRemote) {
			return i.unlistedPieces(name, pieces) // a second copy is better than no writes until the bucket is back
		}
		return lacking, err
	}
	for _, p := range pieces {
		if s.isProvenPurged(name, &p.Piece) {
			continue
		}
		if _, wasTaken := f.hiddenTakenBack.Swap(p.Extents[0].Offset, true); !wasTaken {
			chosen = append(chosen, p)
		}
	}
	return chosen, nil
}

// errAwaitsMoves keeps what is taken back, like repair, from using up the room of live writes (R17).
var errAwaitsMoves = errors.New("the data folder has no room to spare until segments have moved")

func (i *importer) appendTakenBack(records []Record) error {
	s := i.store
	if len(records) == 0 {
		return nil
	}
	if s.Full() {
		return ErrFull
	}
	if s.AwaitsMoves() {
		return errAwaitsMoves
	}
	// What the server has read meanwhile is as wrong now as after a loss.
	s.losses.begin()
	defer s.losses.add(Loss{records[0].Stream, chain.Only(records[0].Epoch)})
	return s.Append(records)
}

// lacksRoom reports whether records could not be taken in for now, although they can be read.
func lacksRoom(err error) bool {
	return errors.Is(err, ErrFull) || errors.Is(err, errAwaitsMoves) || durable.IsFull(err) || durable.IsShortage(err)
}

// unlistedPieces leaves out those of one epoch's sorted pieces that the view's indexes show to be held.
// That is nearly all, and their blocks need not be read at each attempt.
//
// A merge joins runs and divides them anew. But a hash commits to all batches before it. So where held pieces
// lead back from some hash without a gap, they have the same batches as any others that lead back from it.
func (i *importer) unlistedPieces(name chain.Stream, pieces []piece) ([]piece, error) {
	var held []piece
	err := i.store.walk(name, chain.Only(pieces[0].Epoch), func(parts []part, left *chain.Range) error {
		more, err := i.store.untidyPieces(name, parts, *left)
		held = append(held, more...)
		return err
	})
	heldFrom := map[chain.Hash]uint32{} // for a hash, the index from which all that leads to it is held
	note := func(hash chain.Hash, from uint32) {
		if known, isKnown := heldFrom[hash]; !isKnown || from < known {
			heldFrom[hash] = from
		}
	}
	for _, p := range held {
		note(p.Span.Tip, p.Span.Indexes.First)
		if from, isLinked := heldFrom[p.Span.Prev]; isLinked {
			note(p.Span.Tip, from)
		}
	}

	var unlisted []piece
	for _, p := range slices.Backward(pieces) {
		from, isTipHeld := heldFrom[p.Span.Tip]
		if !isTipHeld || from > p.Span.Indexes.First {
			unlisted = append(unlisted, p)
		} else if from < p.Span.Indexes.First {
			note(p.Span.Prev, from)
		}
	}
	slices.Reverse(unlisted)
	return unlisted, err
}

// lackingPieces returns those of one epoch's pieces of which the view lacks some record. It goes by
// hashes and not by positions, since a rival may have taken the place of an unread batch.
func (i *importer) lackingPieces(name chain.Stream, pieces []piece) (lacking []piece, err error) {
	pieces, err = i.unlistedPieces(name, pieces)
	if len(pieces) == 0 || err != nil {
		return nil, err
	}
	indexes := pieces[0].Span.Indexes
	for _, p := range pieces {
		indexes = indexes.Hull(p.Span.Indexes)
	}
	before := map[chain.Hash]chain.Hash{} // for the hash of each record that is held, that of the one before
	err = i.store.Read(name, chain.Only(pieces[0].Epoch), indexes, false, func(b Block) error {
		records, err := parseBlock(b.Bytes, b.Checkpoint)
		for _, r := range records {
			span := r.Share.Span()
			if b.Checkpoint {
				span = r.Checkpoint.Span()
			}
			before[span.Tip] = span.Prev
		}
		return err
	})
	for _, p := range pieces {
		hash, isHeld := p.Span.Tip, true
		for index := uint64(p.Span.Indexes.First); index <= uint64(p.Span.Indexes.Last) && isHeld; index++ {
			hash, isHeld = before[hash]
		}
		if !isHeld {
			lacking = append(lacking, p)
		}
	}
	return lacking, err
}

// records returns the records of those pieces that are sound.
func (d *decoder) records(pieces []piece) (all []Record, err error) {
	for i := range pieces {
		p := &pieces[i]
		block, err := d.block(p)
		if err != nil {
			return nil, err
		}
		if block == nil {
			continue
		}
		records, err := parseBlock(slices.Clone(block), p.IsCheckpoint())
		if err != nil {
			return nil, err
		}
		for _, r := range records {
			r.Stream, r.Epoch, r.Received = d.stream, p.Epoch, p.Received
			all = append(all, r)
		}
	}
	return all, nil
}

// parseBlock returns records that have only their checkpoint or their share.
func parseBlock(block []byte, isCheckpoint bool) (records []Record, err error) {
	if isCheckpoint {
		checkpoint, err := chain.ParseCheckpoint(block)
		if err != nil {
			return nil, err
		}
		return []Record{{Checkpoint: checkpoint}}, nil
	}
	shares, err := chain.ParseRun(nil, block)
	for _, share := range shares {
		records = append(records, Record{Share: share})
	}
	return records, err
}
