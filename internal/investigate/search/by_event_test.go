package search

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

func TestHitsComeInTheOrderOfTheirEventsHoweverFewFitInMemory(t *testing.T) {
	const count = 3000
	start := time.Date(2027, 1, 10, 0, 0, 0, 0, time.UTC)
	for _, room := range []int{sortedAtOnce, 100 * hitOverhead, 10 * hitOverhead} { // the last takes more files than are merged at once
		s := &sorter{dir: t.TempDir(), room: room}
		random := rand.New(rand.NewPCG(1, 2))
		events := map[uint64]time.Time{}
		for seq := range uint64(count) {
			hit := &Hit{Entry: rebuild.Entry{Host: "web", Life: 1, Seq: seq, Time: start.Add(time.Duration(seq/5) * time.Second), Data: []byte("no time")}, IsAfterStop: seq%2 == 0}
			events[seq] = hit.Time
			if seq%7 != 0 {
				events[seq] = start.Add(time.Duration(random.IntN(600)) * time.Second)
				hit.Data = fmt.Appendf(nil, "%s web app: x", events[seq].Format(time.RFC3339))
			}
			if err := s.add(hit); err != nil {
				t.Fatal(err)
			}
		}
		var last time.Time
		var lastSeq uint64
		err := s.each(t.Context(), func(h *Hit) error {
			at, isDue := events[h.Seq]
			if !isDue || at.Before(last) || at.Equal(last) && h.Seq < lastSeq || h.IsAfterStop != (h.Seq%2 == 0) {
				return fmt.Errorf("%+v follows number %d, of %v", h, lastSeq, last)
			}
			last, lastSeq = at, h.Seq
			delete(events, h.Seq)
			return nil
		})
		if err != nil || len(events) > 0 {
			t.Errorf("with room for %d bytes, %d hits are missing: %v", room, len(events), err)
		}
	}
}
