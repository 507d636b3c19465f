package spool

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// A tally is a number that a stream can raise although the disk is full. Each has a slot that is
// written beforehand and overwritten in place. No slot spans two sectors, so a crash leaves the
// old number or the new.
const (
	talliesFile = "tallies"

	// Where a slot has its fields, after the key of its stream.
	tallyAt         = 20
	tallyChecksumAt = 28
	tallySize       = 32
)

type tallyKey [tallyAt]byte

func tallyKeyOf(stream chain.Stream) tallyKey {
	sum := sha256.Sum256(append(codec.U32(nil, stream.Life), stream.Host...))
	return tallyKey(sum[:tallyAt])
}

func appendTally(b []byte, key tallyKey, tally uint64) []byte {
	start := len(b)
	b = codec.U64(append(b, key[:]...), tally)
	return codec.U32(b, crc32.Checksum(b[start:], castagnoli))
}

type tallies struct {
	file       durable.File // nil if the disk had no room to make it
	offsets    map[tallyKey]int64
	isUnsynced atomic.Bool
}

// Tallies are those of one stream.
type Tallies struct {
	Refused uint64 // see SetTally
	Reach   uint64 // see NoteReach; zero if it was never noted
}

// OpenTallies returns the tallies of the streams, in their order, and gives a slot to those that
// have none. It is called once, before SetTally and NoteReach.
//
// A new spool without room for that could record nothing, not even that it refuses entries. So that is
// an error. One that has a log may free room by saving it, and only SetTally says that the disk is full.
func (s *Spool) OpenTallies(streams []chain.Stream) ([]Tallies, error) {
	name := filepath.Join(s.dir, talliesFile)
	mode := durable.Write
	slots, err := durable.ReadFile(s.fs, name)
	if errors.Is(err, fs.ErrNotExist) {
		mode = durable.Create
	} else if err != nil {
		return nil, err
	}

	t := &s.tallies
	var end int64
	t.offsets, end = indexTallies(slots)
	var added []byte
	findOrAdd := func(key tallyKey) uint64 {
		if offset, hasSlot := t.offsets[key]; hasSlot {
			return binary.BigEndian.Uint64(slots[offset+tallyAt:])
		}
		t.offsets[key] = end + int64(len(added))
		added = appendTally(added, key, 0)
		return 0
	}
	found := make([]Tallies, len(streams))
	for i, stream := range streams {
		found[i].Refused = findOrAdd(tallyKeyOf(stream))
		found[i].Reach = findOrAdd(reachKeyOf(stream))
	}

	err = orFull(s.addTallies(name, mode, added, end))
	isNew := s.number == 0
	if isFinal(err) || err != nil && isNew {
		return nil, err
	}
	return found, nil
}

// indexTallies returns where each sound slot is, and where the slots end.
func indexTallies(slots []byte) (offsets map[tallyKey]int64, end int64) {
	offsets = map[tallyKey]int64{}
	for ; end+tallySize <= int64(len(slots)); end += tallySize {
		slot := slots[end:]
		if crc32.Checksum(slot[:tallyChecksumAt], castagnoli) == binary.BigEndian.Uint32(slot[tallyChecksumAt:]) {
			offsets[tallyKey(slot)] = end
		}
	}
	return offsets, end
}

// addTallies opens the file, and writes new slots at its end.
func (s *Spool) addTallies(name string, mode durable.Mode, slots []byte, end int64) error {
	file, err := s.fs.Open(name, mode)
	if err != nil {
		return err
	}
	s.tallies.file = file
	if len(slots) == 0 {
		return nil
	}
	_, err = file.WriteAt(slots, end)
	if err != nil {
		return err
	}
	err = file.Sync()
	if err != nil {
		return err
	}
	return s.fs.SyncDir(s.dir)
}

// SetTally writes a stream's tally, which from then on outlasts a kill. Only after SyncTallies does it
// outlast a power cut. Any goroutine may call it. Any error but ErrFull is final.
func (s *Spool) SetTally(stream chain.Stream, tally uint64) error {
	t := &s.tallies
	if t.file == nil {
		return ErrFull
	}
	key := tallyKeyOf(stream)
	err := writeAt(t.file, appendTally(nil, key, tally), t.offsets[key], s.ballast)
	t.isUnsynced.Store(true)
	return err
}

// SyncTallies syncs those that were set since the last call. Any error but ErrFull is final.
func (s *Spool) SyncTallies() error {
	wasUnsynced := s.tallies.isUnsynced.Swap(false)
	if !wasUnsynced {
		return nil
	}
	return orFull(s.tallies.file.Sync())
}

func (t *tallies) close() error {
	if t.file == nil {
		return nil
	}
	return t.file.Close()
}
