package gather

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// An auditee is the conduct of honest servers in an audit. It notes whose headers were read.
type auditee struct {
	mu          sync.Mutex
	headersRead map[uint32]bool
}

func (a *auditee) serve(c *call) error {
	q, isFetch := c.question.(*wire.Fetch)
	if !isFetch {
		return honest(c)
	}
	for _, e := range c.epochs {
		if !q.Epochs.Has(e.Epoch) {
			continue
		}
		answers := []wire.Message{&wire.HeldCheckpoint{Checkpoint: e.Append(nil)}}
		if q.Want&wire.Headers != 0 {
			a.mu.Lock()
			a.headersRead[e.Epoch] = true
			a.mu.Unlock()
			header := fixture.ShareOf(e.batch, c.server)
			header.Data = nil
			answers = append(answers, &wire.HeldRun{Epoch: e.Epoch, Run: chain.AppendRun(nil, []chain.Share{header})})
		}
		if err := c.send(answers...); err != nil {
			return err
		}
	}
	return nil
}

func TestAnAuditSkimsOnlyWhatSevenAgreeOn(t *testing.T) {
	t.Parallel()
	s := newStream(5)
	all := []uint32{1, 2, 3, 4, 5}
	for name, c := range map[string]struct {
		servers     func(honest conduct) []group
		headersRead []uint32
	}{
		"ten agree": {
			func(honest conduct) []group { return []group{{10, honest}} },
			all[4:],
		},
		"three liars disagree, and answer first": {
			func(honest conduct) []group {
				last := after(20*time.Millisecond, honest)
				return []group{{3, on(wire.KindAskOutlines, boasts, honest)}, {4, honest}, {3, last}}
			},
			all[4:],
		},
		"only six agree": {
			func(honest conduct) []group { return []group{{6, honest}, {4, empty}} },
			all,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := &auditee{headersRead: map[uint32]bool{}}
			r := s.newTrial(c.servers(a.serve)...)
			r.run(t, Job{Window: chain.Whole, HeadersOnly: true, Among: 1})
			headersRead := slices.Sorted(maps.Keys(a.headersRead))
			if r.entries != len(all) || r.heard < disperse.Quorum || !slices.Equal(headersRead, c.headersRead) {
				t.Errorf("%d entries on the word of %d servers, by the headers of the epochs %v", r.entries, r.heard, headersRead)
			}
		})
	}
}
