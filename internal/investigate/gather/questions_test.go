//go:build slow

package gather

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A countingClient counts the questions that each server is asked.
type countingClient struct {
	*trial
	questions [disperse.Servers]atomic.Int64
}

func (c *countingClient) Ask(ctx context.Context, server int, question wire.Message, each func(wire.Frame) error) error {
	c.questions[server].Add(1)
	return c.trial.Ask(ctx, server, question, each)
}

// Parts wait for company by the clock, so on a real machine the count of questions depends on what
// else that machine does. Here the clock is simulated, and so is the time that the work takes.
func TestARoundAsksOneQuestionForFiftyHostsOnASlowMachineToo(t *testing.T) {
	t.Parallel()
	const hosts = 2000
	world := fixture.New()
	streams := map[string]*stream{}
	var making sync.WaitGroup
	for i := range hosts {
		name := fmt.Sprint("web-", i)
		s := new(stream)
		streams[name] = s
		making.Go(func() {
			s.Host = world.Enroll(name, 1)
			s.seal(chain.Stop, []byte("entry"))
		})
	}
	making.Wait()

	// All servers and the investigator share one processor, which takes so long for each part.
	for name, machine := range map[string]struct {
		perPart time.Duration
		down    int
	}{
		"quick":                 {0, 0},
		"slow":                  {time.Millisecond, 0},
		"slow, with three down": {time.Millisecond, 3},
	} {
		t.Run(name, func(t *testing.T) {
			processor := &link{bytesPerSecond: int(time.Second / time.Microsecond)}
			serve := func(c *call) error {
				c.stream = streams[c.question.(wire.Part).About()]
				if err := processor.carry(c, int(machine.perPart/time.Microsecond)); err != nil {
					return err
				}
				return honest(c)
			}
			up := disperse.Servers - machine.down
			client := &countingClient{trial: streams["web-0"].newTrial(group{up, serve}, group{machine.down, down})}
			synctest.Test(t, func(t *testing.T) {
				g := New(client, patience)
				defer g.Close()
				var running errgroup.Group
				for name, s := range streams {
					running.Go(func() error {
						sink := s.newTrial()
						job := Job{Host: name, Window: chain.Whole, Among: hosts, Expect: func(uint64) {}}
						heard, err := g.Run(t.Context(), job, sink)
						heard = min(heard, sink.heard)
						if err == nil && (sink.entries != 1 || heard < disperse.Quorum) {
							return fmt.Errorf("%d entries of %s, on the word of %d servers", sink.entries, name, heard)
						}
						return err
					})
				}
				if err := running.Wait(); err != nil {
					t.Error(err)
				}
			})
			for server := range up {
				asked := client.questions[server].Load()
				t.Logf("server %d was asked %d questions", server, asked)
				if asked > hosts/50 {
					t.Errorf("server %d was asked %d questions about %d hosts", server, asked, hosts)
				}
			}
		})
	}
}
