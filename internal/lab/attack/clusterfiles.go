package attack

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"math"
	"net"
	"slices"
	"sync"
	"syscall"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Anyone who is connected may pass on a cluster file, of up to 4 MiB. These attacks
// send the ones that cost most to turn down.

// forgeClusterFiles returns frames with cluster files that nobody should take.
func forgeClusterFiles(cluster *trust.Cluster) (frames [][]byte) {
	const size = trust.MaxClusterSize - 64
	genuine := cluster.Marshal()

	// It has the right authority and a later version, and two million holds. Each
	// takes two bytes in the file, and hundreds in a JSON parser.
	later := cluster.Successor()
	later.Revoked, later.Holds = nil, nil
	start := bytes.TrimRight(later.Marshal(), "}\n")
	holds := bytes.Repeat([]byte("0,"), (size-len(start))/2)
	unsigned := slices.Concat(start, []byte(`,"holds":[`), holds, []byte("0]}"))

	// To a JSON parser, it is the genuine file.
	padded := slices.Concat(genuine, bytes.Repeat([]byte(" "), max(0, size-len(genuine))))

	// It is well formed and well signed, but by the attacker.
	foreign := cluster.Successor()
	foreign.Version = math.MaxUint32
	foreign.Revoked = make([]trust.Key, size/80)
	for i := range foreign.Revoked {
		rand.Read(foreign.Revoked[i][:])
	}
	_, ownAuthority, err := ed25519.GenerateKey(nil)
	must(err)
	must(foreign.Sign(ownAuthority))

	for _, file := range [][]byte{unsigned, genuine, padded, foreign.Marshal()} {
		frames = append(frames, wire.AppendFrame(nil, &wire.ClusterFile{File: file}))
	}
	return frames
}

func fileIn(frame []byte) []byte {
	head := wire.AppendFrame(nil, &wire.ClusterFile{})
	return frame[len(head):]
}

// sendClusterFiles passes on forged and replayed files, and does not wait for the answers.
func sendClusterFiles(ctx context.Context, c *caller) {
	key, _ := c.anyKey()
	conn, err := c.greet(ctx, c.target, key)
	if err != nil {
		return
	}
	defer conn.Close()
	go c.drain(conn)
	for c.send(ctx, conn, oneOf(c.forgeries())) {
	}
}

// welcomeWithClusterFiles listens in the place of a server that was taken over. It
// greets emitters, peers and rebuilds with such files, and does nothing for them.
func welcomeWithClusterFiles(ctx context.Context, c *campaign, id *identity.Identity) error {
	server := c.config.Cluster.IndexOf(trust.PublicKey(id.Link()))
	address := c.config.Cluster.Servers[server].Address
	if c.config.Listen != nil {
		address = c.config.Listen(server)
	}
	listener, err := net.Listen("tcp", address)
	for errors.Is(err, syscall.EADDRINUSE) { // by the real server, or by another attacker
		if !sleep(ctx, maxRedialPause) {
			return nil
		}
		listener, err = net.Listen("tcp", address)
	}
	if err != nil {
		return err
	}
	defer listener.Close()
	context.AfterFunc(ctx, func() { listener.Close() })

	key := wire.AsServer(id.Link())
	var wg sync.WaitGroup
	defer wg.Wait()
	for ctx.Err() == nil {
		raw, err := listener.Accept()
		if err != nil {
			sleep(ctx, maxRedialPause) // the attacker has used up his own files
			continue
		}
		wg.Go(func() { c.welcome(ctx, c.count(ctx, raw.(*net.TCPConn)), key) })
	}
	return nil
}

func (c *campaign) welcome(ctx context.Context, raw net.Conn, key *wire.Credentials) {
	defer raw.Close()
	conn, caller, err := wire.Accept(raw, key)
	if err != nil {
		return
	}
	c.tally.welcomed.Add(1)
	file := fileIn(oneOf(c.forgeries()))
	if !c.bytes.wait(ctx, len(file)) {
		return
	}
	if conn.Send(&wire.Welcome{State: chain.Ready, Version: math.MaxUint32, Cluster: file}) != nil {
		return
	}
	// An emitter takes a newer file at any time. The others are made to call again.
	if _, err := conn.Receive(); err != nil || caller.Role != wire.RoleEmitter && caller.Role != wire.RoleRelay {
		return
	}
	for range burst {
		if !c.send(ctx, conn, oneOf(c.forgeries())) {
			return
		}
	}
}
