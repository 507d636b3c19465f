package journald

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// Records that journald has only in memory can go before the emitter has seen their series, and no number need
// skip: a boot forgets those that were given out, and since systemd 256 a flush gives its copies new ones. But journald
// says when it starts and when it stops. So a boot that lacks either record on the disk may lack others too (R25).

const (
	saysStarted = "Journal started"
	saysStopped = "Journal stopped"
)

// noteEndsOfBoots is for the next record of s, in case that is the first of its boot on the disk.
func (r *Reader) noteEndsOfBoots(s *series) {
	next := s.next
	if next.boot == s.last().boot || !s.takesFlushes() || next.number <= s.backlogThrough || s.isLossNoted {
		return
	}
	isOnDisk := func(other *series) bool {
		_, isKnown := other.stretchOf(next.boot)
		return isKnown && other.takesFlushes()
	}
	if slices.ContainsFunc(s.writer.series, isOnDisk) || r.missingBeforeNext(s) > 0 {
		return
	}
	// The memory's own series has the notes for what it loses once it is known.
	last, hasLast := s.writer.lastOnDiskBefore(s)
	goesOn := func(read stretch) bool { return read.monotonic > last.monotonic }
	if hasLast && !s.writer.wasReadInMemory(last.boot, goesOn) && r.lacksItsStop(last) {
		r.stream.NoteLoss(chain.BootLacksAnEnd, "a boot's records on the disk end before journald has stopped, so its last ones may be gone unread")
	}
	beginsEarlier := func(read stretch) bool { return read.began <= next.monotonic }
	if !s.writer.wasReadInMemory(next.boot, beginsEarlier) && r.lacksItsStart(s) {
		r.stream.NoteLoss(chain.BootLacksAnEnd, "a boot's records on the disk begin after journald has started, so its first ones are gone unread")
	}
}

func (w *writer) wasReadInMemory(boot id, isWanted func(stretch) bool) bool {
	return slices.ContainsFunc(w.series, func(s *series) bool {
		read, isKnown := s.stretchOf(boot)
		return s.isInMemory && isKnown && isWanted(read)
	})
}

// lastOnDiskBefore returns the record before the next one of s. If s is new, as it can be after a crash,
// that is the last of the newest other series.
func (w *writer) lastOnDiskBefore(s *series) (last record, isFound bool) {
	if s.last().number > 0 {
		last, _, isFound = s.lastSuch(func(other record) bool { return other.number < s.next.number }, anyRecord)
		return last, isFound
	}
	for _, other := range w.series {
		if other == s || !other.takesFlushes() {
			continue
		}
		its, _, hasOne := other.lastSuch(anyRecord, anyRecord)
		if hasOne && its.boot != s.next.boot && its.date <= s.next.date && its.date > last.date {
			last, isFound = its, true
		}
	}
	return last, isFound
}

// lacksItsStop takes the last record of a boot. A file that journald did not write has no transports, and no such records.
func (r *Reader) lacksItsStop(last record) bool {
	transport, said := r.originOf(last)
	return transport != "" && said != saysStopped
}

// lacksItsStart reports whether a client's record comes before journald's start, from the next record of s on.
// Only the kernel's and its own can do so. A record of another journald shows that this start was not the boot's first.
func (r *Reader) lacksItsStart(s *series) bool {
	writers := map[int]bool{} // by their process ids
	for ahead := *s; ahead.hasNext; ahead.moveTo(place{ahead.nextAt.file, ahead.nextAt.record + 1}) {
		transport, said := r.originOf(ahead.next)
		if transport == fromJournald {
			writers[r.processOf(ahead.next)] = true
		}
		if len(writers) > 1 {
			return true
		}
		if said == saysStarted || transport == "" {
			return false
		}
		if transport != fromJournald && transport != fromKernel {
			return true
		}
		if flushReport.MatchString(said) {
			return true // all the copies have come
		}
	}
	return false
}

// processOf returns the id of the process that has logged a record, or -1.
func (r *Reader) processOf(about record) int {
	process := -1
	seal.Erasing(func() {
		defer r.fields.wipe()
		if r.fields.load(about) == nil {
			process = r.fields.number("_PID")
		}
	})
	return process
}

// noteUnseenFlush is for a record of journald's own, in case that reports a flush in the middle of a boot. If no
// number skips around the copies, and their series was never seen in memory, nothing shows whether that had more.
func (r *Reader) noteUnseenFlush(s *series) {
	report := s.next
	copied := r.flushedBefore(report)
	if copied == 0 || !s.takesFlushes() || report.number <= s.backlogThrough || report.number != s.last().number+1 {
		return
	}
	before, _, isFound := s.lastSuch(func(other record) bool { return other.number+copied < report.number }, anyRecord)
	if !isFound || before.boot != report.boot || before.number+copied+1 != report.number {
		return
	}
	goesOn := func(read stretch) bool { return read.monotonic > before.monotonic }
	wasFoundUnread := func(memory *series) bool {
		return memory.firstUnread.boot == report.boot && memory.firstUnread.monotonic > before.monotonic
	}
	wasRead := s.writer.wasReadInMemory(report.boot, goesOn)
	if r.earlier != nil && r.earlier.cursor.boot == report.boot {
		firstCopy, _, _ := s.lastSuch(func(other record) bool { return other.number <= before.number+1 }, anyRecord)
		wasRead = wasRead || r.earlier.cursor.monotonic >= firstCopy.monotonic
	}
	if !wasRead && !slices.ContainsFunc(s.writer.series, wasFoundUnread) {
		r.stream.NoteLoss(chain.NoCause, "journald has kept records in memory unseen: any that were removed before their flush are lost")
	}
}
