package main

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// How the emitter cuts batches. The table shows both systems' counts, so a drift would be seen.
const (
	linger    = emitter.DefaultLinger
	tick      = 4 * time.Millisecond // that of an emitter of one host
	fullBatch = 256 << 10
)

// A batch is the entries of one host that travel as one NATS message.
type batch struct {
	host     int
	due      time.Duration
	arrivals []workload.Arrival
}

// cutBatches returns all hosts' batches, in the order in which they are due.
func cutBatches(plan *workload.Plan) (batches []batch) {
	for host := range plan.Hosts {
		for s := plan.Schedule(host); s.At != workload.Never; {
			b, size := batch{host: host, due: (s.At + linger).Truncate(tick)}, 0
			for ; s.At < b.due; s.Next() {
				b.arrivals = append(b.arrivals, s.Arrival)
				if size += s.Size; s.Urgent || size >= fullBatch {
					b.due = s.At
				}
			}
			batches = append(batches, b)
		}
	}
	slices.SortStableFunc(batches, func(a, b batch) int { return cmp.Compare(a.due, b.due) })
	return batches
}

// message returns b's entries, each after its length.
func (b *batch) message(plan *workload.Plan) (message []byte) {
	var entry []byte
	for _, a := range b.arrivals {
		entry = plan.Entry(entry, b.host, a)
		message = append(binary.AppendUvarint(message, uint64(len(entry))), entry...)
	}
	return message
}
