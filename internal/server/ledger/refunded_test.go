package ledger

import (
	"context"
	"io"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/commit"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file is R26 after a connection's end: what the budget has refunded must be unreachable.

func (b *bench) newOutbox() (*commit.Outbox, weak.Pointer[wire.Conn]) {
	near, far := net.Pipe()
	go io.Copy(io.Discard, far)
	b.t.Cleanup(func() { far.Close() })
	conn := wire.NewConn(near)
	return b.committer.NewOutbox(conn, b.carrier, 0), weak.Make(conn)
}

func TestAnAnsweredBallotKeepsNothingOfItsRequest(t *testing.T) {
	b := newBench(t)
	b.startCommitting()
	host := b.world.Enroll("web-1", 1)
	offer := checkpointOffer(host.Begin())
	offer.Enrollment = host.Enrollment
	if _, err := b.propose(host.Stream(), offer, b.newBurst()); err != nil {
		t.Fatal(err)
	}
	s := b.Stream(host.Stream())
	answered := s.ballotNamed(&offer.Vote.Name)
	s.handleOf(answered).keep() // as a question to the peers does
	if err := b.agreeOn(host.Stream(), offer); err != nil {
		t.Fatal(err)
	}
	stored, err := b.AwaitStored(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	s.mu.Lock()
	defer s.unlock()
	s.settleOwed(stored[0].memory, secured, b.newStoring())

	if answered.has(isWaiting) || answered.firstAnswer[0].To != nil || answered.epoch != nil || answered.writer.enrollment != nil {
		t.Errorf("it still has %+v, the epoch %p and the writer %+v", answered.firstAnswer, answered.epoch, answered.writer)
	}
}

func TestAnOfferThatWaitsKeepsNoClosedConnectionInMemory(t *testing.T) {
	b := newBench(t)
	host := b.world.Enroll("web-1", 1)
	var conn weak.Pointer[wire.Conn]
	b.outbox, conn = b.newOutbox()
	if _, err := b.propose(host.Stream(), checkpointOffer(host.Begin()), b.newBurst()); err != nil {
		t.Fatal(err)
	}
	b.outbox.Close()
	b.outbox.Send(&wire.Ping{})
	runtime.GC()
	if conn.Value() != nil || b.WaitingBytes() == 0 {
		t.Errorf("the connection is at %p, and %d bytes wait", conn.Value(), b.WaitingBytes())
	}
}

// No commit is ever made, as on a disk that hangs.
func TestAConnectionThatIsHungUpStopsWaitingForTheDisk(t *testing.T) {
	waits := map[string]func(*bench, *Burst) error{
		"for room": func(b *bench, burst *Burst) error {
			return b.committer.AwaitRoom(burst.Context, b.carrier)
		},
		"for an epoch that is being forgotten": func(b *bench, burst *Burst) error {
			host := b.world.Enroll("web-1", 1)
			opening := checkpointOffer(host.Begin())
			b.mustEnter(host.Stream(), opening)
			b.Stream(host.Stream()).markStale(chain.Everything)
			_, err := b.enterIn(burst, host.Stream(), opening)
			return err
		},
		"to be shown a rival": func(b *bench, burst *Burst) error {
			host := b.world.Enroll("web-1", 1)
			thief := *host
			thief.Tree = new(*host.Tree)
			b.mustEnter(host.Stream(), checkpointOffer(host.Begin()))
			_, err := b.enterIn(burst, host.Stream(), checkpointOffer(thief.Begin()))
			return err
		},
	}
	for name, wait := range waits {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := openBench(t, store.Options{})
				burst := b.newBurst()
				ctx, hangUp := context.WithCancel(t.Context())
				burst.Context = ctx
				ended := make(chan error, 1)
				go func() { ended <- wait(b, burst) }()
				time.Sleep(time.Second)
				if len(ended) > 0 {
					t.Fatalf("it has not waited: %v", <-ended)
				}
				hangUp()
				synctest.Wait()
				if len(ended) == 0 || <-ended == nil {
					t.Error("it goes on")
				}
				b.startCommitting()
			})
		})
	}
}
