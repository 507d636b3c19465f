package salvage

import (
	"context"
	"crypto/rand"
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A registrar's thief can enroll any host again, and fill a spool in its name. So such keys
// count as the host's only if four servers hold that life under the same enrollment (R49).

// findNames waits for the servers only once, however many hosts the spool has.
func (s *salvaging) findNames(ctx context.Context) {
	hosts, unnamed := map[string]bool{}, map[trust.Enrollment]bool{}
	for hash, e := range s.epochs {
		if enrollment := e.checkpoint.Enrollment; s.needed[hash] && enrollment.IsRegistrars() {
			hosts[enrollment.Host], unnamed[enrollment] = true, true
		}
	}
	ctx, stop := context.WithTimeout(ctx, s.Patience)
	defer stop()

	var mu sync.Mutex // guards the names and unnamed
	take := func(statement *chain.Statement) {
		mu.Lock()
		defer mu.Unlock()
		s.names.Add(statement)
		for enrollment := range unnamed {
			if s.names.Admits(&enrollment) {
				delete(unnamed, enrollment)
			}
		}
		if len(unnamed) == 0 {
			stop()
		}
	}
	var asking sync.WaitGroup
	for server := range disperse.Servers {
		asking.Go(func() {
			for host := range hosts {
				if statement := s.statement(ctx, server, host); statement != nil {
					take(statement)
				}
			}
		})
	}
	asking.Wait()
}

// statement returns nil unless the server gives a valid one.
func (s *salvaging) statement(ctx context.Context, server int, host string) (valid *chain.Statement) {
	question := chain.Question{Host: host, Window: chain.Whole}
	rand.Read(question.Nonce[:])
	// A server that fails names nothing, and why makes no difference.
	_ = s.Client.Ask(ctx, server, &wire.AskStatement{Question: question}, func(frame wire.Frame) error {
		var answer wire.Statement
		if err := frame.Decode(&answer); err != nil {
			return err
		}
		if cluster := s.Client.Cluster(); answer.Question == question && int(answer.Server) == server && answer.Verify(cluster, cluster.Version) {
			valid = &answer.Statement
		}
		return wire.ErrEnough
	})
	return valid
}
