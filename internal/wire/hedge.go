package wire

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// maxQueue bounds the times in these messages.
const maxQueue = time.Minute

// Hedge is a RelayBatch that another relay has too. It may also be answered by Declined (R32).
type Hedge struct {
	// LongestQueue is the most that the way to the servers may be queued for this copy to be worth its bytes.
	LongestQueue time.Duration
	Batch        RelayBatch
}

func (*Hedge) Kind() Kind { return KindHedge }

func (m *Hedge) Append(b []byte) []byte { return m.Batch.Append(appendQueue(b, m.LongestQueue)) }

func (m *Hedge) Read(r *codec.Reader) {
	m.LongestQueue = readQueue(r)
	m.Batch.Read(r)
}

// Declined ends a Hedge that the relay has not passed on, and says how long the queue is.
type Declined struct {
	ID    uint64
	Queue time.Duration
}

func (*Declined) Kind() Kind { return KindDeclined }

func (m *Declined) Append(b []byte) []byte { return appendQueue(codec.Uvarint(b, m.ID), m.Queue) }

func (m *Declined) Read(r *codec.Reader) {
	m.ID = readID(r)
	m.Queue = readQueue(r)
}

func appendQueue(b []byte, queue time.Duration) []byte {
	return codec.Uvarint(b, uint64(min(max(queue, 0), maxQueue).Milliseconds()))
}

func readQueue(r *codec.Reader) time.Duration {
	return time.Duration(r.Uvarint(uint64(maxQueue.Milliseconds()))) * time.Millisecond
}
