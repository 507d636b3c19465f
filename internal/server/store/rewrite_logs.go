package store

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
)

// This file sorts logs into segments. A segment is worth keeping only if it has a good deal of each stream, and one log has
// too little. So a store with the memory sorts several logs together, and writes each byte twice. Any other has to merge later.

// rewritesAtOnce lets some logs be sorted while those before are being listed and removed.
const rewritesAtOnce = 2

// logsOfSegment returns how many logs are rewritten together just now. It goes by the memory that has been prepared.
func (s *Store) logsOfSegment() int {
	hasRoom := s.free.Load()-s.reserve() >= 2*int64(s.opts.LogsAtOnce)*s.opts.LogSize
	if !s.staysReady() || !hasRoom {
		return 1
	}
	withMemory := (int(s.scratch.mappings.Load()) - 1) / rewritesAtOnce
	return max(1, min(withMemory, s.opts.LogsAtOnce))
}

// rewriteLogs turns the logs that are due into segments, unless another call is at work on them.
func (s *Store) rewriteLogs() (failure error) {
	for hasWorked := true; hasWorked && failure == nil; {
		hasWorked = false
		for _, logs := range s.logsToRewrite() {
			err := s.withClaim(logs, func() error {
				hasWorked = true
				return s.rewrite(logs)
			})
			failure = cmp.Or(failure, err)
		}
	}
	return failure
}

// logsToRewrite returns the logs of each segment that is due. The last few wait for more, unless nothing is being appended.
func (s *Store) logsToRewrite() (due [][]*file) {
	logs, most := s.view.Load().logs, s.logsOfSegment()
	isIdle := s.elapsed()-time.Duration(s.lastAppend.Load()) >= s.opts.LogIdle
	start := 0
	for next := 1; next < len(logs); next++ {
		isNewest := next == len(logs)-1
		if next-start == most || !mayShareSegment(logs[next-1], logs[next]) || isNewest && isIdle {
			due = append(due, logs[start:next])
			start = next
		}
	}
	return due
}

// mayShareSegment is false across a gap, which no segment may cover. A damaged log goes alone, so that it holds up no other.
func mayShareSegment(log, next *file) bool {
	return next.first == log.last+1 && !log.hurt.Load() && !next.hurt.Load()
}

func (s *Store) rewrite(logs []*file) error {
	f := s.newFile(logs[0].first, logs[len(logs)-1].last, 0)
	if len(logs) > 1 || s.logsOfSegment() > 1 {
		// As if each had been rewritten, and those merged. A lone one among such would find no fresh neighbour to be merged with.
		f.generation = 1
	}
	err := s.replace(f, logs, s.aheadOfNewLogs(logs))
	if !errors.Is(err, errGone) {
		return err
	}
	for _, log := range logs {
		if isGone(log) {
			s.dropLog(log)
		}
	}
	return nil
}

// copyLogs has each log in memory, since picking each stream's records off the disk would be a read for every record.
func (s *Store) copyLogs(w *segment.Writer, logs []*file, pace pacer) error {
	var in logsInMemory
	for _, log := range logs {
		bytes, release, err := s.loadLog(log, pace)
		if err != nil {
			return err
		}
		defer release()
		if log.isBad(segment.UnknownMark) {
			log = s.indexAgain(log, bytes)
		}
		in.logs = append(in.logs, log)
		in.bytes = append(in.bytes, bytes)
	}

	d := decoder{store: s, source: in.get}
	var pieces []piece
	for parts := range s.partsInOrder(in.logs...) {
		in.expect(parts)
		for len(parts) > 0 {
			first, written := parts[0], parts[0].Written
			pieces = pieces[:0]
			for len(parts) > 0 && parts[0].stream == first.stream && parts[0].Chapter == first.Chapter {
				pieces = appendPieces(pieces, parts[0].log, parts[0].pieces)
				written = max(written, parts[0].Written)
				parts = parts[1:]
			}
			d.stream = first.stream.name
			if err := s.copyChapter(w, &d, pieces, s.unexpiredOf(first.stream), written); err != nil {
				return err
			}
		}
	}
	return nil
}

// indexAgain is for a log that the start could not read whole, so that its index may lack sound records.
func (s *Store) indexAgain(log *file, bytes []byte) *file {
	indexed := &file{id: log.id, first: log.first, last: log.last, owner: log.owner, log: newLogIndex()}
	indexed.log.size.Store(log.log.size.Load())
	s.scanLog(indexed, bytes)
	return indexed
}

// loadLog returns all of a log that is no longer appended to. After the release, any second attempt reads the disk.
func (s *Store) loadLog(log *file, pace pacer) (bytes []byte, release func(), err error) {
	if err := s.sleep(0); err != nil {
		return nil, nil, err
	}
	if retained := log.retainedBytes(); retained != nil {
		return retained, func() { s.dropRetained(log) }, nil
	}
	s.dropRetained(log)
	size := log.log.size.Load()
	buf, err := s.scratch.take(frame.AlignUp(size), s.usualScratch())
	if err != nil {
		return nil, nil, err
	}
	bytes, err = s.sweep(log, pace, buf).get(frame.Extent{Offset: 0, Length: size})
	if err != nil {
		s.scratch.giveBack(buf)
		return nil, nil, err
	}
	return bytes, func() { s.scratch.giveBack(buf) }, nil
}

// withLog calls use with all of a log.
func (s *Store) withLog(log *file, pace pacer, use func([]byte) error) error {
	bytes, release, err := s.loadLog(log, pace)
	if err != nil {
		return err
	}
	defer release()
	return use(bytes)
}

// logsInMemory is a source that fetches each frame into the cache a few frames before it is asked for.
// A stream's frames lie all over the logs, so the processor cannot foresee them.
type logsInMemory struct {
	logs  []*file
	bytes [][]byte // of each

	coming  [][]byte // frames
	fetched int      // how many of those
}

func (l *logsInMemory) bytesOf(log *file) []byte { return l.bytes[slices.Index(l.logs, log)] }

// expect says that the frames of some parts will be asked for next. If they are not, that only costs time.
func (l *logsInMemory) expect(parts []streamPart) {
	l.coming, l.fetched = l.coming[:0], 0
	for _, p := range parts {
		bytes := l.bytesOf(p.log)
		for i := 0; i < len(p.pieces) && len(l.coming) < mostFramesExpected; i++ {
			for _, e := range p.pieces[i].Extents {
				l.coming = append(l.coming, e.Within(bytes, 0))
			}
		}
	}
	for range framesAhead {
		l.fetchNext()
	}
}

func (l *logsInMemory) fetchNext() {
	if l.fetched < len(l.coming) {
		b := l.coming[l.fetched]
		prefetch.ToRead(b[:min(len(b), mostFetchedOfFrame)])
		l.fetched++
	}
}

func (l *logsInMemory) get(log *file, e frame.Extent) ([]byte, error) {
	l.fetchNext()
	return e.Within(l.bytesOf(log), 0), nil
}
