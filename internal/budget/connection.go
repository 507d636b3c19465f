package budget

import (
	"container/list"
	"context"
	"net"
	"net/netip"
	"sync/atomic"
)

// An origin is all that is known of a stranger.
//
// Strangers at one address have an account for each stage that they can be at. An
// honest caller may share its address with an attacker, and then competes only with
// those of the attacker's connections that look just like its own.
type origin struct {
	network netip.Prefix
	stage   stage
	holder  Key // in place of the address, for one that has shown a pass
}

// A stage is how far a stranger has got.
type stage uint8

const (
	silent  stage = iota
	greeted       // its handshake has begun
	verbose       // it is sending more than any host or peer has to
)

// networkOf returns an IPv4 address, or the /64 of an IPv6 one, since one machine
// can have all of that.
func networkOf(from net.Addr) netip.Prefix {
	tcp, ok := from.(*net.TCPAddr)
	if !ok {
		return netip.Prefix{}
	}
	address := tcp.AddrPort().Addr().Unmap()
	network, _ := address.Prefix(min(64, address.BitLen())) // zero for an invalid address
	return network
}

// A Connection is one open file, and the memory that is held for it.
type Connection struct {
	budget     *Budget
	hangUp     func(reason error)
	progressed atomic.Bool // since it last came up for eviction
	unpaid     bool        // its handshake was charged to the strangers' line

	// Guarded by Budget.mu. Only a stranger's account changes, and only by a call of
	// the one goroutine that serves it, which may therefore read it freely.
	account *Account
	place   *list.Element // among the account's connections; nil once it has ended
	number  uint64        // in the order of arrival
	buffers int64         // bytes that were asked for with Hold
}

// priceOf returns the memory that a connection is charged for while it has so many bytes of buffers.
func priceOf(class Class, buffers int64) int64 {
	beyondIncluded := max(0, buffers-includedBuffers)
	if class == Stranger {
		return strangerMemory + beyondIncluded
	}
	return admittedMemory + beyondIncluded
}

// priceOfMore returns what so many more bytes of buffers, or fewer, change in the connection's price.
func (c *Connection) priceOfMore(bytes int64) amounts {
	class := c.account.class
	return amounts{memory: priceOf(class, c.buffers+bytes) - priceOf(class, c.buffers)}
}

// Arrive opens the account of a connection that has just been accepted. It never
// refuses: if there is no room, other strangers make it.
//
// hangUp is called if the connection is evicted, perhaps before Arrive returns. It
// must close the connection, and end whatever is waiting on its behalf.
func (b *Budget) Arrive(from net.Addr, hangUp func(reason error)) *Connection {
	c := &Connection{budget: b, hangUp: hangUp}
	b.rearrange(func(evicted *evictions) error {
		b.arrivals++
		c.number = b.arrivals
		c.moveTo(b.strangerAt(origin{network: networkOf(from)}))
		return nil
	})
	return c
}

// Admit moves a connection to the account of the key that it has proved, and returns
// that account. If it fails, the connection stays a stranger's, so that the caller
// can still be told why.
func (c *Connection) Admit(class Class, key Key) (*Account, error) {
	b := c.budget
	var account *Account
	err := b.rearrange(func(evicted *evictions) error {
		if c.place == nil {
			return ErrEvicted
		}
		account = b.accountOf(class, key)
		if account.held[connections] >= b.maxConnections(class) {
			// Its oldest connection may be one that a broken network has left behind.
			evicted.add(account.stalest())
		}
		err := b.makeRoom(account, amounts{connections: 1, memory: priceOf(class, c.buffers)}, evicted)
		if err != nil {
			b.turnedAway.Add(1)
			return err
		}
		c.moveTo(account)
		return nil
	})
	if account != nil {
		c.settleHandshake(account)
	}
	return account, err
}

// Hold charges for memory that is about to be allocated. If it fails, the memory
// must not be. A stranger is never refused for what others at its address hold: the
// stalest of them make room.
func (c *Connection) Hold(bytes int) error {
	b := c.budget
	return b.rearrange(func(evicted *evictions) error {
		if c.place == nil {
			return ErrEvicted
		}
		more := c.priceOfMore(int64(bytes))
		if c.account.class == Stranger {
			c.moveIfVerbose(int64(bytes))
		} else {
			if !c.account.mayBuffer(more[memory]) {
				return ErrNoMemory
			}
			if err := b.makeRoom(c.account, more, evicted); err != nil {
				return err
			}
		}
		c.buffers += int64(bytes)
		c.account.pool.change(c.account, more)
		return nil
	})
}

// moveIfVerbose sets apart a stranger that wants more buffers than an honest handshake
// needs, so that it does not push out the honest ones at its address.
func (c *Connection) moveIfVerbose(more int64) {
	from := c.account.origin
	if c.buffers+more <= includedBuffers || from.stage == verbose {
		return
	}
	from.stage = verbose
	c.moveTo(c.budget.strangerAt(from))
}

// mayBuffer reports whether the account is within its own limit with so many more bytes
// of buffers. The pool's limit alone would let a few thieves fill a large server's
// memory, and the collector's work would then slow everyone.
func (a *Account) mayBuffer(more int64) bool {
	return a.buffers()+more <= a.class.terms().buffers+a.countedLives()*buffersPerLife
}

// buffers returns the memory that an admitted account holds beyond the price of its connections.
func (a *Account) buffers() int64 { return a.held[memory] - a.held[connections]*admittedMemory }

// Ample reports whether the connection may hold memory that would only save time. Half of
// what its pool has for buffers is kept for memory that is needed. A caller that carries many
// hosts, and holds little for each, does not have to care who has used the other half.
func (c *Connection) Ample() bool {
	b := c.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	account := c.account
	if account.class == Stranger {
		return false
	}
	pool := account.pool
	bare := pool.held[connections] * admittedMemory
	isHalfFree := pool.held[memory]-bare < (b.limitFor(account)[memory]-bare)/2
	otherHosts := account.weight() - 1
	return isHalfFree || account.buffers() < otherHosts*includedBuffers
}

// Spend is Account.Spend, on the account that the connection is on at present. It is
// only for the goroutine that calls Greet and Admit.
func (c *Connection) Spend(ctx context.Context, work Work) error { return c.account.Spend(ctx, work) }

// Release gives back memory that was held.
func (c *Connection) Release(bytes int) {
	b := c.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if c.place != nil {
		c.account.pool.change(c.account, c.priceOfMore(-int64(bytes)))
		c.buffers -= int64(bytes)
	}
}

// Progress notes that the connection is being put to use, so that its account's
// idle ones are evicted before it.
func (c *Connection) Progress() {
	if !c.progressed.Load() {
		c.progressed.Store(true)
	}
}

// Close gives back all that the connection holds.
func (c *Connection) Close() {
	b := c.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	c.leave()
}

// evict hangs up on the connection, to make room for another caller.
func (c *Connection) evict() {
	c.budget.rearrange(func(evicted *evictions) error {
		if c.place != nil {
			evicted.add(c)
		}
		return nil
	})
}

// rearrange changes who holds what, under the lock. The relays and the strangers then give
// way as far as they must. Those who were evicted are hung up on once the lock is free.
func (b *Budget) rearrange(change func(*evictions) error) error {
	var evicted evictions
	b.mu.Lock()
	err := change(&evicted)
	for r := range resources {
		for b.relays.held[r] > b.roomOfRelays()[r] {
			evicted.add(b.relays.greediest(r).stalest())
		}
		borrowedByRelays := max(0, b.relays.held[r]-b.split.relays[r])
		for b.heldByStrangers(r) > b.split.callers[r]-b.guests.held[r]-borrowedByRelays {
			evicted.add(b.largerPoolOfStrangers(r).greediest(r).stalest())
		}
	}
	b.mu.Unlock()

	for _, c := range evicted {
		b.evicted.Add(1)
		c.hangUp(ErrEvicted)
	}
	return err
}

func (b *Budget) heldByStrangers(r resource) int64 { return b.silent.held[r] + b.speaking.held[r] }

func (b *Budget) largerPoolOfStrangers(r resource) *pool {
	if b.silent.held[r] > b.speaking.held[r] {
		return &b.silent
	}
	return &b.speaking
}

// evictions are connections that have lost their place, and are still open.
type evictions []*Connection

func (e *evictions) add(c *Connection) {
	c.leave()
	*e = append(*e, c)
}

// makeRoom evicts from the account's pool until it has room for more. It evicts only
// from accounts that are greedier than this one would be, so equals never push each
// other out in turn: the one that comes last is refused.
func (b *Budget) makeRoom(account *Account, more amounts, evicted *evictions) error {
	pool := account.pool
	shortages := [resources]error{connections: b.split.whyNoConnections, memory: ErrNoMemory}
	for r := range resources {
		if more[r] == 0 {
			continue
		}
		limit := b.limitFor(account)[r]
		for pool.held[r]+more[r] > limit {
			if pool.held[connections] == 0 {
				return shortages[r]
			}
			greediest := pool.greediest(r)
			if greediest.greed(r, 0) <= account.greed(r, more[r]) {
				return shortages[r]
			}
			evicted.add(greediest.stalest())
		}
	}
	return nil
}

// limitFor returns how far an admitted account may fill its pool.
func (b *Budget) limitFor(account *Account) amounts {
	switch account.class {
	case Peer:
		return b.split.peers
	case Relay:
		return b.roomOfRelays()
	case Host:
		return b.split.roomOfHosts()
	}
	return b.split.guests
}

// roomOfRelays returns their reserve, and what the hosts are not using at present.
//
// All relays may be hostile, and hosts then come directly (R29). So nothing that relays hold
// counts against a host: they give back what they have borrowed as the hosts arrive. Stolen
// hosts can do no more than that to honest relays, which keep their reserve.
func (b *Budget) roomOfRelays() amounts {
	room := b.split.relays
	for r, ofHosts := range b.split.roomOfHosts() {
		room[r] += max(0, ofHosts-b.guests.held[r])
	}
	return room
}

func (b *Budget) maxConnections(class Class) int64 {
	switch class {
	case Peer:
		return b.split.connectionsByPeer
	case Investigator, Watcher:
		return maxConnectionsByInvestigator
	case Relay:
		return maxConnectionsByRelay
	}
	return maxConnectionsByHost
}

func (b *Budget) strangerAt(from origin) *Account {
	if known := b.byOrigin[from]; known != nil {
		return known
	}
	account := &Account{budget: b, class: Stranger, pool: &b.speaking, origin: from}
	if from.stage == silent {
		account.pool = &b.silent
	}
	b.byOrigin[from] = account
	return account
}

// accountOf returns the one account that a key has in a role. If a call in another role
// replaced it, a key with two roles could have any number of accounts by calling in turns.
func (b *Budget) accountOf(class Class, key Key) *Account {
	holder := Holder{Class: class, Key: key}
	if known := b.byHolder[holder]; known != nil {
		return known
	}
	account := &Account{budget: b, class: class, pool: &b.guests, reads: newReadPlaces(class)}
	switch class {
	case Peer:
		account.pool = &b.peers
	case Relay:
		account.pool = &b.relays
	}
	b.byHolder[holder] = account
	return account
}

// moveTo puts a connection, with its buffers, on another account.
func (c *Connection) moveTo(account *Account) {
	c.leave()
	c.account = account
	c.place = account.connections.PushBack(c)
	account.pool.change(account, amounts{connections: 1, memory: priceOf(account.class, c.buffers)})
}

func (c *Connection) leave() {
	if c.place == nil {
		return
	}
	account := c.account
	account.connections.Remove(c.place)
	c.place = nil
	account.pool.change(account, amounts{connections: -1, memory: -priceOf(account.class, c.buffers)})
	if account.class == Stranger && account.held[connections] == 0 {
		delete(c.budget.byOrigin, account.origin)
	}
}

// stalest returns the connection that has gone longest without progress, or nearly:
// the oldest is passed over, and goes to the back, if it has made any since its
// last turn. That way progress is noted without taking a lock.
func (a *Account) stalest() *Connection {
	for range a.connections.Len() {
		oldest := a.connections.Front()
		hasProgressed := oldest.Value.(*Connection).progressed.Swap(false)
		if !hasProgressed {
			break
		}
		a.connections.MoveToBack(oldest)
	}
	return a.oldest()
}
