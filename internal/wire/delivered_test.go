package wire

import (
	"io"
	"net"
	"testing"
	"time"
)

// What the system has taken may wait in its buffers for any time, and must not count until it has arrived.
func TestOnlyWhatHasArrivedCountsAsDelivered(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()

	conn := NewConn(near)
	var written int64
	for written == 0 || err == nil { // until all buffers are full
		conn.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
		var n int
		n, err = conn.Write(make([]byte, 64<<10))
		written += int64(n)
	}
	if _, err := io.CopyN(io.Discard, far, 1); err != nil {
		t.Fatal(err)
	}
	if delivered := conn.Delivered(); delivered >= written {
		t.Errorf("%d bytes of %d count as delivered, although the other side has no room", delivered, written)
	}

	if _, err := io.CopyN(io.Discard, far, written-1); err != nil {
		t.Fatal(err)
	}
	for began := time.Now(); conn.Delivered() != written; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("all %d bytes have been read, and %d count as delivered", written, conn.Delivered())
		}
	}
}
