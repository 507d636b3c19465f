package watch

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file has one server show the events that it holds. An epoch that its outline calls uneventful,
// and that ends in a turn, costs nothing more. Of any other the server shows the signed parts.

// A claimedEpoch is one server's outline of an epoch, and what it then shows of that.
type claimedEpoch struct {
	*trail
	chain.Outline
	following *claimedEpoch // the next that the server holds, or nil

	checkpoint *chain.Checkpoint // verified; nil unless it was needed and shown
}

func (e *claimedEpoch) isEventful() bool {
	return slices.ContainsFunc(e.Spans, func(s chain.Span) bool { return s.Eventful })
}

func (e *claimedEpoch) lastSpan() *chain.Span { return &e.Spans[len(e.Spans)-1] }

func (e *claimedEpoch) isOnePiece() bool { return len(e.Spans) == 1 && e.Spans[0].Indexes.First == 0 }

func (e *claimedEpoch) turns() bool {
	return e.lastSpan().End == chain.Turn && e.following != nil && e.following.Epoch == e.Epoch+1
}

// read has a server show what is new of some trails.
func (s *eventSearch) read(ctx context.Context, server int, readings []reading) error {
	readings = slices.Clone(readings)
	if place := slices.IndexFunc(s.lists, func(l list) bool { return l.server == server }); place >= 0 {
		s.mu.Lock()
		readings = slices.DeleteFunc(readings, func(r reading) bool { return !r.isRetry && !r.mayHaveNews(s.lists[place].headOf(r.stream)) })
		s.mu.Unlock()
	}
	// What one server has shown is not asked of another. In different orders, they share the work.
	rand.Shuffle(len(readings), func(i, j int) { readings[i], readings[j] = readings[j], readings[i] })
	for some := range slices.Chunk(readings, partsAtOnce) {
		epochs, err := s.askOutlines(ctx, server, some)
		if err != nil {
			return err
		}
		if err := s.findTrouble(ctx, server, epochs); err != nil {
			return err
		}
		if err := s.findStarts(ctx, server, epochs); err != nil {
			return err
		}
		s.noteGiven(server, epochs)
	}
	return nil
}

func (s *eventSearch) askOutlines(ctx context.Context, server int, readings []reading) ([]*claimedEpoch, error) {
	var parts []wire.Part
	for _, r := range readings {
		parts = append(parts, &wire.AskOutlines{Stream: r.stream, Epochs: r.epochs})
	}
	claimed := make([][]*claimedEpoch, len(readings))
	cuts := make([]*wire.Cut, len(readings))
	err := s.askLongParts(ctx, server, parts, epochsOfALook+framesOfAPart, func(place int, f wire.Frame) error {
		if cut := new(wire.Cut); f.Kind == wire.KindCut && f.Decode(cut) == nil {
			cuts[place] = cut
		}
		var m wire.Listed
		if f.Kind != wire.KindListed || f.Decode(&m) != nil || len(m.Outline.Spans) == 0 || !readings[place].epochs.Has(m.Outline.Epoch) {
			return nil
		}
		m.Outline.Spans = summedUp(m.Outline.Spans)
		e := &claimedEpoch{trail: readings[place].trail, Outline: m.Outline}
		if earlier := claimed[place]; len(earlier) > 0 {
			before := earlier[len(earlier)-1]
			if m.Outline.Epoch <= before.Epoch {
				return nil
			}
			before.following = e
		}
		claimed[place] = append(claimed[place], e)
		return nil
	})
	for place, shown := range cuts {
		if shown != nil {
			s.takeCut(readings[place].trail, &shown.Cut)
		}
	}
	return slices.Concat(claimed...), err
}

// takeCut needs no vote, since the authority signs a cut only for epochs that are older than the retention.
func (s *eventSearch) takeCut(t *trail, cut *trust.Cut) {
	if chain.StreamOf(cut) != t.stream || cut.Verify(s.client.Cluster()) != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	t.passExpired(cut.FirstKept())
}

// summedUp bounds the memory of a liar's outline. Of several spans it keeps the last, and one that stands for the others.
func summedUp(spans []chain.Span) []chain.Span {
	if len(spans) <= 2 {
		return spans
	}
	isEventful := slices.ContainsFunc(spans, func(s chain.Span) bool { return s.Eventful })
	return []chain.Span{{Eventful: isEventful}, spans[len(spans)-1]}
}

// selectEpochs returns the unread ones for which a question about their facts has the answer yes.
func (s *eventSearch) selectEpochs(epochs []*claimedEpoch, isWanted func(*claimedEpoch, *epochFacts) bool) []*claimedEpoch {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(epochs), func(e *claimedEpoch) bool { return !e.isUnread(e.Epoch) || !isWanted(e, e.factsOf(e.Epoch)) })
}

// findTrouble reads the headers of each eventful epoch, as far as the first that is troubled and signed.
func (s *eventSearch) findTrouble(ctx context.Context, server int, epochs []*claimedEpoch) error {
	epochs = s.selectEpochs(epochs, func(e *claimedEpoch, facts *epochFacts) bool {
		wasSearched := e.isOnePiece() && facts.searched[server] == e.lastSpan().Tip
		return e.isEventful() && !facts.isTroubled && !wasSearched
	})
	var parts []wire.Part
	for _, e := range epochs {
		all := chain.Range{Last: chain.MaxEpochBatches}
		parts = append(parts, &wire.Fetch{Stream: e.stream, Epochs: chain.Only(e.Epoch), Indexes: all, Want: wire.Checkpoints | wire.Headers})
	}
	err := s.askLongParts(ctx, server, parts, chain.MaxEpochBatches+framesOfAPart, func(place int, f wire.Frame) error {
		e := epochs[place]
		if e.checkpoint == nil {
			e.checkpoint = s.signedCheckpoint(f, e.stream, e.Epoch)
			return nil
		}
		for _, header := range headersIn(f) {
			if err := ctx.Err(); err != nil {
				return err
			}
			isNews := e.Epoch != e.old.Epoch || header.Index > e.old.Index
			if header.Troubled && isNews && header.SignedUnder(e.checkpoint, e.checkpoint.Hash()) {
				s.takeTrouble(e, header.MaxTime)
				return wire.ErrEnough
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range epochs {
		if e.isOnePiece() && e.checkpoint != nil {
			e.factsOf(e.Epoch).searched[server] = e.lastSpan().Tip
		}
	}
	return nil
}

func (s *eventSearch) takeTrouble(e *claimedEpoch, at int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if facts := e.factsOf(e.Epoch); !facts.isTroubled {
		facts.isTroubled = true
		s.tell(e.stream, Trouble, at)
	}
}

// findStarts has the server show how each epoch has ended that does not simply turn. The checkpoint
// that follows names the last part by its hash, so its signature vouches for that part too.
func (s *eventSearch) findStarts(ctx context.Context, server int, epochs []*claimedEpoch) error {
	epochs = s.selectEpochs(epochs, func(e *claimedEpoch, facts *epochFacts) bool {
		return e.following != nil && !e.turns() && facts.lastPart == chain.Hash{}
	})
	var checkpoints, lastParts []wire.Part
	for _, e := range epochs {
		last := chain.Only(e.lastSpan().Indexes.Last)
		checkpoints = append(checkpoints, &wire.Fetch{Stream: e.stream, Epochs: chain.Only(e.following.Epoch), Indexes: chain.Only(0), Want: wire.Checkpoints})
		lastParts = append(lastParts, &wire.Fetch{Stream: e.stream, Epochs: chain.Only(e.Epoch), Indexes: last, Want: wire.Checkpoints | wire.Headers})
	}
	starts := make([]*chain.Checkpoint, len(epochs))
	err := s.askParts(ctx, server, checkpoints, func(place int, f wire.Frame) error {
		starts[place] = cmp.Or(starts[place], s.signedCheckpoint(f, epochs[place].stream, epochs[place].following.Epoch))
		return nil
	})
	if err != nil {
		return err
	}
	// Without this, a liar could pass off the end of a later epoch as that of this one, and have it told twice.
	isOwnCheckpointNamed := make([]bool, len(epochs))
	return s.askParts(ctx, server, lastParts, func(place int, f wire.Frame) error {
		e, start := epochs[place], starts[place]
		if start == nil {
			return wire.ErrEnough
		}
		if own := checkpointIn(f); own != nil && own.Epoch == e.Epoch && own.Hash() == start.PrevCheckpoint {
			isOwnCheckpointNamed[place] = true
			if start.PrevBatch == start.PrevCheckpoint {
				s.takeStart(e, start, &chain.Header{End: chain.More})
			}
		}
		for _, header := range headersIn(f) {
			if isOwnCheckpointNamed[place] && header.Fingerprint == start.PrevBatch {
				s.takeStart(e, start, &header.Header)
			}
		}
		return nil
	})
}

func (s *eventSearch) takeStart(e *claimedEpoch, start *chain.Checkpoint, last *chain.Header) {
	s.mu.Lock()
	defer s.mu.Unlock()
	facts := e.factsOf(e.Epoch)
	if facts.lastPart != (chain.Hash{}) {
		return
	}
	facts.lastPart = start.PrevBatch
	switch {
	case last.EndsRun():
		facts.restart.start = start
	case last.End == chain.More:
		s.tell(e.stream, Crashed, start.Time)
	}
	// What is left is a turn, or the stop for a freeze, which is troubled (R25).
}

// tell is for a caller that holds s.mu, unless no question is under way.
func (s *eventSearch) tell(stream chain.Stream, kind EventKind, at int64) {
	s.found = append(s.found, Event{Host: stream.Host, Life: stream.Life, Kind: kind, At: verdict.TimeOf(at)})
}

// noteGiven counts a server for the epochs that it holds from the checkpoint to the end, and has answered for.
func (s *eventSearch) noteGiven(server int, epochs []*claimedEpoch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range epochs {
		facts := e.factsOf(e.Epoch)
		if e.following == nil {
			continue
		}
		facts.restart.hear(server, e.following)
		reachesEnd := e.turns() || e.lastSpan().Tip == facts.lastPart
		isSearched := !e.isEventful() || facts.isTroubled || facts.searched[server] == e.lastSpan().Tip
		if e.isOnePiece() && reachesEnd && isSearched {
			facts.givenBy = facts.givenBy.With(server)
		}
	}
}

// signedCheckpoint returns nil unless a frame has the checkpoint of an epoch, and that is signed.
func (s *eventSearch) signedCheckpoint(f wire.Frame, stream chain.Stream, epoch uint32) *chain.Checkpoint {
	c := checkpointIn(f)
	if c == nil || c.Stream() != stream || c.Epoch != epoch || c.Verify(s.client.Cluster(), nil) != nil {
		return nil
	}
	return c
}

func checkpointIn(f wire.Frame) *chain.Checkpoint {
	var m wire.HeldCheckpoint
	if f.Kind != wire.KindHeldCheckpoint || f.Decode(&m) != nil {
		return nil
	}
	checkpoint, err := chain.ParseCheckpoint(slices.Clone(m.Checkpoint))
	if err != nil {
		return nil
	}
	return checkpoint
}

func headersIn(f wire.Frame) []chain.Share {
	var m wire.HeldRun
	if f.Kind != wire.KindHeldRun || f.Decode(&m) != nil {
		return nil
	}
	headers, _ := chain.ParseRun(nil, m.Run) // a malformed run has none
	return headers
}
