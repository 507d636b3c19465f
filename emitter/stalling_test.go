//go:build slow

package emitter_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A stallingNetwork reaches only some servers. It ends no connection to the others, and
// does not let on if they do: it passes nothing until they are reached again.
type stallingNetwork struct {
	testMachine
	w       *world
	reached atomic.Uint32
}

func (m *stallingNetwork) reach(servers ...int) {
	var set disperse.Set
	for _, n := range servers {
		set = set.With(n)
	}
	m.reached.Store(uint32(set))
}

func (m *stallingNetwork) reaches(n int) bool { return disperse.Set(m.reached.Load()).Has(n) }

func (m *stallingNetwork) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	n := slices.IndexFunc(cluster.All(), func(n int) bool { return m.w.Address(n) == address })
	if n < 0 || !m.reaches(n) {
		return nil, errors.New("no route to that server")
	}
	conn, err := m.testMachine.Dial(ctx, dialer, address)
	if err != nil {
		return nil, err
	}
	return &stallingConn{Conn: conn, network: m, server: n}, nil
}

type stallingConn struct {
	net.Conn
	network  *stallingNetwork
	server   int
	isClosed atomic.Bool
}

func (c *stallingConn) stall() {
	for !c.network.reaches(c.server) && !c.isClosed.Load() {
		time.Sleep(time.Millisecond)
	}
}

func (c *stallingConn) Read(b []byte) (int, error) {
	defer c.stall()
	return c.Conn.Read(b)
}

func (c *stallingConn) Write(b []byte) (int, error) {
	c.stall()
	return c.Conn.Write(b)
}

func (c *stallingConn) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}

// replaceDiskByTheRunbook goes on once 'status --wait' would.
func (w *world) replaceDiskByTheRunbook(n int) {
	w.stop(n)
	w.disks[n] = nil
	w.start(n)
	w.untilAllTenAreWhole()
}

// untilAllTenAreWhole waits for what 'status --wait' does.
func (w *world) untilAllTenAreWhole() {
	client := must(w.Client())(w.t)
	defer client.Close()
	for _, n := range cluster.All() {
		eventually(w.t, "the server is whole", func() bool {
			var s wire.Status
			err := client.AskOne(w.ctx, n, &wire.AskStatus{}, &s)
			return err == nil && s.State == chain.Ready && s.BehindEntries == 0 && s.Unsettled == 0
		})
	}
}
