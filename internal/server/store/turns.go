package store

import (
	"context"
	"sync/atomic"
	"time"
)

// A disk does not know which of its requests a save is waiting for. So the store sees to it that few others are there.
// Background work begins one piece beside a commit, and then waits for that to end. So a disk that has stalled gets nothing more.
//
// That is not enough for a disk that is at its limit: a piece for each commit would keep a queue in it. So after
// a commit that has queued, background work leaves the disk alone for a while (journal/saves-come-first.md).

const (
	// A commit has queued if it took longer than queuedAfter and two of the disk's quickest syncs. One of under
	// leastQueuedCommit bytes does not count: its load is light, and its disk is slow for some other reason.
	queuedAfter       = 10 * time.Millisecond
	leastQueuedCommit = 512 << 10

	// The rest after it is so many times as long as it took.
	restAfterQueue        = 2
	longestRestAfterQueue = time.Second
)

// diskTurns has the zero value ready for use.
type diskTurns struct {
	commit    atomic.Pointer[commitsTurn] // nil between commits
	restUntil atomic.Pointer[time.Time]
}

type commitsTurn struct {
	began    time.Time
	hasPiece atomic.Bool
	ended    chan struct{}
}

// beginCommit is for the holder of the log writer, who must call endCommit too.
func (t *diskTurns) beginCommit() {
	t.commit.Store(&commitsTurn{began: time.Now(), ended: make(chan struct{})})
}

func (t *diskTurns) endCommit(bytes int, quickSync time.Duration) {
	commit := t.commit.Load()
	took := time.Since(commit.began)
	if bytes >= leastQueuedCommit && took > queuedAfter+2*quickSync {
		rest := max(t.restLeft(), min(restAfterQueue*took, longestRestAfterQueue))
		t.restUntil.Store(new(time.Now().Add(rest)))
	}
	t.commit.Store(nil)
	close(commit.ended)
}

func (t *diskTurns) restLeft() time.Duration {
	until := t.restUntil.Load()
	if until == nil {
		return 0
	}
	return time.Until(*until)
}

// await returns when background work may begin a piece, or may wait no longer.
func (t *diskTurns) await(ctx context.Context, mayWait func() bool) error {
	for mayWait() {
		var rested <-chan time.Time
		var ended <-chan struct{}
		if rest := t.restLeft(); rest > 0 {
			rested = time.After(rest)
		} else if commit := t.commit.Load(); commit != nil && commit.hasPiece.Swap(true) {
			ended = commit.ended
		} else {
			return nil
		}
		select {
		case <-rested:
		case <-ended:
		case <-ctx.Done():
			return ErrClosed
		}
	}
	return nil
}
