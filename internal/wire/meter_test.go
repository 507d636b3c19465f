package wire_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

var errNoMore = errors.New("no more")

// A purse is a meter with so much memory.
type purse struct{ left int }

func (p *purse) Hold(bytes int) error {
	if bytes > p.left {
		return errNoMore
	}
	p.left -= bytes
	return nil
}

func (p *purse) Release(bytes int) { p.left += bytes }
func (p *purse) Ample() bool       { return false }

func (p *purse) PayAhead(int, int) error { return nil }

func TestAFrameIsChargedForBeforeItIsTakenIn(t *testing.T) {
	frame := wire.AppendFrame(nil, &wire.ClusterFile{File: make([]byte, trust.MaxClusterSize)})
	sent := bytes.NewReader(frame)
	conn := wire.NewConn(replay{from: sent})
	conn.SetMeter(&purse{left: 1 << 20})
	if _, err := conn.Receive(); !errors.Is(err, errNoMore) || len(frame)-sent.Len() > 1<<20 {
		t.Errorf("%v, after %d bytes", err, len(frame)-sent.Len())
	}
}

func TestAConnectionGivesItsLargeBuffersBackBeforeItWaits(t *testing.T) {
	const memory = 1 << 20
	meter := &purse{left: memory}
	frame := wire.AppendFrame(nil, &wire.ClusterFile{File: make([]byte, 100<<10)})
	conn := wire.NewConn(replay{from: bytes.NewReader(frame)})
	conn.SetMeter(meter)
	if _, err := conn.Receive(); err != nil {
		t.Fatal(err)
	}
	conn.Receive() // nothing more comes
	if held := memory - meter.left; held > 4<<10 {
		t.Errorf("it holds %d bytes", held)
	}
}

// A sink takes all that is written.
type sink struct{ net.Conn }

func (sink) Write(b []byte) (int, error) { return len(b), nil }

// A countingPurse adds up all that it has ever been asked to hold.
type countingPurse struct {
	purse
	asked int
}

func (p *countingPurse) Hold(bytes int) error {
	p.asked += bytes
	return p.purse.Hold(bytes)
}

// R26. Memory is not ample, so the buffer goes once the answer is over, and no sooner.
func TestALongAnswerGrowsItsBufferOnlyOnce(t *testing.T) {
	const memory = 1 << 20
	for _, size := range []int{10 << 10, 300 << 10} { // the larger leaves nothing for the last flush
		meter := &countingPurse{purse: purse{left: memory}}
		conn := wire.NewConn(sink{})
		conn.SetMeter(meter)
		for range 500 {
			if err := conn.Queue(&wire.HeldRun{Run: make([]byte, size)}); err != nil {
				t.Fatal(err)
			}
		}
		if err := conn.Flush(); err != nil {
			t.Fatal(err)
		}
		if held := memory - meter.left; meter.asked > memory || held > 4<<10 {
			t.Errorf("with messages of %d bytes it has taken %d in all, and still holds %d", size, meter.asked, held)
		}
	}
}

// accepted runs a server's side of a handshake with whatever the client does.
func accepted(t *testing.T, client func(w *fixture.World), greet func(*fixture.World, wire.Greeting)) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	w := fixture.New(listener.Addr().String())
	go client(w)
	raw, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer raw.Close()
	_, _, err = wire.AcceptMetered(raw, wire.AsServer(w.Servers[0].Link()), &purse{left: 64 << 10}, func(g wire.Greeting) error {
		greet(w, g)
		return nil
	})
	return err
}

func TestAStrangerCannotMakeTLSCollectALongMessage(t *testing.T) {
	err := accepted(t, func(w *fixture.World) {
		chain := tls.Certificate{Certificate: [][]byte{make([]byte, 200<<10)}, PrivateKey: w.Servers[1].Link()}
		config := &tls.Config{InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &chain, nil }}
		if conn, err := tls.Dial("tcp", w.Cluster.Servers[0].Address, config); err == nil {
			conn.Read(make([]byte, 1)) // until the server hangs up
			conn.Close()
		}
	}, func(*fixture.World, wire.Greeting) {})
	if err == nil || !bytes.Contains([]byte(err.Error()), []byte("carry no data")) {
		t.Errorf("the handshake ends with %v", err)
	}
}

func TestAPassNamesItsHolderToOneServerOnly(t *testing.T) {
	keysOf := func(w *fixture.World, i int) trust.Key { return w.Cluster.Servers[i].Current().Sign }
	err := accepted(t, func(w *fixture.World) {
		wire.Dial(t.Context(), w.Cluster, 0, wire.AsServer(w.Servers[5].Link()))
	}, func(w *fixture.World, g wire.Greeting) {
		if g.Peer == nil || g.Peer.Key != keysOf(w, 5) || !g.Peer.IsFor(keysOf(w, 0)) || g.Peer.IsFor(keysOf(w, 1)) {
			t.Errorf("a peer's pass is %+v", g.Peer)
		}
	})
	if err != nil {
		t.Error(err)
	}
	err = accepted(t, func(w *fixture.World) {
		h := w.Enroll("web-1", 1)
		wire.Dial(t.Context(), w.Cluster, 0, wire.AsEmitter(h.Key, h.Enrollment))
	}, func(w *fixture.World, g wire.Greeting) {
		who, err := g.Open(keysOf(w, 0), w.Servers[0].Keys[0].Unwrap)
		if err != nil || !bytes.Contains(who.Credential, []byte("web-1")) || !bytes.Contains(who.Credential, who.Key[:]) {
			t.Errorf("a host's pass gives %+v, %v", who, err)
		}
		_, unreadable := g.Open(keysOf(w, 0), w.Servers[1].Keys[0].Unwrap)
		_, passedOn := g.Open(keysOf(w, 1), w.Servers[0].Keys[0].Unwrap)
		if unreadable == nil || passedOn == nil {
			t.Error("another server can read or use the pass")
		}
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAClientKnocksAgainAtAServerThatHangsUpOnIt(t *testing.T) {
	s := newStand(t)
	go func() {
		for range 3 {
			if raw, err := s.listener.Accept(); err == nil {
				raw.Close()
			}
		}
		s.serve(t, s.Servers[0].Link(), func(c *wire.Conn) {
			welcome(c)
			c.Receive()
			c.Send(&wire.Done{})
		})
	}()
	client := wire.NewClient(s.Cluster, wire.AsInvestigator(s.Investigator("*")))
	defer client.Close()
	if err := client.Ask(t.Context(), 0, &wire.AskStatus{}, nil); err != nil {
		t.Error(err)
	}
}

// A liar has each handshake done in full, and then hangs up.
func TestAServerThatHangsUpAfterItsHandshakesGetsFewOfThem(t *testing.T) {
	s := newStand(t)
	s.callers = make(chan *wire.Caller, 100)
	s.serve(t, s.Servers[0].Link(), func(*wire.Conn) {})
	client := wire.NewClient(s.Cluster, wire.AsServer(s.Servers[1].Link()))
	defer client.Close()
	err := client.Ask(t.Context(), 0, &wire.AskStatus{}, nil)
	if !wire.WasHungUpOn(err) {
		t.Errorf("the question ends with %v", err)
	}
	if handshakes := len(s.callers); handshakes < 2 || handshakes > 8 {
		t.Errorf("one question cost %d handshakes", handshakes)
	}
}

// A liar leaves the largest Welcome unfinished on every connection.
func TestAClientTakesInFewLargeWelcomesAtOnce(t *testing.T) {
	const questions = 32
	s := newStand(t)
	defer s.listener.Close()
	frame := wire.AppendFrame(nil, &wire.Welcome{Cluster: make([]byte, trust.MaxClusterSize)})
	ctx, giveUp := context.WithCancel(t.Context())
	var begun sync.WaitGroup
	begun.Add(questions)
	go func() {
		for range questions {
			raw, err := s.listener.Accept()
			if err != nil {
				return
			}
			defer raw.Close()
			go func() {
				conn, _, err := wire.Accept(raw, wire.AsServer(s.Servers[0].Link()))
				begun.Done()
				if err == nil {
					conn.Write(frame[:len(frame)-1])
				}
			}()
		}
		<-ctx.Done()
	}()
	client := wire.NewClient(s.Cluster, wire.AsInvestigator(s.Investigator("*")))
	allocated := fuzz.AllocatedBy(func() {
		var asking sync.WaitGroup
		for range questions {
			asking.Go(func() { client.Ask(ctx, 0, &wire.AskStatus{}, nil) })
		}
		begun.Wait()
		time.Sleep(500 * time.Millisecond)
		giveUp()
		asking.Wait()
	})
	if allocated > questions*trust.MaxClusterSize/2 {
		t.Errorf("%d MiB were allocated", allocated>>20)
	}
}
