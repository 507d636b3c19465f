package callers

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A move is what the attacker does with its connection number n, until that fails or
// ctx ends. It is then made again.
type move func(ctx context.Context, n int) error

// attack keeps so many connections at a move until ctx ends.
func attack(ctx context.Context, running *sync.WaitGroup, count int, m move) {
	for n := range count {
		running.Go(func() {
			for ctx.Err() == nil {
				turn, cancel := context.WithCancel(ctx)
				err := m(turn, n)
				cancel()
				if err != nil {
					cluster.Sleep(ctx, 100*time.Millisecond)
				}
			}
		})
	}
}

// connect makes a TCP connection that ends with ctx, and leaves no port waiting.
func (r *rig) connect(ctx context.Context) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", r.cluster.Address(target))
	if err == nil {
		conn.(*net.TCPConn).SetLinger(0)
		context.AfterFunc(ctx, func() { conn.Close() })
	}
	return conn, err
}

// as makes a move on connections that are admitted under one of some keys.
func (r *rig) as(keys []*wire.Credentials, do func(conn *wire.Conn, key int) error) move {
	return func(ctx context.Context, n int) error {
		conn, err := r.dial(ctx, keys[n%len(keys)])
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		return do(conn, n%len(keys))
	}
}

func (r *rig) hostKeys() (keys []*wire.Credentials) {
	for _, h := range r.hosts {
		keys = append(keys, credentials(h))
	}
	return keys
}

func (r *rig) allKeys() []*wire.Credentials { return append(r.hostKeys(), r.peers...) }

// linger reads until the server hangs up.
func linger(conn net.Conn) error {
	_, err := io.Copy(io.Discard, conn)
	if err == nil {
		return io.EOF
	}
	return err
}

// repeat sends the same bytes for ever, and reads the answers.
func repeat(conn net.Conn, frames []byte) error {
	go linger(conn)
	for {
		if _, err := conn.Write(frames); err != nil {
			return err
		}
	}
}

func framesOf(times int, m wire.Message) []byte { return bytes.Repeat(wire.AppendFrame(nil, m), times) }

func silence(r *rig, _ *bystander) move {
	return func(ctx context.Context, _ int) error {
		conn, err := r.connect(ctx)
		if err != nil {
			return err
		}
		return linger(conn)
	}
}

// clientHello returns the first message of a handshake. It costs nothing to send again.
func clientHello() []byte {
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS13}).Handshake()
	hello := make([]byte, 16<<10)
	n, _ := far.Read(hello)
	return hello[:n]
}

// halfHandshakes has the server do its half. Then some connections stall, and the
// others hang up and come again.
func halfHandshakes(r *rig, _ *bystander) move {
	hello := clientHello()
	return func(ctx context.Context, n int) error {
		conn, err := r.connect(ctx)
		if err != nil {
			return err
		}
		conn.Write(hello)
		if n%2 == 0 {
			return linger(conn)
		}
		_, err = conn.Read(make([]byte, 1))
		return err
	}
}

func reconnecting(r *rig, _ *bystander) move {
	return r.as(r.allKeys(), func(*wire.Conn, int) error { return nil })
}

func idling(r *rig, _ *bystander) move {
	return r.as(r.allKeys(), func(conn *wire.Conn, _ int) error { return linger(conn) })
}

// bomb is JSON that once took a gigabyte to parse.
func bomb() []byte {
	file := `{"holds":[` + strings.Repeat("0,", (trust.MaxClusterSize-64)/2) + `0]}`
	return wire.AppendFrame(nil, &wire.ClusterFile{File: []byte(file)})
}

func bombing(r *rig, _ *bystander) move {
	frame := bomb()
	return r.as(r.allKeys(), func(conn *wire.Conn, _ int) error { return repeat(conn, frame) })
}

func unfinishedFrames(r *rig, _ *bystander) move {
	frame := bomb()
	return r.as(r.allKeys(), func(conn *wire.Conn, _ int) error {
		conn.Write(frame[:len(frame)-1])
		return linger(conn)
	})
}

// unfinishedGrants needs no key that the cluster knows.
func unfinishedGrants(r *rig, _ *bystander) move {
	hello := wire.AppendFrame(nil, &wire.Hello{Role: wire.RoleInvestigator, Credential: make([]byte, 1<<20)})
	config := &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{selfSigned(r)}}
	return func(ctx context.Context, _ int) error {
		raw, err := r.connect(ctx)
		if err != nil {
			return err
		}
		conn := tls.Client(raw, config)
		conn.Write(hello[:len(hello)-1])
		return linger(conn)
	}
}

// dripping sends each byte of a long frame in a TLS record of its own. One key makes no
// pauses, so that it runs out of processor time even on a machine that is too busy for the others to.
func dripping(r *rig, _ *bystander) move {
	return r.as(r.hostKeys(), func(conn *wire.Conn, key int) error {
		conn.Write(append(binary.BigEndian.AppendUint32(nil, trust.MaxClusterSize), byte(wire.KindClusterFile)))
		for {
			if _, err := conn.Write([]byte{0}); err != nil {
				return err
			}
			if key > 0 {
				time.Sleep(10 * time.Millisecond)
			}
		}
	})
}

func badCheckpoints(r *rig, _ *bystander) move {
	forged := *r.hosts[0].Begin()
	forged.Time++ // only the last of its nine signatures fails
	frames := framesOf(20, offerOfCheckpoint(&forged, wire.Live))
	return r.as(r.hostKeys(), func(conn *wire.Conn, _ int) error { return repeat(conn, frames) })
}

// anothersCheckpoint tries to run up the bystander's bill.
func anothersCheckpoint(r *rig, victim *bystander) move {
	frames := framesOf(20, offerOfCheckpoint(victim.checkpoint, wire.Urgent))
	return r.as(r.hostKeys(), func(conn *wire.Conn, _ int) error { return repeat(conn, frames) })
}

func duplicatesAsBackfill(r *rig, _ *bystander) move {
	var checkpoints []wire.Message
	var duplicates [][]byte
	for _, h := range r.hosts {
		checkpoints = append(checkpoints, offerOfCheckpoint(h.Begin(), wire.Live))
		duplicates = append(duplicates, framesOf(20, offerOfBatch(h.Batch(chain.More, make([]byte, 8<<10)), wire.Backfill)))
	}
	return r.as(r.hostKeys(), func(conn *wire.Conn, key int) error {
		conn.Send(checkpoints[key])
		return repeat(conn, duplicates[key])
	})
}

// unsigned returns batches of h's open epoch with good tickets and no signatures,
// which cost their maker almost nothing. Every step-th index is used.
func unsigned(h *fixture.Host, codeword *disperse.Codeword, size, count, step int) (frames []byte) {
	c := h.Epoch.Checkpoint
	b := &chain.Batch{Codeword: codeword}
	b.Header = chain.Header{Checkpoint: c.Hash(), FirstSeq: c.FirstSeq, Size: uint32(size), Root: codeword.Root(), MinTime: c.Time, MaxTime: c.Time}
	b.Fingerprint = b.Checkpoint
	for i := range count {
		b.Index, b.Prev = uint32(1+i*step), b.Fingerprint
		b.Fingerprint = b.Sum()
		b.Tickets[target] = b.Ticket(&h.Epoch.Signer.Tickets[target])
		frames = wire.AppendFrame(frames, offerOfBatch(b, wire.Live))
	}
	return frames
}

// writing has each stolen host write one epoch after another, on whichever of its
// connections is free.
func writing(size, count, step int) func(*rig, *bystander) move {
	return func(r *rig, _ *bystander) move {
		codeword := disperse.Encode(make([]byte, size, disperse.Expanded(size)))
		turns := make([]sync.Mutex, len(r.hosts))
		return r.as(r.hostKeys(), func(conn *wire.Conn, key int) error {
			go linger(conn)
			for {
				turns[key].Lock()
				h := r.hosts[key]
				err := conn.Send(offerOfCheckpoint(h.Begin(), wire.Live))
				if err == nil {
					_, err = conn.Write(unsigned(h, codeword, size, count, step))
				}
				turns[key].Unlock()
				if err != nil {
					return err
				}
			}
		})
	}
}

func unreadEchoes(r *rig, _ *bystander) move {
	pings := framesOf(10_000, &wire.Ping{})
	return r.as(r.hostKeys(), func(conn *wire.Conn, _ int) error {
		for {
			if _, err := conn.Write(pings); err != nil {
				return err
			}
		}
	})
}

// questions has hosts ask what they may not, and liars ask for all that there is. One
// of the liars never reads its answers.
func questions(r *rig, victim *bystander) move {
	fetch := &wire.Fetch{Stream: victim.Stream(), Epochs: chain.Everything, Indexes: chain.Everything, Want: wire.Headers | wire.Data}
	frames := append(framesOf(20, &wire.AskParts{Parts: []wire.Part{fetch}}), framesOf(20, &wire.AskStatus{})...)
	asHost := r.as(r.hostKeys(), func(conn *wire.Conn, _ int) error { return repeat(conn, frames) })
	asPeer := r.as(r.peers, func(conn *wire.Conn, key int) error {
		if key > 0 {
			return repeat(conn, frames)
		}
		for {
			if _, err := conn.Write(frames); err != nil {
				return err
			}
		}
	})
	return func(ctx context.Context, n int) error {
		if n < 300 {
			return asPeer(ctx, n)
		}
		return asHost(ctx, n)
	}
}
