package outbound

import (
	"fmt"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// liveness tells a dead connection from a quiet one. TCP alone can take many minutes
// to, and all that time the server would be offered nothing that could reach it.
type liveness struct {
	heard       bool // since the last tick
	silentTicks int

	awaitsEcho   bool
	owesPing     bool // it is awaited, and the ping is still to be sent
	ticksAwaited int
}

func (l *liveness) takeOwedPing() bool {
	owed := l.owesPing
	l.owesPing = false
	return owed
}

// Heard says that a server has sent something which is no other event.
func (o *Outbox) Heard(server int) { o.routes[server].connection.liveness.heard = true }

// Echoed takes the echo of a ping.
func (o *Outbox) Echoed(server int) error {
	l := &o.routes[server].connection.liveness
	if !l.awaitsEcho {
		return fmt.Errorf("%w: it echoes a ping that was not sent", ErrProtocol)
	}
	l.heard = true
	l.awaitsEcho = false
	return nil
}

// Tick has silent servers pinged. It returns those that have not echoed in time, whose
// connections should be ended.
func (o *Outbox) Tick() (dead disperse.Set) {
	for server := range o.routes {
		r := &o.routes[server]
		if r.connection == nil {
			continue
		}
		isDead := o.tickRoute(r)
		if isDead {
			dead = dead.With(server)
		}
	}
	return dead
}

func (o *Outbox) tickRoute(r *route) (isDead bool) {
	l := &r.connection.liveness
	if l.heard {
		l.heard = false
		l.silentTicks = 0
		l.ticksAwaited = 0
		if !l.awaitsEcho {
			r.extraTicks = 0
		}
		return false
	}
	l.silentTicks++
	if l.awaitsEcho {
		l.ticksAwaited++
		if l.ticksAwaited < ticksForAnEcho+r.extraTicks {
			return false
		}
		// The server may only be slow, and each new connection would make it slower.
		r.extraTicks = min(2*r.extraTicks+1, mostExtraTicks)
		return true
	}
	if r.connection.awaitsAnswers() || l.silentTicks >= idleTicksBeforePing {
		l.awaitsEcho = true
		l.owesPing = true
		o.wake(r.server)
	}
	return false
}
