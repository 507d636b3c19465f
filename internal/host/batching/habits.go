package batching

import (
	"math"

	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// A run that begins in an outage cannot learn what is usual for an input (R27). So the spool's
// state keeps the habits of the last run that has saved something, as the position of a source
// of the emitter's own.

const habitsSource = "\x00habits"

// habitStep is how coarsely a habit is kept. A thief gets the spool, and the exact rate of a
// quiet input would tell him the length of its last entry.
const habitStep = 32 << 10

// keepHabits has the habits of h's inputs go with the next writing of its state.
func (h *Host) keepHabits() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.inputs) < 2 || h.settledBytes.Load() == 0 {
		return
	}
	// Copies are brought up to date, so that this run goes on as it would have.
	backlog := h.backlog
	backlog.look(h.e.config.Now(), h.settledBytes.Load(), h.unsavedBytes.Load())
	var encoded []byte
	for _, in := range h.inputs {
		habit := in.habit
		habit.advance(backlog.keptUpAt)
		next := codec.Bytes(encoded, in.name)
		next = codec.Uvarint(next, uint64(math.Ceil(habit.rate()/habitStep)))
		if len(next) > spool.MaxSource {
			break // the rest are like inputs that are new
		}
		encoded = next
	}
	h.e.mu.Lock()
	defer h.e.mu.Unlock()
	h.state.Sources = spool.Merge(h.state.Sources, []spool.Source{{Name: habitsSource, Position: encoded}})
}

func (e *Emitter) keepHabits() {
	for _, h := range e.hosts {
		h.keepHabits()
	}
}

// earlierHabit returns the habit with which a new input begins. If earlier runs had several
// of its name, it gets the loudest one's.
func (h *Host) earlierHabit(name string) (earlier habit) {
	index := spool.Find(h.resumedAt.Sources, habitsSource)
	if index < 0 {
		return habit{}
	}
	for r := codec.NewReader(h.resumedAt.Sources[index].Position); r.Len() > 0; {
		of := r.String(chain.MaxSourceName)
		rate := float64(r.Uvarint(math.MaxUint32)) * habitStep
		if of == name && r.Err() == nil {
			earlier.bytes = max(earlier.bytes, rate*shortestHabit.Seconds())
			earlier.isInherited = true
		}
	}
	return earlier
}
