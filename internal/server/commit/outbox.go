package commit

import (
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// An Outbox sends to one carrier without ever making the sender wait. A carrier
// that does not read loses its connection, so it cannot hold up a commit.
type Outbox struct {
	account *budget.Account

	// lastLists are its newest in the open group or an earlier one. The lock of each lane's shard guards that lane's.
	lastLists [Lanes]struct {
		list  *answerList
		group uint64
	}

	secured *answerList // of those that wait for SignSoon's next signature; guarded by their lock
	kept    keptLine

	mu           sync.Mutex
	conn         *wire.Conn // nil once it is closed
	knownVersion uint32     // of the newest cluster file that the carrier has been sent

	// What SendSoon has queued goes with the next message, or else when the timer fires.
	isFlushDue     bool
	isTimerRunning bool
	timer          *time.Timer
}

// NewOutbox takes over the writing to a carrier's connection. The carrier knows of the given
// version of the cluster file.
func (c *Committer) NewOutbox(conn *wire.Conn, account *budget.Account, knownVersion uint32) *Outbox {
	conn.NeverWait(maxUnsent)
	return &Outbox{conn: conn, account: account, knownVersion: knownVersion}
}

// Close lets go of the connection, and drops whatever is sent later. An answer can outlast its connection, whose
// buffers the budget has then given to another. It knows only the outbox, and so cannot keep those in memory.
func (o *Outbox) Close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.conn = nil
}

// Account returns the carrier's.
func (o *Outbox) Account() *budget.Account { return o.account }

// Send queues a message and flushes it.
func (o *Outbox) Send(m wire.Message) {
	o.Queue(m)
	o.Flush()
}

// Queue adds a message to those that the next Flush sends.
func (o *Outbox) Queue(m wire.Message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.queue(m)
}

func (o *Outbox) queue(m wire.Message) {
	o.isFlushDue = true
	o.add(m)
}

func (o *Outbox) add(m wire.Message) {
	if o.conn == nil {
		return
	}
	if err := o.conn.Queue(m); err != nil {
		o.conn.Close()
	}
}

// SendSoon has a message go with the next receipts. A fleet asks for thousands of words a
// second, and each would otherwise take a system call and a packet of its own.
func (o *Outbox) SendSoon(m wire.Message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.add(m)
	if o.isTimerRunning {
		return
	}
	o.isTimerRunning = true
	if o.timer == nil {
		o.timer = time.AfterFunc(soon, o.flushWhatIsLeft)
	} else {
		o.timer.Reset(soon)
	}
}

func (o *Outbox) flushWhatIsLeft() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.flush()
}

// SendFile sends a cluster file, unless the carrier has been sent it already.
func (o *Outbox) SendFile(cluster *trust.Cluster) {
	o.queueFile(cluster)
	o.Flush()
}

func (o *Outbox) queueFile(cluster *trust.Cluster) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if cluster.Version > o.knownVersion {
		o.knownVersion = cluster.Version
		o.queue(&wire.ClusterFile{File: cluster.Marshal()})
	}
}

// Flush begins to send all that is queued, unless only SendSoon has queued it.
func (o *Outbox) Flush() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.isFlushDue {
		o.flush()
	}
}

func (o *Outbox) flush() {
	o.isFlushDue = false
	if o.isTimerRunning {
		o.isTimerRunning = false
		o.timer.Stop()
	}
	if o.conn == nil {
		return
	}
	if err := o.conn.Flush(); err != nil {
		o.conn.Close()
	}
}

// flushAll writes to a few emitters itself, which wakes no other thread. Writing
// to thousands would hold up the next commit, so that is handed out.
func flushAll(outboxes []*Outbox) {
	if len(outboxes) <= flushAtOnce {
		flushInTurn(outboxes)
		return
	}
	for some := range slices.Chunk(outboxes, flushAtOnce) {
		go flushInTurn(some)
	}
}

func flushInTurn(outboxes []*Outbox) {
	for _, outbox := range outboxes {
		outbox.Flush()
	}
}
