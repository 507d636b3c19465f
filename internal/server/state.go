package server

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file keeps a server's "ready" from vouching for what it leaves out after a loss (R24).
//
// A rebuild takes whatever an answer lacks for denied, and counts that by the server's state. The
// statement in which it read that state may be hours old, and often it is the rebuild's own fetch
// that finds a loss. So the invariant is: no answer counts by a higher state than the server
// had at any moment at which it read for that answer.

// stateSince returns what is left of a state that was read just after a count of the store's
// losses. The count rises before any reader can see a loss.
func (s *Server) stateSince(losses uint64, state chain.State) chain.State {
	state = s.unlessUnread(state)
	if s.store.Losses() != losses {
		return min(state, chain.CatchingUp)
	}
	return state
}

// unlessUnread withdraws a state while the store has files that it has not read. No comparison shows
// what those have, if the peers' are unread too. An answer asks both before and after its reading.
func (s *Server) unlessUnread(state chain.State) chain.State {
	if s.store.MayHoldMore() {
		return chain.Starting
	}
	return state
}

// A stateTeller adds a Mark to an answer about some epochs, if the asker assumes too high a state.
type stateTeller struct {
	response *response
	stream   chain.Stream
	epochs   chain.Range

	assumed chain.State // by the asker, after all that it has been told
	state   chain.State // the lowest since the answer began
	losses  uint64      // the store's count when that was last worked out
}

// newStateTeller is called before anything is read for the answer.
func (r *response) newStateTeller(stream chain.Stream, epochs chain.Range, assumed chain.State) *stateTeller {
	s := r.server
	t := &stateTeller{response: r, stream: stream, epochs: epochs, assumed: assumed, losses: s.store.Losses()}
	t.state = min(assumed, s.stateFor(stream.Host))
	t.lowerIfAwaiting()
	return t
}

// lowerIfAwaiting does for some epochs what a statement does for its host: the answer does not
// count at all if a missing object had something of them, or if the store cannot tell.
func (t *stateTeller) lowerIfAwaiting() {
	if t.state == chain.Starting {
		return
	}
	awaited, err := t.response.server.firstAwaitedIn(t.stream, t.epochs, t.response.to.isPeer())
	if awaited != nil || err != nil || t.response.server.store.MayHoldMore() {
		t.state = chain.Starting
	}
}

// tell is called between reading something and sending it, and once more at the end.
// So an answer that breaks off has told all that bears on the part that came.
func (t *stateTeller) tell() error {
	s := t.response.server
	losses := s.store.Losses()
	if losses != t.losses {
		t.losses = losses
		t.state = min(t.state, chain.CatchingUp)
		t.lowerIfAwaiting()
	}
	if t.state == t.assumed {
		return nil
	}
	t.assumed = t.state
	return t.response.send(&wire.Mark{State: t.state, ClusterDigest: s.Cluster().Digest()}, 0)
}

// withState returns a read of the store that has the state told before each item and at the end.
func withState[Item any](teller *stateTeller, read func(each func(Item) error) error) func(each func(Item) error) error {
	return func(each func(Item) error) error {
		err := read(func(item Item) error {
			if err := teller.tell(); err != nil {
				return err
			}
			return each(item)
		})
		if err != nil {
			return err
		}
		return teller.tell()
	}
}
