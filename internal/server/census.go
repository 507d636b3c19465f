package server

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A census is what the last look at every stream found, for metrics.
type census struct{ overAllowance, heldBack, memory atomic.Int64 }

// takeCensus counts the lives that are being slowed, and keeps the epochs in memory
// within limit bytes. A thief can keep any number of its epochs loaded by offering
// them again, so the streams that take most are made to let go first.
func (l *ledger) takeCensus(limit int64) {
	type holding struct {
		stream *stream
		memory int64
	}
	var holdings []holding
	var overAllowance, heldBack, total int64
	now := l.uptime()
	for _, s := range l.all() {
		s.mu.Lock()
		memory := s.memory()
		if isRecent(s.account.overAt, now) {
			overAllowance++
		}
		if isRecent(s.account.heldBackAt, now) {
			heldBack++
		}
		s.mu.Unlock()
		total += memory
		if memory > leastShed {
			holdings = append(holdings, holding{s, memory})
		}
	}
	l.census.overAllowance.Store(overAllowance)
	l.census.heldBack.Store(heldBack)
	l.census.memory.Store(total)
	if total <= limit {
		return
	}

	slices.SortFunc(holdings, func(a, b holding) int { return cmp.Compare(b.memory, a.memory) })
	for _, h := range holdings {
		if total <= limit || h.stream.shed() != nil {
			return
		}
		total -= h.memory
	}
}

// memory returns about how many bytes the stream's loaded epochs take. The stream is locked.
func (s *stream) memory() (bytes int64) {
	for _, e := range s.epochs {
		bytes += int64(epochMemory + spanMemory*len(e.outline.Spans) + pageMemory*len(e.prints.pages))
	}
	return bytes
}

// shed lets go of all that can be read from the disk again. The newest epoch stays in
// use, so that live writes go on. An emitter is asked for the checkpoint of any other.
func (s *stream) shed() error {
	s.mu.Lock()
	newest := s.last
	s.mu.Unlock()
	if newest > 1 {
		if err := s.forget(chain.Range{First: 1, Last: newest - 1}); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	durable := s.committer.done.Load()
	for _, e := range s.epochs {
		if e.group <= durable {
			e.prints = prints{}
		}
	}
	return nil
}
