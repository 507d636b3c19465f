package wire_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/wire"
)

// eachLink runs a test over TCP, and over a link that is no socket.
func eachLink(t *testing.T, test func(t *testing.T, near, far *wire.Conn)) {
	run := func(name string, near, far net.Conn) {
		defer near.Close()
		defer far.Close()
		far.SetDeadline(time.Now().Add(time.Minute))
		t.Run(name, func(t *testing.T) { test(t, wire.NewConn(near), wire.NewConn(far)) })
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	near, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	run("tcp", near, far)
	near, far = net.Pipe()
	run("pipe", near, far)
}

// moreThanFits returns more bytes than the kernel holds for a connection.
func moreThanFits() []byte {
	b := make([]byte, 24<<20)
	rand.Read(b)
	return b
}

func TestAWriteWaitsForRoomAndAReadEndsWithTheConnection(t *testing.T) {
	eachLink(t, func(t *testing.T, near, far *wire.Conn) {
		sent := moreThanFits()
		go func() { near.Write(sent); near.Close() }()
		if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent) {
			t.Fatalf("got %d bytes of %d, or others: %v", len(got), len(sent), err)
		}
	})
}

func TestDeadlinesHold(t *testing.T) {
	eachLink(t, func(t *testing.T, near, _ *wire.Conn) {
		near.SetDeadline(time.Now().Add(20 * time.Millisecond))
		_, reading := near.Receive()
		_, writing := near.Write(moreThanFits())
		if !errors.Is(reading, os.ErrDeadlineExceeded) || !errors.Is(writing, os.ErrDeadlineExceeded) {
			t.Fatalf("reading: %v; writing: %v", reading, writing)
		}
	})
}

func TestWritesThatNeverWaitArriveInOrder(t *testing.T) {
	eachLink(t, func(t *testing.T, near, far *wire.Conn) {
		sent := moreThanFits()
		near.NeverWait(2 * len(sent))
		write := func() {
			for b := range slices.Chunk(sent, 10_007) {
				if _, err := near.Write(b); err != nil {
					t.Error(err)
				}
			}
		}
		write() // while nobody reads
		go write()
		for range 2 {
			got := make([]byte, len(sent))
			if _, err := io.ReadFull(far, got); err != nil || !bytes.Equal(got, sent) {
				t.Fatalf("other bytes arrived: %v", err)
			}
		}
	})
}

func TestWhatIsNeverReadIsBounded(t *testing.T) {
	eachLink(t, func(t *testing.T, near, _ *wire.Conn) {
		near.NeverWait(1 << 20)
		for b := range slices.Chunk(moreThanFits(), 1<<16) {
			if _, err := near.Write(b); err != nil {
				return
			}
		}
		t.Fatal("every write was taken")
	})
}
