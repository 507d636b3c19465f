//go:build slow

package server_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// splinters begins an epoch at some sequence number, and returns its checkpoint and as many
// badly signed batches, each apart from the others, as a server takes.
func splinters(h *fixture.Host, firstSeq uint64) []any {
	h.Tip.NextSeq = firstSeq
	items := []any{h.Begin()}
	model := h.Batch(chain.More, []byte("junk"))
	for i := range uint32(63) {
		b := *model
		b.Index = 2 + 2*i
		b.Fingerprint = b.Sum()
		for server := range b.Tickets {
			b.Tickets[server] = b.Ticket(&h.Epoch.Signer.Tickets[server])
		}
		items = append(items, &b)
	}
	return items
}

// drop offers an item, and does not wait for the answer.
func (l *line) drop(item any) {
	m, _ := l.offerOf(item, wire.Urgent)
	l.conn.Send(m)
}

// getsReceipt reports whether a server gives a receipt for a checkpoint within some time.
func (b *bench) getsReceipt(h *fixture.Host, server int, c any, limit time.Duration) bool {
	l := b.dial(h, server)
	defer l.conn.Close()
	l.conn.SetDeadline(time.Now().Add(limit))
	l.drop(c)
	f, err := l.conn.Receive()
	return err == nil && f.Kind == wire.KindAck
}

// No server lies. One stolen host writes some 16,000 tiny batches to four servers. It then makes a few
// offers to server 9, which has restarted, and leaves. The peer checks of those must not keep the
// other hosts from theirs (R16, R26).
func TestAThiefsBidDoesNotEndAllPeerChecks(t *testing.T) {
	b := newSerialBench(t).withoutAgreement()

	// Server 9 will not be able to settle this host, so its checkpoint needs a peer check.
	// So does that of every host of a fleet, until a returning server has caught up with it.
	honest := b.Enroll("web-1", 1)
	items := epoch(honest, 3, chain.More)
	b.plant(all[:2], items[0], items[1], items[2])
	b.plant(all[2:4], items[0], items[1], items[3])
	b.plant(all[4:], items[:2]...)

	thief := b.Enroll("thief", 1)
	var epochs [][]any
	for i := range uint64(8) {
		epochs = append(epochs, splinters(thief, 1+i)) // each has one entry, so none is refused
	}
	thief.Tip.NextSeq = 1
	bid := thief.Begin()
	batchUnderIt := thief.Batch(chain.More, []byte("junk"))
	for i := range uint64(250) {
		epochs = append(epochs, splinters(thief, 10+2*i))
	}
	began := time.Now()
	b.plant(all[:4], slices.Concat(epochs...)...) // as releases up to 93b3c97c took them
	b.start(all[:9]...)
	b.ready(all[:9]...)
	b.start(9)
	b.ready(9)
	t.Logf("the thief has written, and server 9 is ready, after %v", time.Since(began))
	if !b.getsReceipt(honest, 9, items[0], 10*time.Second) {
		t.Fatal("the test cannot tell: the honest host gets no receipt even before the thief's offers")
	}

	// Behind a batch, he tries to get fifteen checkpoints into one question.
	l := b.dial(thief, 9)
	for _, item := range append([]any{bid, batchUnderIt}, slices.Repeat([]any{bid}, 15)...) {
		l.drop(item)
		time.Sleep(20 * time.Millisecond)
	}
	l.conn.Close()

	time.Sleep(30 * time.Second)
	for range 3 {
		if b.getsReceipt(honest, 9, items[0], 10*time.Second) {
			return
		}
	}
	t.Errorf("a minute after the thief has left, an honest host still gets no receipt; the server says %+v", b.servers[9].Status())
}
