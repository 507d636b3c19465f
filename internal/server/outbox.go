package server

import (
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// flushAtOnce is how many emitters one goroutine writes to after a commit.
const flushAtOnce = 32

// An outbox sends to one emitter without ever making the sender wait. An emitter
// that does not read loses its connection.
type outbox struct {
	account *budget.Account
	hopper  int
	// Its part of a group, and that group's number; guarded by its hopper's lock.
	tally *tally
	group uint64

	mu   sync.Mutex
	conn *wire.Conn
}

func newOutbox(v *visit, hopper int) *outbox {
	v.conn.NeverWait(maxUnsent)
	return &outbox{conn: v.conn, account: v.account, hopper: hopper}
}

func (o *outbox) post(m wire.Message) {
	o.queue(m)
	o.flush()
}

func (o *outbox) queue(m wire.Message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.conn.Queue(m) != nil {
		o.conn.Close()
	}
}

func (o *outbox) flush() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.conn.Flush() != nil {
		o.conn.Close()
	}
}

// flushAll writes to a few emitters itself, which wakes no other thread. Writing
// to thousands would hold up the next commit, so that is handed out.
func flushAll(outs []*outbox) {
	flush := func(outs []*outbox) {
		for _, o := range outs {
			o.flush()
		}
	}
	if len(outs) <= flushAtOnce {
		flush(outs)
		return
	}
	for some := range slices.Chunk(outs, flushAtOnce) {
		go flush(some)
	}
}
