package journald

import (
	"cmp"
	"context"
	"hash/fnv"
	"maps"
	"slices"
	"strconv"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// A record can be in two series: journald copies what it had in memory to the disk, and a machine
// can upload a record twice. A copy is passed over only if its original is known to have been read.

// flushedFrom returns the series in memory in which the original of the next record of s was read, or nil.
//
// One journald writes either to memory or to the disk at any time, and its records are read in the
// order of their times. So a record on the disk is a copy if its time lies within a stretch that
// was read in memory. The copy of the stretch's last record shows that the flush has left nothing
// out after it, and so closes that series.
func (r *Reader) flushedFrom(s *series) (memory *series, isLast bool) {
	if !s.takesFlushes() {
		return nil, false
	}
	next := s.next
	nth := uint64(1) // of the records of its instant
	if last := s.last(); last.instant == next.instant {
		nth += last.together
	}
	for _, memory := range r.inMemory {
		read, isKnown := memory.stretchOf(next.boot)
		if !isKnown || next.monotonic < read.began {
			continue
		}
		isOfLastInstant := next.instant == read.instant
		isWithin := next.monotonic < read.monotonic || isOfLastInstant && nth <= read.together
		if isWithin && (memory.writer == s.writer || r.wasTakenBy(memory, next)) {
			return memory, isOfLastInstant && nth == read.together
		}
	}
	return nil, false
}

// wasTakenBy reports whether a record names the journald of s as the one that took it.
//
// The initrd may have another machine id than the system, whose journald flushes the records of both.
// The time alone would not do for those, since a container's journald may share the boot.
func (r *Reader) wasTakenBy(s *series, about record) (was bool) {
	seal.Erasing(func() {
		defer r.fields.wipe()
		if r.fields.load(about) == nil {
			was = string(r.fields.first("_MACHINE_ID")) == s.machine() && string(r.fields.first("_NAMESPACE")) == s.namespace()
		}
	})
	return was
}

// closeFlushedUnread closes any series in memory of which nothing was read, if the next
// record of s is the copy of its first. The flush has then left nothing out.
func (r *Reader) closeFlushedUnread(s *series) {
	for _, memory := range r.inMemory {
		if memory.firstUnread == s.next.instant && s.takesFlushes() && !memory.isClosed {
			memory.isClosed, memory.isSaved = true, false
		}
	}
}

// isUploadedCopy reports whether another series still has the original of the next record of s, and
// that was read. A boot and a time prove nothing here, since containers share the kernel's.
func (r *Reader) isUploadedCopy(s *series) bool {
	if !r.hasUploads {
		return false
	}
	next := s.next
	for _, other := range r.series {
		if other == s || !s.isUpload() && !other.isUpload() {
			continue
		}
		read, isKnown := other.stretchOf(next.boot)
		if !isKnown || read.monotonic < next.monotonic {
			continue
		}
		// A program can log one line twice in an instant, and each is an original.
		originals := other.countEqual(next, read.number)
		if originals > 0 && originals >= s.countEqual(next, next.number) {
			return true
		}
	}
	return false
}

// countEqual returns how many records of s, up to a number, have the instant and the fields of a given one.
// Where dates go back it may find too few.
func (s *series) countEqual(to record, through uint64) (count int) {
	for _, f := range s.files {
		if to.date < f.firstDate || to.date > f.lastDate {
			continue
		}
		for i := f.search(func(r record) bool { return r.date < to.date && r.number <= through }); i < f.records; i++ {
			r, isSound := f.record(i)
			if !isSound || r.date != to.date || r.number > through {
				break
			}
			if r.instant == to.instant && r.hash == to.hash {
				count++
			}
		}
	}
	return count
}

// A machine that has lost the state of its upload sends its records again, and the collector gives
// them new numbers. If the originals are gone, nothing proves that they are copies, so they are
// read. But a machine uploads in order. So each has a position with the date of its last record,
// and a note is sealed where its dates go back. An upload that is merely behind the others gets none.

// machine returns a number for the machine that wrote r, whose fields are loaded. The ids
// are hashed only to make them short. A record that names no machine goes by its boot.
func (fs *fields) machine(r record) (number uint64, namesMachine bool) {
	sum := fnv.New64a()
	machine := fs.first("_MACHINE_ID")
	if machine == nil {
		sum.Write(r.boot[:])
	}
	sum.Write(machine)
	sum.Write(fs.first("_NAMESPACE")) // each is uploaded by itself
	return sum.Sum64(), machine != nil
}

// machineKey names the position of a machine.
func machineKey(number uint64) string { return machinePrefix + strconv.FormatUint(number, 16) }

// mayBeSentAgain reports whether the next record of an upload may repeat one that was read. lastDate is
// that of its machine's last record, or zero.
//
// Records that came in together have one date, so an equal date counts only in a new series. Containers
// share a boot, so an earlier date of a record that names no machine counts only with an equal record before it.
func (s *series) mayBeSentAgain(lastDate uint64, namesMachine bool) bool {
	next := s.next
	beginsSeries := next.number == 1
	if beginsSeries {
		return next.date <= lastDate
	}
	return next.date < lastDate && (namesMachine || s.countEqual(next, next.number-1) > 0)
}

// noteUpload comes before the record's entry. So a kill in between can cause a note, and cannot prevent one.
func (r *Reader) noteUpload(ctx context.Context, s *series, machine string, namesMachine bool) error {
	next := s.next
	lastDate, isKnown := r.dates[machine]
	if s.mayBeSentAgain(lastDate, namesMachine) {
		r.stream.Note(chain.SourceDropped, 0, "the dates of a machine's upload go back, so its records may be in the stream twice")
	}
	if !isKnown && len(r.dates) >= mostMachines {
		byDate := func(a, b string) int { return cmp.Compare(r.dates[a], r.dates[b]) }
		quietest := slices.MinFunc(slices.Collect(maps.Keys(r.dates)), byDate)
		r.stream.Note(chain.SourceDropped, 0, "too many machines upload, so one is forgotten, and records that it sends again will be in the stream twice")
		if err := r.stream.SetPosition(ctx, quietest, nil); err != nil {
			return err
		}
		delete(r.dates, quietest)
	}
	if lastDate == next.date {
		return nil
	}
	r.dates[machine] = next.date
	return r.stream.SetPosition(ctx, machine, codec.U64(nil, next.date))
}
