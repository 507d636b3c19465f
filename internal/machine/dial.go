package machine

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// A server's name is reached if any ordinary client would reach it, however short the caller's patience:
//
//   - A look-up takes as long as the system's resolver allows, and goes on when its caller gives up.
//   - If it is slow or fails, the call goes to the addresses that the last one gave.
//   - No address waits for another to fail, and the one that answered last is called first.
//
// An outdated address can do no harm, since whoever answers there must show the server's key.

// headStart is how long one way to a server is tried before the next begins, as RFC 8305 advises.
const headStart = 250 * time.Millisecond

// An addressBook remembers where names have led. The names are those of signed cluster files, so they are few.
type addressBook struct {
	resolve func(ctx context.Context, network, name string) ([]netip.Addr, error)
	lookUps singleflight.Group

	mu    sync.Mutex
	known map[string][]netip.Addr // no list is changed in place
}

var addresses = &addressBook{resolve: net.DefaultResolver.LookupNetIP, known: map[string][]netip.Addr{}}

// Dial implements Machine.
func (Real) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	call := func(ctx context.Context, address string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", address)
	}
	return addresses.dial(ctx, address, call)
}

// AwaitLookUp returns once a call to an address need not wait for a name server. It is for a caller who
// judges a server by how soon it answers, and who must not count the name server's time against it.
func AwaitLookUp(ctx context.Context, address string) error {
	name, _, isName := splitName(address)
	if !isName {
		return nil
	}
	_, err := addresses.find(ctx, name)
	return err
}

// splitName reports whether an address needs a look-up.
func splitName(address string) (name, port string, isName bool) {
	name, port, _ = net.SplitHostPort(address)
	_, err := netip.ParseAddr(name)
	return name, port, name != "" && err != nil
}

type callFunc func(ctx context.Context, address string) (net.Conn, error)

func (b *addressBook) dial(ctx context.Context, address string, call callFunc) (net.Conn, error) {
	name, port, isName := splitName(address)
	if !isName {
		return call(ctx, address)
	}
	known, err := b.find(ctx, name)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	first := callAny(ctx, known, port, call)
	if first.err == nil {
		b.prefer(name, first.to)
	}
	return first.conn, first.err
}

// find returns at least one address, or an error.
func (b *addressBook) find(ctx context.Context, name string) ([]netip.Addr, error) {
	var isSlow <-chan time.Time
	if len(b.addressesOf(name)) > 0 {
		isSlow = time.After(headStart)
	}
	var err error
	select {
	case ended := <-b.lookUps.DoChan(name, func() (any, error) { return nil, b.renew(name) }):
		err = ended.Err
	case <-isSlow:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if known := b.addressesOf(name); len(known) > 0 {
		return known, nil
	}
	return nil, err
}

func (b *addressBook) addressesOf(name string) []netip.Addr {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.known[name]
}

func (b *addressBook) renew(name string) error {
	found, err := b.resolve(context.Background(), "ip", name)
	if err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if before := b.known[name]; len(before) > 0 {
		found = withFirst(found, before[0])
	}
	b.known[name] = found
	return nil
}

func (b *addressBook) prefer(name string, answered netip.Addr) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.known[name] = withFirst(b.known[name], answered)
}

// withFirst moves one of the addresses to the front, if it is among them.
func withFirst(all []netip.Addr, first netip.Addr) []netip.Addr {
	i := slices.Index(all, first)
	if i <= 0 {
		return all
	}
	return slices.Concat(all[i:i+1], all[:i], all[i+1:])
}

// An attempt is the outcome of calling one address.
type attempt struct {
	to   netip.Addr
	conn net.Conn
	err  error
}

// callAny returns the first attempt that succeeds, or else the first that failed.
func callAny(ctx context.Context, all []netip.Addr, port string, call callFunc) attempt {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	ended := make(chan attempt)
	try := func(to netip.Addr) {
		conn, err := call(ctx, net.JoinHostPort(to.Unmap().String(), port))
		ended <- attempt{to, conn, err}
	}

	var best attempt
	for running := 0; running > 0 || len(all) > 0; {
		var nextTurn <-chan time.Time
		if len(all) > 0 {
			go try(all[0])
			all = all[1:]
			running++
			nextTurn = time.After(headStart)
		}
		select {
		case <-nextTurn:
		case last := <-ended:
			running--
			switch {
			case last.err == nil && best.conn != nil:
				last.conn.Close()
			case last.err == nil:
				best = last
				all = nil
				stop()
			case best.conn == nil && best.err == nil:
				best = last
			}
		}
	}
	return best
}
