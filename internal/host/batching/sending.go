package batching

import (
	"fmt"

	"github.com/shardwitness/shardwitness/internal/host/outbound"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func (h *Host) pace() outbound.Pace {
	return outbound.Pace{Backlog: h.unsavedBytes.Load(), AllowedRate: h.allowedRate.Load()}
}

// senderCalls is the sender's way back to its emitter: sender.Hosts and sender.Listener.
type senderCalls struct{ e *Emitter }

func (c senderCalls) Known() trust.Known           { return *c.e.known.Load() }
func (c senderCalls) Adopt(cluster *trust.Cluster) { c.e.adopt(cluster) }

func (c senderCalls) Enrollment(host int) *trust.Enrollment {
	return c.e.hosts[host].enrollment()
}

func (c senderCalls) Credentials(host int) *wire.Credentials {
	return c.e.hosts[host].edition.Load().credentials()
}

func (c senderCalls) ReadSpool(buffer []byte, place spool.Place) (*spool.Record, error) {
	return c.e.spool.Read(buffer, place)
}

func (c senderCalls) Denied(host int, reason *wire.Error) {
	h := c.e.hosts[host]
	h.stop(fmt.Errorf("%s: %w: %w", h.Name(), ErrDenied, reason))
}

func (c senderCalls) ShownRival(refused *outbound.Item, rival *wire.Rival) {
	c.e.hosts[refused.Host].meetRival(refused, rival)
}

func (c senderCalls) RefusedAsRival(refused *outbound.Item) {
	c.e.hosts[refused.Host].stopAsCopy(refused.Checkpoint.Epoch)
}

func (c senderCalls) ShownCut(host int, cut *trust.Cut) bool {
	return c.e.hosts[host].meetCut(cut)
}

func (c senderCalls) Unreadable(it *outbound.Item, err error) {
	h := c.e.hosts[it.Host]
	h.stop(fmt.Errorf("batch %d of epoch %d of %s cannot be read from the spool: %w", it.Header.Index, it.Checkpoint.Epoch, h.Name(), err))
}

func (c senderCalls) Settled(settled outbound.Settled) { c.e.toReport.put(settled) }
func (c senderCalls) Level()                           { c.e.progress.raise() }

func (c senderCalls) PutOff(putOff outbound.PutOff) {
	c.e.hosts[putOff.Host].putOffUntil.Store(int64(putOff.Until.Sub(c.e.opened)))
}

// stop ends h alone. What it has accepted and not saved goes to the spool, and stays there.
func (h *Host) stop(reason error) {
	e := h.e
	e.mu.Lock()
	if h.stopped {
		e.mu.Unlock()
		return
	}
	h.stopped = true
	e.stoppedHosts++
	wasTheLast := e.stoppedHosts == len(e.hosts)
	var abandoned []*outbound.Item
	e.sender.Do(func(o *outbound.Outbox) { abandoned = o.Stop(h.index) })
	for _, it := range abandoned {
		e.room.refund(h, it)
	}
	e.mu.Unlock()

	h.end(reason)
	if wasTheLast {
		e.fail(reason)
	} else {
		e.log.Error("a host has stopped", "host", h.Name(), "error", reason)
	}
	e.room.freed.raise()
	e.progress.raise()
}
