package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// makers deals the pieces of a delegated repair among the peers. It is safe for concurrent use.
//
// It has a fetcher of its own, as has the making for others. Two servers that repair
// each other could otherwise fill a lane with questions that wait for those behind them.
type makers struct {
	fetcher *fetch.Fetcher
	queue   waitingLine
	atOnce  int // the most for each maker

	mu   sync.Mutex
	open [disperse.Servers]int
	// earned is how many pieces each may have beyond one. It has to be quick for those, so a slow liar holds up only one.
	earned          [disperse.Servers]int
	passedOverUntil [disperse.Servers]time.Time
}

func newMakers(client fetch.Client, atOnce int) *makers {
	return &makers{
		fetcher: fetch.New(client, fetch.Config{Patience: makersPatience, LargeAtOnce: atOnce}),
		queue:   newWaitingLine(),
		atOnce:  atOnce,
	}
}

var errNoMaker = errors.New("every holder has lately failed to make a piece")

// ask has one of some holders make a piece, and returns which.
func (m *makers) ask(ctx context.Context, w *workload, holders disperse.Set, part *wire.Fetch, each func(wire.Frame) error) (maker int, err error) {
	w.stop()
	defer w.start()
	var noMaker error
	err = m.queue.await(ctx, func() bool {
		maker, noMaker = m.choose(holders)
		return noMaker != errMakersAreBusy
	})
	if err := cmp.Or(err, noMaker); err != nil {
		return 0, err
	}
	began := time.Now()
	err = m.fetcher.Ask(ctx, fetch.Request{Server: maker, Part: part, IsAlone: true, Each: each})
	m.release(maker, err == nil && time.Since(began) < makersPatience/4)
	return maker, err
}

var errMakersAreBusy = errors.New("no maker has room for a piece")

// choose returns the quickest of some holders that has room for a piece.
func (m *makers) choose(holders disperse.Set) (maker int, err error) {
	ranked := m.fetcher.Rank(holders &^ m.fetcher.Silent())
	m.mu.Lock()
	defer m.mu.Unlock()
	ranked = slices.DeleteFunc(ranked, func(peer int) bool { return time.Now().Before(m.passedOverUntil[peer]) })
	if len(ranked) == 0 {
		return 0, errNoMaker
	}
	for _, peer := range ranked {
		if m.open[peer] <= m.earned[peer] {
			m.open[peer]++
			return peer, nil
		}
	}
	return 0, errMakersAreBusy
}

func (m *makers) release(maker int, wasQuick bool) {
	defer m.queue.wake()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.open[maker]--
	if wasQuick {
		m.earned[maker] = min(m.earned[maker]+1, m.atOnce-1)
	} else {
		m.earned[maker] /= 2
	}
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
