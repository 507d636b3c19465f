package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// makers deals the pieces of a delegated repair among the peers. It is safe for concurrent use.
//
// It has a fetcher of its own, as has the making for others. Two servers that repair
// each other could otherwise fill a lane with questions that wait for those behind them.
type makers struct {
	fetcher *fetch.Fetcher
	places  *semaphore.Weighted // as many as six makers have, so that three slow ones are hardly asked
	atOnce  int                 // for each maker

	mu              sync.Mutex
	open            [disperse.Servers]int
	passedOverUntil [disperse.Servers]time.Time
}

func newMakers(c Config) *makers {
	atOnce := c.scaled(madeAtOnce)
	return &makers{
		fetcher: fetch.New(c.Client, fetch.Config{Patience: makersPatience, LargeAtOnce: atOnce}),
		places:  semaphore.NewWeighted(int64(catchup.Witnesses * atOnce)),
		atOnce:  atOnce,
	}
}

var errNoMaker = errors.New("every holder has lately failed to make a piece")

// ask has one of a part's holders make a piece, and returns which.
func (m *makers) ask(ctx context.Context, w *workload, part *wire.Fetch, each func(wire.Frame) error) (maker int, err error) {
	w.stop()
	defer w.start()
	if err := m.places.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer m.places.Release(1)
	maker, found := m.choose(part.Holders)
	if !found {
		return 0, errNoMaker
	}
	defer m.release(maker)

	return maker, m.fetcher.Ask(ctx, fetch.Request{Server: maker, Part: part, IsAlone: true, Each: each})
}

// choose returns the quickest of some holders that has room for a piece, or else the one that has the fewest.
func (m *makers) choose(holders disperse.Set) (maker int, found bool) {
	ranked := m.fetcher.Rank(holders &^ m.fetcher.Silent())
	m.mu.Lock()
	defer m.mu.Unlock()
	ranked = slices.DeleteFunc(ranked, func(peer int) bool { return time.Now().Before(m.passedOverUntil[peer]) })
	if len(ranked) == 0 {
		return 0, false
	}
	waitingAt := func(peer int) int { return max(0, m.open[peer]+1-m.atOnce) }
	maker = slices.MinFunc(ranked, func(a, b int) int { return waitingAt(a) - waitingAt(b) })
	m.open[maker]++
	return maker, true
}

func (m *makers) release(maker int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.open[maker]--
}

// passOver is for a maker that has failed. One that fails at once would otherwise always have room, and be given every piece.
func (m *makers) passOver(maker int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.passedOverUntil[maker] = time.Now().Add(passOverMakerFor)
}

// pardon is for makers that have failed at what nobody can rebuild. A thief could otherwise have all passed over.
func (m *makers) pardon(some disperse.Set) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for maker := range some.All() {
		m.passedOverUntil[maker] = time.Time{}
	}
}
