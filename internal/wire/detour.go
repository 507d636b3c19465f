package wire

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/shardwitness/shardwitness/internal/machine"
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
