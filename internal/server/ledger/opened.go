package ledger

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// Opening a checkpoint is the only public-key work of the write path: its signatures are
// checked, and its key share is unwrapped (R8). The same checkpoint comes by both of its
// host's relays, and again whenever a connection is made. So each stream remembers the
// newest that was opened, and a fleet that changes relays costs the server next to nothing.

type openedCheckpoint struct {
	checkpoint   *chain.Checkpoint // nil if none has been opened since the start
	ticketSecret seal.TicketSecret
}

// An Opening says how much work it took to open a checkpoint.
type Opening uint8

const (
	// Worked is the usual case.
	Worked Opening = iota
	// Remembered means that the very same bytes had been opened before.
	Remembered
	// FirstOfStream means that no checkpoint of its stream had been opened since the start.
	FirstOfStream
)

// Open returns a checkpoint's ticket secret. It calls open, which has to make all of R8's
// checks, unless that has been done for an exact copy. The hash would not do for that, since
// it leaves out the signatures.
func (l *Ledger) Open(c *chain.Checkpoint, open func() (seal.TicketSecret, error)) (seal.TicketSecret, Opening, error) {
	s := l.find(c.Stream())
	if s == nil {
		// Anyone can name a stream, so it gets a state only once a checkpoint has been checked.
		ticketSecret, err := open()
		if err != nil {
			return seal.TicketSecret{}, Worked, err
		}
		s = l.Stream(c.Stream())
		s.opening.Lock()
		defer s.opening.Unlock()
		return ticketSecret, s.opened.remember(c, ticketSecret), nil
	}

	// The two relays' copies arrive together. The second waits, and so does no work.
	s.opening.Lock()
	defer s.opening.Unlock()
	if s.opened.checkpoint != nil && *s.opened.checkpoint == *c {
		return s.opened.ticketSecret, Remembered, nil
	}
	ticketSecret, err := open()
	if err != nil {
		return seal.TicketSecret{}, Worked, err
	}
	return ticketSecret, s.opened.remember(c, ticketSecret), nil
}

// remember keeps a checkpoint that has just been opened, unless it has a later one. An old
// epoch is opened to be resent, and must not push out the one that the host is writing.
func (o *openedCheckpoint) remember(c *chain.Checkpoint, ticketSecret seal.TicketSecret) Opening {
	isFirst := o.checkpoint == nil
	if isFirst || c.Epoch >= o.checkpoint.Epoch {
		*o = openedCheckpoint{checkpoint: c, ticketSecret: ticketSecret}
	}
	if isFirst {
		return FirstOfStream
	}
	return Worked
}
