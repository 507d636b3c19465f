package gather

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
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

// listsRivalsTogether gives one outline for each epoch, as a server does. A second would end its listing.
func listsRivalsTogether(c *call) error {
	var answers []wire.Message
	last := new(wire.Listed)
	for _, m := range c.truth() {
		listed := m.(*wire.Listed)
		if listed.Outline.Epoch != last.Outline.Epoch {
			answers, last = append(answers, listed), listed
			continue
		}
		for _, span := range listed.Outline.Spans {
			last.Outline.Add(span)
		}
	}
	return c.send(answers...)
}

// Promise 67. The servers that have the rival are the first to answer, and may be any.
func TestAnAuditReadsTheHeadersOfAnEpochWhoseRivalIsOnlyListed(t *testing.T) {
	t.Parallel()
	s, forked := newForked(t)
	for _, holders := range []int{1, 3} {
		others := disperse.Servers - holders
		for first := range others + 1 {
			a := &auditee{headersRead: map[uint32]bool{}}
			showsTheRival := func(c *call) error {
				c.stream = forked
				return on(wire.KindAskOutlines, listsRivalsTogether, a.serve)(c)
			}
			later := after(20*time.Millisecond, a.serve)
			r := s.newTrial(group{first, later}, group{holders, showsTheRival}, group{others - first, later})
			r.run(t, Job{Window: chain.Whole, HeadersOnly: true, Among: 1})
			a.expectHeadersRead(t, 2)
		}
	}
}

func TestLiarsWhoListFalseRivalsCostAnAuditNoEntry(t *testing.T) {
	t.Parallel()
	listsRivals := func(c *call) error {
		answers := c.truth()
		for _, m := range answers {
			o := &m.(*wire.Listed).Outline
			o.Spans = append(o.Spans, chain.Span{Checkpoint: chain.Hash{1}, Tip: chain.Hash{1}})
		}
		return c.send(answers...)
	}
	for name, whenAsked := range map[string]conduct{"empty": empty, "flooding": floods, "silent": after(time.Hour, empty)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := &auditee{headersRead: map[uint32]bool{}}
			lies := on(wire.KindAskOutlines, listsRivals, on(wire.KindFetch, whenAsked, a.serve))
			r := newStream(5).newTrial(group{3, lies}, group{7, after(20*time.Millisecond, a.serve)})
			r.run(t, Job{Window: chain.Whole, HeadersOnly: true, Among: 1})
			if r.entries != 5 || r.heard < disperse.Quorum {
				t.Errorf("it has %d entries, on the word of %d servers", r.entries, r.heard)
			}
		})
	}
}
