package ledger

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
)

// R16. A server that has just started has yet to write its votes again, and a read-only one never does.
func TestAVoteFromTheFileIsVouchedForAsSoonAsItIsListed(t *testing.T) {
	b := newBench(t)
	filed := &ballot{vote: agree.ForCheckpoint(b.world.Enroll("web-1", 1).Begin())}
	if err := b.LoadVotes(filed.appendFiled(nil)); err != nil {
		t.Fatal(err)
	}
	var bill budget.Work
	if holding := b.Has(&filed.vote, &bill); holding != agree.HasVote {
		t.Errorf("a peer that is refilled is told %v", holding)
	}
	if standing, err := b.Stream(filed.vote.Stream).standing(&filed.vote, true, true, &bill); standing != agree.Silent || err != nil {
		t.Errorf("it is echoed before it is synced again: %v, %v", standing, err)
	}
}
