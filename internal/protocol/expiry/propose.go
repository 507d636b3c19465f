package expiry

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file is the asker's part of R33: which cuts to propose. Safety does not depend on
// it. It only sees to it that three liars cannot keep a life from being cut.

// stepGrowth is how much further back each new attempt goes than the one before.
const stepGrowth = 8

// A Search looks for the highest epoch of one life that seven servers consent to.
//
// It proposes the last epoch that seven claim to have reached. A server that then does not
// consent is taken to have reached only the epoch before, and the next time eight less, and
// so on. So a liar that has claimed much and signs nothing soon falls below the honest
// servers, whose claims stand as long as they keep to them. And if the honest ones all hold
// a rival at some epochs, the search steps down past those.
type Search struct {
	stream     chain.Stream
	passesOver bool
	reached    [disperse.Servers]uint32
	step       uint32
}

// Searches returns the searches that the servers' reaches in one life call for: one for
// an ordinary cut, and others if a whole cut or passing over would go further. A server that
// has not named the life has a zero reach.
func Searches(stream chain.Stream, reaches *[disperse.Servers]Reach) []*Search {
	unbroken := &Search{stream: stream, step: 1}
	passing := &Search{stream: stream, step: 1, passesOver: true}
	whole := &Search{stream: stream, step: trust.WholeLife} // it has no second attempt
	for server, reach := range reaches {
		unbroken.reached[server] = reach.Unbroken
		passing.reached[server] = reach.PassingOver
		if reach.IsWhole {
			whole.reached[server] = trust.WholeLife
		}
	}

	var searches []*Search
	if unbroken.epoch() > 1 {
		searches = append(searches, unbroken)
	}
	if passing.epoch() > max(1, unbroken.epoch()) {
		searches = append(searches, passing)
	}
	if whole.epoch() > 1 {
		searches = append(searches, whole)
	}
	return searches
}

// epoch returns the last one that seven servers have reached.
func (s *Search) epoch() uint32 {
	inOrder := s.reached
	slices.Sort(inOrder[:])
	return inOrder[disperse.Servers-disperse.Quorum]
}

// Proposal returns what to ask next.
func (s *Search) Proposal() Proposal {
	return Proposal{Stream: s.stream, Epoch: s.epoch(), PassesOver: s.passesOver}
}

// StepBack follows a proposal that only the given servers have consented to, and they are
// fewer than seven. It reports whether there is anything left to propose.
func (s *Search) StepBack(consenting, stillAnswering disperse.Set) bool {
	proposed := s.epoch()
	lower := proposed - min(s.step, proposed)
	for server := range disperse.Servers {
		switch {
		case !stillAnswering.Has(server):
			s.reached[server] = 0
		case s.reached[server] >= proposed && !consenting.Has(server):
			s.reached[server] = lower
		}
	}
	s.step = uint32(min(uint64(s.step)*stepGrowth, trust.WholeLife))
	return s.epoch() > 1
}

// ObstacleIn returns the obstacle that four servers name, if there is one. Fewer may all be
// liars. wasCut says whether seven have consented to a cut that passes over nothing.
func ObstacleIn(stream chain.Stream, reaches *[disperse.Servers]Reach, wasCut bool) (Obstacle, bool) {
	var stoppedBy [NotCaughtUp + 1]disperse.Set
	var ready disperse.Set // to cut something
	for server, reach := range reaches {
		stoppedBy[reach.Stop] = stoppedBy[reach.Stop].With(server)
		if reach.Unbroken > 0 || reach.IsWhole {
			ready = ready.With(server)
		}
	}
	for _, stop := range []Stop{AtHold, AtMissing, AtLate, AtClaim, NotCaughtUp} {
		if quorum.Believed(stoppedBy[stop]) {
			return Obstacle{Stream: stream, Stop: stop}, true
		}
	}
	return Obstacle{Stream: stream, Stop: AtEnd}, quorum.Believed(ready) && !wasCut
}
