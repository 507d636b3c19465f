package input

import (
	"errors"

	"github.com/shardwitness/shardwitness/internal/host/batching"
)

// A position that moves without an entry costs a batch. So it keeps to the buffer, as an entry does.
// Whoever may write in a log's folder could otherwise make the spool grow for as long as an outage
// lasts, with empty files.

var errBufferFull = errors.New("the buffer is full, and has no room for a position")

func (s *sink) isBufferFull() bool {
	stats := s.emitter.Stats()
	return stats.UnsavedBytes >= stats.Buffer
}

// setPosition does not wait for room. A stop may go beyond the buffer, since it comes only once.
func (s *sink) setPosition(source string, position []byte, isStopping bool) error {
	if !isStopping && s.isBufferFull() {
		return errBufferFull
	}
	return s.host.SetPosition(source, position)
}

// refuseAt seals the loss of one entry together with the position after it. It does not wait for room.
func (s *sink) refuseAt(why error, source string, position []byte) error {
	if s.isBufferFull() {
		return errBufferFull
	}
	err := (*batching.Host)(s.host).RefuseAt(1, source, position)
	if err == nil {
		s.warnRefused(why)
	}
	return err
}
