package rebuild

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/protocol/exhibit"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file finds the exhibited lives that the authority has stopped or retired (R50). Their keys may have been
// stolen, and no cluster file tells an exhibit's reader so. An order proves itself, so one copy is enough.
//
// A retirement is named too, since the weekly expiry puts one in the place of a stop, and earlier releases kept no copy of that.

// An orderSearch is the state of one call of gatherOrders.
type orderSearch struct {
	cluster *trust.Cluster
	wanted  map[trust.LifeName]bool

	mu    sync.Mutex
	found map[trust.LifeName]trust.Retirement
}

func (v *Investigator) gatherOrders(ctx context.Context, cluster *trust.Cluster, epochs []*exhibit.Epoch) ([]trust.Retirement, error) {
	if !cluster.HasRegistrars() {
		return nil, nil // the servers take no such order then
	}
	s := &orderSearch{cluster: cluster, wanted: map[trust.LifeName]bool{}, found: map[trust.LifeName]trust.Retirement{}}
	hosts := map[string]bool{}
	for _, epoch := range epochs {
		life := epoch.Checkpoint.Enrollment.LifeName()
		s.wanted[life], hosts[life.Host] = true, true
	}
	questions, asking := errgroup.WithContext(ctx)
	questions.SetLimit(max(v.Among, wordQuestionsAtOnce))
	for host := range maps.Keys(hosts) {
		questions.Go(func() error { return v.askForOrders(asking, s, &wire.AskStops{Host: host}, host) })
	}
	questions.Go(func() error {
		return v.askForOrders(asking, s, &wire.AskRetirements{OnlyOrders: true}, "an exhibited life")
	})
	err := questions.Wait()
	return slices.SortedFunc(maps.Values(s.found), func(a, b trust.Retirement) int { return a.Compare(&b) }), err
}

// askForOrders puts one question to all servers, and waits for seven.
func (v *Investigator) askForOrders(ctx context.Context, s *orderSearch, question wire.Message, subject string) error {
	asking, stop := context.WithTimeout(ctx, v.patience())
	defer stop()
	ask := func(ctx context.Context, server int) (struct{}, error) {
		return struct{}{}, v.client.ListRetirements(ctx, server, question, s.take)
	}
	heard := census.Ask(asking, ask, census.Seven, census.For(0)).Answers
	if !census.Seven(heard) && ctx.Err() == nil {
		return fmt.Errorf("nothing shows whether the authority has stopped %s: %w", subject, ErrTooFewServers)
	}
	return context.Cause(ctx)
}

// take keeps one order of each life. A stop says more than a retirement, and so takes its place.
func (s *orderSearch) take(orders []trust.Retirement) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, order := range orders {
		life := order.LifeName()
		kept, hasOne := s.found[life]
		saysMore := !hasOne || order.IsStop() && !kept.IsStop()
		if !s.wanted[life] || !order.IsOrder() || !saysMore {
			continue
		}
		if err := order.Verify(s.cluster); err != nil {
			return err
		}
		s.found[life] = order
	}
	return nil
}
