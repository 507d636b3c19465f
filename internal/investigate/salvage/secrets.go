package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file gets the epochs' secrets. Each key share is checked against the checkpoint's commitment,
// so a liar can only withhold its own. Nobody is waited for once four have given theirs.

var errHaveAll = errors.New("all secrets are found")

func (s *salvaging) findSecrets(ctx context.Context) error {
	var needed []*epoch
	for hash, e := range s.epochs {
		if s.needed[hash] {
			needed = append(needed, e)
		}
	}
	slices.SortFunc(needed, func(a, b *epoch) int {
		return cmp.Or(a.checkpoint.Stream().Compare(b.checkpoint.Stream()), cmp.Compare(a.checkpoint.Epoch, b.checkpoint.Epoch))
	})
	for some := range slices.Chunk(needed, wire.MaxSalvaged) {
		s.askAll(ctx, some)
		if err := context.Cause(ctx); err != nil {
			return err
		}
	}
	return s.denial()
}

// askAll leaves out the servers that have failed before, so that each can use up our patience only once.
func (s *salvaging) askAll(ctx context.Context, epochs []*epoch) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	ctx, cancel := context.WithTimeoutCause(ctx, s.Patience, fmt.Errorf("no whole answer within %s", s.Patience))
	defer cancel()

	question := new(wire.AskSalvage)
	for _, e := range epochs {
		question.Checkpoints = append(question.Checkpoints, e.checkpoint.Append(nil))
	}
	var mu sync.Mutex // guards the epochs
	isShut := func(e *epoch) bool { return e.secret == nil }
	ask := func(server int) error {
		answered := 0
		return s.Client.Ask(ctx, server, question, func(frame wire.Frame) error {
			var answer wire.Salvaged
			if err := frame.Decode(&answer); err != nil {
				return err
			}
			if answered == len(epochs) {
				return errors.New("it answers more than was asked")
			}
			mu.Lock()
			defer mu.Unlock()
			epochs[answered].take(server, &answer)
			answered++
			if !slices.ContainsFunc(epochs, isShut) {
				stop(errHaveAll)
			}
			return nil
		})
	}

	var asking sync.WaitGroup
	for server, fault := range s.report.Faults {
		if fault != nil {
			continue
		}
		asking.Go(func() {
			if err := ask(server); !errors.Is(err, errHaveAll) {
				s.report.Faults[server] = err
			}
		})
	}
	asking.Wait()
}

func (e *epoch) take(server int, answer *wire.Salvaged) {
	if answer.Withheld != wire.NotWithheld {
		e.withheld[answer.Withheld] = e.withheld[answer.Withheld].With(server)
		return
	}
	if e.secret != nil || !e.checkpoint.IsKeyShare(server, &answer.KeyShare) {
		return
	}
	e.shares[server] = answer.KeyShare
	e.givers = e.givers.With(server)
	if !quorum.CanRebuild(e.givers) {
		return
	}
	if secret, isFound := e.checkpoint.Secret(&e.shares, e.givers); isFound {
		e.secret = &secret
	}
}

// whyShut gives a reason that four servers name, since three may all be liars.
func (e *epoch) whyShut() Fate {
	haveTried := e.givers | e.withheld[wire.WithheldAsShut]
	switch {
	case quorum.Believed(e.withheld[wire.WithheldAsCut] | e.withheld[wire.WithheldAsPurged]):
		return Deleted
	case quorum.Believed(e.withheld[wire.WithheldAsLate]):
		return OutsideGrant
	case haveTried == disperse.Everyone:
		return Spoiled
	}
	return Unanswered
}

// denial returns an error if four servers turn the investigator away, and nothing has opened.
func (s *salvaging) denial() error {
	for _, e := range s.epochs {
		if e.secret != nil {
			return nil
		}
	}
	deniers := map[string]disperse.Set{}
	for server, fault := range s.report.Faults {
		refusal, isRefusal := errors.AsType[*wire.Error](fault)
		if !isRefusal || refusal.Code != wire.CodeDenied {
			continue
		}
		deniers[refusal.Text] = deniers[refusal.Text].With(server)
		if quorum.Believed(deniers[refusal.Text]) {
			return fmt.Errorf("the servers refuse this identity: %w", refusal)
		}
	}
	return nil
}
