// Package badrelay is a relay that has been taken over. It has the real one's key, and
// colludes with the hostile servers. It stands between the hosts and a real relay, so
// that what it lets through is just what an honest one would send.
package badrelay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/relay"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Config says which relay is taken over, and how it lies.
type Config struct {
	Relay   relay.Config
	Cluster *trust.Cluster
	How     string        // one of Hows, or empty until Turn is called
	Ring    *hostile.Ring // the hostile servers
	Seed    uint64
}

// A Front stands between a real relay and its port.
type Front struct {
	config   Config
	relay    *relay.Relay
	me       *wire.Credentials
	starving *sevenOnly             // the machine from which both call the servers
	current  atomic.Pointer[string] // how it lies now

	falsePortions [disperse.Servers]chan []byte // see replayer
}

// Open opens the real relay, and returns its front.
func Open(config Config) (*Front, error) {
	f := &Front{config: config, me: wire.AsRelay(config.Relay.Identity.Link())}
	if err := f.Turn(config.How); err != nil {
		return nil, err
	}
	for server := range f.falsePortions {
		f.falsePortions[server] = make(chan []byte, mostErrands)
	}
	f.starving = &sevenOnly{Machine: machine.OrReal(config.Relay.Machine), front: f}
	config.Relay.Machine = f.starving
	var err error
	f.relay, err = relay.Open(config.Relay)
	return f, err
}

// Turn has the relay lie in another way from now on, or with "" not at all. Its hosts stay
// connected: if it restarted, they would have left it before it could lie to them.
func (f *Front) Turn(how string) error {
	if how != "" && !slices.Contains(Hows, how) {
		return fmt.Errorf("a relay cannot be hostile in the way %q: use one of %q", how, Hows)
	}
	f.current.Store(&how)
	return nil
}

func (f *Front) how() string { return *f.current.Load() }

// Address returns where the cluster file says that the relay is.
func (f *Front) Address() string { return f.relay.Address() }

// Serve answers on l until ctx ends, and then closes it.
func (f *Front) Serve(ctx context.Context, l net.Listener) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { l.Close() })
	wg.Go(func() {
		defer cancel()
		_ = f.relay.Serve(ctx, newUnusedListener(l.Addr())) // it cannot fail to accept
	})
	for server := range f.falsePortions {
		wg.Go(func() { f.replayLies(ctx, server) })
	}
	for number := uint64(0); ; number++ {
		raw, err := l.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		wg.Go(func() { f.handle(ctx, raw, number) })
	}
}

// A call is one host's connection.
type call struct {
	ctx    context.Context
	number uint64
	caller *wire.Caller
	tasks  *sync.WaitGroup // which end with ctx

	replayer *replayer // is shared by both ways
}

func (f *Front) handle(ctx context.Context, raw net.Conn, number uint64) {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { raw.Close() })
	host, caller, err := wire.Accept(raw, f.me)
	if err != nil {
		return // a liar has nobody to tell
	}
	near, far := net.Pipe()
	context.AfterFunc(ctx, func() { near.Close() })
	wg.Go(func() {
		defer far.Close()
		f.relay.Handle(ctx, wire.NewConn(far), caller)
	})

	real := wire.NewConn(near)
	c := &call{ctx: ctx, number: number, caller: caller, tasks: &wg}
	c.replayer = &replayer{front: f, random: rand.New(rand.NewPCG(f.config.Seed, number)), unsaved: map[uint64]savedBatch{}}
	up := f.following(func(how string) lie { return f.lies(how, c).up })
	down := f.following(func(how string) lie { return f.lies(how, c).down })
	for _, way := range []func() error{
		func() error { return carry(ctx, &wg, host, real, up) },
		func() error { return carry(ctx, &wg, real, host, down) },
	} {
		wg.Go(func() {
			defer cancel()
			_ = way() // whatever ends one way ends the connection
		})
	}
	<-ctx.Done()
}

// A lie is what becomes of the frames that go one way on a connection.
type lie struct {
	replace func(wire.Frame) []wire.Message // nil passes every frame as it is
	delay   time.Duration
}

// following returns a function that gives the lie in force, and chooses anew whenever the relay has turned.
func (f *Front) following(choose func(how string) lie) func() lie {
	var chosenFor string
	var chosen lie
	return func() lie {
		if how := f.how(); how != chosenFor {
			chosenFor = how
			chosen = choose(how)
		}
		return chosen
	}
}

// mostDelayed bounds the messages that one way holds back.
const mostDelayed = 4096

// carry passes frames on until either connection fails.
func carry(ctx context.Context, tasks *sync.WaitGroup, from, to *wire.Conn, inForce func() lie) error {
	type delayed struct {
		message wire.Message
		due     time.Time
	}
	queue := make(chan delayed, mostDelayed)
	var receiveErr error
	tasks.Go(func() {
		defer close(queue)
		for {
			var frame wire.Frame
			frame, receiveErr = from.Receive()
			if receiveErr != nil {
				return
			}
			frame.Body = slices.Clone(frame.Body)
			messages := []wire.Message{frame.Raw()}
			l := inForce()
			if l.replace != nil {
				messages = l.replace(frame)
			}
			for _, m := range messages {
				select {
				case queue <- delayed{m, time.Now().Add(l.delay)}:
				case <-ctx.Done():
					return
				}
			}
		}
	})
	for next := range queue {
		if err := sleep(ctx, time.Until(next.due)); err != nil {
			return err
		}
		if err := to.Send(next.message); err != nil {
			return err
		}
	}
	return errors.Join(receiveErr, ctx.Err())
}

func sleep(ctx context.Context, d time.Duration) error {
	if d <= 0 {
		return nil
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}

// An unusedListener is what the real relay is given. Nobody calls there.
type unusedListener struct {
	address net.Addr
	closed  context.Context
	close   context.CancelFunc
}

func newUnusedListener(address net.Addr) *unusedListener {
	closed, cancel := context.WithCancel(context.Background())
	return &unusedListener{address, closed, cancel}
}

func (l *unusedListener) Addr() net.Addr { return l.address }

func (l *unusedListener) Accept() (net.Conn, error) {
	<-l.closed.Done()
	return nil, net.ErrClosed
}

func (l *unusedListener) Close() error {
	l.close()
	return nil
}
