//go:build slow

package gather

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// catchingUp is honest and prompt, and says that it is not ready yet.
func catchingUp(c *call) error {
	if c.question.Kind() != wire.KindAskStatement {
		return honest(c)
	}
	m := c.statement(c.life()).(*wire.Statement)
	m.State = chain.CatchingUp
	inOneTree(c, m)
	return c.send(m)
}

func readyInOneTree(c *call) error {
	if c.question.Kind() != wire.KindAskStatement {
		return honest(c)
	}
	m := c.statement(c.life()).(*wire.Statement)
	inOneTree(c, m)
	return c.send(m)
}

// inOneTree gives a statement the path that it has in an answer about 64 hosts.
func inOneTree(c *call, m *wire.Statement) {
	all := []*chain.Statement{&m.Statement}
	for len(all) < 64 {
		all = append(all, new(chain.Statement))
	}
	chain.SignStatements(all, c.World.Cluster.ID(), c.World.Servers[c.server].Link())
}

// A longHost takes a minute, as one does that waits in line for memory, or has many entries.
type longHost struct{ *trial }

func (h longHost) SignedEpoch(e *proof.SignedEpoch) error {
	time.Sleep(time.Minute)
	return h.trial.SignedEpoch(e)
}

// Three servers are down, and nobody lies. One of the other seven is catching up, so every job asks it
// for its statement again and again. Those answers must not make it pass for a long-winded liar.
func TestAServerThatIsCatchingUpCountsThroughoutARun(t *testing.T) {
	t.Parallel()
	const hosts, jobs = 8000, 1000
	s := newStream(1)
	client := s.newTrial(group{1, catchingUp}, group{6, readyInOneTree}, group{3, down})
	var incomplete atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		g := New(client, patience)
		defer g.Close()
		var running errgroup.Group
		running.SetLimit(jobs)
		for range hosts {
			running.Go(func() error {
				sink := s.newTrial()
				job := Job{Host: "web-1", Window: chain.Whole, Among: 4096, Expect: func(uint64) {}}
				heard, err := g.Run(t.Context(), job, longHost{sink})
				if min(heard, sink.heard) < disperse.Quorum {
					incomplete.Add(1)
				}
				return err
			})
		}
		if err := running.Wait(); err != nil {
			t.Error(err)
		}
		if incomplete.Load() > 0 {
			t.Errorf("%d of %d hosts are incomplete, and the run has given up on the servers %b", incomplete.Load(), hosts, g.GivenUpOn())
		}
	})
}
