package replay

import (
	"sync"
	"time"
)

// A precedence says when repair and resending wait for a replay (R17). Both would bring the same shares,
// at the cost of the peers that every save waits for.
//
// They wait while some relay is sending its backlog, whose portions have lately brought new shares. But relays can lie,
// and can withhold live shares in order to have new ones to replay. So they are believed for longestPrecedence at
// once, and earn that back at half the speed. In the long run, they can hold up repair for a third of the time.
type precedence struct {
	mu       sync.Mutex
	claims   int       // portions under way that count
	until    time.Time // when the last of those stops counting
	believed time.Duration
	lastAt   time.Time
}

// claim is for the beginning of a portion that counts, and release for its end. That is told whether any relay has more.
func (p *precedence) claim(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.advance(now)
	p.claims++
}

func (p *precedence) release(now time.Time, isMoreLeft bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.advance(now)
	p.claims--
	p.until = now
	if isMoreLeft {
		p.until = now.Add(precedenceLingers)
	}
}

func (p *precedence) holds(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.advance(now)
	isClaimed := p.claims > 0 || now.Before(p.until)
	return isClaimed && p.believed < longestPrecedence
}

// advance accounts for the time since the last call.
func (p *precedence) advance(now time.Time) {
	if !now.After(p.lastAt) {
		return
	}
	passed := now.Sub(p.lastAt)
	claimed := passed
	if p.claims == 0 {
		claimed = min(max(p.until.Sub(p.lastAt), 0), passed)
	}
	p.believed = min(p.believed+claimed, longestPrecedence)
	p.believed = max(p.believed-(passed-claimed)/2, 0)
	p.lastAt = now
}
