package tail

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/glob"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file keeps asking each server where the lives end. No server waits for another.
//
// The fourth highest claim counts. What is saved is on four honest servers, so three liars cannot keep
// that below it. Nor can they raise it above every honest claim, or invent a life.

// An endWatcher has the servers' latest claims. It is safe for concurrent use.
type endWatcher struct {
	tail    *Tail
	fetcher *fetch.Fetcher
	hosts   atomic.Pointer[[]string] // that are named, or have a known life
	servers [disperse.Servers]serverEnds
}

// serverEnds has one server's claims. Its list has every host of the grant, which may be far more than
// are followed. Such a list is asked for seldom, to find new hosts, and statements say the rest.
type serverEnds struct {
	listed, stated atomic.Pointer[claims]
	listLength     atomic.Int64
	failure        atomic.Pointer[error] // of the last question, or nil
}

type claims struct {
	ends    map[chain.Stream]chain.Position
	askedAt time.Time
	period  time.Duration // until the next are asked for
}

// run returns once ctx has ended.
func (w *endWatcher) run(ctx context.Context) {
	patterns := w.tail.config.Hosts
	needsLists := len(patterns) == 0 || slices.ContainsFunc(patterns, glob.HasWildcard)
	var asking sync.WaitGroup
	defer asking.Wait()
	for server := range w.servers {
		s := &w.servers[server]
		if needsLists {
			asking.Go(func() { s.keepAsking(ctx, &s.listed, func() (*claims, error) { return w.askForList(ctx, server) }) })
		}
		asking.Go(func() {
			s.keepAsking(ctx, &s.stated, func() (*claims, error) {
				hosts := *w.hosts.Load()
				if needsLists && s.listLength.Load() <= max(int64(len(hosts))*longListRatio, shortList) {
					return nil, nil
				}
				return w.askForStatements(ctx, server, hosts)
			})
		})
	}
}

// keepAsking keeps the last claims of a server that fails, since it still held that much. Ask returns nil if it has not asked.
func (s *serverEnds) keepAsking(ctx context.Context, into *atomic.Pointer[claims], ask func() (*claims, error)) {
	for pause := time.Duration(0); sleep(ctx, pause) == nil; {
		began := time.Now()
		answer, err := ask()
		pause = pauseAfterFailure
		switch {
		case err != nil:
			s.failure.Store(&err)
		case answer != nil:
			answer.askedAt = began
			into.Store(answer)
			s.failure.Store(nil)
			pause = answer.period - time.Since(began)
		default:
			into.Store(nil) // or the last claims would stand for ever
		}
	}
}

func (w *endWatcher) askForList(ctx context.Context, server int) (*claims, error) {
	s := &w.servers[server]
	ends := map[chain.Stream]chain.Position{}
	if last := s.listed.Load(); last != nil {
		ends = make(map[chain.Stream]chain.Position, len(last.ends))
	}
	length := 0
	reader := census.ListReader{
		Wants: func(host string) bool {
			length++
			return w.tail.wants(host)
		},
		Head: func(head *census.Head) { ends[head.Stream] = head.End() },
	}
	if _, err := reader.Ask(ctx, w.fetcher, server); err != nil && err != census.ErrStarting {
		return nil, err
	}
	s.listLength.Store(int64(length))
	return &claims{ends: ends, period: periodFor(length, longestListPeriod)}, nil
}

// askForStatements checks no signature, since a claim only says when to read.
func (w *endWatcher) askForStatements(ctx context.Context, server int, hosts []string) (*claims, error) {
	var mu sync.Mutex // for ends
	ends := make(map[chain.Stream]chain.Position, len(hosts))
	requests := make([]fetch.Request, len(hosts))
	for i, host := range hosts {
		take := func(frame wire.Frame) error {
			var m wire.Statement
			if err := frame.Decode(&m); err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			if len(ends)+len(m.Lives) > census.MaxListed {
				return census.ErrTooLong
			}
			for _, held := range m.Lives {
				ends[chain.Stream{Host: host, Life: held.Life}] = chain.Position{Epoch: held.Epochs.Last, Index: held.LastIndex}
			}
			return nil
		}
		question := &wire.AskStatement{Question: chain.Question{Host: host, Window: census.NoEntries}}
		requests[i] = fetch.Request{Server: server, Part: question, Each: onlyOnce(take)}
	}
	failures := w.fetcher.AskAll(ctx, requests)
	// A thief can make his own host's statement fail, and that must not hide the others.
	if len(failures) > 0 && !slices.Contains(failures, nil) {
		return nil, failures[0]
	}
	return &claims{ends: ends, period: periodFor(len(hosts), longestPeriod)}, nil
}

func onlyOnce(take func(wire.Frame) error) func(wire.Frame) error {
	hasTaken := false
	return func(frame wire.Frame) error {
		if hasTaken {
			return fetch.ErrJunk
		}
		hasTaken = true
		return take(frame)
	}
}

// A look is the claims at one moment.
type look struct {
	byServer  [disperse.Servers][]*claims
	answering disperse.Set
	failures  census.Failures
	// asOf is a time after which seven servers were asked, so that all that was saved by then is among
	// the claims of one of them. It is zero if fewer have ever answered.
	asOf time.Time
}

func (w *endWatcher) look(now time.Time) *look {
	l := new(look)
	var askedAt [disperse.Servers]time.Time
	for server := range w.servers {
		s := &w.servers[server]
		failure := s.failure.Load()
		if failure != nil {
			l.failures[server] = *failure
		}
		for _, c := range []*claims{s.listed.Load(), s.stated.Load()} {
			if c == nil {
				continue
			}
			l.byServer[server] = append(l.byServer[server], c)
			if c.askedAt.After(askedAt[server]) {
				askedAt[server] = c.askedAt
			}
			if failure == nil && now.Sub(c.askedAt) < c.period+claimsLastFor {
				l.answering = l.answering.With(server)
			}
		}
	}
	slices.SortFunc(askedAt[:], time.Time.Compare)
	l.asOf = askedAt[disperse.Servers-disperse.Quorum]
	return l
}

// endOf returns the fourth highest claim for a life.
func (l *look) endOf(stream chain.Stream) chain.Position {
	var ends [disperse.Servers]chain.Position
	for server, all := range l.byServer {
		for _, c := range all {
			ends[server] = ends[server].Later(c.ends[stream])
		}
	}
	slices.SortFunc(ends[:], chain.Position.Compare)
	return ends[disperse.Servers-disperse.Needed]
}

// isNamed reports whether four servers speak of a life, even if they have nothing left of it.
func (l *look) isNamed(stream chain.Stream) bool {
	var namers disperse.Set
	for server, all := range l.byServer {
		for _, c := range all {
			if _, isThere := c.ends[stream]; isThere {
				namers = namers.With(server)
			}
		}
	}
	return quorum.Believed(namers)
}

// streams yields, with repeats, at least the lives that four servers claim. Those are among the
// claims of any seven, so the three that claim most are left out, and liars' inventions cost nothing.
func (l *look) streams() iter.Seq[chain.Stream] {
	count := func(all []*claims) (n int) {
		for _, c := range all {
			n += len(c.ends)
		}
		return n
	}
	shortestFirst := l.byServer
	slices.SortFunc(shortestFirst[:], func(a, b []*claims) int { return count(a) - count(b) })
	return func(yield func(chain.Stream) bool) {
		for _, c := range slices.Concat(shortestFirst[:disperse.Quorum]...) {
			for stream := range maps.Keys(c.ends) {
				if !yield(stream) {
					return
				}
			}
		}
	}
}
