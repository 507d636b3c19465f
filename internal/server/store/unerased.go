package store

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// This file lets a cut or a purge hide epochs without erasing them, while a legal hold may be on its way (R33).
// The invariant is that the store treats such an epoch like any other: it keeps, lists, scrubs and awaits it, and
// takes it from repair. Only the answers to investigators leave it out, by way of Shown.

const unerasedFile = "unerased"

// Shown returns those of some epochs that no cut or purge hides. The first may be beyond the last.
func (s *Store) Shown(name chain.Stream, epochs chain.Range) chain.Range {
	shown := chain.Range{Last: s.purges.Load().lastShown(name)}
	if st := s.streams.find(name); st != nil {
		shown.First = st.firstShown()
	}
	return intersect(epochs, shown)
}

// A purgeEdge is the last epoch before a purge, as it is in a chain that goes on beyond it.
type purgeEdge struct {
	within  chain.Stretch // its tip commits to the outline
	outline chain.Outline
}

// StretchesToCompare is Stretches, with a chain divided where a purge begins to hide it.
//
// Memory compares two chains only by their ends. A peer that has erased the purge has a chain that ends
// there. Without the division, each of the two would doubt all that the other has below the purge (R24).
func (s *Store) StretchesToCompare(name chain.Stream) ([]chain.Stretch, error) {
	stretches, err := s.Stretches(name)
	lastShown := s.purges.Load().lastShown(name)
	at := chain.ChainBeyond(stretches, lastShown)
	if at < 0 {
		return stretches, err
	}
	st := s.streams.ensure(name)
	edge := st.edge.Load()
	if edge == nil || edge.within != stretches[at] || edge.outline.Epoch != lastShown {
		edge = &purgeEdge{within: stretches[at]}
		if err := s.linkedOutlines(st, chain.Only(lastShown), segmentsAndLogs, func(o chain.Outline) { edge.outline = o }); err != nil {
			s.opts.Logger.Debug("cannot tell yet what is held before a purge", "stream", name, "error", err)
			return stretches, nil // they are true, and only leave more in doubt
		}
		st.edge.Store(edge)
	}
	return chain.DivideAfter(stretches, edge.outline), nil
}

// doubtUnlistedBelowCut is for an account that an earlier release has saved, which left out all that a cut hides.
// The caller holds the account's lock.
func (s *Store) doubtUnlistedBelowCut(st *stream) {
	hidden := chain.Range{First: max(st.firstKept(), 1), Last: min(max(st.firstShown(), 1)-1, st.last.Load())}
	if hidden.First > hidden.Last {
		return
	}
	if listed := cloneOf(st.account.holdings).Stretches(); len(listed) == 0 || listed[0].Epochs.First > hidden.Last {
		s.account.doubt(st, chain.Range{First: hidden.First, Last: min(hidden.Last+1, st.last.Load())}) // the next has lost its link
	}
}

// AddCutsWithoutErasing is AddCuts, but what they hide stays on the disk until AllowErasing.
func (s *Store) AddCutsWithoutErasing(cuts []trust.Cut) error {
	s.cuts.writing.Lock()
	defer s.cuts.writing.Unlock()
	for _, cut := range cuts {
		st := s.streams.ensure(chain.StreamOf(&cut))
		from := max(st.cut.Load().FirstKept(), 1)
		if cut.Epoch > from && st.unerasedFrom.CompareAndSwap(0, from) {
			s.cuts.isUnerasedUnsaved = true
		}
	}
	return s.addCuts(cuts)
}

// UnerasedCuts returns the cuts that wait for AllowErasing.
func (s *Store) UnerasedCuts() (cuts []*trust.Cut) {
	for _, st := range s.streams.inOrder() {
		cut := st.cut.Load()
		if from := st.unerasedFrom.Load(); from != 0 && from < cut.FirstKept() {
			cuts = append(cuts, cut)
		}
	}
	return cuts
}

// KeepsBelowCut reports whether a stream's cut is suspended, or has yet to erase.
func (s *Store) KeepsBelowCut(name chain.Stream) bool {
	st := s.streams.find(name)
	return st != nil && (st.isCutSuspended() || st.firstKept() < st.cut.Load().FirstKept())
}

// AllowErasing takes cuts from UnerasedCuts. A higher cut that has come since then goes on waiting.
func (s *Store) AllowErasing(cuts []*trust.Cut) {
	if len(cuts) == 0 {
		return
	}
	s.cuts.writing.Lock()
	defer s.cuts.writing.Unlock()
	s.cuts.isUnerasedUnsaved = true
	s.cuts.fileIsBehind.Store(true) // so this is synced before anything is deleted

	s.account.mu.Lock()
	defer s.account.mu.Unlock()
	for _, cut := range cuts {
		st := s.streams.ensure(chain.StreamOf(cut))
		if cut.Epoch == st.cut.Load().FirstKept() {
			st.unerasedFrom.Store(0)
		} else if st.unerasedFrom.Load() != 0 {
			raise(&st.unerasedFrom, cut.Epoch)
		}
	}
	s.cuts.set = s.collectCuts() // so that expiry looks at every segment again
}

// SetUnerasedPurges names the streams in which a purge only hides. Nobody may change the map afterwards.
func (s *Store) SetUnerasedPurges(streams map[chain.Stream]bool) {
	s.enrollments.mu.Lock()
	defer s.enrollments.mu.Unlock()
	s.enrollments.unerased = streams
	s.applyPurges()
}

// saveUnerased comes before the cuts are written. The caller holds cuts.writing.
func (s *Store) saveUnerased() error {
	if !s.cuts.isUnerasedUnsaved {
		return nil
	}
	var fields []byte
	for _, st := range s.streams.inOrder() {
		if from := st.unerasedFrom.Load(); from != 0 {
			fields = codec.U32(st.name.Append(fields), from)
		}
	}
	err := s.writeState(unerasedFile, frame.Unerased, fields)
	s.cuts.isUnerasedUnsaved = err != nil
	return err
}

// loadUnerased comes before anything is rewritten.
func (s *Store) loadUnerased() error {
	const warning = "the file of unerased epochs is damaged: all that the cuts hide will be erased"
	return s.loadEpochs(unerasedFile, frame.Unerased, warning, func(st *stream, from uint32) { st.unerasedFrom.Store(from) })
}
