package registrar

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file finds out from the servers which lives a host has had.

// ErrTryAgain means that too few servers have answered or agreed. Repeating the call is safe.
var ErrTryAgain = errors.New("try again")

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
	return showing >= disperse.Quorum
}

// survey returns, in order, the lives of a host that have begun or that an order has closed.
func (r *Registrar) survey(ctx context.Context, host string, grace time.Duration) ([]*life, error) {
	question := chain.Question{Host: host, Window: census.NoEntries}
	rand.Read(question.Nonce[:])
	ask := func(ctx context.Context, server int) (*chain.Statement, error) {
		statement, err := r.fetcher.Statement(ctx, server, question)
		if err != nil {
			return nil, err
		}
		return statement, checkCounts(statement)
	}
	areEnough := func(statements []*chain.Statement) bool {
		_, err := livesIn(r.client.Cluster(), statements)
		return err == nil
	}
	statements := census.Ask(ctx, ask, areEnough, census.For(grace))
	lives, err := livesIn(r.client.Cluster(), statements.Answers)
	if err != nil && statements.LastFailure != nil {
		return nil, fmt.Errorf("%w (%v)", err, statements.LastFailure)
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

// forgetStaleRetirements is for a later checkpoint whose few holders were away when notice was given, or confirmed.
// It has to be shown, or a liar could have each repeat begin the notice's day anew.
func (r *Registrar) forgetStaleRetirements(ctx context.Context, l *life) {
	var lastEpoch uint32
	for _, said := range l.byServer {
		lastEpoch = max(lastEpoch, said.Epochs.Last)
	}
	hasStaleNotice := func(said chain.Life) bool { return said.Notice != nil && said.Notice.Epoch < lastEpoch }
	hasStaleOrder := func(said chain.Life) bool { return said.Order != nil && said.Order.Epoch < lastEpoch }
	if !slices.ContainsFunc(l.byServer[:], hasStaleNotice) && !slices.ContainsFunc(l.byServer[:], hasStaleOrder) {
		return
	}
	shown, err := r.lastCheckpoint(ctx, l, shortGrace)
	if err != nil {
		return
	}
	lastEpoch = shown.Epoch
	for server, said := range l.byServer {
		if hasStaleNotice(said) {
			l.byServer[server].Notice = nil
		}
		if hasStaleOrder(said) {
			l.byServer[server].Order = nil
		}
	}
}

// lastCheckpoint returns the highest checkpoint of a life that any server can show. Even one
// that was never saved would void a notice that named an earlier epoch.
func (r *Registrar) lastCheckpoint(ctx context.Context, l *life, grace time.Duration) (*chain.Checkpoint, error) {
	ask := func(ctx context.Context, server int) (*chain.Checkpoint, error) { return r.fetchLast(ctx, server, l) }
	areFour := func(shown []*chain.Checkpoint) bool { return len(shown) >= disperse.Needed }
	shown := census.Ask(ctx, ask, areFour, census.For(grace)).Answers
	if len(shown) == 0 {
		return nil, fmt.Errorf("no server has shown a checkpoint of life %d: %w", l.stream.Life, ErrTryAgain)
	}
	return slices.MaxFunc(shown, func(a, b *chain.Checkpoint) int { return cmp.Compare(a.Epoch, b.Epoch) }), nil
}

// fetchLast returns the verified checkpoint of the last epoch that one server has stated.
func (r *Registrar) fetchLast(ctx context.Context, server int, l *life) (*chain.Checkpoint, error) {
	var shown *chain.Checkpoint
	takeFirst := func(frame wire.Frame) (err error) {
		var held wire.HeldCheckpoint
		if err := frame.Decode(&held); err != nil {
			return err
		}
		shown, err = chain.ParseCheckpoint(held.Checkpoint)
		return cmp.Or(err, wire.ErrEnough)
	}
	if last := l.byServer[server].Epochs.Last; last != 0 {
		question := &wire.Fetch{Stream: l.stream, Epochs: chain.Only(last), Indexes: chain.Only(0), Want: wire.Checkpoints}
		if err := r.fetcher.Ask(ctx, fetch.Request{Server: server, Part: question, Size: chain.MaxCheckpoint, Each: takeFirst}); err != nil {
			return nil, err
		}
	}
	if shown == nil || shown.Enrollment.Digest() != l.enrollment {
		return nil, errors.New("it shows no checkpoint of that life")
	}
	return shown, shown.Verify(r.client.Cluster(), nil)
}

// checkCanBeAgreed refuses a new enrollment if four servers have voted for other keys under its number.
//
// A life whose first checkpoint reached only some servers is in no statement. But no time ends
// their votes (R9), so the new host would accept entries that it could never save.
func (r *Registrar) checkCanBeAgreed(ctx context.Context, e *trust.Enrollment) error {
	ask := func(ctx context.Context, server int) (isFree bool, err error) {
		var vote wire.VotedFor
		hasAnswered := false
		err = r.fetcher.AskWhole(ctx, server, &wire.AskVotedFor{Stream: chain.Stream(e.LifeName())}, func(f wire.Frame) error {
			if hasAnswered {
				return fetch.ErrJunk
			}
			hasAnswered = true
			return f.Decode(&vote)
		})
		return vote.Enrollment == trust.Digest{} || vote.Enrollment == e.Digest(), err
	}
	sevenAreFree := func(answers []bool) bool { return countTrue(answers) >= disperse.Quorum }
	answers := census.Ask(ctx, ask, sevenAreFree, census.For(shortGrace)).Answers
	if sevenAreFree(answers) {
		return nil
	}
	against := len(answers) - countTrue(answers)
	if against < disperse.Needed {
		return fmt.Errorf("fewer than seven servers say that life %d can begin: %w", e.Life, ErrTryAgain)
	}
	return fmt.Errorf("other keys have begun to write life %d, and have saved nothing. If their machine is gone, "+
		"have the authority run 'shardwitness stop %s' and then use 'shardwitness registrar reinstall', or use another name", e.Life, e.LifeName())
}

// checkWasNotStopped fails if any server shows an order of 'stop' for a life. After the weekly expiry, no statement does.
func (r *Registrar) checkWasNotStopped(ctx context.Context, name trust.LifeName) error {
	ask := func(ctx context.Context, server int) (wasStopped bool, err error) {
		ctx, cancel := context.WithTimeout(ctx, r.patience)
		defer cancel()
		err = r.client.ListRetirements(ctx, server, &wire.AskStops{Host: name.Host}, func(orders []trust.Retirement) error {
			for _, order := range orders {
				if order.IsOrder() && order.Epoch == 0 && order.LifeName() == name {
					wasStopped = true
					return order.Verify(r.client.Cluster())
				}
			}
			return nil
		})
		return wasStopped, err
	}
	answers := census.Ask(ctx, ask, census.Seven, census.For(shortGrace)).Answers
	if countTrue(answers) > 0 {
		return errors.New("its last life was stopped: once the host is clean, use 'shardwitness registrar reinstall'")
	}
	if !census.Seven(answers) {
		return fmt.Errorf("fewer than seven servers say that life %d was not stopped: %w", name.Life, ErrTryAgain)
	}
	return nil
}

func countTrue(answers []bool) (count int) {
	for _, isTrue := range answers {
		if isTrue {
			count++
		}
	}
	return count
}
