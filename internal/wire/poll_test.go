package wire_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A choppingMachine writes in small pieces, so that a poll finds parts of TLS's records.
type choppingMachine struct {
	machine.Real
	dialed net.Conn
}

func (m *choppingMachine) Dial(ctx context.Context, d *net.Dialer, address string) (_ net.Conn, err error) {
	m.dialed, err = m.Real.Dial(ctx, d, address)
	return chopping{m.dialed}, err
}

type chopping struct{ net.Conn }

func (c chopping) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		var n int
		n, err = c.Conn.Write(b[written:min(len(b), written+1+mathrand.IntN(9000))])
		written += n
		time.Sleep(10 * time.Microsecond)
	}
	return written, err
}

// receivePolling returns the next frame, and how often nothing had arrived yet.
func receivePolling(c *wire.Conn) (frame wire.Frame, putOff int, err error) {
	for frame, err = c.Receive(); err == wire.ErrNothingYet; frame, err = c.Receive() {
		putOff++
		time.Sleep(10 * time.Microsecond)
	}
	return frame, putOff, err
}

func TestPollingLosesNoByteAndWaitingGoesOnAfterIt(t *testing.T) {
	files := make([][]byte, 60)
	for i := range files {
		files[i] = make([]byte, 1+mathrand.IntN(1<<(i%18)))
		rand.Read(files[i])
	}
	s := newStand(t)
	done := make(chan struct{})
	s.serve(t, s.Servers[0].Link(), func(c *wire.Conn) {
		defer close(done)
		c.BeginPolling()
		if _, err := c.Receive(); err != wire.ErrNothingYet {
			t.Errorf("before anything was sent, a poll gives %v", err)
		}
		welcome(c)
		c.SetReadDeadline(time.Now().Add(time.Minute))
		for i, want := range files {
			if i%3 == 0 {
				c.BeginPolling()
			} else if i%3 == 2 {
				c.Send(&wire.Ping{}) // only now is it sent, so this has to be woken for it
				c.EndPolling()
			}
			frame, putOff, err := receivePolling(c)
			if err != nil || !bytes.Equal(frame.Body, want) || putOff > 0 && !c.IsPolled() {
				t.Errorf("frame %d has %d bytes of %d, after %d empty polls: %v", i, len(frame.Body), len(want), putOff, err)
				return
			}
		}
		c.BeginPolling()
		c.Send(&wire.Ping{})
		if _, _, err := receivePolling(c); err != io.EOF {
			t.Errorf("after a hang-up, a poll gives %v", err)
		}
	})

	c, _, err := wire.DialFrom(t.Context(), new(choppingMachine), s.Cluster, 0, wire.AsServer(s.Servers[1].Link()))
	if err != nil {
		t.Fatal(err)
	}
	for i, file := range files {
		if i%3 == 2 {
			c.Receive()
		}
		c.Send(&wire.ClusterFile{File: file})
	}
	c.Receive()
	c.Close()
	<-done
}

// swallowing reads without giving anything out, as TLS does with an endless handshake message.
type swallowing struct{ net.Conn }

func (s swallowing) Read(b []byte) (_ int, err error) {
	for err == nil {
		_, err = s.Conn.Read(b)
	}
	return 0, err
}

func TestWhatTLSSwallowsIsBoundedOverManyPolls(t *testing.T) {
	eachLink(t, func(t *testing.T, near, far *wire.Conn) {
		if !far.CanBePolled() {
			return
		}
		far.Conn = swallowing{far.Conn}
		far.BeginPolling()
		err := wire.ErrNothingYet
		for sent := 0; sent < 256<<10 && err == wire.ErrNothingYet; sent += 1 << 10 {
			near.Write(make([]byte, 1<<10))
			_, err = far.Receive()
		}
		if !strings.Contains(fmt.Sprint(err), "carry no data") {
			t.Errorf("the last poll gives %v", err)
		}
	})
}
