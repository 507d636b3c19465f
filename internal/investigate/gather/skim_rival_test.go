package gather

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// newForked returns a stream of five epochs, and the same with a thief's rival beside the second.
func newForked(t *testing.T) (s, forked *stream) {
	s = newStream(1)
	stolenKeys, err := seal.ParseTree(s.Tree.Append(nil))
	if err != nil {
		t.Fatal(err)
	}
	thief := *s.Host
	thief.Tree = stolenKeys
	forked = &stream{Host: &thief, epochs: slices.Clone(s.epochs)}
	forked.seal(chain.Turn, []byte("rival"))
	for range 4 {
		s.seal(chain.Turn, []byte("entry"))
	}
	forked.epochs = append(forked.epochs, s.epochs[1:]...)
	return s, forked
}

func (a *auditee) expectHeadersRead(t testing.TB, epoch uint32) {
	if !a.headersRead[epoch] {
		t.Errorf("it has read only the headers of the epochs %v", slices.Sorted(maps.Keys(a.headersRead)))
	}
}

// Promise 67. All outlines agree, but the rival has come by the time that the checkpoints are fetched.
func TestAnAuditReadsTheHeadersOfAnEpochWithARivalCheckpoint(t *testing.T) {
	t.Parallel()
	s, forked := newForked(t)
	a := &auditee{headersRead: map[uint32]bool{}}
	showsTheRival := func(c *call) error {
		c.stream = forked
		return a.serve(c)
	}
	s.newTrial(group{10, on(wire.KindFetch, showsTheRival, a.serve)}).run(t, Job{Window: chain.Whole, HeadersOnly: true, Among: 1})
	a.expectHeadersRead(t, 2)
}

// Promise 67. The three servers that have the rival are the first to answer.
func TestAnAuditReadsTheHeadersOfAnEpochWhoseRivalIsOnlyListed(t *testing.T) {
	t.Parallel()
	s, forked := newForked(t)
	a := &auditee{headersRead: map[uint32]bool{}}
	showsTheRival := func(c *call) error {
		c.stream = forked
		return a.serve(c)
	}
	s.newTrial(group{3, showsTheRival}, group{7, after(20*time.Millisecond, a.serve)}).run(t, Job{Window: chain.Whole, HeadersOnly: true, Among: 1})
	knownbug.Expect(t, "an audit does not fetch a rival that seven deny", func(t testing.TB) { a.expectHeadersRead(t, 2) })
}
