package replay

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Tuning. None of it is part of the protocol. journal/replay.md has the measurements.

const (
	// allPortions lets each of a fleet's forty relays have one under way. With its decoded headers, a portion takes twice its size.
	allPortions = 40 * wire.MaxPortion
	// A relay has sendPatience to begin with what is pulled, and must then keep up leastRate, in bytes a second.
	// It has idlePatience for offering the next portion.
	sendPatience = 30 * time.Second
	leastRate    = 4 << 10
	idlePatience = time.Minute
	// mostPiecesPulled may be on their way at a time. Each has about 2 ms of the link's grant.
	mostPiecesPulled = 256

	// Only checkedAtOnce portions are checked at a time. Otherwise all relays would keep in step, and
	// the link and the processors would each stand idle while the other worked.
	checkedAtOnce = 4
	// namedAtOnce is how many shares are hashed side by side.
	namedAtOnce = 16
	// commitsKept is about what seven servers sign in two minutes. Relays are served in turn, so they reach the same ones together.
	commitsKept  = 1 << 17
	commitShards = 64
)

// Prices (R26).
const (
	shareWork  = 3 * budget.Microsecond // apart from its bytes
	slotMemory = 3 << 10

	// A portion is of use if one in so many of its bytes is of a new share. After any other, the relay
	// rests for so many times what it has cost. Its junk thus takes at most a tenth of a core.
	usefulOneIn  = 8
	restsForWork = 9
)

// believedAge is how old a share's receipts can make it by themselves.
const believedAge = time.Hour
