package store

import (
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// This file suspends the cuts that a legal hold has overtaken (R33). A suspended cut is still the
// stream's cut, and still explains what is missing. But it hides nothing, and repair may fill in below it.
//
// The account and the indexes may list epochs there that a merge has dropped, or that were punched out.
// The invariant is that the store vouches for nothing until it has read those epochs again. It keeps
// no note of that reading, so each start repeats it.

const suspendedCutsFile = "suspended-cuts"

// cutSuspensions is the store's state for its suspended cuts, besides [stream.suspendedAt].
type cutSuspensions struct {
	// begun counts the calls of SuspendCuts that have suspended something.
	begun atomic.Uint64
	// doubted counts the calls of doubtBelowSuspendedCuts, and read is that count when the last whole reading began.
	doubted, read atomic.Uint64
	isUnsaved     bool // under cutKeeper.writing
}

func (st *stream) isCutSuspended() bool {
	cut := st.cut.Load()
	return cut != nil && cut.Epoch == st.suspendedAt.Load()
}

// SuspendCuts suspends the cuts that isHeld picks. They are suspended even after an error, but a restart may then undo that.
func (s *Store) SuspendCuts(isHeld func(*trust.Cut) bool) error {
	return s.setSuspended(func(st *stream) bool { return st.isCutSuspended() || isHeld(st.cut.Load()) })
}

// ResumeCuts ends the suspension of the cuts that isHeld does not pick.
func (s *Store) ResumeCuts(isHeld func(*trust.Cut) bool) error {
	return s.setSuspended(func(st *stream) bool { return st.isCutSuspended() && isHeld(st.cut.Load()) })
}

func (s *Store) setSuspended(shouldBe func(*stream) bool) error {
	s.cuts.writing.Lock()
	defer s.cuts.writing.Unlock()
	var changing []*stream
	var fields []byte
	for _, st := range s.streams.inOrder() {
		cut := st.cut.Load()
		isWanted := cut != nil && shouldBe(st)
		if isWanted {
			fields = codec.U32(st.name.Append(fields), cut.Epoch)
		}
		if isWanted != st.isCutSuspended() {
			changing = append(changing, st)
		}
	}
	if len(changing) > 0 {
		s.switchSuspensions(changing)
		s.suspensions.isUnsaved = true
	}
	if !s.suspensions.isUnsaved {
		return nil
	}
	err := s.writeState(suspendedCutsFile, frame.SuspendedCuts, fields)
	s.suspensions.isUnsaved = err != nil
	return err
}

// switchSuspensions suspends the cuts of some streams, or resumes those that are suspended.
func (s *Store) switchSuspensions(streams []*stream) {
	s.account.mu.Lock()
	defer s.account.mu.Unlock()
	hasSuspended := false
	for _, st := range streams {
		if st.isCutSuspended() {
			st.suspendedAt.Store(0)
			continue
		}
		hasSuspended = true
		s.losses.begin()
		st.suspendedAt.Store(st.cut.Load().Epoch)
	}
	s.cuts.set = s.collectCuts() // so that expiry looks at every segment again
	if hasSuspended {
		s.suspensions.begun.Add(1)
		s.doubtBelowSuspendedCuts()
		s.losses.add(lossOfAnything)
	}
}

// doubtBelowSuspendedCuts has all that lies below them read again. The caller holds the account's lock.
func (s *Store) doubtBelowSuspendedCuts() {
	for _, st := range s.streams.inOrder() {
		if last := st.last.Load(); last > 0 && st.isCutSuspended() {
			s.account.doubt(st, chain.Range{First: 1, Last: min(last, st.suspendedAt.Load())})
			s.suspensions.doubted.Add(1)
		}
	}
}

// beginDeleting is called before work that drops what the cuts hide, and what it returns afterwards.
// A cut may be suspended in between, and what was read below it may then be gone.
func (s *Store) beginDeleting() (end func()) {
	before := s.suspensions.begun.Load()
	return func() {
		s.account.mu.Lock()
		defer s.account.mu.Unlock()
		if s.suspensions.begun.Load() != before {
			s.losses.begin()
			s.doubtBelowSuspendedCuts()
			s.losses.add(lossOfAnything)
		}
	}
}

func (s *Store) hasUnreadBelowSuspendedCuts() bool {
	return s.suspensions.read.Load() != s.suspensions.doubted.Load()
}

// verifyBelowSuspendedCuts reads the blocks there. Any hole is then reported as damage, and repaired.
func (s *Store) verifyBelowSuspendedCuts() error {
	if !s.hasUnreadBelowSuspendedCuts() {
		return nil
	}
	doubted := s.suspensions.doubted.Load()
	found := map[*file][]purgedIndex{}
	for _, st := range s.streams.inOrder() {
		if !st.isCutSuspended() {
			continue
		}
		below := chain.Range{First: 1, Last: st.cut.Load().Epoch}
		if from := st.unerasedFrom.Load(); from != 0 {
			below.Last = from // nothing above was ever punched
		}
		if err := s.findListing(found, st.name, below); err != nil {
			return err
		}
	}
	areAllRead, err := s.scrubFound(found)
	if areAllRead {
		s.suspensions.read.Store(doubted)
	}
	return err
}

// loadSuspendedCuts comes before anything is listed.
func (s *Store) loadSuspendedCuts() error {
	const warning = "the file of suspended cuts is damaged: what is on hold below them will be repaired again"
	return s.loadEpochs(suspendedCutsFile, frame.SuspendedCuts, warning, func(st *stream, epoch uint32) { st.suspendedAt.Store(epoch) })
}

// loadEpochs reads a file that has one epoch for each of some streams.
func (s *Store) loadEpochs(file string, kind byte, warningIfDamaged string, each func(*stream, uint32)) error {
	r, err := s.readState(file, kind)
	if r == nil {
		return err
	}
	for r.Err() == nil && r.Len() > 0 {
		var name chain.Stream
		name.Read(r)
		if epoch := r.U32(); r.Err() == nil {
			each(s.streams.ensure(name), epoch)
		}
	}
	if r.Err() != nil {
		s.opts.Logger.Warn(warningIfDamaged)
	}
	return nil
}
