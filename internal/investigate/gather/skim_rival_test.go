package gather

import (
	"maps"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Promise 67. All outlines agree, but a rival of the second checkpoint has come by the time that the checkpoints are fetched.
func TestAnAuditReadsTheHeadersOfAnEpochWithARivalCheckpoint(t *testing.T) {
	t.Parallel()
	s := newStream(1)
	stolenKeys, err := seal.ParseTree(s.Tree.Append(nil))
	if err != nil {
		t.Fatal(err)
	}
	thief := *s.Host
	thief.Tree = stolenKeys
	forked := &stream{Host: &thief, epochs: slices.Clone(s.epochs)}
	forked.seal(chain.Turn, []byte("rival"))
	for range 4 {
		s.seal(chain.Turn, []byte("entry"))
	}
	forked.epochs = append(forked.epochs, s.epochs[1:]...)

	a := &auditee{headersRead: map[uint32]bool{}}
	showsTheRival := func(c *call) error {
		if q, isFetch := c.question.(*wire.Fetch); isFetch && q.Epochs.Has(2) {
			c.stream = forked
		}
		return a.serve(c)
	}
	r := s.newTrial(group{10, showsTheRival})
	r.run(t, Job{Window: chain.Whole, HeadersOnly: true, Among: 1})
	if !a.headersRead[2] {
		t.Errorf("it has read only the headers of the epochs %v", slices.Sorted(maps.Keys(a.headersRead)))
	}
}
