package catchup

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// R16. Each of nine peers gives one of the four answers.
func TestEveryMixOfAnswersAboutAVote(t *testing.T) {
	const answers = 4
	for mix := range 1 << (2 * 9) {
		var poll Poll
		var said [answers]int
		for peer, rest := 0, mix; peer < 9; peer, rest = peer+1, rest/answers {
			poll.Count(peer, agree.Holding(rest%answers))
			said[rest%answers]++
		}
		have := said[agree.HasVote] + said[agree.HasRecord]
		if poll.MustCopy() != (have > disperse.Liars) {
			t.Fatalf("%d peers have the vote, and it is copied: %v", have, poll.MustCopy())
		}
		fourCouldHave := have+said[agree.Unknown] >= disperse.Needed
		if !poll.MustCopy() && poll.IsDecided() == fourCouldHave {
			t.Fatalf("the answers are %v, and the vote is ruled out: %v", said, poll.IsDecided())
		}
	}
}
