package outbound

import (
	"errors"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// ErrProtocol marks what no honest server sends. The connection has to be ended.
var ErrProtocol = errors.New("it breaks the protocol")

// An Outbox has everything that an emitter has spooled and some server may still need.
// It is not safe for concurrent use.
type Outbox struct {
	hosts  []hostQueue
	routes [disperse.Servers]route
	files  []*spoolFile // oldest first

	cacheLimit int64
	cached     int64 // bytes of shares that unsaved items keep in memory

	released   int       // items that may be offered, and are not passed on yet
	lastSettle time.Time // or when released last rose from zero
	closing    bool

	loads       [disperse.Servers]uint8     // as of each server's last acknowledgment
	largeFrames [disperse.Servers]time.Time // until when each claims to need one

	effects Effects
}

// New returns an empty Outbox for the given number of hosts. It keeps at most
// cacheLimit bytes of shares in memory.
func New(hosts int, cacheLimit int64) *Outbox {
	o := &Outbox{hosts: make([]hostQueue, hosts), cacheLimit: cacheLimit}
	for server := range o.routes {
		o.routes[server].server = server
	}
	return o
}

// Effects is what the owner of an Outbox has to do after an event.
type Effects struct {
	// Wake has the servers for which NextOffers should be called again.
	Wake disperse.Set
	// Settled is for the hosts. Each host's items come in the order of its stream.
	Settled []Settled
	// PutOff has the hosts that the servers are holding to their allowance.
	PutOff []PutOff
	// LoadChanged says that Load may have a new answer.
	LoadChanged bool
	// Progressed says that Stragglers may have one.
	Progressed bool
}

// Settled is an item that nothing more is awaited for, nor for any before it.
type Settled struct {
	Item *Item
	// Saved is false if the servers have expired the item's epoch instead.
	Saved bool
	// Receipts has the seven of a saved checkpoint, of a batch that ends an epoch, and
	// of some other batches.
	Receipts []quorum.Receipt
}

// PutOff says until when four servers say that a host is over its allowance.
type PutOff struct {
	Host  int
	Until time.Time
}

// TakeEffects returns the effects of the events since it was last called. Its slices
// are good until the next event.
func (o *Outbox) TakeEffects() Effects {
	taken := o.effects
	o.effects = Effects{Settled: taken.Settled[:0], PutOff: taken.PutOff[:0]}
	return taken
}

func (o *Outbox) wake(server int) { o.effects.Wake = o.effects.Wake.With(server) }

// Load returns how much the servers would like larger batches, from 0 to 255.
func (o *Outbox) Load() uint8 { return quorum.BelievedLoad(o.loads) }

func (o *Outbox) setLoad(server int, load uint8) {
	if o.loads[server] != load {
		o.loads[server] = load
		o.effects.LoadChanged = true
	}
}
