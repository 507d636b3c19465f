package gather

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

var (
	errSlow   = errors.New("too slow")
	errSilent = errors.New("it has not answered since it was too slow")
	// errJunk is for what no honest server sends, whatever it was given.
	errJunk = errors.New("its answer breaks the protocol")
)

func isJunk(err error) bool { return errors.Is(err, errJunk) || errors.Is(err, codec.ErrMalformed) }

// An asker puts questions to the servers, and limits how long their answers may take.
//
// A server that runs out of time may be down, and then every later question would
// wait for it in vain. But it may also have choked on one epoch that a thief prepared
// for it, and then the other epochs need it as much as ever. The asker tells the two
// apart by a question that takes no work. Only while that one goes unanswered do other
// questions fail without being put.
type asker struct {
	lifetime    context.Context // of the rebuild
	client      Client
	patience    time.Duration
	lateAnswers *LateAnswers // nil hangs up at once
	host        string       // that the questions are about; without one, no silence is remembered
	cuts        *shownCuts   // of that host; without one, cuts are passed on like other frames

	mu       sync.Mutex
	silences [disperse.Servers]*silence
}

// A silence lasts from a server's running out of time until it answers again.
type silence struct {
	ended   chan struct{}
	hopeful time.Time // until then, other questions wait for it to end
}

// trivialLike returns a question like another that takes no work: epochs count from 1.
func (a *asker) trivialLike(question wire.Message) wire.Message {
	stream := chain.Stream{Host: a.host, Life: 1}
	if question.Kind() == wire.KindFetch {
		return &wire.Fetch{Stream: stream, Epochs: chain.Only(0), Indexes: chain.Only(0), Want: wire.Checkpoints}
	}
	return &wire.AskOutlines{Stream: stream, Epochs: chain.Only(0)}
}

// ask puts a question to a server once.
func (a *asker) ask(ctx context.Context, server int, question wire.Message, each func(wire.Frame) error) error {
	if err := a.awaitServer(ctx, server); err != nil {
		return err
	}
	err := a.askInTime(ctx, server, question, each)

	a.mu.Lock()
	defer a.mu.Unlock()
	if errors.Is(err, errSlow) && a.silences[server] == nil && a.host != "" {
		// The server may only be paused, so whoever still needs it waits once more.
		a.silences[server] = &silence{ended: make(chan struct{}), hopeful: time.Now().Add(a.patience)}
		go a.watchSilence(server, a.trivialLike(question))
	}
	return err
}

// learnFile makes sure that the client has the cluster file that a server names, or one that
// includes it (R34). An honest server can always show that. One that does not is not heard,
// so naming a file that does not exist gains a liar no more than silence would.
func (a *asker) learnFile(ctx context.Context, server int, named trust.Digest) error {
	if a.client.Known().Includes(named) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, a.patience)
	defer cancel()
	if err := a.client.LearnFile(ctx, server); err != nil {
		return err
	}
	if !a.client.Known().Includes(named) {
		return errors.New("it names a cluster file that it does not show")
	}
	return nil
}

// awaitServer returns nil unless the server is silent, and stays so while there is hope.
func (a *asker) awaitServer(ctx context.Context, server int) error {
	a.mu.Lock()
	s := a.silences[server]
	a.mu.Unlock()
	if s == nil {
		return nil
	}
	select {
	case <-s.ended:
		return nil
	case <-time.After(time.Until(s.hopeful)):
		return errSilent
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// watchSilence asks a trivial question until it is answered, or the rebuild ends.
func (a *asker) watchSilence(server int, trivial wire.Message) {
	expectNothing := func(wire.Frame) error { return errJunk }
	for pause := tryAgainAfter; ; pause = min(2*pause, longestPause) {
		err := a.askInTime(a.lifetime, server, trivial, expectNothing)
		if err == nil {
			break
		}
		if sleep(a.lifetime, pause) != nil {
			return
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	close(a.silences[server].ended)
	a.silences[server] = nil
}

// askInTime gives up on an answer that comes too slowly, with errSlow.
func (a *asker) askInTime(ctx context.Context, server int, question wire.Message, each func(wire.Frame) error) error {
	ctx, cancel := a.lateAnswers.allow(ctx, server, question)
	defer cancel(nil)
	deadline := time.Now().Add(a.patience)
	watchdog := time.AfterFunc(a.patience, func() { cancel(errSlow) })
	defer watchdog.Stop()

	payable := paidListBytes
	if question.Kind() == wire.KindFetch {
		payable = paidFetchBytes
	}
	unpaid := 0
	cutsShown := 0
	return a.client.Ask(ctx, server, question, func(f wire.Frame) error {
		if f.Kind == wire.KindCut && a.cuts != nil {
			cutsShown++
			if cutsShown > maxCutsInAnswer {
				return errJunk
			}
			return a.cuts.receive(f)
		}
		unpaid += len(f.Body)
		if unpaid >= minRate/4 {
			paid := min(unpaid, payable)
			payable -= paid
			unpaid = 0
			deadline = deadline.Add(time.Duration(paid) * time.Second / minRate)
			// Time that was earned does not excuse a long silence.
			watchdog.Reset(min(time.Until(deadline), 2*a.patience))
		}
		return each(f)
	})
}

// mayPass reports whether an answer failed for a reason that may be gone at the next try.
func mayPass(err error) bool {
	return err != nil && !isJunk(err) && !errors.Is(err, errSilent)
}

// tryAgain repeats an attempt, up to maxTries in all, as long as it asks for that.
// With only four honest servers up, one lost connection would otherwise leave saved
// entries unavailable.
func tryAgain(ctx context.Context, attempt func() (again bool)) {
	for try := 1; ; try++ {
		again := attempt()
		if !again || try == maxTries {
			return
		}
		if sleep(ctx, tryAgainAfter) != nil {
			return
		}
	}
}
