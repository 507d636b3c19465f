package budget

import (
	"context"
	"errors"
	"sync"
)

// A read of the store keeps an index and a buffer in memory for as long as its answer takes,
// and their size is known only once they are there. So it is the number of reads that has a
// bound: each takes one of its caller's few places, however many connections the caller has.

// A ReadKind says which of a caller's places a read takes. Each kind has its own, so that
// a quick read never waits for a slow one.
type ReadKind uint8

// The kinds of reads.
const (
	LongRead   ReadKind = iota // of one stream's records, or of the indexes of all streams
	Listing                    // of one host's indexes
	SharedRead                 // of a little of each of many streams
	readKinds                  // their number
)

// places holds a token for each read that is under way. A nil one never has room.
type places chan struct{}

func (p places) leave() { <-p }

// readPlaces are one caller's places for one kind of read.
type readPlaces struct {
	own places
	// A thief can make all reads about his host slow, and a rebuild or a repair may have many of them
	// waiting. So these are only for a read about a host of which no other is under way or waiting.
	kept places

	mu     sync.Mutex
	byHost map[string]int // reads that are under way or waiting
}

// count notes that a read about a host has come or gone, and returns how many there are now.
func (p *readPlaces) count(host string, change int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	reads := p.byHost[host] + change
	if reads == 0 {
		delete(p.byHost, host)
	} else {
		p.byHost[host] = reads
	}
	return reads
}

// BeginRead waits until the caller may have one more read under way. The host is empty for a read
// about many. Unless it fails, the function that it returns must be called once the read is over.
//
// A rebuild needs more reads at once than a peer does, so investigators also share some spare
// places. A stolen grant can take all of those, and other grants are then left with their own.
// Watchers share fewer among themselves, and take none of the investigators'.
// Many grants together have a bound as well: see grantReads.
func (c *Connection) BeginRead(ctx context.Context, kind ReadKind, host string) (end func(), err error) {
	leaveOwnPlace, err := c.account.takeReadPlace(ctx, kind, host)
	if err != nil || !c.account.class.hasGrant() {
		return leaveOwnPlace, err
	}
	endGrantRead, err := c.budget.grantReads.begin(ctx, c)
	if err != nil {
		leaveOwnPlace()
		return nil, err
	}
	return func() {
		endGrantRead()
		leaveOwnPlace()
	}, nil
}

// takeReadPlace is the part of BeginRead that is about one caller.
func (a *Account) takeReadPlace(ctx context.Context, kind ReadKind, host string) (leave func(), err error) {
	p := a.reads[kind]
	if p == nil {
		return nil, errMayNotRead
	}
	var kept places
	if p.count(host, +1) == 1 {
		kept = p.kept
	}
	taken, err := takePlace(ctx, p.own, a.budget.spareReads[a.class], kept)
	if err != nil {
		p.count(host, -1)
		return nil, err
	}
	return func() {
		taken.leave()
		p.count(host, -1)
	}, nil
}

var errMayNotRead = errors.New("hosts and relays may not read what is stored")

// takePlace waits for a place of any of the three. It takes a kept one only if the others are full.
func takePlace(ctx context.Context, own, spare, kept places) (places, error) {
	select {
	case own <- struct{}{}:
		return own, nil
	case spare <- struct{}{}:
		return spare, nil
	default:
	}
	select {
	case own <- struct{}{}:
		return own, nil
	case spare <- struct{}{}:
		return spare, nil
	case kept <- struct{}{}:
		return kept, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// newReadPlaces returns the places of one caller. Hosts and relays may read nothing, and have none.
func newReadPlaces(class Class) (byKind [readKinds]*readPlaces) {
	if class != Peer && !class.hasGrant() {
		return byKind
	}
	for kind := range byKind {
		byKind[kind] = &readPlaces{own: make(places, maxReadsByCaller), kept: make(places, keptReadsByCaller), byHost: map[string]int{}}
	}
	return byKind
}
