package ledger

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A spentAllowance is that of a question whose time has gone by in the wait for a lock.
type spentAllowance struct{ whenAsked func() }

func (a spentAllowance) MayRead() bool {
	a.whenAsked()
	return false
}

func (spentAllowance) Spend(budget.Work) {}

// A backlog keeps its stream's lock busy. Here, whoever is next for it never lets go.
func TestAQuestionAboutABusyStreamIsAnsweredInOneTurn(t *testing.T) {
	b := newBench(t)
	host := b.world.Enroll("web-1", 1)
	e := b.mustEnter(host.Stream(), checkpointOffer(host.Begin()))
	var question wire.AskEchoes
	for range agree.MaxOpenVotes {
		batch := host.Batch(chain.More, []byte("an entry"))
		b.mustEnter(host.Stream(), shareOffer(e, batch))
		question.Votes = append(question.Votes, agree.ForBatch(host.Stream(), 1, &batch.SignedHeader))
	}
	s := b.Stream(host.Stream())
	b.startCommitting()
	if err := s.awaitDurable(); err != nil {
		t.Fatal(err)
	}

	answer := make([]agree.Standing, len(question.Votes))
	s.mu.Lock()
	rest := b.StandingsAtOnce(&question, answer, new(budget.Work))
	s.mu.Unlock()
	if len(rest) != 1 {
		t.Fatalf("the rest of the question has %d parts", len(rest))
	}
	synctest.Test(t, func(*testing.T) {
		queueUp := sync.OnceFunc(func() {
			go s.mu.Lock()
			synctest.Wait()
		})
		b.StandingsOfStream(&question, rest[0], answer, spentAllowance{whenAsked: queueUp})
	})
	if slices.Min(answer) != agree.Stored {
		t.Errorf("the standings are %v", answer)
	}
}
