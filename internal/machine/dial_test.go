package machine

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const (
	serverName  = "witness.example.test:7400"
	callTimeout = 2 * time.Second
)

// A network has one name. Its addresses are never called for real.
type network struct {
	mu        sync.Mutex
	addresses []string
	delay     time.Duration            // of a look-up
	failure   error                    // of a look-up
	answers   map[string]time.Duration // other addresses are silent

	open atomic.Int32
}

func (n *network) change(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
}

func (n *network) newBook() *addressBook {
	return &addressBook{resolve: n.resolve, known: map[string][]netip.Addr{}}
}

func (n *network) resolve(context.Context, string, string) (found []netip.Addr, err error) {
	var delay time.Duration
	n.change(func() {
		delay, err = n.delay, n.failure
		for _, address := range n.addresses {
			found = append(found, netip.MustParseAddr(address))
		}
	})
	time.Sleep(delay)
	return found, err
}

type connection struct {
	net.Conn
	to      string
	network *network
}

func (c connection) Close() error {
	c.network.open.Add(-1)
	return nil
}

func (n *network) call(ctx context.Context, address string) (net.Conn, error) {
	to, _, _ := net.SplitHostPort(address)
	if delay, answers := n.answers[to]; answers {
		time.Sleep(delay)
		n.open.Add(1)
		return connection{to: to, network: n}, nil
	}
	select {
	case <-time.After(callTimeout):
		return nil, os.ErrDeadlineExceeded
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// reach returns the address that answered within the patience, if any did.
func (n *network) reach(b *addressBook, patience time.Duration) string {
	ctx, stop := context.WithTimeout(context.Background(), patience)
	defer stop()
	conn, err := b.dial(ctx, serverName, n.call)
	if err != nil {
		return ""
	}
	return conn.(connection).to
}

func wantReached(t *testing.T, got, want string) {
	t.Helper()
	if got != want {
		t.Fatalf("the call reached %q, want %q", got, want)
	}
}

func TestASlowLookUpServesAnImpatientCallersNextCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{addresses: []string{"192.0.2.1"}, delay: 10 * time.Second, answers: map[string]time.Duration{"192.0.2.1": 0}}
		b := n.newBook()
		wantReached(t, n.reach(b, time.Second), "")
		time.Sleep(n.delay)
		wantReached(t, n.reach(b, time.Second), "192.0.2.1")
		wantReached(t, n.reach(n.newBook(), time.Minute), "192.0.2.1")
		time.Sleep(n.delay)
	})
}

func TestANameIsFollowedWhenItMovesAndKeptWhenItsLookUpFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{addresses: []string{"192.0.2.1"}, answers: map[string]time.Duration{"192.0.2.1": 0, "192.0.2.2": 0}}
		b := n.newBook()
		wantReached(t, n.reach(b, time.Second), "192.0.2.1")
		n.change(func() { n.addresses = []string{"192.0.2.2"} })
		wantReached(t, n.reach(b, time.Second), "192.0.2.2")

		failure := errors.New("no name server answers")
		n.change(func() { n.addresses, n.failure = nil, failure })
		wantReached(t, n.reach(b, time.Second), "192.0.2.2")
		if _, err := n.newBook().dial(t.Context(), serverName, n.call); !errors.Is(err, failure) {
			t.Fatalf("a name that was never found gives %v", err)
		}
	})
}

func TestSilentAddressesDoNotHideTheOneThatAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{addresses: []string{"2001:db8::1", "192.0.2.1", "192.0.2.2"}, answers: map[string]time.Duration{"192.0.2.2": 0}}
		b := n.newBook()
		wantReached(t, n.reach(b, time.Second), "192.0.2.2")
		wantReached(t, n.reach(b, headStart/2), "192.0.2.2")

		n.answers = nil
		if _, err := b.dial(t.Context(), serverName, n.call); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("a name whose addresses are all silent gives %v", err)
		}
	})
}

func TestOnlyOneConnectionIsKeptIfTwoAddressesAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answers := map[string]time.Duration{"192.0.2.1": time.Second, "192.0.2.2": 0}
		n := &network{addresses: []string{"192.0.2.1", "192.0.2.2"}, answers: answers}
		wantReached(t, n.reach(n.newBook(), time.Minute), "192.0.2.2")
		if open := n.open.Load(); open != 1 {
			t.Fatalf("%d connections are open", open)
		}
	})
}
