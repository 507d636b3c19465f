package journald

import (
	"errors"
	"math"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// A position is what the spool keeps of one series. A thief gets the spool, so it has numbers
// and times, and nothing that is computed from a record's text.
type position struct {
	// stretches has one for each of the last few boots of which a record was dealt with. The last
	// ends in the last such record. The others show how far to go back if that record is lost.
	stretches []stretch
	// firstUnread is that of the first record of a series in memory, until one is dealt with. Its copy
	// shows that the series was flushed. It is kept as a stretch without records.
	firstUnread instant
	// backlogThrough is the last number that the series had at the first start. What had been
	// removed by then is no loss of the stream's.
	backlogThrough uint64
	// backlogLeft is how many records up to that number were there, and are still to be dealt with.
	backlogLeft uint64
	// skips are the numbers that were passed between files, lowest first.
	skips []skip
	// isClosed says that the series can have no further record: its files were rotated and read
	// to their ends, or were flushed. So it is no loss if they are removed.
	isClosed bool
	// isLossNoted says that a note covers what may be missing after the last record.
	isLossNoted bool
	// endsInBackup says that the newest file is known to be only in a backup: see noteGoneOriginal.
	endsInBackup bool
}

// A stretch is the records of one boot that were dealt with in one series.
type stretch struct {
	instant         // of the last
	number   uint64 // of the last
	together uint64 // how many had that instant
	began    uint64 // the monotonic time of the first
	count    uint64 // the highest number that their journald was then known to have given out in that boot
}

// last returns the zero stretch if no record was dealt with.
func (p *position) last() stretch {
	if len(p.stretches) == 0 {
		return stretch{}
	}
	return p.stretches[len(p.stretches)-1]
}

func (p *position) stretchOf(boot id) (_ stretch, isKnown bool) {
	for _, s := range p.stretches {
		if s.boot == boot {
			return s, true
		}
	}
	return stretch{}, false
}

// covers reports whether r, of this series, is known to have been dealt with. After a power cut
// journald gives out numbers again, but not in the same boot.
func (p *position) covers(r record) bool {
	s, isKnown := p.stretchOf(r.boot)
	return isKnown && r.number <= s.number && r.monotonic <= s.monotonic
}

// pass moves p past r.
func (p *position) pass(r record, count uint64) {
	next := stretch{instant: r.instant, number: r.number, together: 1, began: r.monotonic, count: count}
	if before, isKnown := p.stretchOf(r.boot); isKnown {
		next.began = before.began
	}
	if last := p.last(); last.instant == r.instant {
		next.together += last.together
	}
	p.stretches = slices.DeleteFunc(p.stretches, func(s stretch) bool { return s.boot == r.boot })
	if len(p.stretches) == mostBoots {
		p.stretches = slices.Delete(p.stretches, 0, 1)
	}
	p.stretches = append(p.stretches, next)
	p.firstUnread = instant{}
	p.isClosed, p.isLossNoted = false, false
	p.forgetSkipsAfter(r.number)
	if r.number >= p.backlogThrough {
		p.backlogThrough, p.backlogLeft = 0, 0
	}
}

// forgetSkipsAfter is for numbers that may be given out again.
func (p *position) forgetSkipsAfter(number uint64) {
	p.skips = slices.DeleteFunc(p.skips, func(k skip) bool { return k.before > number })
}

// goBackTo has p end in r, which was dealt with.
func (p *position) goBackTo(r record) {
	i := slices.IndexFunc(p.stretches, func(s stretch) bool { return s.boot == r.boot })
	if i < 0 {
		i, p.stretches = 0, []stretch{{began: r.monotonic}}
	}
	p.stretches = p.stretches[:i+1]
	p.stretches[i] = stretch{instant: r.instant, number: r.number, together: 1, began: p.stretches[i].began, count: r.number}
}

func (s *stretch) numbers() [6]*uint64 {
	return [...]*uint64{&s.monotonic, &s.date, &s.number, &s.together, &s.began, &s.count}
}

func (p *position) append(b []byte) []byte {
	b = codec.Uvarint(b, p.backlogThrough)
	b = codec.Bool(b, p.isClosed)
	b = codec.Bool(b, p.isLossNoted)
	stretches := p.stretches
	if len(stretches) == 0 && p.firstUnread != (instant{}) {
		stretches = []stretch{{instant: p.firstUnread}}
	}
	b = codec.Uvarint(b, len(stretches))
	for i := range stretches {
		b = append(b, stretches[i].boot[:]...)
		for _, n := range stretches[i].numbers() {
			b = codec.Uvarint(b, *n)
		}
	}
	if p.backlogLeft == 0 && len(p.skips) == 0 && !p.endsInBackup {
		return b // as do the positions of earlier releases
	}
	b = codec.Bool(b, p.endsInBackup)
	b = codec.Uvarint(b, p.backlogLeft)
	b = codec.Uvarint(b, len(p.skips))
	for _, k := range p.skips {
		b = codec.Uvarint(b, k.after)
		b = codec.Uvarint(b, k.before)
		b = codec.Bool(b, k.isInBacklog)
	}
	return b
}

var errBadPosition = errors.New("the position in the spool is not one of a journal")

func decodePosition(b []byte) (p position, _ error) {
	r := codec.NewReader(b)
	p.backlogThrough = r.Uvarint(math.MaxUint64)
	p.isClosed = r.Bool()
	p.isLossNoted = r.Bool()
	for range r.Count(mostBoots, len(id{})) {
		var s stretch
		r.Fill(s.boot[:])
		for _, n := range s.numbers() {
			*n = r.Uvarint(math.MaxUint64)
		}
		p.stretches = append(p.stretches, s)
	}
	if len(b) > len(p.append(nil)) {
		p.endsInBackup = r.Bool()
		p.backlogLeft = r.Uvarint(math.MaxUint64)
		for range r.Count(mostSkips, 1) {
			p.skips = append(p.skips, skip{after: r.Uvarint(math.MaxUint64), before: r.Uvarint(math.MaxUint64), isInBacklog: r.Bool()})
		}
	}
	if r.Done() != nil {
		return position{}, errBadPosition
	}
	if last := p.last(); len(p.stretches) == 1 && last == (stretch{instant: last.instant}) {
		p.stretches, p.firstUnread = nil, last.instant
	}
	return p, nil
}
