package badrelay

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// chooseEvery is how often the seven are chosen anew, since servers turn hostile and back.
const chooseEvery = 200 * time.Millisecond

// errStarved passes for the server's own refusal, or the real relay would reach it by a detour (R41).
var errStarved = &wire.Error{Code: wire.CodeLater, Text: "this server is to get nothing"}

// sevenOnly is a machine that reaches only seven servers: the hostile ones, and then those
// with the lowest numbers. With three liars among them, what it saves is on four honest
// servers and no more, unless the host resends it (R31).
type sevenOnly struct {
	machine.Machine
	front *Front

	mu     sync.Mutex
	seven  disperse.Set
	chosen time.Time
}

func (m *sevenOnly) reaches(server int) bool {
	// A forger starves servers too, or its false words about what they hold would not matter.
	if how := m.front.how(); how != Seven && how != Forge && how != Replay && how != Mixed {
		return true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.chosen) >= chooseEvery {
		m.chosen = time.Now()
		m.seven = m.front.config.Ring.Members()
		for next := 0; m.seven.Len() < disperse.Quorum; next++ {
			m.seven = m.seven.With(next)
		}
	}
	return m.seven.Has(server)
}

func (m *sevenOnly) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	server := slices.IndexFunc(m.front.config.Cluster.Servers, func(s trust.Server) bool { return s.Address == address })
	if server < 0 {
		return m.Machine.Dial(ctx, dialer, address) // it has moved since the front was opened
	}
	if !m.reaches(server) {
		return nil, errStarved
	}
	conn, err := m.Machine.Dial(ctx, dialer, address)
	if err != nil {
		return nil, err
	}
	return &sevenConn{conn, m, server}, nil
}

// A sevenConn fails once its server is no longer among the seven.
type sevenConn struct {
	net.Conn
	machine *sevenOnly
	server  int
}

func (c *sevenConn) Write(b []byte) (int, error) {
	if !c.machine.reaches(c.server) {
		return 0, errStarved
	}
	return c.Conn.Write(b)
}
