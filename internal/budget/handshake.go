package budget

import (
	"context"
	"time"
)

// A handshake is dear, and comes before the key that should pay for it is known. So
// strangers wait in a line that gets little of the machine, with one turn for each
// address. Two things keep honest callers out of that line.
//
//   - A key that can pay for its handshake afterwards does, and the line has its time
//     back. So it fills only with handshakes that fail, or with a thief's.
//   - While it is full, a stranger may show a pass, which is cheaper to check. It then
//     pays beforehand, or at least waits behind nobody from its own address.
//
// A key's handshakes are counted apart from its other work, since whoever copies a
// pass from the network could otherwise run up its bill.

// A Holder is whom a checked pass belongs to. The zero Holder is nobody.
type Holder struct {
	Class Class
	Key   Key
}

// PayToShowPass reports whether strangers are queueing, so that this one's pass is
// worth checking. If so, it has waited until that may be done.
func (c *Connection) PayToShowPass(ctx context.Context) (bool, error) {
	p := c.budget.pacer
	if !p.areStrangersQueueing() {
		return false, nil
	}
	if err := c.beginHandshake(Holder{}); err != nil {
		return false, err
	}
	return true, p.waitInLines(ctx, &c.account.showing, passWork, &p.passes)
}

// Greet charges a stranger for its handshake, and waits until it may be done.
func (c *Connection) Greet(ctx context.Context, holder Holder) error {
	b := c.budget
	p := b.pacer
	if err := c.beginHandshake(holder); err != nil {
		return err
	}
	prepaid := false
	if holder != (Holder{}) {
		b.mu.Lock()
		payer := b.accountOf(holder.Class, holder.Key)
		b.mu.Unlock()
		prepaid = payer.payForHandshake()
	}
	if prepaid && (holder.Class == Peer || holder.Class == Relay) {
		return nil // they are few, and do not wait even for an honest crowd
	}
	lines := []*strangersLine{&p.allHandshakes}
	if !prepaid {
		lines = append(lines, &p.unpaidHandshakes)
		c.unpaid = true
	}
	err := p.waitInLines(ctx, &c.account.greeting, handshakeWork, lines...)
	c.Progress()
	return err
}

// beginHandshake moves a stranger that has sent its first message to the account for that.
func (c *Connection) beginHandshake(holder Holder) error {
	b := c.budget
	return b.rearrange(func(*evictions) error {
		if c.place == nil {
			return ErrEvicted
		}
		from := origin{network: c.account.origin.network, stage: greeted}
		if holder != (Holder{}) {
			from = origin{holder: holder.Key, stage: greeted}
		}
		if from != c.account.origin {
			c.moveTo(b.strangerAt(from))
		}
		return nil
	})
}

// settleHandshake has the key that a connection has proved pay for that, if it can.
func (c *Connection) settleHandshake(payer *Account) {
	if !c.unpaid {
		return
	}
	hasPaid := payer.payForHandshake()
	if hasPaid {
		p := c.budget.pacer
		p.giveBack(&p.unpaidHandshakes, handshakeWork)
	}
}

// payForHandshake reports whether the key had a handshake left, and takes it.
func (a *Account) payForHandshake() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	terms := a.class.terms()
	a.handshakes.drain(a.budget.uptime(), terms.handshakesPerSecond)
	if a.handshakes.used+1 > terms.handshakes {
		return false
	}
	a.handshakes.used++
	return true
}

// A strangersLine is a line with a fixed rate, in Work a second. Nobody waits until
// it is more than ahead into the future.
type strangersLine struct {
	line
	rate  float64
	ahead time.Duration
}

// waitInLines waits in some lines at once for the time of some work. A stranger that is
// evicted meanwhile gives its time back, or a flood could book hours without being served.
func (p *Pacer) waitInLines(ctx context.Context, turn *Turn, work Work, lines ...*strangersLine) error {
	if err := turn.take(ctx); err != nil {
		return err
	}
	defer turn.end()
	var wait time.Duration
	p.mu.Lock()
	for _, l := range lines {
		untilItsTime := l.reserve(p.uptime(), work, l.rate)
		wait = max(wait, untilItsTime-l.ahead)
	}
	p.mu.Unlock()

	err := sleep(ctx, wait)
	if err != nil {
		for _, l := range lines {
			p.giveBack(l, work)
		}
	}
	return err
}

func (p *Pacer) giveBack(l *strangersLine, work Work) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l.until -= timeFor(work, l.rate)
}

// areStrangersQueueing reports whether their line is at least half full. It hovers
// around being full for as long as anyone waits.
func (p *Pacer) areStrangersQueueing() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.unpaidHandshakes.until-p.uptime() > p.unpaidHandshakes.ahead/2
}
