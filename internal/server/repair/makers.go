package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/server/spare"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// makers deals the pieces of a delegated repair among the peers. It is safe for concurrent use.
//
// It has a fetcher of its own, as has the making for others. Two servers that repair
// each other could otherwise fill a lane with questions that wait for those behind them.
type makers struct {
	fetcher    *fetch.Fetcher
	link       *spare.Link
	queue      waitingLine
	mostEarned int

	mu   sync.Mutex
	open [disperse.Servers]int // bytes
	// earned is how many bytes each may have to make, if that is more than one piece to send and one to gather.
	// It has to be quick for those, so a slow liar holds up only two.
	earned          [disperse.Servers]int
	passedOverUntil [disperse.Servers]time.Time
}

func newMakers(client countedClient, atOnce int) *makers {
	return &makers{
		fetcher:    fetch.New(client, fetch.Config{Patience: makersPatience, LargeAtOnce: atOnce}),
		link:       client.link,
		queue:      newWaitingLine(),
		mostEarned: atOnce * chain.MaxPieceSize,
	}
}

var errNoMaker = errors.New("every holder has lately failed to make a piece")

// ask has one of some holders make a piece of some size, and returns which.
func (m *makers) ask(ctx context.Context, w *workload, holders disperse.Set, part *wire.Fetch, size int, each func(wire.Frame) error) (maker int, err error) {
	w.stop()
	defer w.start()
	var noMaker error
	err = m.queue.await(ctx, func() bool {
		maker, noMaker = m.choose(holders, size)
		return noMaker != errMakersAreBusy
	})
	if err := cmp.Or(err, noMaker); err != nil {
		return 0, err
	}
	began := time.Now()
	err = m.fetcher.Ask(ctx, fetch.Request{Server: maker, Part: part, Size: size, Each: each})
	m.release(maker, size, err == nil && time.Since(began) < makersPatience/2+roundTripsOfPiece*m.link.State().RoundTrip)
	return maker, err
}

var errMakersAreBusy = errors.New("no maker has room for a piece")

// choose returns the one of some holders that has least to make, of those that have room for a piece.
func (m *makers) choose(holders disperse.Set, size int) (maker int, err error) {
	ranked := m.fetcher.Rank(holders &^ m.fetcher.Silent())
	m.mu.Lock()
	defer m.mu.Unlock()
	ranked = slices.DeleteFunc(ranked, func(peer int) bool { return time.Now().Before(m.passedOverUntil[peer]) })
	if len(ranked) == 0 {
		return 0, errNoMaker
	}
	ranked = slices.DeleteFunc(ranked, func(peer int) bool { return m.open[peer] > size && m.open[peer]+size > m.earned[peer] })
	if len(ranked) == 0 {
		return 0, errMakersAreBusy
	}
	maker = slices.MinFunc(ranked, func(a, b int) int { return cmp.Compare(m.open[a], m.open[b]) })
	m.open[maker] += size
	return maker, nil
}

func (m *makers) release(maker, size int, wasQuick bool) {
	defer m.queue.wake()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.open[maker] -= size
	if wasQuick {
		m.earned[maker] = min(max(m.earned[maker], size)+size, m.mostEarned)
	} else {
		m.earned[maker] = min(m.earned[maker], m.open[maker])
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
