package store

import (
	"context"
	"sync/atomic"
)

// A disk does not know which of its requests a save is waiting for. So the store sees to it that few others are there:
// while a commit is under way, background work may begin only so many bytes. The rest waits for that commit to end.
//
// The slower commits become, for whatever reason, the less is begun beside them. A disk that has stalled gets nothing more.

// diskTurns has the zero value ready for use.
type diskTurns struct {
	commit atomic.Pointer[commitsTurn] // nil between commits
}

type commitsTurn struct {
	spare atomic.Int64 // bytes that may still be begun; the last piece may overdraw them
	ended chan struct{}
}

// beginCommit is for the holder of the log writer, who must call endCommit too.
func (t *diskTurns) beginCommit(spare int64) {
	commit := &commitsTurn{ended: make(chan struct{})}
	commit.spare.Store(spare)
	t.commit.Store(commit)
}

func (t *diskTurns) endCommit() { close(t.commit.Swap(nil).ended) }

// await returns when background work may begin a piece of so many bytes.
func (t *diskTurns) await(ctx context.Context, bytes int64) error {
	for {
		commit := t.commit.Load()
		if commit == nil {
			return nil
		}
		wasSpare := commit.spare.Add(-bytes) + bytes
		if wasSpare > 0 {
			return nil
		}
		select {
		case <-commit.ended:
		case <-ctx.Done():
			return ErrClosed
		}
	}
}
