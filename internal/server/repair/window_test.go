package repair

import (
	"errors"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func mustWait(t *testing.T, p *place, room int) <-chan struct{} {
	t.Helper()
	changed, err := p.tryToWiden(room)
	if changed == nil {
		t.Fatalf("the fetch does not wait for a room of %d: %v", room, err)
	}
	return changed
}

func mustGet(t *testing.T, p *place, room int) {
	t.Helper()
	if changed, err := p.tryToWiden(room); changed != nil || err != nil {
		t.Fatalf("the fetch does not get a room of %d: %v", room, err)
	}
}

func TestOnlyTheOldestFetchGoesBeyondItsWindow(t *testing.T) {
	places := newWindow(10, 3)
	mustGet(t, places[2], 6)
	changed := mustWait(t, places[1], 6)
	mustGet(t, places[0], 100)
	mustGet(t, places[2], 6) // it has that already
	mustWait(t, places[2], 7)

	places[0].leave(false)
	select {
	case <-changed:
	default:
		t.Fatal("a waiting fetch is not woken")
	}
	mustGet(t, places[1], 100)
}

func TestOnlyFetchesThatWouldWaitBehindAFailureArePutOff(t *testing.T) {
	places := newWindow(10, 5)
	places[2].leave(true)
	mustGet(t, places[3], 10)
	mustWait(t, places[1], 1)
	if _, err := places[4].tryToWiden(1); !errors.Is(err, errPutOff) {
		t.Fatal("a fetch after the failed one gives", err)
	}
}

func TestNoFetchGoesOnBehindOneThatIsPutOff(t *testing.T) {
	places := newWindow(10, 3)
	places[0].leave(true)
	places[1].tryToWiden(11)
	if _, err := places[2].tryToWiden(1); !errors.Is(err, errPutOff) {
		t.Fatal("a fetch beyond the end of the page gives", err)
	}
}

// A thief's hundreds of small epochs would otherwise take several times as many pages.
func TestAPageOfSmallEpochsFitsIntoEveryWindow(t *testing.T) {
	places := newWindow(newMemory(Config{Scale: 0.01}, retriesShare).window, catchup.PageEpochs)
	for _, p := range places {
		mustGet(t, p, roomFor(chain.MaxCandidates*usualCheckpointSize))
	}
}
