package voting

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file hears one peer's echoes. The listener makes the link, and chooses its key and its nonces.

// keepListening makes one link to a peer after another, until ctx ends.
func (v *Voter) keepListening(ctx context.Context, peer int) {
	// A liar can send echoes without end. The limit outlasts his links.
	limit := rate.NewLimiter(maxEchoesPerSecond, maxEchoesPerSecond)
	for ctx.Err() == nil {
		onThisWay, stop := v.config.Router.OnPresentWay(ctx, peer)
		err := v.listen(onThisWay, peer, limit)
		v.config.Logger.Debug("no echo link", "server", peer, "error", err)
		if sleep(onThisWay, leastRedialRest, nil) {
			sleep(onThisWay, redialAfter, v.redial[peer])
		}
		stop()
	}
}

var errRekeyed = errors.New("the cluster file has other keys for that server now")

func (v *Voter) listen(ctx context.Context, peer int, limit *rate.Limiter) error {
	cluster := v.config.Client.Cluster()
	dialing, stopDialing := context.WithTimeout(ctx, linkPatience)
	conn, _, err := wire.DialWithLimit(dialing, v.config.Router, cluster, peer, v.config.Credentials, wire.MaxWelcome)
	stopDialing()
	if err != nil {
		return err
	}
	conn.Limit = wire.MaxEchoesFrame
	if v.config.OnReached != nil {
		v.config.OnReached(peer)
	}

	var sending sync.WaitGroup
	defer sending.Wait()
	ctx, end := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { conn.Close() })
	sending.Go(func() { end(v.sendNonces(ctx, conn, peer, cluster.Servers[peer].Current().Sign)) })
	end(v.hearEchoes(ctx, conn, peer, limit))
	return context.Cause(ctx)
}

// sendNonces goes on for as long as the peer has the key with which it was reached.
func (v *Voter) sendNonces(ctx context.Context, conn *wire.Conn, peer int, reachedWith trust.Key) error {
	var listen wire.Listen
	rand.Read(listen.Key[:])
	v.mu.Lock()
	v.count.Connect(peer, listen.Key)
	v.mu.Unlock()

	tick := time.NewTicker(nonceEvery)
	defer tick.Stop()
	for v.config.Client.Cluster().Servers[peer].Current().Sign == reachedWith {
		listen.Nonce = v.newNonce(peer)
		conn.SetWriteDeadline(time.Now().Add(linkPatience))
		if err := conn.Send(&listen); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-tick.C:
		}
		if v.config.Router.IsDetoured(peer) && !v.hasQuotedLastNonce(peer) {
			return errSlowDetour
		}
	}
	return errRekeyed
}

var errSlowDetour = errors.New("echoes come late through a third site, so another server there will be tried")

func (v *Voter) hasQuotedLastNonce(peer int) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.count.HasQuotedLastNonce(peer)
}

func (v *Voter) newNonce(peer int) (nonce agree.Nonce) {
	rand.Read(nonce[:])
	v.mu.Lock()
	defer v.mu.Unlock()
	v.count.NoteNonce(peer, nonce, v.clock.now())
	return nonce
}

func (v *Voter) hearEchoes(ctx context.Context, conn *wire.Conn, peer int, limit *rate.Limiter) error {
	defer v.config.Loads.Forget(peer)
	var reader wire.EchoReader
	for {
		if !conn.Buffered() {
			conn.SetReadDeadline(time.Now().Add(linkPatience))
		}
		m, err := reader.Receive(conn)
		if err != nil {
			return err
		}
		if err := limit.WaitN(ctx, max(echoesForFrame, m.Len())); err != nil {
			return err
		}
		v.config.Loads.Note(peer, m.Load)
		v.config.Router.NoteHeard(peer)
		if err := v.queueForCount(ctx, peer, &m); err != nil {
			return err
		}
	}
}
