package voting

import (
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// The votes are kept in two files, which take turns. The one in use begins with a frame of all the votes that were
// open when its turn began, and has a further frame for each group since. Both keep their room, and are written
// in place. So a sync has no metadata to write, and votes can be kept on a disk that is otherwise full.
//
// A crash during an append leaves a torn frame, whose votes were never echoed. Frames begin at blocks,
// so that harms no other. A crash during a rewrite leaves the other file, which is still whole.
//
// Nothing here can tell an old or a lost file from a true one. A server assumes so at every start (R16).
var fileNames = [2]string{"votes-a", "votes-b"}

// A turn tells one use of a file from the earlier ones, whose frames are still there.
type turn struct {
	number uint64
	// secret keeps a thief from hiding a frame of a later turn in the bytes of his votes.
	secret [8]byte
}

// A frame is its turn, the length of its votes, the votes, and a CRC-32C of all that.
const (
	frameHead = 8 + 8 + 4
	frameTail = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// errNotWritten is for a failure that has harmed no vote, so that the write may be tried again.
var errNotWritten = errors.New("the votes could not be written")

type file struct {
	fs  durable.FS
	dir string
	// identities are those of the files that this run has prepared.
	identities [2]uint64

	current int // the one that has the votes
	turn    turn
	// open is nil until this run has rewritten the votes, and after a failure.
	open   durable.File
	end    int64
	frames int
	// lastSum is the CRC-32C of the first block of the last frame, which begins at last.
	last    int64
	lastSum uint32

	frame []byte // only to save allocations
}

// openFile also returns the votes that the files have.
func openFile(fsys durable.FS, dir string, log *slog.Logger) (f *file, filed []byte) {
	f = &file{fs: fsys, dir: dir}
	var newest []byte
	for i := range fileNames {
		content, err := durable.ReadFile(fsys, f.path(i))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			log.Warn("cannot read a file of votes; they will be copied from the peers", "error", err)
		}
		first, _, size := readFrame(content)
		if size > 0 && first.number > f.turn.number {
			f.current = i
			f.turn = first
			newest = content
		}
	}
	for len(newest) > 0 {
		of, votes, size := readFrame(newest)
		if size == 0 || of != f.turn {
			size = durable.Block // frames after a damaged one still count
		} else {
			filed = append(filed, votes...)
		}
		newest = newest[min(size, len(newest)):]
	}
	return f, filed
}

// readFrame returns a size of zero unless b begins with a whole frame. Its size includes its padding.
func readFrame(b []byte) (of turn, votes []byte, size int) {
	r := codec.NewReader(b)
	of.number = r.U64()
	r.Fill(of.secret[:])
	votes = r.Take(int(r.U32()))
	sum := r.U32()
	if r.Err() != nil || of.number == 0 || sum != crc32.Checksum(b[:frameHead+len(votes)], castagnoli) {
		return turn{}, nil, 0
	}
	return of, votes, frameSize(len(votes))
}

func frameSize(votes int) int {
	blocks := (frameHead + votes + frameTail + durable.Block - 1) / durable.Block
	return blocks * durable.Block
}

func (f *file) encodeFrame(of turn, votes []byte) []byte {
	size := frameSize(len(votes))
	if size > cap(f.frame) || cap(f.frame) > max(4*size, keptFrame) {
		f.frame = durable.Aligned(size + size/4)
	}
	b := codec.U64(f.frame[:0], of.number)
	b = append(b, of.secret[:]...)
	b = codec.U32(b, uint32(len(votes)))
	b = append(b, votes...)
	b = codec.U32(b, crc32.Checksum(b, castagnoli))
	clear(b[len(b):size])
	return b[:size]
}

func (f *file) path(which int) string { return filepath.Join(f.dir, fileNames[which]) }

// needsRewriting takes the number of votes that have to be kept. A file is rewritten only once over half of it has ended.
func (f *file) needsRewriting(votes int) bool {
	isLong := f.frames >= framesInTurn || f.end >= bytesInTurn
	return f.open == nil || isLong && f.end > 2*int64(votes)*maxFiledVote
}

// append adds a frame, and syncs it.
func (f *file) append(votes []byte) error { return f.writeFrame(f.turn, votes) }

// rewrite begins the other file's turn, with all the votes that have to be kept.
func (f *file) rewrite(votes []byte) error {
	f.close()
	next := 1 - f.current
	if err := f.prepare(next); err != nil {
		return err
	}
	nextTurn := turn{number: f.turn.number + 1}
	rand.Read(nextTurn.secret[:])
	f.end = 0
	f.frames = 0
	if err := f.writeFrame(nextTurn, votes); err != nil {
		return err
	}
	f.current = next
	f.turn = nextTurn
	return nil
}

// isWorthLeaving reports whether the file in use takes more than the room that is set aside.
func (f *file) isWorthLeaving() bool { return f.open != nil && f.hasGrown(f.current) }

func (f *file) hasGrown(which int) bool {
	found, err := f.fs.Stat(f.path(which))
	return err == nil && found.Size > roomSetAside
}

// shrinkOther gives back what the file that is not in use has grown by. If that fails, it only keeps the room.
func (f *file) shrinkOther() {
	other := 1 - f.current
	if f.open == nil || !f.hasGrown(other) {
		return
	}
	opened, err := f.fs.Open(f.path(other), durable.Write)
	if err != nil {
		return
	}
	defer opened.Close()
	_ = opened.Truncate(roomSetAside)
}

func (f *file) writeFrame(of turn, votes []byte) error {
	frame := f.encodeFrame(of, votes)
	_, err := f.open.WriteAt(frame, f.end)
	if durable.IsFull(err) {
		f.close() // a rewrite may fit into the room that the other file has
		return fmt.Errorf("%w: %w", errNotWritten, err)
	}
	if err != nil {
		return err
	}
	if err := f.open.Sync(); err != nil {
		return err
	}
	f.last = f.end
	f.lastSum = crc32.Checksum(frame[:durable.Block], castagnoli)
	f.end += int64(len(frame))
	f.frames++
	return nil
}

// prepare sees to it that both files exist and have their room, and opens one.
func (f *file) prepare(which int) error {
	isNew := false
	for i := range fileNames {
		found, err := f.fs.Stat(f.path(i))
		if err == nil && found.Identity == f.identities[i] {
			continue
		}
		if err := f.create(i); err != nil {
			return fmt.Errorf("%w: %w", errNotWritten, err)
		}
		isNew = true
	}
	if isNew {
		if err := f.fs.SyncDir(f.dir); err != nil {
			clear(f.identities[:])
			return fmt.Errorf("%w: %w", errNotWritten, err)
		}
	}
	opened, err := f.fs.Open(f.path(which), durable.Write|durable.Direct)
	if err != nil {
		return fmt.Errorf("%w: %w", errNotWritten, err)
	}
	f.open = opened
	return nil
}

// create makes a file unless it exists, and sets its room aside, as far as the disk has that.
func (f *file) create(which int) error {
	opened, err := f.fs.Open(f.path(which), durable.Write)
	if errors.Is(err, fs.ErrNotExist) {
		opened, err = f.fs.Open(f.path(which), durable.Create)
	}
	if err != nil {
		return err
	}
	defer opened.Close()
	found, err := f.fs.Stat(f.path(which))
	if err != nil {
		return err
	}
	if found.Size < roomSetAside {
		_ = durable.Allocate(opened, found.Size, roomSetAside-found.Size) // without it, the file grows as it is written
	}
	f.identities[which] = found.Identity
	return nil
}

// isIntact reports whether the file's name still leads to what this run has written.
func (f *file) isIntact() bool {
	found, err := f.fs.Stat(f.path(f.current))
	if f.open == nil || err != nil || found.Identity != f.identities[f.current] || found.Size < f.end {
		return false
	}
	// An older copy may have been written over it.
	block := durable.Aligned(durable.Block)
	if n, _ := f.open.ReadAt(block, f.last); n < len(block) {
		return false
	}
	return crc32.Checksum(block, castagnoli) == f.lastSum
}

func (f *file) close() {
	if f.open != nil {
		f.open.Close()
		f.open = nil
	}
}
