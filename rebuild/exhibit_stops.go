package rebuild

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/exhibit"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file finds the exhibited lives that the authority has stopped (R50). Their keys may have been
// stolen, and no cluster file tells an exhibit's reader so. An order proves itself, so one copy is enough.

// A stopSearch is the state of one call of gatherStops.
type stopSearch struct {
	cluster *trust.Cluster

	mu     sync.Mutex
	wanted map[trust.LifeName]bool
	found  []trust.Retirement
}

func (v *Investigator) gatherStops(ctx context.Context, cluster *trust.Cluster, epochs []*exhibit.Epoch) ([]trust.Retirement, error) {
	if !cluster.HasRegistrars() {
		return nil, nil // the servers take no such order then
	}
	s := &stopSearch{cluster: cluster, wanted: map[trust.LifeName]bool{}}
	hosts := map[string]bool{}
	for _, epoch := range epochs {
		life := epoch.Checkpoint.Enrollment.LifeName()
		s.wanted[life], hosts[life.Host] = true, true
	}
	questions, asking := errgroup.WithContext(ctx)
	questions.SetLimit(max(v.Among, wordQuestionsAtOnce))
	for host := range maps.Keys(hosts) {
		questions.Go(func() error { return v.askForStops(asking, s, host) })
	}
	err := questions.Wait()
	slices.SortFunc(s.found, func(a, b trust.Retirement) int { return a.Compare(&b) })
	return s.found, err
}

// askForStops asks all servers about one host, and waits for seven.
func (v *Investigator) askForStops(ctx context.Context, s *stopSearch, host string) error {
	question := &wire.AskStops{Host: host}
	asking, stop := context.WithTimeout(ctx, v.patience())
	defer stop()
	outcomes := make(chan error)
	for server := range disperse.Servers {
		go func() { outcomes <- v.client.ListRetirements(asking, server, question, s.take) }()
	}
	heard := 0
	for range disperse.Servers {
		if err := <-outcomes; err == nil {
			heard++
		}
		if quorum.HeardEnough(heard) {
			stop()
		}
	}
	if !quorum.HeardEnough(heard) && ctx.Err() == nil {
		return fmt.Errorf("nothing shows whether the authority has stopped %s: %w", host, ErrTooFewServers)
	}
	return context.Cause(ctx)
}

func (s *stopSearch) take(orders []trust.Retirement) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, order := range orders {
		if !s.wanted[order.LifeName()] || !order.IsStop() {
			continue
		}
		if err := order.Verify(s.cluster); err != nil {
			return err
		}
		delete(s.wanted, order.LifeName())
		s.found = append(s.found, order)
	}
	return nil
}
