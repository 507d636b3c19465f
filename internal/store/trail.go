package store

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/codec"
)

const (
	maxTrail  = 8
	trailStep = int64(10 * time.Minute / time.Microsecond) // coarse times seldom need saving
)

// A trail sums up a stream's rows in the catalogue, so that neither a start
// nor WrittenSince has to read them all. It never changes once it is shared.
type trail struct {
	last  uint32 // the highest epoch
	marks []mark // both chapters and times rise
}

// A mark says that after its time nothing was written below the next mark's chapter.
type mark struct {
	chapter uint32
	written int64
}

// with returns a trail that covers m too; it is t itself if t does.
func (t *trail) with(m *summary) *trail {
	next := trail{last: m.bounds().Last}
	added := mark{m.chapter, m.written - m.written%trailStep + trailStep}
	if t != nil {
		covered := slices.ContainsFunc(t.marks, func(k mark) bool { return k.chapter <= added.chapter && k.written >= added.written })
		if covered && t.last >= next.last {
			return t
		} else if covered {
			return &trail{next.last, t.marks}
		}
		next.last = max(next.last, t.last)
		next.marks = slices.DeleteFunc(slices.Clone(t.marks), func(k mark) bool { return k.chapter >= added.chapter && k.written <= added.written })
	}
	at, _ := slices.BinarySearchFunc(next.marks, added, func(a, b mark) int { return int(a.chapter) - int(b.chapter) })
	next.marks = slices.Insert(next.marks, at, added)
	if len(next.marks) > maxTrail {
		next.marks[1].chapter = next.marks[0].chapter
		next.marks = next.marks[1:]
	}
	return new(next)
}

// firstSince returns a chapter below which nothing was written since a time.
func (t *trail) firstSince(since int64) (chapter uint32, written bool) {
	if t != nil {
		for _, k := range t.marks {
			if k.written >= since {
				return k.chapter, true
			}
		}
	}
	return 0, false
}

func (t *trail) append(b []byte) []byte {
	b = codec.Uvarint(codec.U32(b, t.last), len(t.marks))
	for _, k := range t.marks {
		b = codec.I64(codec.U32(b, k.chapter), k.written)
	}
	return b
}

func readTrail(r *codec.Reader) *trail {
	t := &trail{last: r.U32()}
	for range r.Count(maxTrail, 12) {
		t.marks = append(t.marks, mark{r.U32(), r.I64()})
	}
	return t
}
