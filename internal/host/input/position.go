package input

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"strings"

	"github.com/shardwitness/shardwitness/internal/host/batching"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// sizeStep is how coarsely a position gives a file's size. It is four times the
// padding of a batch, so it tells less of a line's length than the batch does.
const sizeStep = 1 << 10

// A position is what the spool keeps of one open file.
//
// A thief gets the spool, perhaps long after the file is gone, and can run any
// check that the emitter can. So a position has nothing that is computed from the
// file's text, under whatever hash or key. Nor has it the offset, since two offsets
// give the length of the lines between them. It counts lines, as batches' headers
// do anyway, and the offset is found again by counting them in the file.
type position struct {
	fileFacts
	start, lines int64 // as in a place
	unended      bool

	// size is the offset, rounded up to sizeStep. It is exact at a clean stop: one
	// length, of all that was read, by which a small file that was emptied and filled
	// again while the emitter was away is told from one that grew. It is also exact
	// after a last line without a newline, whose end no counting would find.
	size  int64
	exact bool

	// boot is the one in which the lines were counted, while they may have been only in the
	// machine's memory. It is zero if they are known to be on the disk (see powercut.go).
	boot uint64

	firstBlock uint64 // zero but at a clean stop, in a file that ends in NULs (see blocks.go)

	isSizedAhead bool // only earlier releases set or heed this
}

// fileFacts are what a follower knows of a file, besides how far it has read.
type fileFacts struct {
	fileID         // without an inode in a head that a start has not found
	modified int64 // the file's time at the last read
	turn     int64 // files are read in this order
	// horizon is a time up to which the rotated files have been dealt with: no older one
	// is a successor or a copy that is still to be read. Only the head's counts.
	horizon  int64
	isCopy   bool // it was made before the head was truncated, so it has no writer
	isLeft   bool // a later file has had its turn
	isAtRest bool // it is left, was read to its end, and has stood still since modified

	// hasUnnotedChange says that a note is put off (see noteChangeWithoutGrowth). It is in the
	// position so that the next start seals that note if the emitter is killed first.
	hasUnnotedChange bool

	endsInNULs bool // so cutting those off gives it a new time, and no new text

	// neverHadName says that it was never seen with the log's name (see sourceOf). Earlier releases did not keep that.
	neverHadName bool
}

func roundUp(offset int64) int64 { return (offset + sizeStep - 1) / sizeStep * sizeStep }

// positionAt returns the position of l if it is read up to a place.
func (l *logFile) positionAt(at place, exact bool) position {
	p := position{fileFacts: l.fileFacts, start: at.start, lines: at.lines, unended: at.unended, firstBlock: l.blockAtStop}
	if !l.isSynced {
		p.boot = thisBoot()
	}
	p.size, p.exact = at.offset, exact || at.unended
	if !p.exact {
		p.size = roundUp(at.offset)
	}
	return p
}

// moveTo returns a position of l with the bookmark of its place. That has the checksum which a
// position must not have, and is sealed, so a rebuild can make the check that a start cannot (R38).
func (l *logFile) moveTo(p position, at place) *batching.Move {
	move := moveTo(l.slot, p.encode())
	if at.offset > 0 && !at.lacksSum {
		move.Bookmark = chain.Bookmark{File: l.bookmarkID(), Lines: uint64(at.lines), Digest: uint64(at.text.sum)}
	}
	return move
}

// bookmarkID has the slot too, since files on two devices can have one inode and one birth time.
func (l *logFile) bookmarkID() uint64 {
	if l.slotSum == 0 {
		l.slotSum = crc32.ChecksumIEEE([]byte(l.slot))
	}
	return uint64(l.slotSum)<<32 ^ l.inode ^ uint64(l.born)
}

func (p *position) numbers() [7]*int64 {
	return [...]*int64{&p.born, &p.modified, &p.turn, &p.horizon, &p.start, &p.lines, &p.size}
}

func (p *position) flags() [5]*bool {
	return [...]*bool{&p.unended, &p.exact, &p.isCopy, &p.isLeft, &p.isAtRest}
}

// A position ends after its flags, hasUnnotedChange, boot, isSizedAhead, firstBlock or neverHadName: as early as it can.
const (
	positionSize          = 69
	positionSizeWithBoot  = positionSize + 1 + 8
	positionSizeWithNULs  = positionSizeWithBoot + 2
	positionSizeWithBlock = positionSizeWithNULs + 8
	positionSizeWithName  = positionSizeWithBlock + 1
)

func (p position) encode() []byte {
	b := codec.U64(make([]byte, 0, positionSizeWithName), p.inode)
	for _, n := range p.numbers() {
		b = codec.I64(b, *n)
	}
	for _, flag := range p.flags() {
		b = codec.Bool(b, *flag)
	}
	tellsOfBlock := p.firstBlock != 0 || p.neverHadName
	tellsOfNULs := p.endsInNULs || p.isSizedAhead || tellsOfBlock
	if p.hasUnnotedChange || p.boot != 0 || tellsOfNULs {
		b = codec.Bool(b, p.hasUnnotedChange)
	}
	if p.boot != 0 || tellsOfNULs {
		b = codec.U64(b, p.boot)
	}
	if tellsOfNULs {
		b = codec.Bool(codec.Bool(b, p.endsInNULs), p.isSizedAhead)
	}
	if tellsOfBlock {
		b = codec.U64(b, p.firstBlock)
	}
	if p.neverHadName {
		b = codec.Bool(b, true)
	}
	return b
}

var errBadPosition = errors.New("the position in the spool is not one of a followed file")

func decodePosition(b []byte) (p position, err error) {
	r := codec.NewReader(b)
	p.inode = r.U64()
	for _, n := range p.numbers() {
		*n = r.I64()
	}
	for _, flag := range p.flags() {
		*flag = r.Bool()
	}
	if len(b) > positionSize {
		p.hasUnnotedChange = r.Bool()
	}
	if len(b) >= positionSizeWithBoot {
		p.boot = r.U64()
	}
	if len(b) >= positionSizeWithNULs {
		p.endsInNULs, p.isSizedAhead = r.Bool(), r.Bool()
	}
	if len(b) >= positionSizeWithBlock {
		p.firstBlock = r.U64()
	}
	if len(b) == positionSizeWithName {
		p.neverHadName = r.Bool()
	}
	hasNeedlessEnd := len(b) > len(p.encode())
	if r.Done() != nil || hasNeedlessEnd || p.start < 0 || p.lines < 0 || p.size < p.start {
		return p, errBadPosition
	}
	return p, nil
}

// solePositionSize tells a solePosition from a position.
const solePositionSize = 58

// A solePosition is what earlier versions of the program kept: the position of the newest
// file, and nothing of the others but a time.
type solePosition struct {
	position
	newestRotated int64 // when the newest rotated file was made, as that one was begun
	leftModified  int64 // the latest time that an earlier file had when it was last read
}

func decodeSolePosition(b []byte) (p solePosition, err error) {
	r := codec.NewReader(b)
	p.inode = r.U64()
	for _, n := range [...]*int64{&p.born, &p.modified, &p.newestRotated, &p.leftModified, &p.lines, &p.size} {
		*n = r.I64()
	}
	p.unended = r.Bool()
	p.exact = r.Bool()
	if p.unended {
		p.lines-- // that line was counted too
	}
	if r.Done() != nil || p.lines < 0 || p.size < p.lines {
		return p, errBadPosition
	}
	return p, nil
}

// allows reports whether p may have been made at an offset.
func (p position) allows(offset int64) bool {
	return offset >= p.start && (offset == p.size || !p.exact && roundUp(offset) == p.size)
}

// find returns the place after p's lines in f, and whether that is where p says it should be.
func (p position) find(ctx context.Context, f *os.File) (_ place, fits bool, _ error) {
	info, err := f.Stat()
	if err != nil {
		return place{}, false, err
	}
	found := place{start: p.start, offset: info.Size(), lines: p.lines, unended: p.unended}

	// A start would otherwise read all rotated files once more.
	isUnchanged := p.isAtRest && info.ModTime().UnixNano() == p.modified && p.allows(info.Size())
	found.lacksSum = isUnchanged && found.offset > found.start
	if !isUnchanged {
		wanted := p.lines
		if p.unended {
			wanted++ // there is no such newline, so the count goes on to the size
		}
		found.offset, found.lines, err = passLines(ctx, f, p.start, wanted, p.size, &found.text)
		isUnfinished := found.lines < wanted && found.offset < min(p.size, info.Size())
		if isUnfinished && ctx.Err() != nil {
			return place{}, false, errStopped
		}
	}
	if err != nil || found.lines != p.lines || !p.allows(found.offset) || found.offset > info.Size() {
		return place{}, false, err
	}
	found, err = found.sampledFrom(f)
	return found, err == nil, err
}

// Each open file has a slot, which is a source of its own in the spool. The first is the
// follower's source, and the others add a NUL, which no path has, and their number.
const slotSeparator = "\x00"

// withoutSlots returns sources with all the slots of a follower as one.
func withoutSlots(sources []string) []string {
	var plain []string
	for _, source := range sources {
		name, _, _ := strings.Cut(source, slotSeparator)
		plain = append(plain, name)
	}
	slices.Sort(plain)
	return slices.Compact(plain)
}

func (f *follower) freeSlot() string {
	isTaken := map[string]bool{}
	for _, l := range f.files {
		isTaken[l.slot] = true
	}
	for _, slot := range f.vacated {
		isTaken[slot] = true
	}
	slot := f.source()
	for n := 1; isTaken[slot]; n++ {
		slot = fmt.Sprint(f.source(), slotSeparator, n)
	}
	return slot
}

// willDoFor reports whether a start that finds p goes on just as it would from a later
// position. A position that is spooled by itself costs a batch, even if the buffer is full.
// So a log that is written to all through an outage must not make a new one at every look.
func (p position) willDoFor(later position) bool {
	later.modified = p.modified
	if p.isAtRest {
		later.isAtRest = true // the start sees by the file's time that it no longer is
	}
	return p == later
}

// savePositions spools those that have changed. No line is handed over until it has succeeded.
//
// A crash keeps them up to some point, so their order matters. The head's comes last,
// since its horizon says that the files before it have positions. Slots are emptied
// after that, so that there is always a head.
func (f *follower) savePositions(exact bool) error {
	for _, l := range f.files {
		if l.resumed != nil {
			if err := f.out.setPosition(l.resumed, exact); err != nil {
				return err
			}
			l.resumed = nil
		}
		p := l.positionAt(l.at, exact)
		if p == l.saved || !exact && l.saved.willDoFor(p) {
			continue
		}
		if err := f.out.setPosition(l.moveTo(p, l.at), exact); err != nil {
			return err
		}
		l.saved, l.isStored = p, true
	}
	for len(f.vacated) > 0 {
		if err := f.out.setPosition(moveTo(f.vacated[0], nil), exact); err != nil {
			return err
		}
		f.vacated = f.vacated[1:]
	}
	return f.saveLinks(exact)
}
