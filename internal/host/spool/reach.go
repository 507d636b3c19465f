package spool

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A log shows that a record is missing only by the next one, so it cannot show that its own end is lost.
// Each stream therefore has a second tally, its reach: the number after its last entry in the log.
//
// A reach is written only after the log is synced. So no crash leaves it ahead of the
// log, and it needs no sync of its own. If it is ahead, entries were lost.

func reachKeyOf(stream chain.Stream) tallyKey {
	key := tallyKeyOf(stream)
	sum := sha256.Sum256(key[:])
	return tallyKey(sum[:tallyAt])
}

// NoteReach is for records that Append has written. On a full disk the old reach has to do, since the ballast is for entries.
func (s *Spool) NoteReach(synced []Record) error {
	t := &s.tallies
	for i := range synced {
		record := &synced[i]
		if record.Header.Count == 0 || t.file == nil {
			continue
		}
		key := reachKeyOf(record.Stream)
		_, err := t.file.WriteAt(appendTally(nil, key, record.Header.NextSeq()), t.offsets[key])
		t.isUnsynced.Store(true)
		if isFinal(orFull(err)) {
			return err
		}
	}
	return nil
}

// checkReaches is for Inspect. It fails if any stream has lost its end.
func (s *Spool) checkReaches(found *Contents) error {
	slots, err := durable.ReadFile(s.fs, filepath.Join(s.dir, talliesFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	offsets, _ := indexTallies(slots)
	for name, stream := range found.Streams {
		offset, hasSlot := offsets[reachKeyOf(name)]
		if hasSlot && binary.BigEndian.Uint64(slots[offset+tallyAt:]) > stream.Last.Tip.NextSeq {
			return fmt.Errorf("%w: the last entries of %s are missing", ErrDamaged, name)
		}
	}
	return nil
}
