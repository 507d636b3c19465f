package wire

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// This file has what a server needs to keep its peers' answers out of the way of live writes (R17).

// The kinds of these messages.
const (
	KindAllow Kind = iota + 150
	KindAllowed
)

// The bounds of an Allow.
const (
	MaxAllowedRate = 1 << 40
	LongestAllowed = 10 * time.Second
)

// Allow tells a peer how fast it may send the asker its answers to parts, all together. It is answered by one
// Allowed. Only peers may ask. A release that does not know this question refuses it as invalid.
type Allow struct {
	BytesPerSecond uint64
	For            time.Duration // whole milliseconds
}

func (*Allow) Kind() Kind { return KindAllow }

func (m *Allow) Append(b []byte) []byte {
	return codec.Uvarint(codec.Uvarint(b, m.BytesPerSecond), uint64(m.For/time.Millisecond))
}

func (m *Allow) Read(r *codec.Reader) {
	m.BytesPerSecond = r.Uvarint(MaxAllowedRate)
	m.For = time.Duration(r.Uvarint(uint64(LongestAllowed/time.Millisecond))) * time.Millisecond
}

// Allowed shows the asker how long messages queue on their way to it.
type Allowed struct {
	SentAt time.Duration // whole microseconds, from any moment that is the same while the server runs
}

// latestSentAt is about 35 years, so that sums of such times cannot overflow.
const latestSentAt = 1 << 50

func (*Allowed) Kind() Kind { return KindAllowed }

func (m *Allowed) Append(b []byte) []byte {
	return codec.Uvarint(b, uint64(m.SentAt/time.Microsecond))
}

func (m *Allowed) Read(r *codec.Reader) {
	m.SentAt = time.Duration(r.Uvarint(latestSentAt)) * time.Microsecond
}

// A Pace waits until some of the wanted bytes may be sent, and returns how many.
type Pace func(wanted int) (int, error)

// SetPace has all that is sent wait for its pace, or not if that is nil. Nobody may be sending.
func (c *Conn) SetPace(pace Pace) { c.socket.pace = pace }

// writePaced is Write, a piece at a time.
func (s *socket) writePaced(b []byte) (written int, err error) {
	for written < len(b) {
		allowed, err := s.pace(len(b) - written)
		if err != nil {
			return written, err
		}
		s.mu.Lock()
		n, err := s.write(b[written : written+allowed])
		s.mu.Unlock()
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}
