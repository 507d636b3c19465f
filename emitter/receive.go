package emitter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// errProtocol is for what no honest server sends.
var errProtocol = errors.New("it breaks the protocol")

// An honest server signs once for many offers. Each round of offers pays for two
// signature checks, and a server that needs more waits for each.
const (
	checksPerRound = 2
	maxChecks      = 256
	checkRest      = time.Millisecond
)

// receive handles answers until the connection ends. Every frame must answer
// something that was sent, which bounds the work that a liar can cause.
func (c *conn) receive(ctx context.Context) error {
	var (
		ack     wire.Ack
		kept    wire.Kept
		refusal wire.Refusal
		flights []flight
	)
	for {
		frame, err := c.wire.Receive()
		if err == nil {
			c.heard.Store(true)
			switch frame.Kind {
			case wire.KindAck:
				if err = frame.Decode(&ack); err == nil {
					flights, err = c.land(flights[:0], ack.IDs...)
				}
				if err == nil {
					c.load.Store(uint32(ack.Load))
					err = c.acknowledged(&ack, frame.Body, flights)
				}
			case wire.KindKept:
				if err = frame.Decode(&kept); err == nil {
					flights, err = c.land(flights[:0], kept.IDs...)
				}
				if err == nil {
					err = c.kept(flights)
				}
			case wire.KindRefusal:
				if err = frame.Decode(&refusal); err == nil {
					flights, err = c.land(flights[:0], refusal.ID)
				}
				if err == nil {
					c.turnedDown(ctx, &refusal, &flights[0])
				}
			case wire.KindClusterFile:
				err = c.shown(ctx, frame.Body)
			default:
				if err = frame.Decode(&wire.Ping{}); err == nil {
					err = c.echoed()
				}
			}
			clear(flights)
		}
		if errors.Is(err, codec.ErrMalformed) {
			return fmt.Errorf("%w: %w", errProtocol, err)
		} else if err != nil {
			return err
		}
	}
}

// land looks up the offers that an answer names. Each can be answered once.
func (c *conn) land(flights []flight, ids ...uint64) ([]flight, error) {
	c.flights.Lock()
	defer c.flights.Unlock()
	for _, id := range ids {
		if id >= uint64(len(c.flying)) || c.flying[id].item == nil {
			return nil, fmt.Errorf("%w: it answers an offer that is not open", errProtocol)
		}
		flights, c.vacant = append(flights, c.flying[id]), append(c.vacant, id)
		c.flying[id] = flight{}
	}
	if len(flights) == 0 {
		return nil, fmt.Errorf("%w: it answers nothing", errProtocol)
	}
	return flights, nil
}

// answer closes an offer. The caller holds e.mu.
func (c *conn) answer(f *flight, held bool) {
	if c.unanswered[f.lane] -= f.size; f.lane == backfill || len(c.queues[f.lane]) > 0 {
		c.wake.raise()
	}
	if it := f.item; !f.preface {
		if it.sentOn[c.server] = 0; held {
			it.hold(c.server)
		}
	}
}

// acknowledged checks that the link's own server has signed for the very hashes
// that were offered, and counts the receipts (R11).
func (c *conn) acknowledged(ack *wire.Ack, raw []byte, flights []flight) error {
	e := c.e
	e.mu.Lock()
	if !slices.ContainsFunc(flights, func(f flight) bool { return !f.item.done }) {
		defer e.mu.Unlock()
		c.keptLocked(flights) // a signature that decides nothing is not worth checking
		return nil
	}
	paid := c.checks > 0
	c.checks = max(c.checks-1, 0)
	e.mu.Unlock()
	if !paid {
		defer time.Sleep(checkRest)
	}

	hashes := make([]chain.Hash, len(flights))
	for i := range flights {
		hashes[i] = flights[i].hash()
	}
	signed := quorum.SignedCommit{Commit: ack.Commit, First: int(ack.First), Proof: ack.Proof}
	checked, ok := quorum.Check(e.cluster.Load(), c.server, signed, hashes)
	if !ok {
		return fmt.Errorf("%w: its receipt does not verify", errProtocol)
	}
	if e.config.OnAck != nil {
		a := Ack{c.server, bytes.Clone(raw), make([][32]byte, len(hashes))}
		for i, h := range hashes {
			a.Hashes[i] = h
		}
		e.config.OnAck(a)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for i, f := range flights {
		if !f.preface {
			e.count(f.item, c.server, checked.Receipt(i))
		}
	}
	c.keptLocked(flights)
	return nil
}

func (c *conn) kept(flights []flight) error {
	if slices.ContainsFunc(flights, func(f flight) bool { return f.lane != backfill }) {
		return fmt.Errorf("%w: it answers a live offer without a receipt", errProtocol)
	}
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	c.keptLocked(flights)
	return nil
}

func (c *conn) keptLocked(flights []flight) {
	for i := range flights {
		c.answer(&flights[i], true)
	}
	c.answered = time.Now()
	c.e.progress.raise()
}

func (c *conn) echoed() error {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	if !c.pinged {
		return fmt.Errorf("%w: it echoes a ping that was not sent", errProtocol)
	}
	c.pinged = false
	return nil
}

// turnedDown handles a refusal. It is one server's claim, so unless it proves
// itself or four servers agree, the offer is simply made again.
func (c *conn) turnedDown(ctx context.Context, r *wire.Refusal, f *flight) {
	e, it, code := c.e, f.item, r.Reason.Code
	switch code {
	case wire.CodeDenied:
		it.host.deny(c.server, &r.Reason)
	case wire.CodeRival, wire.CodeExpired: // the second shows a later checkpoint, which may be a thief's
		began := time.Now()
		it.host.meetRival(it, &r.Rival)
		rest := liarRest * time.Since(began)
		defer sleep(ctx, rest)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	now := time.Now()
	c.answered = now
	later := code == wire.CodeLater || code == wire.CodeOverAllowance
	passing := code == wire.CodeNeedCheckpoint || later
	holdsUp := later && !it.done // a full disk, say: the operator must hear why nothing is saved
	if (!passing || holdsUp) && now.Sub(c.complained) > time.Minute {
		c.complained = now
		e.log.Warn("a server refuses an offer", "server", c.server, "host", it.host.Name(), "epoch", it.head.epoch, "batch", it.header.Index, "reason", r.Reason.Text)
	}
	if f.preface || it.isCheckpoint() || code == wire.CodeNeedCheckpoint {
		c.offered[it.host.index] = [lanes]uint32{}
	}
	c.answer(f, it.done && !passing)
	if code == wire.CodeExpired && it.head.epoch < it.host.firstEpoch && !it.done {
		it.tally.CallExpired(c.server)
		e.settle(it)
	}
	overdrawn := c.chargeRefusal(f, code, now)
	switch {
	case f.preface:
	case it.done:
		c.missed = c.missed || passing
		c.rest(retryAfter)
	case code == wire.CodeNeedCheckpoint && !it.bounced.Has(c.server) && !overdrawn: // a quiet host's epoch was forgotten
		it.bounced = it.bounced.With(c.server)
		c.push(f.lane, it)
	case code == wire.CodeOverAllowance:
		it.host.claimOverAllowance(c.server)
		c.holdBack(it)
	default:
		c.refused = append(c.refused, it)
	}
	c.wake.raise()
}

// deny notes that a server refuses h's identity. Four include an honest one.
func (h *Host) deny(server int, reason *wire.Error) {
	h.e.mu.Lock()
	h.denied = h.denied.With(server)
	believed := quorum.Believed(h.denied)
	h.e.mu.Unlock()
	if believed {
		h.stop(fmt.Errorf("%s: %w: %w", h.Name(), ErrDenied, reason))
	}
}
