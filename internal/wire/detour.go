package wire

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// detourTimeout is for the handshake with a helper, and its call to the far server.
const detourTimeout = 3 * time.Second

// OpenDetour has a helper call a far server, and returns what stands in for a socket to that one.
// The limit is for the helper's frames.
func OpenDetour(ctx context.Context, from machine.Machine, cluster *trust.Cluster, helper, far int, me *Credentials, limit int) (net.Conn, error) {
	ctx, stop := context.WithTimeout(ctx, detourTimeout)
	defer stop()
	// No error is wrapped, or the helper's refusal could pass for the far server's.
	conn, _, err := DialWithLimit(ctx, from, cluster, helper, me, limit)
	if err != nil {
		return nil, fmt.Errorf("through %v", err)
	}
	keepOpen := context.AfterFunc(ctx, func() { conn.Close() })
	defer keepOpen()
	err = conn.Send(&Detour{Server: uint8(far)})
	if err == nil {
		err = conn.Expect(&Done{})
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("through server %d: %v", helper, err)
	}
	return conn, nil
}

// SilentServers returns those of some servers in whose whole site no machine takes or refuses a bare TCP call.
//
// A kernel does that however busy its server is, so this tells a cut link from an overload, and costs no handshake.
// Each site that answers gives the others twice its own time more, since the caller's own link may be slow.
func SilentServers(ctx context.Context, from machine.Machine, cluster *trust.Cluster, among disperse.Set, patience time.Duration) disperse.Set {
	var calling sync.WaitGroup
	defer calling.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	began := time.Now()
	answers := make(chan int, disperse.Servers)
	for server := range among.All() {
		calling.Go(func() {
			conn, err := from.Dial(ctx, &net.Dialer{Timeout: handshakeTimeout}, cluster.Servers[server].Address)
			if err == nil {
				conn.Close()
			}
			if err == nil || errors.Is(err, syscall.ECONNREFUSED) {
				answers <- server
			}
		})
	}

	silent := among
	timeout := time.NewTimer(patience)
	defer timeout.Stop()
	for silent != 0 {
		select {
		case server := <-answers:
			if silent.Has(server) {
				silent &^= SiteOf(cluster, server)
				timeout.Reset(patience + time.Since(began))
			}
		case <-timeout.C:
			return silent
		case <-ctx.Done():
			return 0
		}
	}
	return 0
}

// SiteOf returns all servers of one server's site.
func SiteOf(cluster *trust.Cluster, server int) (site disperse.Set) {
	for i := range cluster.Servers {
		if cluster.Servers[i].Site == cluster.Servers[server].Site {
			site = site.With(i)
		}
	}
	return site
}
