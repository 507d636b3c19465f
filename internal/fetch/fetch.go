// Package fetch reads many hosts from the servers at once, for repair and for investigators.
//
// Callers hand a Fetcher parts, each about one host, from any number of goroutines. It packs
// them into questions, keeps a few of those open to each server, and gives up on an answer
// that is too slow. It remembers how each server has behaved, and from that it advises whom to
// ask first and when to ask others too. It never decides what is true.
package fetch

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

var (
	// ErrSlow means that the answer ran out of time. It is good as far as it got.
	ErrSlow = errors.New("too slow")
	// ErrSilent means that the server was not asked.
	ErrSilent = errors.New("it has not answered since it was too slow")
	// ErrJunk is for what no honest server sends, whatever a host has given it.
	ErrJunk = errors.New("its answer breaks the protocol")
	// ErrClosed means that the fetcher was closed.
	ErrClosed = errors.New("the reading has ended")
)

// IsJunk reports whether an error shows that the server is faulty.
func IsJunk(err error) bool { return errors.Is(err, ErrJunk) || errors.Is(err, codec.ErrMalformed) }

// MayPass reports whether a part failed for a reason that may be gone at the next try.
func MayPass(err error) bool {
	return err != nil && !IsJunk(err) && !errors.Is(err, ErrSilent) && !errors.Is(err, ErrClosed)
}

// A Client puts questions to the servers, as a *wire.Client does.
type Client interface {
	Cluster() *trust.Cluster
	Ask(ctx context.Context, server int, question wire.Message, each func(wire.Frame) error) error
}

// A Config says how long a Fetcher waits.
type Config struct {
	// Patience is how long a question may take, apart from the time that its answer earns
	// by arriving. Zero means ten seconds.
	Patience time.Duration
	// Linger is how long a part may wait for others to share its question. It should be
	// zero when only one host is read.
	Linger time.Duration
	// Renewals is how many times as long a part may go on waiting, while others keep joining it.
	// Callers that are short of CPU time then fill their questions as well as those that are not.
	Renewals int
	// IsBusy, if it is set, reports whether the caller has work in hand that will bring more parts.
	// For as long as it has, a question that is not full is held back, up to longestHold times
	// the linger. Its fetches are also held while its lists are arriving. IsBusy must be quick,
	// and must not call the fetcher. Without it, only a few small parts are held, while lists are arriving.
	IsBusy func() bool
	// IsOutOfTime, if it is set, reports whether the caller has no more time to give. An answer then gets no
	// extra time, and its bytes earn none, unless the link is busy.
	IsOutOfTime func() bool
	// SharedRate, unless it is zero, is how many bytes a second are enough for all fetches from one server together.
	// It is for a caller that bounds with IsOutOfTime what junk can earn.
	SharedRate float64
	// LargeAtOnce is how many large parts may be asked of one server at a time. Zero means 16.
	// A server reads only four at once for a peer, and the others would wait on its time.
	LargeAtOnce int
	// LargePart is the expected size above which a part does not linger, and is asked alone. Zero means 128 KiB.
	LargePart int
}

// A Request is one part for one server.
type Request struct {
	Server int
	Part   wire.Part
	// Size is how many bytes the answer is expected to have, or zero if that is not known.
	Size int
	// IsAlone gives the part a question of its own, however small it is.
	IsAlone bool
	// ExtraTime is how long the server may rightly wait before it answers, on top of the patience.
	ExtraTime time.Duration
	// Each is given the part's own frames, in order, and is never called once the request has
	// ended. Other parts wait while it runs, so it must be quick. An error from it ends the
	// request; wire.ErrEnough does so without an error. It has to bound what it accepts.
	Each func(wire.Frame) error
	// Meter, unless it is nil, is told of the bytes that come for the part, also once the request
	// has ended. An error from it ends the whole question, since only hanging up stops a server.
	Meter func(bytes int64) error
}

// A Fetcher is safe for concurrent use. One is meant to last for a whole run.
type Fetcher struct {
	client   Client
	config   Config
	lifetime context.Context
	stop     context.CancelCauseFunc
	running  sync.WaitGroup
	checker  chain.StatementChecker

	linger atomic.Int64

	mu        sync.Mutex
	servers   [disperse.Servers]server
	lastTrial time.Time // see Choose
}

// A server is all that a fetcher has for one server, and knows of it.
type server struct {
	lanes   [laneCount]lane
	silence *silence // nil while it answers
	record
}

// New returns a fetcher, which must be closed.
func New(client Client, config Config) *Fetcher {
	if config.Patience == 0 {
		config.Patience = defaultPatience
	}
	if config.LargeAtOnce == 0 {
		config.LargeAtOnce = defaultLargeAtOnce
	}
	if config.LargePart == 0 {
		config.LargePart = defaultLargePart
	}
	f := &Fetcher{client: client, config: config}
	for i := range f.servers {
		f.servers[i].lanes = newLanes(config.LargeAtOnce)
	}
	f.lifetime, f.stop = context.WithCancelCause(context.Background())
	f.SetLinger(config.Linger)
	return f
}

// Linger returns how long a part may wait for company: Config.Linger, until SetLinger is called.
func (f *Fetcher) Linger() time.Duration { return time.Duration(f.linger.Load()) }

// SetLinger is for a caller that reads now one host, and now many.
func (f *Fetcher) SetLinger(linger time.Duration) { f.linger.Store(int64(linger)) }

// Close ends all requests with ErrClosed, and hangs up on the answers that are on their way.
func (f *Fetcher) Close() {
	f.mu.Lock()
	f.stop(ErrClosed)
	for server := range f.servers {
		f.dispatch(server)
	}
	f.mu.Unlock()
	f.running.Wait()
}

// Ask puts a part to a server once, and returns when its answer has ended. If the server
// refused it, the error is a *wire.Error. Cancelling ctx costs the other parts nothing.
func (f *Fetcher) Ask(ctx context.Context, request Request) error {
	return f.askAll(ctx, f.newLingeringCall(request))[0]
}

// AskAll is Ask for many requests, to any servers. They do not linger, and it returns how each ended.
func (f *Fetcher) AskAll(ctx context.Context, requests []Request) []error {
	calls := make([]*call, len(requests))
	for i, request := range requests {
		calls[i] = f.newCall(request, 0)
	}
	return f.askAll(ctx, calls...)
}

// AskWhole puts a question that is not made of parts, such as AskHeads, under the same limits
// of time. Nothing else waits for each, but its time counts as the server's.
func (f *Fetcher) AskWhole(ctx context.Context, server int, message wire.Message, each func(wire.Frame) error) error {
	ctx, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	stop := context.AfterFunc(f.lifetime, func() { hangUp(ErrClosed) })
	defer stop()

	q := &question{server: server}
	answered := make(chan error, 1)
	go func() {
		answered <- f.client.Ask(wire.CountReceived(ctx, &q.received), server, message, func(frame wire.Frame) error {
			q.framed.Add(int64(len(frame.Body)))
			return each(frame)
		})
	}()
	isOver, err := f.watch(q, answered)
	if !isOver {
		hangUp(err)
		<-answered
	}
	return err
}

func (f *Fetcher) askAll(ctx context.Context, calls ...*call) []error {
	if ctx.Err() == nil {
		f.enqueue(calls...)
	}
	errs := make([]error, len(calls))
	for i, c := range calls {
		select {
		case <-c.ended:
		case <-ctx.Done():
			f.abandon(c, context.Cause(ctx))
		}
		errs[i] = c.result()
	}
	return errs
}
