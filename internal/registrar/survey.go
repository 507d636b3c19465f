package registrar

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file finds out from the servers which lives a host has had.

// ErrTryAgain means that too few servers have answered or agreed. Repeating the call is safe.
var ErrTryAgain = errors.New("try again")

// stragglersGrace is how long the last servers are waited for, once the others' statements are enough.
const stragglersGrace = 300 * time.Millisecond

// A life is what the statements say of one number of a host.
type life struct {
	stream chain.Stream
	// enrollment is the one that four servers name, or a cut does. It is zero if seven name none.
	enrollment trust.Digest
	isCutWhole bool
	order      *trust.Retirement // the highest that any server shows
	byServer   [disperse.Servers]chain.Life
}

func (l *life) hasBegun() bool { return l.enrollment != trust.Digest{} }

// isRetired reports whether so many servers show an end of the life that no rebuild can miss it.
func (l *life) isRetired() bool {
	showing := 0
	for _, said := range l.byServer {
		if said.Notice != nil || said.Order != nil && said.Order.Epoch >= said.Epochs.Last {
			showing++
		}
	}
	return l.isCutWhole || showing >= disperse.Quorum
}

// survey returns, in order, the lives of a host that have begun or that an order has closed.
func (r *Registrar) survey(ctx context.Context, host string) ([]*life, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	question := chain.Question{Host: host, Window: chain.Window{From: chain.MaxSeq, To: chain.MaxSeq, Since: chain.Whole.Since, Until: chain.Whole.Until}}
	rand.Read(question.Nonce[:])
	type answer struct {
		statement *chain.Statement
		err       error
	}
	answers := make(chan answer, disperse.Servers)
	for server := range disperse.Servers {
		go func() {
			statement, err := r.fetcher.Statement(ctx, server, question)
			answers <- answer{statement, err}
		}()
	}

	var statements []*chain.Statement
	var lastFault error
	for range disperse.Servers {
		next := <-answers
		if next.err == nil {
			next.err = checkCounts(next.statement)
		}
		if next.err != nil {
			lastFault = next.err
			continue
		}
		statements = append(statements, next.statement)
		if _, err := livesIn(r.client.Cluster(), statements); err == nil {
			defer time.AfterFunc(stragglersGrace, cancel).Stop()
		}
	}
	lives, err := livesIn(r.client.Cluster(), statements)
	if err != nil && lastFault != nil {
		return nil, fmt.Errorf("%w (%v)", err, lastFault)
	}
	return lives, err
}

func checkCounts(s *chain.Statement) error {
	switch {
	case !s.NamesEnrollments:
		return fmt.Errorf("server %d has no cluster file that lists a registrar: publish that", s.Server)
	case s.State == chain.Starting:
		return fmt.Errorf("server %d is starting", s.Server)
	}
	return nil
}

// livesIn goes by what four servers say alike, what seven deny, and what the authority has signed.
// Three liars can so neither hide a saved life, nor have a number skipped.
func livesIn(cluster *trust.Cluster, statements []*chain.Statement) ([]*life, error) {
	if len(statements) < disperse.Quorum {
		return nil, fmt.Errorf("only %d servers have answered, and it takes seven: %w", len(statements), ErrTryAgain)
	}
	named := map[uint32]*life{}
	for _, s := range statements {
		for _, said := range s.Lives {
			if named[said.Life] == nil {
				named[said.Life] = &life{stream: chain.Stream{Host: s.Host, Life: said.Life}}
			}
			named[said.Life].byServer[s.Server] = said
		}
		takeWhatIsSigned(cluster, s, named)
	}

	var lives []*life
	for _, number := range slices.Sorted(maps.Keys(named)) {
		l := named[number]
		naming := map[trust.Digest]int{}
		denying := len(statements)
		for _, said := range l.byServer {
			if said.Enrollment == (trust.Digest{}) {
				continue
			}
			denying--
			naming[said.Enrollment]++
			if naming[said.Enrollment] == disperse.Needed {
				l.enrollment = said.Enrollment
			}
		}
		switch {
		case l.hasBegun() || l.order != nil:
			lives = append(lives, l)
		case denying < disperse.Quorum && !cluster.IsLifeRevoked(trust.LifeName(l.stream)):
			return nil, fmt.Errorf("the servers do not agree yet on whether life %d has begun: %w", number, ErrTryAgain)
		}
	}
	return lives, nil
}

// takeWhatIsSigned notes a statement's orders and whole cuts. It gives up at the first forgery, so a liar costs one check.
func takeWhatIsSigned(cluster *trust.Cluster, s *chain.Statement, lives map[uint32]*life) {
	for _, said := range s.Lives {
		l := lives[said.Life]
		if said.Order != nil && said.Order.Outranks(l.order) {
			if said.Order.Verify(cluster) != nil {
				return
			}
			l.order = said.Order
		}
		if said.Cut.FirstKept() == trust.WholeLife && !l.isCutWhole {
			if said.Cut.Verify(cluster) != nil {
				return
			}
			l.isCutWhole, l.enrollment = true, said.Cut.Enrollment
		}
	}
}

// lastCheckpoint returns the highest checkpoint of a life that any server can show. Even one
// that was never saved would void a notice that named an earlier epoch.
func (r *Registrar) lastCheckpoint(ctx context.Context, l *life) (*chain.Checkpoint, error) {
	var shown [disperse.Servers]*chain.Checkpoint
	var requests []fetch.Request
	for server, said := range l.byServer {
		if said.Epochs.Last == 0 {
			continue
		}
		question := &wire.Fetch{Stream: l.stream, Epochs: chain.Only(said.Epochs.Last), Indexes: chain.Only(0), Want: wire.Checkpoints}
		takeFirst := func(frame wire.Frame) error {
			var held wire.HeldCheckpoint
			if err := frame.Decode(&held); err != nil {
				return err
			}
			checkpoint, err := chain.ParseCheckpoint(held.Checkpoint)
			if err != nil {
				return err
			}
			shown[server] = checkpoint
			return wire.ErrEnough
		}
		requests = append(requests, fetch.Request{Server: server, Part: question, Size: chain.MaxCheckpoint, Each: takeFirst})
	}
	r.fetcher.AskAll(ctx, requests)

	var last *chain.Checkpoint
	for _, c := range shown {
		isHigher := c != nil && (last == nil || c.Epoch > last.Epoch)
		if isHigher && c.Enrollment.Digest() == l.enrollment && c.Verify(r.client.Cluster(), nil) == nil {
			last = c
		}
	}
	if last == nil {
		return nil, fmt.Errorf("no server has shown a checkpoint of life %d: %w", l.stream.Life, ErrTryAgain)
	}
	return last, nil
}
