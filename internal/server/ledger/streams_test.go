package ledger

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// Two states of one stream could each give a vote for the same position (R9).
func TestCallersWhoAskAtOnceGetOneStateOfEachStream(t *testing.T) {
	const streams = 500
	b := newBench(t)
	var states [8][]*StreamState
	var asking sync.WaitGroup
	for caller := range states {
		asking.Go(func() {
			for n := range streams {
				states[caller] = append(states[caller], b.Stream(chain.Stream{Host: fmt.Sprint("host-", n), Life: 1}))
			}
		})
	}
	asking.Wait()
	for caller := range states {
		if !slices.Equal(states[caller], b.all()) {
			t.Errorf("caller %d has other states than the ledger's %d", caller, b.StreamCount())
		}
	}
}

// A starting fleet makes new streams without a pause, and the offers of the others must not queue behind those.
func TestAKnownStreamIsFoundWhileAnotherIsBeingMade(t *testing.T) {
	b := newBench(t)
	id := chain.Stream{Host: "web-1", Life: 1}
	made := b.Stream(id)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.Stream(id) != made || b.find(id) != made {
		t.Error("the stream has a second state")
	}
}
