package store

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// A stalledLog is a store whose next commit, once stall has been called, lasts until goOn is closed.
type stalledLog struct {
	*Store
	stalls atomic.Bool
	goOn   chan struct{}
}

func openStalledLog(t *testing.T, backlog int64) *stalledLog {
	l := &stalledLog{goOn: make(chan struct{})}
	options := sorting(1, watchedDisk{FS: faultfs.New(), hook: func(name string, isWrite bool, _ int64) error {
		if isWrite && strings.HasSuffix(name, logExt) && l.stalls.Load() {
			<-l.goOn
		}
		return nil
	}})
	options.Backlog = backlog
	l.Store = open(t, "/store", options)
	model{}.fillLogs(t, l.Store, threeHosts(), 2)
	return l
}

// piecesBesideACommit returns how many of ten pieces of rewriting begin while one commit lasts.
func (l *stalledLog) piecesBesideACommit(t *testing.T) int64 {
	l.stalls.Store(true)
	go func() { must(t, l.Append(newHost(7).epochs(1, 1))) }()
	synctest.Wait()

	var begun atomic.Int64
	go func() {
		pace := l.aheadOfNewLogs(l.view.Load().logs[:1])
		for range 10 {
			must(t, pace(segment.LargestChunk, 0))
			begun.Add(1)
		}
	}()
	time.Sleep(time.Minute)
	beside := begun.Load()

	close(l.goOn)
	time.Sleep(time.Minute)
	if begun.Load() != 10 {
		t.Errorf("only %d pieces have begun after the commit", begun.Load())
	}
	return beside
}

func TestRewritingBeginsOnePieceBesideACommitUnlessItIsUrgent(t *testing.T) {
	t.Parallel()
	for backlog, want := range map[int64]int64{1 << 30: 1, 1 << 20: 10} {
		synctest.Test(t, func(t *testing.T) {
			if got := openStalledLog(t, backlog).piecesBesideACommit(t); got != want {
				t.Errorf("with room for %d bytes of logs, %d pieces begin", backlog, got)
			}
		})
	}
}

func TestRewritingRestsForABusyDiskOnlyUntilItIsUrgent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := sorting(1, faultfs.New())
		options.Backlog = 16 * options.LogSize
		s, m, hosts := open(t, "/store", options), model{}, threeHosts()
		var isBusy atomic.Bool
		isBusy.Store(true)
		go func() {
			for isBusy.Load() {
				s.turns.restUntil.Store(new(time.Now().Add(longestRestAfterQueue)))
				time.Sleep(longestRestAfterQueue / 3)
			}
		}()
		synctest.Wait()
		m.fillLogs(t, s, hosts, 1)
		go func() { must(t, s.rewriteLogs()) }()
		time.Sleep(time.Minute)
		if s.Stats().Segments > 0 {
			t.Errorf("it has not rested: %+v", s.Stats())
		}

		m.fillLogs(t, s, hosts, 8)
		time.Sleep(time.Minute)
		if s.Stats().Segments == 0 || s.lag() >= 1 {
			t.Errorf("it has not kept up: %+v", s.Stats())
		}
		isBusy.Store(false)
		time.Sleep(time.Minute)
		if m.check(t, s); s.Stats().Logs != 1 {
			t.Errorf("it has not caught up: %+v", s.Stats())
		}
	})
}

func TestRewritingIsNotPutOffOnADiskThatIsFilling(t *testing.T) {
	t.Parallel()
	disk := faultfs.New()
	s := open(t, "/store", sorting(1, disk))
	model{}.fillLogs(t, s, threeHosts(), 4)
	if !s.mayPutOff() {
		t.Error("it is urgent on an empty disk")
	}
	disk.SetCapacity(disk.Used() + s.backlog()/2)
	if must(t, s.measureSpace()); s.mayPutOff() {
		t.Error("logs may take the last of the room")
	}
}

func TestBackgroundWorkRestsOnlyAfterACommitThatHasQueued(t *testing.T) {
	t.Parallel()
	const quick, slow = time.Millisecond, 50 * time.Millisecond
	for name, c := range map[string]struct {
		bytes           int
		took, quickSync time.Duration
		isUrgent        bool
		rest            time.Duration
	}{
		"it has queued":        {bytes: 1 << 20, took: slow, quickSync: quick, rest: restAfterQueue * slow},
		"it has stalled":       {bytes: 1 << 20, took: time.Minute, quickSync: quick, rest: longestRestAfterQueue},
		"it was quick":         {bytes: 1 << 20, took: quick, quickSync: quick},
		"the load is light":    {bytes: 4 << 10, took: slow, quickSync: quick},
		"every sync is slow":   {bytes: 1 << 20, took: slow, quickSync: slow / 2},
		"the work cannot wait": {bytes: 1 << 20, took: slow, quickSync: quick, isUrgent: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var turns diskTurns
			turns.beginCommit()
			time.Sleep(c.took)
			turns.endCommit(c.bytes, c.quickSync)
			began := time.Now()
			must(t, turns.await(t.Context(), func() bool { return !c.isUrgent }))
			if rest := time.Since(began); rest != c.rest {
				t.Errorf("%s, and the rest is %v", name, rest)
			}
		})
	}
}
