package attack

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
)

// Hosts that are rebuilt together share their questions. Liars who misuse that must cost none
// of them anything, even where every honest holder is needed.
func TestLiesAboutPartsChangeNoAnswer(t *testing.T) {
	t.Parallel()
	liars, holders := servers(0, 1, 2), servers(4, 6, 7, 9)
	s := sharedSite(t, accomplices)
	var hosts []*host
	for i := range 12 {
		h := s.host(fmt.Sprint("together-", i))
		s.noRepair(h.name())
		h.to = liars | holders
		hosts = append(hosts, h.usual(t))
	}
	for name, lie := range map[string]hostile.PartsLie{
		"all are handed back": hostile.HandBackAll,
		"they are mixed up":   hostile.MixUp,
		"one is left out":     hostile.LeaveOneOut,
		"the last stalls":     hostile.StallAtLast,
	} {
		run(t, name, func(t *testing.T) {
			var told atomic.Int32
			story := &hostile.Story{Parts: func() hostile.PartsLie {
				told.Add(1)
				return lie
			}}
			v := s.newInvestigator(t).hears(holders, late).hears(liars, story)
			defer v.Close()
			var rebuilding sync.WaitGroup
			for _, h := range hosts {
				rebuilding.Go(func() { v.rebuild(t, whole(h)).is(t, "intact; valid 1-60") })
			}
			rebuilding.Wait()
			if told.Load() == 0 {
				t.Error("no liar was asked about several hosts at once")
			}
		})
	}
}
