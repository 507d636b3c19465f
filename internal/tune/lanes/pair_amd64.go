package lanes

import "crypto/sha256"

// initialState is that of FIPS 180-4, 5.3.3.
var initialState = [sha256.Size]byte{
	0x6a, 0x09, 0xe6, 0x67, 0xbb, 0x67, 0xae, 0x85, 0x3c, 0x6e, 0xf3, 0x72, 0xa5, 0x4f, 0xf5, 0x3a,
	0x51, 0x0e, 0x52, 0x7f, 0x9b, 0x05, 0x68, 0x8c, 0x1f, 0x83, 0xd9, 0xab, 0x5b, 0xe0, 0xcd, 0x19,
}

// sumEqualPairs hashes neighbours of equal length together, which most short messages are. The others are treated as long.
func (h *Hasher) sumEqualPairs() {
	waiting := h.short
	for len(waiting) > 1 {
		a, b := &waiting[0], &waiting[1]
		if a.blocks != b.blocks {
			h.treatAsLong(waiting[:1])
			waiting = waiting[1:]
			continue
		}
		compressPair(a.sum, b.sum, &initialState, &initialState, &h.room[a.at], &h.room[b.at], int(a.blocks))
		waiting = waiting[2:]
	}
	h.treatAsLong(waiting)
}

// sumInPairs writes the sums of some messages. Whenever one of two ends, the next takes its place.
//
// A message's sum holds its state until then.
func sumInPairs(waiting []message) {
	var a, b cursor
	for {
		if len(a.blocks) == 0 {
			waiting = a.moveOn(waiting)
		}
		if len(b.blocks) == 0 {
			waiting = b.moveOn(waiting)
		}
		switch {
		case len(a.blocks) > 0 && len(b.blocks) > 0:
			size := min(len(a.blocks), len(b.blocks))
			compressPair(a.sum, b.sum, a.from, b.from, &a.blocks[0], &b.blocks[0], size/block)
			a.pass(size)
			b.pass(size)
		case len(a.blocks) > 0:
			a.compressAlone()
		case len(b.blocks) > 0:
			b.compressAlone()
		default:
			return
		}
	}
}

// A cursor goes through one padded message, which lies in up to three pieces.
type cursor struct {
	sum    *[sha256.Size]byte
	from   *[sha256.Size]byte // the state before blocks
	blocks []byte             // what is left of the present piece
	middle []byte             // this piece and the next are still to come, unless they are empty
	tail   []byte
}

// moveOn finds further blocks: in the cursor's message, or else in the first that waits. It returns those
// that still wait. The cursor is left without blocks only if there are none.
func (c *cursor) moveOn(waiting []message) []message {
	if len(c.tail) == 0 { // every message has a tail, for its padding
		if len(waiting) == 0 {
			return nil
		}
		m := &waiting[0]
		waiting = waiting[1:]
		c.sum, c.from = m.sum, &initialState
		c.blocks, c.middle, c.tail = m.head, m.middle, m.tail
	}
	if len(c.blocks) == 0 {
		c.blocks, c.middle = c.middle, nil
	}
	if len(c.blocks) == 0 {
		c.blocks, c.tail = c.tail, nil
	}
	return waiting
}

// pass goes past so many bytes, which have been compressed.
func (c *cursor) pass(size int) {
	c.from = c.sum
	c.blocks = c.blocks[size:]
}

// compressAlone pairs the last message with itself.
func (c *cursor) compressAlone() {
	to, size := c.sum, len(c.blocks)
	compressPair(to, to, c.from, c.from, &c.blocks[0], &c.blocks[0], size/block)
	c.pass(size)
}
