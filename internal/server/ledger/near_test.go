package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// anyVote is from so small a world that all kinds of rivals are common.
func anyVote(random *rand.Rand) agree.Vote {
	v := agree.Vote{Position: chain.Position{Epoch: 1 + random.Uint32N(3), Index: random.Uint32N(8)}}
	v.FirstSeq = uint64(16*v.Position.Epoch + 2*v.Position.Index)
	if random.IntN(3) == 0 {
		v.FirstSeq = random.Uint64N(80)
	}
	v.NextSeq = v.FirstSeq
	v.Checkpoint = chain.Hash{byte(v.Position.Epoch), byte(random.IntN(8) / 7)}
	v.Name = v.Checkpoint
	v.Prev = chain.Hash{byte(random.IntN(8) / 7)}
	if !v.IsForCheckpoint() {
		v.NextSeq += random.Uint64N(3)
		v.Name = chain.Hash{byte(v.Position.Epoch), byte(v.Position.Index), 1 + byte(random.IntN(2))}
	}
	return v
}

// R9. Votes are cast only without a rival, but are copied or loaded beside any.
func TestTheBallotsNearARecordHaveAllItsRivals(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	passedOver := 0
	for range 5000 {
		s := New(Config{}).newStream(chain.Stream{})
		for range 60 {
			record := anyVote(random)
			near := s.ballotsNear(&record)
			passedOver += len(s.ballots) - len(near)
			mayBeCast := true
			for _, b := range s.ballots {
				at := b.vote.Position
				isBeside := at.Epoch == record.Position.Epoch && at.Index+1 >= record.Position.Index && at.Index <= record.Position.Index+1
				isRival := agree.Rivals(&b.vote, &record)
				if (isRival || isBeside) && !slices.Contains(near, b) {
					t.Fatalf("%+v is not near %+v", b.vote, record)
				}
				mayBeCast = mayBeCast && !isRival && b.vote.Name != record.Name
			}

			b := &ballot{vote: record}
			switch dice := random.IntN(200); {
			case dice == 0:
				b.origin = copied
			case dice == 1:
				b.origin = unvoted
			case dice == 2:
				b.set(isLoaded)
			case dice < 10:
				s.endBallots(0, len(s.ballots), func(*ballot) bool { return random.IntN(2) == 0 })
				continue
			case !mayBeCast:
				continue
			}
			s.addBallot(b)

			first := s.ballots[0]
			near = s.ballotsNear(&first.vote)
			for _, other := range s.ballots {
				if (other == first || agree.Rivals(&other.vote, &first.vote)) && !slices.Contains(near, other) {
					t.Fatalf("%+v is not near the ballot for %+v", other.vote, first.vote)
				}
			}
		}
	}
	if passedOver == 0 {
		t.Error("all ballots were always looked at")
	}
}
