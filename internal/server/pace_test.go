package server

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestOnlySmallGroupsWaitLongerAndUrgentOnesNotAtAll(t *testing.T) {
	c, last := newCommitter(nil), uptime()+time.Hour
	expect := func(spacing time.Duration) {
		t.Helper()
		select {
		case <-c.wake:
		default:
			t.Fatal("the committer was not woken")
		}
		before := uptime()
		g, early := c.take(new(group), last)
		if due := last + spacing; g != nil || before+early > due || uptime()+early < due {
			t.Fatalf("the group is due %v after the last, want %v", before+early-last, spacing)
		}
	}
	c.add(&store.Record{}, nil)
	expect(smallEvery)
	c.add(&store.Record{Share: chain.Share{Data: make([]byte, smallGroup)}}, nil)
	expect(commitEvery)

	c = newCommitter(nil)
	c.add(nil, &claim{out: &outbox{caller: new(caller)}, Offer: wire.Offer{Priority: wire.Urgent}})
	c.add(&store.Record{Share: chain.Share{Data: make([]byte, smallGroup)}}, nil)
	if g, early := c.take(new(group), last); g == nil {
		t.Fatalf("an urgent group has to wait for %v", early)
	}
}
