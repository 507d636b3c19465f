package repair

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A votingHolder has one stream, and room for two votes.
type votingHolder struct {
	Holder
	copied []agree.Vote

	mu        sync.Mutex
	stretch   chain.Stretch
	firstKept uint32
}

func (h *votingHolder) PayForLookUp(chain.Stream)     {}
func (h *votingHolder) RoomForVotes(chain.Stream) int { return 2 - len(h.copied) }
func (h *votingHolder) NeedsVote(v *agree.Vote) (bool, error) {
	return !slices.Contains(h.copied, *v), nil
}

func (h *votingHolder) Remembers(chain.Stream, uint32, *chain.Span) bool { return false }

func (h *votingHolder) CopyVotes(votes []agree.Vote) error {
	h.copied = append(h.copied, votes...)
	return nil
}

func (h *votingHolder) Keepable(chain.Stream) chain.Range {
	h.mu.Lock()
	defer h.mu.Unlock()
	return chain.Range{First: h.firstKept, Last: chain.Everything.Last}
}

func (h *votingHolder) Stretches(chain.Stream) ([]chain.Stretch, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return []chain.Stretch{h.stretch}, nil
}

// R16. Four records cannot be rebuilt, and the life has room for the votes of two.
func TestAServerAbstainsUntilItHoldsWhatItHasNoVotesForOrThatIsCut(t *testing.T) {
	web := chain.Stream{Host: "web-1", Life: 1}
	voteAt := func(epoch, index uint32) agree.Vote {
		return agree.Vote{Stream: web, Position: chain.Position{Epoch: epoch, Index: index}}
	}
	for name, c := range map[string]struct {
		stretch   chain.Stretch
		firstKept uint32
		mayVote   bool
	}{
		"it holds all but the last": {stretch: chain.Stretch{Epochs: chain.Range{First: 1, Last: 3}, Index: 6, Whole: true}},
		"it has holes":              {stretch: chain.Stretch{Epochs: chain.Range{First: 1, Last: 3}, Index: 7}},
		"it holds only the last":    {stretch: chain.Stretch{Epochs: chain.Only(3), Index: 7, Whole: true}},
		"only the first is cut":     {firstKept: 3},
		"it holds all":              {stretch: chain.Stretch{Epochs: chain.Range{First: 1, Last: 3}, Index: 7, Whole: true}, mayVote: true},
		"it holds all that is kept": {stretch: chain.Stretch{Epochs: chain.Only(3), Index: 7, Whole: true}, firstKept: 3, mayVote: true},
		"all are cut":               {firstKept: 4, mayVote: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			holder := &votingHolder{firstKept: 1}
			r := &Repairer{holder: holder, log: slog.New(slog.DiscardHandler)}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go r.reviewAbstentions(ctx)

			var junk unbrought
			junk.add([]agree.Vote{voteAt(3, 7), voteAt(2, 2)}, nil)
			junk.add([]agree.Vote{voteAt(2, 3), voteAt(2, 1), voteAt(2, 2)}, nil)
			if err := r.copyVotesOf(web, &junk); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Hour)
			if !slices.Equal(holder.copied, []agree.Vote{voteAt(2, 1), voteAt(2, 2)}) || r.MayVote(web) || !r.MayVote(chain.Stream{Host: "other"}) {
				t.Fatalf("it should copy the two lowest, and abstain in that life alone: %+v", holder.copied)
			}

			holder.mu.Lock()
			holder.stretch, holder.firstKept = c.stretch, max(c.firstKept, 1)
			holder.mu.Unlock()
			time.Sleep(2 * reviewAbstentionsEvery)
			if r.MayVote(web) != c.mayVote {
				t.Errorf("when %s, it may vote: %v", name, !c.mayVote)
			}
		})
	}
}
