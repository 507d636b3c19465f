package emitter_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/rebuild"
)

var largeSite, smallSite, thirdSite = []int{0, 1, 2, 3}, []int{4, 5, 6}, []int{7, 8, 9}

// A cutOffMachine gets no answer from some addresses, until the link is mended.
type cutOffMachine struct {
	testMachine
	far      []string
	isMended *atomic.Bool
}

func (m cutOffMachine) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	if m.isMended.Load() || !slices.Contains(m.far, address) {
		return m.testMachine.Dial(ctx, dialer, address)
	}
	ctx, stop := context.WithTimeout(ctx, dialer.Timeout)
	defer stop()
	<-ctx.Done()
	return nil, &net.OpError{Op: "dial", Err: ctx.Err()}
}

func (w *world) cutOffFrom(site []int, isMended *atomic.Bool) cutOffMachine {
	m := cutOffMachine{isMended: isMended}
	for _, n := range site {
		m.far = append(m.far, w.Address(n))
	}
	return m
}

func (w *world) startWith(m machine.Machine, servers ...int) {
	for _, n := range servers {
		s := must(server.Open(server.Config{Cluster: w.Trust, Identity: must(identity.Load(w.Identity(n)))(w.t),
			Data: w.Data(n), Machine: m, Store: store.Options{FS: faultfs.New()}}))(w.t)
		w.serve(n, func(ctx context.Context, l net.Listener) {
			s.Serve(ctx, l)
			s.Close()
		})
	}
}

// openBehindACutLink starts the servers, and a host in the small site, whose link to the large one is cut.
func (w *world) openBehindACutLink(ofThirdSite machine.Machine, isMended *atomic.Bool) *emitter.Emitter {
	w.startWith(w.cutOffFrom(smallSite, isMended), largeSite...)
	w.startWith(w.cutOffFrom(largeSite, isMended), smallSite...)
	w.startWith(ofThirdSite, thirdSite[:2]...)
	w.start(thirdSite[2])
	check(w.t, w.WaitReady(w.ctx, cluster.All()...))
	config := w.config("a")
	config.Machine = w.cutOffFrom(largeSite, isMended)
	return w.open(config)
}

// Promise 84.
func TestAHostBehindACutLinkSavesWithoutRelays(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := newWorld(t, "a")
		var isMended atomic.Bool
		e := w.openBehindACutLink(testMachine{}, &isMended)
		written := entries("a", 2, 100<<10)
		w.save(e.Hosts()[0], written[0])
		eventually(t, "it reaches all ten", func() bool { return e.Stats().Connected == 10 })

		w.stop(0, 7, 8)
		w.save(e.Hosts()[0], written[1])

		isMended.Store(true)
		time.Sleep(15 * time.Second)
		w.stop(9)
		time.Sleep(time.Millisecond)
		if connected := e.Stats().Connected; connected != 6 {
			t.Errorf("it reaches %d servers without the third site, although the link is back", connected)
		}
		w.start(9)
		check(t, e.Close(w.ctx))
		w.expect("a", rebuild.Intact, written)
	})
}

// Promise 40. One site is down, and two servers of another do not reach each other. All others reach both.
func TestTwoServersOfOneSiteReachEachOtherThroughAThird(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := newWorld(t, "a")
		var isMended atomic.Bool
		w.startWith(w.cutOffFrom([]int{3}, &isMended), 2)
		w.startWith(w.cutOffFrom([]int{2}, &isMended), 3)
		w.start(0, 1, 4, 5, 6)
		h := w.open(w.config("a")).Hosts()[0]
		must(h.Append([]byte("an entry")))(t)
		time.Sleep(2 * time.Minute)
		knownbug.Expect(t, "only a third site passes calls on, and only between two others", func(t testing.TB) {
			if h.Stats().Saved == 0 {
				t.Error("nothing is saved after two minutes")
			}
		})

		isMended.Store(true)
		eventually(t, "it is saved once the two reach each other", func() bool { return h.Stats().Saved == 1 })
	})
}

// A dawdlingMachine delays each write of the calls that it makes once it has begun to lie.
type dawdlingMachine struct {
	testMachine
	lies  *atomic.Bool
	delay time.Duration
}

type dawdlingConn struct {
	net.Conn
	from  time.Time // the handshake is quick
	delay time.Duration
}

func (m dawdlingMachine) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	conn, err := m.testMachine.Dial(ctx, dialer, address)
	if err != nil || !m.lies.Load() {
		return conn, err
	}
	return dawdlingConn{Conn: conn, from: time.Now().Add(time.Second), delay: m.delay}, nil
}

func (c dawdlingConn) Write(b []byte) (int, error) {
	if time.Now().After(c.from) {
		time.Sleep(c.delay)
	}
	return c.Conn.Write(b)
}

func TestLiarsInTheThirdSiteCannotKeepAHostOnASlowDetour(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := newWorld(t, "a")
		liars := dawdlingMachine{lies: new(atomic.Bool), delay: 20 * time.Second}
		e := w.openBehindACutLink(liars, new(atomic.Bool))
		liars.lies.Store(true)
		w.stop(4)
		var took time.Duration
		for _, entry := range entries("a", 10, 10) {
			time.Sleep(2 * time.Second)
			began := time.Now()
			w.save(e.Hosts()[0], entry)
			took = time.Since(began)
		}
		if took > time.Second {
			t.Errorf("the last save still took %v", took)
		}
	})
}
