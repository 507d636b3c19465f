package server

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// serveDetour calls another server for a peer, a relay or a host that cannot reach it, and copies their bytes until either hangs up.
// It calls only an address of the cluster file, and the caller pays for all of it (R26).
func (s *Server) serveDetour(from *admittedConn, frame wire.Frame) error {
	var detour wire.Detour
	if err := frame.Decode(&detour); err != nil {
		return err
	}
	ctx, end := context.WithCancelCause(from.meter.Context())
	defer end(nil)
	if err := from.account.Spend(ctx, price.Detour); err != nil {
		return err
	}
	if !from.isPeer() && (int(detour.Server) == s.index || s.router.IsDetoured(int(detour.Server))) {
		return from.send(asWireError(refusef(wire.CodeLater, "this server has no link to server %d", detour.Server)))
	}
	if err := from.meter.Hold(2 * detourBuffer); err != nil {
		return err
	}
	defer from.meter.Release(2 * detourBuffer)

	far, err := s.config.Machine.Dial(ctx, &net.Dialer{Timeout: detourPatience}, s.Cluster().Servers[detour.Server].Address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() {
		far.Close()
		from.conn.Close()
	})
	if !from.isPeer() {
		// Carriers are many, so their second files cannot come from those that the server keeps for itself.
		second := s.budget.NewMeter(ctx, far)
		defer second.Close()
		if _, err := second.Admit(from.class(), from.key); err != nil {
			return err
		}
	}
	if err := from.send(&wire.Done{}); err != nil {
		return err
	}
	from.conn.SetDeadline(time.Time{}) // the far server hangs up on a caller that is idle

	var copying sync.WaitGroup
	copying.Go(func() { end(from.copyAndPay(ctx, far, from.conn)) })
	end(from.copyAndPay(ctx, from.conn, far))
	copying.Wait()
	return context.Cause(ctx)
}

func (c *admittedConn) copyAndPay(ctx context.Context, to, from net.Conn) error {
	buffer := make([]byte, detourBuffer)
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return err
		}
		if err := c.account.Spend(ctx, price.DetourRead+budget.Work(n)); err != nil {
			return err
		}
		c.meter.Progress()
		to.SetWriteDeadline(time.Now().Add(stalledWriteTimeout))
		if _, err := to.Write(buffer[:n]); err != nil {
			return err
		}
	}
}
