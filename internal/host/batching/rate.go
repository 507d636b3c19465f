package batching

import (
	"cmp"
	"errors"
	"time"
)

// This file keeps one input from delaying a host's others (R27).
//
// A host's entries are saved in order, so all that one input piles up is ahead of the others' next
// entries. No history tells a flood from an honest load of the same rate. So the operator declares
// each input's rate, and an input is held back only while more than mostExcess of what it has
// brought beyond that rate is unsaved.
//
// Two things follow, in an outage, after one and on any link. An input that keeps to its rate is never
// held back here. And in any time an input adds no more to the backlog than its rate and mostExcess.
//
// Where nothing is declared, the rate is DefaultInputRate, or a higher one that the servers have kept up with.
// The parts of an input, such as the files of a pattern, have one rate together.

// errOverDeclaredRate is why an entry of such an input is not accepted.
// Callers of the package see it as ErrBackpressure.
var errOverDeclaredRate = errors.New("the input is over its declared rate, and the host is behind")

// An excess is the bytes that an input has had beyond its rate, and has not made up for by staying below it.
type excess struct {
	bytes float64
	at    time.Time
}

// drain moves on to now. No more than so many bytes still count.
func (e *excess) drain(now time.Time, rate, most int64) {
	earned := max(now.Sub(e.at).Seconds(), 0) * float64(rate)
	e.bytes = min(max(e.bytes-earned, 0), float64(most))
	e.at = now
}

// An ownBacklog counts what one input has unsaved. The host's bytes are saved in the order of
// their acceptance, so it is enough to know where in that order the input's bytes lie.
type ownBacklog struct {
	bytes  int64
	pieces []backlogPiece // oldest first
}

type backlogPiece struct {
	bytes int64
	end   int64 // it is saved once the host has settled so many bytes
}

func (b *ownBacklog) add(bytes, end int64) {
	b.bytes += bytes
	if len(b.pieces) == 0 || b.pieces[len(b.pieces)-1].bytes >= backlogPieceSize {
		b.pieces = append(b.pieces, backlogPiece{})
	}
	last := &b.pieces[len(b.pieces)-1]
	last.bytes += bytes
	last.end = end
}

func (b *ownBacklog) settle(settled int64) {
	for len(b.pieces) > 0 && b.pieces[0].end <= settled {
		b.bytes -= b.pieces[0].bytes
		b.pieces = b.pieces[1:]
	}
}

// A pace is how an input stands against its rate.
type pace struct {
	declared int64 // bytes a second, or zero
	proven   provenRate
	backlog  ownBacklog
	unsaved  excess
	all      excess // saved or not, as it would be in a run that begins in an outage
	warnedAt time.Time
	parts    int64
}

// assuredRate is that of an input which has proven nothing.
func (p *pace) assuredRate() int64 { return cmp.Or(p.declared, DefaultInputRate) }

func (p *pace) rate() int64 { return cmp.Or(p.declared, max(DefaultInputRate, p.proven.rate)) }

// DeclareRate sets the bytes a second that in and its parts may bring, however far behind its host is.
func (in *Input) DeclareRate(bytesPerSecond int64) {
	in.host.mu.Lock()
	defer in.host.mu.Unlock()
	in.whole.pace.declared = max(bytesPerSecond, 0)
}

// unsavedBytes returns what all parts of in have in the buffer, or up to one piece more. The caller holds h.mu.
func (in *Input) unsavedBytes() int64 {
	h, backlog := in.host, &in.whole.pace.backlog
	backlog.settle(h.settledBytes.Load())
	return min(backlog.bytes, h.unsavedBytes.Load())
}

// delaysOthers reports whether in has to leave the way to the servers to the host's other inputs.
// The caller holds h.mu.
func (in *Input) delaysOthers(now time.Time, patient bool) bool {
	unsaved := in.unsavedBytes()
	if in.host.competing < 2 {
		return false
	}
	p := &in.whole.pace
	p.proven.update(now, unsaved)
	p.unsaved.drain(now, p.rate(), unsaved)
	p.all.drain(now, p.assuredRate(), mostExcess)
	if !patient && p.all.bytes >= mostExcess {
		in.whole.warnOfItsRate(now)
	}
	isOver := p.unsaved.bytes >= mostExcess
	if isOver {
		p.proven.beginTrial(now)
	}
	return isOver
}

// keepsToItsShare reports whether in is a part that stays within an equal share of the rate, even with an entry
// of the given cost. Another part's flood must not hold such a one back. The caller holds h.mu.
func (in *Input) keepsToItsShare(now time.Time, cost int64) bool {
	if in == in.whole {
		return false
	}
	p := &in.whole.pace
	in.beyondShare.drain(now, p.rate()/max(p.parts, 1), burstOfAPart)
	return int64(in.beyondShare.bytes)+cost <= burstOfAPart
}

// warnOfItsRate tells the operator, while the servers may still be up, that an outage could cost entries.
func (in *Input) warnOfItsRate(now time.Time) {
	if !in.pace.warnedAt.IsZero() && now.Sub(in.pace.warnedAt) < warnOfRateEvery {
		return
	}
	in.pace.warnedAt = now
	// Sealing does not wait for the log.
	go in.host.e.log.Warn("an input that cannot wait is over its declared rate, and can lose entries when saves fall behind: if its traffic is wanted, raise --input-rate",
		"host", in.host.Name(), "input", in.name, "declared_bytes_per_second", in.pace.assuredRate())
}

// addToPace charges an entry that has its room in the buffer already. The caller holds h.mu.
func (in *Input) addToPace(cost int64) {
	h, p := in.host, &in.whole.pace
	p.backlog.add(cost, h.unsavedBytes.Load()+h.settledBytes.Load())
	p.proven.accepted += cost
	p.unsaved.bytes += float64(cost)
	p.all.bytes += float64(cost)
	in.beyondShare.bytes += float64(cost)
}
