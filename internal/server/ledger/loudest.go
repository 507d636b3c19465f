package ledger

import (
	"cmp"
	"slices"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A LoudLife is one that has lately taken much of the disk (R27).
type LoudLife struct {
	Stream chain.Stream
	budget.SpaceTaken
}

func (l LoudLife) bytes() int64 { return l.Written + l.Refilled }

// Loudest returns at most so many of the lives that have taken at least so many bytes, the loudest first.
func (l *Ledger) Loudest(lives int, bytes int64) (loudest []LoudLife) {
	now := l.uptime()
	for _, s := range l.all() {
		s.mu.Lock()
		life := LoudLife{Stream: s.id, SpaceTaken: s.account.SpaceTaken(now)}
		s.unlock()
		if life.bytes() >= bytes {
			loudest = append(loudest, life)
		}
	}
	slices.SortFunc(loudest, func(a, b LoudLife) int { return cmp.Or(cmp.Compare(b.bytes(), a.bytes()), a.Stream.Compare(b.Stream)) })
	return loudest[:min(len(loudest), lives)]
}

// Recall charges a life with what it had taken before the start, if the store still holds something of it.
func (l *Ledger) Recall(life LoudLife) {
	s := l.find(life.Stream)
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.unlock()
	s.account.Recall(l.uptime(), life.SpaceTaken)
}
