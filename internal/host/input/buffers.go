package input

import "context"

// A bufferClaim is one connection's right to a large buffer. Any local user can leave a large
// message unfinished on each of a listener's connections, so only a few may have one at a time.
// A connection needs one place at most, so those that have one can always finish.
type bufferClaim struct {
	above  int // the size that needs no place
	places chan struct{}
	await  func() error // takes one of them
	isHeld bool
}

// resize takes a place, or gives it back, for a buffer of the given size. A nil claim allows any.
func (c *bufferClaim) resize(size int) error {
	if c == nil {
		return nil
	}
	if size <= c.above {
		c.release()
		return nil
	}
	if c.isHeld {
		return nil
	}
	err := c.await()
	c.isHeld = err == nil
	return err
}

func (c *bufferClaim) release() {
	if c.isHeld {
		<-c.places
		c.isHeld = false
	}
}

// newStreamClaim returns a claim for a connection that can be left unread while it waits. Its
// later messages wait too, so that counts as a delay (R25).
func (s *sink) newStreamClaim(ctx context.Context) *bufferClaim {
	await := func() error {
		s.signs.blocked.Add(1)
		defer s.signs.blocked.Add(-1)
		select {
		case s.largeMessages <- struct{}{}:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return &bufferClaim{above: smallMessage, places: s.largeMessages, await: await}
}
