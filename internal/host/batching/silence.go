package batching

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// A silence goes on through a restart, or frequent restarts would hide one of any length (R38). So it
// has a position, which the entry that ends it takes away in its own batch.
//
// Only the time in which the emitter has run makes a silence too long. A stop is a finding itself,
// and senders need a while to come back. But the note reaches back to the last entry, across the stops.

// silenceMemory is what the spool knows of an input's silence.
type silenceMemory struct {
	source     string        // empty if it is not remembered
	length     time.Duration // zero if there is no position
	isReported bool
}

// ExpectAcrossRuns is Expect, and keeps the silence so far as the position of source.
func (in *Input) ExpectAcrossRuns(longestSilence time.Duration, source string) {
	r := codec.NewReader(in.host.Position(source))
	began := time.UnixMicro(r.I64())
	spooled := silenceMemory{source: source, length: time.Duration(r.I64()), isReported: r.Bool()}
	in.change(func(p *presence, now time.Duration) {
		p.longestSilence = longestSilence
		p.heardAt = now
		p.memory.source = source
		if r.Done() == nil {
			p.resumeSilence(spooled, in.host.e.config.Now().Sub(began), now)
		}
	})
}

// resumeSilence takes the age of the silence by the wall clock, which may have been put back.
func (p *presence) resumeSilence(spooled silenceMemory, age, now time.Duration) {
	p.memory = spooled
	age = max(age, spooled.length)
	// What was logged during the stop gets a moment to be read.
	counted := min(spooled.length, max(p.longestSilence-timeToFirstEntry, 0))
	p.heardAt = now - age
	p.excused = age - counted
	if !spooled.isReported {
		p.reportedThrough = p.heardAt
	}
}

// hasSilenceToSpool reports whether a kill would now forget too much of the silence.
func (p *presence) hasSilenceToSpool(now time.Duration) bool {
	if p.memory.isReported {
		return false
	}
	return p.isSilenceReported(now) || p.silence(now)-p.memory.length >= min(p.longestSilence/2, spoolSilenceEvery)
}

// spoolSilence leaves it to the next look if there is no room. The caller holds h.mu.
func (in *Input) spoolSilence(now time.Duration) {
	h, p := in.host, &in.presence
	isBufferFull := h.e.room.unsaved.Load() >= h.e.room.limit
	if p.memory.source == "" || p.hasNewEntry || p.silence(now) <= 0 || isBufferFull {
		return
	}
	next := silenceMemory{source: p.memory.source, length: p.silence(now), isReported: p.memory.isReported || p.isSilenceReported(now)}
	began := h.e.config.Now().Add(p.heardAt - now)
	position := codec.I64(nil, began.UnixMicro())
	position = codec.I64(position, int64(next.length))
	position = codec.Bool(position, next.isReported)
	if h.move(moveTo(next.source, position), 0) == nil {
		p.memory = next
	}
}

// spoolSilences is for a stop. The caller holds h.mu.
func (h *Host) spoolSilences() {
	for _, in := range h.inputs {
		in.spoolSilence(h.e.uptime())
	}
}

// roomToEndSilence returns what endSilence adds to a batch. The caller holds h.mu.
func (in *Input) roomToEndSilence() int64 {
	memory := &in.whole.presence.memory
	if memory.length == 0 {
		return 0
	}
	return roomForPosition(moveTo(memory.source, nil))
}

// endSilence goes with each entry. The caller holds h.mu.
func (in *Input) endSilence() {
	memory := &in.whole.presence.memory
	if memory.length == 0 {
		return
	}
	in.host.moveSource(moveTo(memory.source, nil).Source)
	*memory = silenceMemory{source: memory.source}
}
