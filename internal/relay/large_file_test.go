package relay_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// ethernet is loopback with the packets of a real network, and a gigabit a second towards the host.
// With loopback's own 64 KiB packets the kernel gives every socket megabytes to send from.
type ethernet struct{ machine.Real }

func (e ethernet) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	own := *dialer
	own.Control = func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1460) })
	}
	conn, err := e.Real.Dial(ctx, &own, address)
	if err != nil {
		return nil, err
	}
	return &gigabitConn{Conn: conn}, nil
}

type gigabitConn struct {
	net.Conn
	busyUntil time.Time
}

func (c *gigabitConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if now := time.Now(); c.busyUntil.Before(now.Add(-5 * time.Millisecond)) {
		c.busyUntil = now
	}
	c.busyUntil = c.busyUntil.Add(time.Duration(n) * 8 * time.Nanosecond)
	time.Sleep(time.Until(c.busyUntil))
	return n, err
}

// R30. A host counts no receipt, and gets no answer, before its relay has sent it the file in force.
// So a relay must be able to send any file that the authority can sign to a host that reads it.
func TestARelayShowsAHostAClusterFileOfAnySize(t *testing.T) {
	for _, size := range []int{1 << 19, 3 << 19, 2 << 20, trust.MaxClusterSize - 1<<16} {
		t.Run(fmt.Sprint(size>>10, "KiB"), func(t *testing.T) {
			b := newBench(t, 0)
			b.start(0, 1, 2, 3, 4, 5, 6)
			watcher := b.Enroll("watcher", 1)
			large := b.publish(func(next *trust.Cluster) {
				next.Revoked = make([]trust.Key, size/72)
				for i := range next.Revoked {
					rand.Read(next.Revoked[i][:])
				}
			})
			listed := b.Cluster.Relays[0]
			b.eventually("the relay has the file", func() bool {
				conn, welcome, err := wire.DialRelay(t.Context(), machine.Real{}, large, listed.Address, listed.Key,
					wire.AsEmitter(watcher.Key, watcher.Enrollment), wire.MaxWelcome)
				if err != nil {
					return false
				}
				defer conn.Close()
				return welcome.Version == large.Version
			})

			const hosts = 10
			var failures []error
			for i := range hosts {
				h := b.Enroll(fmt.Sprint("web-", i), 1)
				conn, welcome, err := wire.DialRelay(t.Context(), ethernet{}, b.Cluster, listed.Address, listed.Key,
					wire.AsEmitter(h.Key, h.Enrollment), wire.MaxWelcome)
				if err != nil {
					failures = append(failures, err)
					continue
				}
				conn.Close()
				if !bytes.Equal(welcome.Cluster, large.Marshal()) {
					t.Fatal("the relay shows another file")
				}
			}
			if len(failures) > 0 {
				t.Errorf("the relay hung up on %d of %d hosts: %v", len(failures), hosts, failures[0])
			}
		})
	}
}
