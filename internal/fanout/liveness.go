package fanout

import (
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// liveness tells a dead connection from a quiet one. TCP alone can take many minutes
// to, and all that time the server would be offered nothing that could reach it.
//
// A connection is dead only if it is silent and its bytes do not move. A server can answer
// nothing before a whole frame has come, and a ping waits behind all that was written before it.
// To hang up on a slow link would send all that again, and make the link slower still.
type liveness struct {
	heard       bool // since the last tick
	heardTicks  int  // in all
	silentTicks int
	delivered   int64 // bytes, by the last tick

	awaitsEcho   bool
	owesPing     bool // it is awaited, and the ping is still to be sent
	ticksAwaited int
}

func (l *liveness) takeOwedPing() bool {
	owed := l.owesPing
	l.owesPing = false
	return owed
}

// heard says that a server has sent something which is no other event.
func (d *dispatcher) heard(server int) { d.links[server].connection.liveness.heard = true }

// delivered says, before a tick, how many bytes of a connection have reached the server's machine.
func (d *dispatcher) delivered(server int, bytes int64) {
	l := &d.links[server].connection.liveness
	if bytes > l.delivered {
		l.delivered = bytes
		l.ticksAwaited = 0
	}
}

// echoed takes the echo of a ping.
func (d *dispatcher) echoed(server int, now time.Time) error {
	l := &d.links[server].connection.liveness
	if !l.awaitsEcho || l.owesPing {
		return fmt.Errorf("%w: it echoes a ping that was not sent", errProtocol)
	}
	l.heard = true
	l.awaitsEcho = false
	c := d.links[server].connection
	c.gauge.echoed(now)
	c.progress.read = c.progress.pinged
	if d.needsPing(c) {
		d.wake()
	}
	return nil
}

// tick has silent servers pinged. It returns those that have not echoed in time, whose
// connections should be ended.
func (d *dispatcher) tick(now time.Time) (dead disperse.Set) {
	d.endOverdueErrands(now)
	d.begun.waiting.removeIf(hasEnded)
	for server := range d.stats.Connected.All() {
		l := &d.links[server]
		for lane := range l.connection.lines {
			l.connection.lines[lane].dropIdle()
		}
		d.passOverKeptBack(l.connection)
		isDead := d.tickLink(l)
		if isDead {
			dead = dead.With(server)
		}
	}
	return dead
}

func (d *dispatcher) tickLink(to *link) (isDead bool) {
	l := &to.connection.liveness
	if l.heard {
		l.heard = false
		l.silentTicks = 0
		l.ticksAwaited = 0
		// Even on a slow link what begins a connection is answered soon. If that took back
		// some patience, each connection could lose what the end of the last one had earned.
		l.heardTicks++
		if l.heardTicks > ticksOfAFreshConnection {
			to.extraTicks = max(to.extraTicks-1, 0)
		}
		return false
	}
	l.silentTicks++
	if l.awaitsEcho {
		l.ticksAwaited++
		if l.ticksAwaited < ticksForAnEcho+to.extraTicks+d.ticksForAQueue() {
			return false
		}
		// The server may only be slow, and each new connection would make it slower.
		to.extraTicks = min(2*to.extraTicks+1, mostExtraTicks)
		return true
	}
	if to.connection.open.count > 0 || l.silentTicks >= idleTicksBeforePing {
		l.awaitsEcho = true
		l.owesPing = true
		d.wake()
	}
	return false
}

// ticksForAQueue returns how much longer an echo may take because saves are slow. A host fills a
// slow link with several seconds of offers, and a ping waits behind those. If a proxy holds
// them, they cannot be seen to move.
func (d *dispatcher) ticksForAQueue() int {
	return min(int(queuePerSave*d.lastSaveTook/tickEvery), mostTicksForAQueue)
}
