package gather

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A panel is the ten servers' statements on one question. They keep coming in,
// and those of servers that are not ready are asked for again.
type panel struct {
	asker    *asker
	question chain.Question
	began    time.Time
	answers  [disperse.Servers]atomic.Pointer[answer] // nil until the first attempt ends
	changed  signal
}

// An answer is how one attempt to get a server's statement ended.
type answer struct {
	statement *chain.Statement
	err       error // where there is no statement

	examining atomic.Bool
	examined  chan struct{} // closed once its examination has a result
}

// life returns what the statement says of a life, or nil.
func (a *answer) life(number uint32) *chain.Life {
	if from := a.livesFrom(number); len(from) > 0 && from[0].Life == number {
		return &from[0]
	}
	return nil
}

// livesFrom returns the statement's lives from a number on.
func (a *answer) livesFrom(number uint32) []chain.Life {
	lives := a.statement.Lives
	at, _ := slices.BinarySearchFunc(lives, number, func(l chain.Life, n uint32) int { return cmp.Compare(l.Life, n) })
	return lives[at:]
}

// convene asks for statements until ctx ends.
func convene(ctx context.Context, a *asker, host string, window chain.Window) *panel {
	p := &panel{asker: a, question: chain.Question{Host: host, Window: window}, began: time.Now()}
	rand.Read(p.question.Nonce[:])
	for server := range disperse.Servers {
		go func() {
			for pause := 50 * time.Millisecond; !p.hear(ctx, server) && sleep(ctx, pause) == nil; {
				pause = min(pause+pause/4, longestPause)
			}
		}()
	}
	return p
}

// hear asks one server, and reports whether it is ready.
func (p *panel) hear(ctx context.Context, server int) bool {
	cluster := p.asker.client.Cluster()
	var s *chain.Statement
	err := p.asker.ask(ctx, server, &wire.AskStatement{Question: p.question}, func(f wire.Frame) error {
		if s != nil {
			return errors.New("more than one statement")
		}
		m := new(wire.Statement)
		s = &m.Statement
		return f.Decode(m)
	})
	now := p.asker.client.Cluster()
	if err == nil && (s == nil || s.Question != p.question || int(s.Server) != server || !s.Verify(now, now.Version)) {
		err = errors.New("its statement is not a signed answer to the question")
	}
	if err != nil && now != cluster {
		return p.hear(ctx, server) // the newer cluster file may have its keys
	}
	a := &answer{err: err, examined: make(chan struct{})}
	if err == nil {
		a.statement = s
	}
	if old := p.answers[server].Load(); old == nil || old.statement == nil || err == nil && s.State >= old.statement.State {
		p.answers[server].Store(a)
		p.changed.fire()
	}
	return err == nil && s.State == chain.Ready
}

// refresh asks everyone again, and returns soon after seven have answered.
func (p *panel) refresh(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan bool, disperse.Servers)
	for server := range disperse.Servers {
		go func() { done <- p.hear(ctx, server) }()
	}
	var grace <-chan time.Time
	for tried, ready := 0, 0; tried < disperse.Servers; tried++ {
		select {
		case ok := <-done:
			if ok {
				if ready++; ready == disperse.Quorum {
					grace = time.After(readyGrace)
				}
			}
		case <-grace:
			return
		}
	}
}

// A view is the answers that count at one moment.
type view struct {
	answers         [disperse.Servers]*answer
	spoke, usable   disperse.Set
	pending, behind disperse.Set
}

// view returns the answers so far, as if the servers in without were silent.
func (p *panel) view(without disperse.Set) (v view) {
	for server := range (disperse.Everyone &^ without).All() {
		a := p.answers[server].Load()
		switch {
		case a == nil:
			v.pending = v.pending.With(server)
		case a.statement != nil:
			v.answers[server], v.spoke = a, v.spoke.With(server)
			if a.statement.State != chain.Starting {
				v.usable = v.usable.With(server)
			}
			if a.statement.State != chain.Ready {
				v.behind = v.behind.With(server)
			}
		}
	}
	return v
}

// quorum waits for seven usable statements from servers that are not in without, for
// as long as they may still come.
func (p *panel) quorum(ctx context.Context, without disperse.Set) (view, error) {
	for {
		changed := p.changed.next()
		v := p.view(without)
		var grace <-chan time.Time
		if left := time.Until(p.began.Add(startGrace)); left > 0 && v.spoke.Len() >= disperse.Quorum {
			grace = time.After(left)
		}
		if v.usable.Len() >= disperse.Quorum || v.pending == 0 && grace == nil {
			return v, context.Cause(ctx)
		}
		select {
		case <-changed:
		case <-grace:
		case <-ctx.Done():
			return v, context.Cause(ctx)
		}
	}
}

// state waits for a server's first attempt, and returns what it has said of itself.
func (p *panel) state(ctx context.Context, server int) (state chain.State, ok bool) {
	for {
		changed := p.changed.next()
		if a := p.answers[server].Load(); a != nil {
			if a.statement == nil {
				return chain.Starting, false
			}
			return a.statement.State, true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return chain.Starting, false
		}
	}
}

// failures returns why servers gave no statement.
func (p *panel) failures() (failures []error) {
	for server := range p.answers {
		if a := p.answers[server].Load(); a != nil && a.err != nil {
			failures = append(failures, a.err)
		}
	}
	return failures
}

// denial returns why the servers turn the investigator away, if more do than can be lying.
func denial(failures []error) error {
	reasons, total := map[string]int{}, 0
	var commonest *wire.Error
	for _, err := range failures {
		if e, ok := errors.AsType[*wire.Error](err); ok && e.Code == wire.CodeDenied {
			reasons[e.Text]++
			if total++; commonest == nil || reasons[e.Text] > reasons[commonest.Text] {
				commonest = e
			}
		}
	}
	if total <= disperse.Liars {
		return nil
	}
	return commonest
}
