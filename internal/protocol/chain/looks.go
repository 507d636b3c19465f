package chain

import "github.com/shardwitness/shardwitness/internal/protocol/codec"

// Looks says when a host's files and journals were not looked at on time (R38). It stands beside each list of
// inputs, also without a gap, so that a reader can tell a host that had none from a release that sealed none.
type Looks struct {
	Gaps []LookGap
}

// A LookGap is a time in which some file or journal may not have been looked at. Its ends are by the host's clock.
type LookGap struct {
	Since, Until int64
}

// MaxLookGaps bounds those in one batch.
const MaxLookGaps = 8

// MaxLooksNote bounds what the note adds to a batch.
const MaxLooksNote = 1 + 2 + 1 + MaxLookGaps*2*8

// Add takes a gap that has just ended. It joins that with those that it overlaps, and with the last
// if there is no room for another. A gap only disclaims, so a wider one is never untrue.
func (l *Looks) Add(gap LookGap) {
	for len(l.Gaps) > 0 {
		last := l.Gaps[len(l.Gaps)-1]
		if last.Until < gap.Since && len(l.Gaps) < MaxLookGaps {
			break
		}
		gap = LookGap{Since: min(gap.Since, last.Since), Until: max(gap.Until, last.Until)}
		l.Gaps = l.Gaps[:len(l.Gaps)-1]
	}
	l.Gaps = append(l.Gaps, gap)
}

func (l *Looks) append(b []byte) []byte {
	b = codec.Uvarint(b, len(l.Gaps))
	for _, gap := range l.Gaps {
		b = codec.I64(b, gap.Since)
		b = codec.I64(b, gap.Until)
	}
	return b
}

func readLooks(r *codec.Reader) *Looks {
	l := new(Looks)
	for range r.Count(MaxLookGaps, 2*8) {
		gap := LookGap{Since: r.I64(), Until: r.I64()}
		if gap.Since > gap.Until {
			r.Fail()
		}
		l.Gaps = append(l.Gaps, gap)
	}
	return l
}
