package server_test

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/wire"
)

// R26. A server that is behind reads nothing, so its host gives up and calls again. This needs real sockets.
func TestAHostsNextCallEndsThoseThatItHasGivenUp(t *testing.T) {
	b := newBench(t)
	b.start(all...)
	b.ready(0)
	h := b.Enroll("web-1", 1)
	offer, _ := (&line{b: b}).offerOf(h.Begin(), wire.Live)
	defer b.servers[0].FallBehind()()

	call := func(waiting int) *wire.Conn {
		conn := b.dial(h, 0).conn
		if err := conn.Send(offer); err != nil {
			t.Fatal(err)
		}
		b.eventually("the offer waits", func() bool { return b.servers[0].IsWaitingFor(conn.LocalAddr()) })
		b.eventually("only the open connections wait", func() bool { return b.servers[0].CountWaiting() == waiting })
		return conn
	}
	kept := call(1)
	for range 5 {
		call(2).Reset()
	}
	if !b.servers[0].IsWaitingFor(kept.LocalAddr()) {
		t.Error("a connection that is still open was ended")
	}
}
