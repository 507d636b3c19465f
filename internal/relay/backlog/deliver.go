package backlog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/fanout"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A courier is the connection to one server, of which there is one at a time. The relay dials,
// since its own port need not be open to the servers.
type courier struct {
	hangUp context.CancelFunc
	isBusy atomic.Bool

	// These belong to the connection's goroutine while it is busy.
	rest      time.Duration
	restUntil time.Time
	paidAt    time.Time // for what is sent twice
}

// review has a server called if it has a backlog. It goes by the connection for live offers, which finds
// out when a server is back, when it has gone silent, and when its keys are retired.
func (b *Backlog) review(ctx context.Context, tasks *sync.WaitGroup, c *courier, server int, isConnected bool) {
	if c.isBusy.Load() {
		if !isConnected {
			c.hangUp()
		}
		return
	}
	if !isConnected {
		c.rest = min(c.rest, time.Second) // it may have been upgraded or mended
		c.restUntil = time.Now().Add(c.rest / 2)
		return
	}
	if time.Now().Before(c.restUntil) || time.Now().Before(c.paidAt) || !b.queues[server].isDue() {
		return
	}

	ctx, hangUp := context.WithCancel(ctx)
	c.hangUp = hangUp
	c.isBusy.Store(true)
	tasks.Go(func() {
		defer c.isBusy.Store(false)
		defer hangUp()
		err := b.deliver(ctx, server)
		repeated := b.queues[server].rewind()
		if err == nil {
			c.rest = 0
			return
		}
		b.config.Log.Debug("a replay has ended early", "server", server, "error", err)
		c.rest = min(max(2*c.rest, firstRest), longestRest)
		c.restUntil = time.Now().Add(c.rest)
		// A liar can hang up just before the end of a file or a portion, again and again (R26).
		c.paidAt = time.Now().Add(time.Duration(repeated+wire.MaxPortion) * time.Second / repeatedPerSecond)
	})
}

// deliver replays a server's backlog, and returns nil once nothing has been due for a while.
func (b *Backlog) deliver(ctx context.Context, server int) error {
	cluster := b.config.Cluster()
	conn, _, err := wire.DialWithLimit(ctx, b.config.Machine, cluster, server, b.config.Credentials, fanout.UsualFrame(cluster))
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	q := &b.queues[server]
	var bytes []byte
	for lastAt := time.Now(); time.Since(lastAt) < idleFor; {
		p, found := q.next()
		if !found {
			if !sleep(ctx, collectEvery) {
				return ctx.Err()
			}
			continue
		}
		size := int(p.to - p.from)
		bytes = slices.Grow(bytes[:0], size)[:size]
		if _, err := p.file.ReadAt(bytes, p.from); err != nil {
			q.noteUnreadable(p)
			return fmt.Errorf("reading the backlog: %w", err)
		}
		isAllStored, err := Offer(conn, bytes)
		if err != nil {
			return err
		}
		q.noteAnswer(p, isAllStored)
		b.replayed.Add(uint64(size))
		b.giveWay(ctx)
		lastAt = time.Now()
	}
	return nil
}

// giveWay waits for a while if live offers queue (R17). A server pulls as fast as its own link allows, and the relay's may be narrower.
func (b *Backlog) giveWay(ctx context.Context) {
	until := time.Now().Add(longestGivingWay)
	for b.config.Source.Queue() > easyQueue && time.Now().Before(until) && sleep(ctx, easyQueue) {
	}
}

// sleep waits for d, and reports whether ctx is still alive.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// Offer offers a server one portion, and returns what the server says once it has pulled and stored that.
func Offer(conn *wire.Conn, portion []byte) (isAllStored bool, err error) {
	conn.SetDeadline(time.Now().Add(pullPatience))
	if err := conn.Send(&wire.Portion{Bytes: len(portion)}); err != nil {
		return false, err
	}
	for len(portion) > 0 {
		sent, err := sendPiece(conn, portion)
		if err != nil {
			return false, err
		}
		portion = portion[sent:]
		conn.SetDeadline(time.Now().Add(pullPatience))
	}
	var stored wire.Stored
	if err := conn.Expect(&stored); err != nil {
		return false, err
	}
	return stored.IsAll, nil
}

// sendPiece answers the server's next pull from what is left of a portion.
func sendPiece(conn *wire.Conn, left []byte) (sent int, err error) {
	var pull wire.Pull
	if err := conn.Expect(&pull); err != nil {
		return 0, err
	}
	// A liar that pulls a byte at a time would have the relay make a system call for each (R26).
	if pull.Bytes > len(left) || pull.Bytes < min(wire.MinPull, len(left)) {
		return 0, errors.New("it pulls more than was offered, or too little")
	}
	if err := conn.Queue(&wire.Pulled{Piece: left[:pull.Bytes]}); err != nil {
		return 0, err
	}
	return pull.Bytes, conn.FlushAsOne()
}
