package input

import (
	"context"
	"errors"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func moveTo(source string, position []byte) *batching.Move {
	return &batching.Move{Source: spool.Source{Name: source, Position: position}}
}

// putAt hands an entry over with its source's position, waiting for room.
func (s *sink) putAt(ctx context.Context, from emitter.Source, entry []byte, at *batching.Move) error {
	_, err := s.putMoving(ctx, from, entry, at)
	return err
}

// putMoving is putAt for a caller that will wait for the entry's save. The position may be nil.
func (s *sink) putMoving(ctx context.Context, from emitter.Source, entry []byte, at *batching.Move) (emitter.Mark, error) {
	s.signs.waiting.Add(1)
	mark, err := batching.Source(from).AppendMoving(ctx, entry, at)
	s.signs.waiting.Add(-1)
	if err == nil {
		s.signs.handedOver.Add(int64(len(entry) + chain.EntryOverhead))
	}
	return emitter.Mark(mark), err
}

// A position that moves without an entry costs a batch. So it keeps to the buffer, as an entry does.
// Whoever may write in a log's folder could otherwise make the spool grow for as long as an outage
// lasts, with empty files.

var errBufferFull = errors.New("the buffer is full, and has no room for a position")

func (s *sink) isBufferFull() bool {
	stats := s.emitter.Stats()
	return stats.UnsavedBytes >= stats.Buffer
}

// setPosition does not wait for room. A stop may go beyond the buffer, since it comes only once.
func (s *sink) setPosition(at *batching.Move, isStopping bool) error {
	if !isStopping && s.isBufferFull() {
		return errBufferFull
	}
	return (*batching.Host)(s.host).Move(at, 0)
}

// refuseAt seals the loss of one entry together with the position after it. It does not wait for room.
func (s *sink) refuseAt(why error, at *batching.Move) error {
	if s.isBufferFull() {
		return errBufferFull
	}
	err := (*batching.Host)(s.host).Move(at, 1)
	if err == nil {
		s.warnRefused(why)
	}
	return err
}

// reportSeen seals a note of SourceCut or SourceLost, with what was seen.
func (s *sink) reportSeen(trouble emitter.Trouble, seen chain.Cause) {
	(*batching.Input)(s.input).ReportSeen(trouble, seen)
}
