package store

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRewritingCatchesUpWithinItsLimitUnlessHostsWouldBeHeldBack(t *testing.T) {
	t.Parallel()
	const behind, piece, loggedInTick = 4 << 30, 2 << 20, 256 << 10
	for backlog, isLimited := range map[int64]bool{12 << 30: true, 4 << 30: false} {
		synctest.Test(t, func(t *testing.T) {
			s := &Store{opts: Options{Backlog: backlog, LogsAtOnce: 1}, ctx: t.Context(), started: time.Now()}
			empty, newer := &file{first: 1, last: 1, log: newLogIndex()}, &file{first: 2, last: 2, log: newLogIndex()}
			newer.log.size.Store(behind)
			s.view.Store(newView([]*file{empty, newer}, nil, 0))
			go func() {
				for s.sleep(time.Millisecond) == nil {
					s.counts.logged.Add(loggedInTick)
					s.lastAppend.Store(int64(s.elapsed()))
				}
			}()

			rewriters := []pacer{s.aheadOfNewLogs([]*file{empty}), s.aheadOfNewLogs([]*file{empty})}
			const pieces = 1000
			for n := range pieces {
				must(t, rewriters[n%2](piece, 0))
			}
			ratio := float64(pieces*piece) / float64(s.counts.logged.Load())
			if isWithin := ratio > 1 && ratio < mostWritten*1.05; isWithin != isLimited {
				t.Errorf("with room for %d bytes of logs, it writes %.2f times as much as is logged", backlog, ratio)
			}
		})
	}
}
