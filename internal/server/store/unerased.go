package store

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// This file lets a cut or a purge hide epochs without erasing them, while a legal hold may be on its way (R33).
// The invariant is that no rewrite, merge or punch drops such an epoch, so a suspension brings all of it back.

const unerasedFile = "unerased"

// firstUnerased returns the lowest epoch that no cut may erase.
func (st *stream) firstUnerased() uint32 {
	firstKept := st.firstKept() // first, since unerasedFrom is set before a cut rises
	if from := st.unerasedFrom.Load(); from != 0 {
		return min(firstKept, from)
	}
	return firstKept
}

// unerased is unexpired, with the epochs that a cut only hides.
func (s *Store) unerased(name chain.Stream) chain.Range {
	if st := s.streams.find(name); st != nil {
		return chain.Range{First: st.firstUnerased(), Last: s.lastUnpurged(name)}
	}
	return chain.Everything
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
	return st != nil && (st.isCutSuspended() || st.firstUnerased() < st.cut.Load().FirstKept())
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
