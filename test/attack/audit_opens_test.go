package attack

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestAnAuditOpensOnlyTheEpochsAroundARestart(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		dir, _ := s.enroll(t, "web")
		v := s.investigator(t)
		var seq uint64
		runFor := func(minutes int) {
			w := s.writer(t, dir)
			for range minutes {
				seq++
				w.save(t, seq, seq)
				time.Sleep(time.Minute)
			}
			check(t, w.close(patient(t)))
		}
		began := time.Now()
		runFor(6)
		census, err := v.Hosts(t.Context())
		check(t, err)
		stoppedIn := census.Heads[0].Epoch
		time.Sleep(10 * time.Second)
		runFor(5)

		// An epoch lasts a minute, and a run's first one any part of that. Two minutes before the stop
		// are rebuilt, half a minute after it, and one more epoch at each edge.
		around := chain.Range{First: stoppedIn - 3, Last: stoppedIn + 3}
		var hasOpened atomic.Bool
		v.hears(everyone, &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
			if q, ok := question.(*wire.Fetch); ok && q.Want&wire.KeyShares != 0 {
				hasOpened.Store(true)
				if q.Epochs.First < around.First || q.Epochs.Last > around.Last {
					t.Errorf("the epochs %v are opened, which is more than %v", q.Epochs, around)
				}
			}
			return nil
		}})
		_, err = v.Audit(t.Context(), hostIn(dir).Host, time.Time{}, time.Time{})
		check(t, err)
		if !hasOpened.Swap(false) {
			t.Error("no epoch is opened")
		}

		// The look-back of 'hosts' has the same bound, and opens nothing if it does not reach the restart.
		for since, reachesRestart := range map[time.Time]bool{began.Add(-time.Hour): true, time.Now().Add(-3 * time.Minute): false} {
			_, err = v.LookBack(t.Context(), hostIn(dir).Host, since)
			check(t, err)
			if opened := hasOpened.Swap(false); opened != reachesRestart {
				t.Errorf("a look back by %v opens epochs: %t", time.Since(since), opened)
			}
		}
	})
}
