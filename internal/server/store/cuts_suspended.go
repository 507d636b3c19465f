package store

import (
	"slices"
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
// The invariant is that the store vouches for nothing until it has read those epochs again. It notes when
// no hole is left there. Any later damage below that cut is then awaited.

const suspendedCutsFile = "suspended-cuts"

// noHolesNote stands in that file in the place of an epoch, just before the stream's own entry.
const noHolesNote = 0

// cutSuspensions is the store's state for its suspended cuts, besides [stream.suspendedAt].
type cutSuspensions struct {
	// begun counts the calls of SuspendCuts that have suspended something.
	begun atomic.Uint64
	// doubted counts the calls of doubtBelowSuspendedCuts, and read is that count when the last whole reading began.
	doubted, read atomic.Uint64
	isUnsaved     bool // under cutKeeper.writing

	// lastReading is nil once its cuts are known to have left no hole. Only verifyBelowSuspendedCuts uses it.
	lastReading *readingBelowCuts
}

// A readingBelowCuts has found every hole below some suspended cuts.
type readingBelowCuts struct {
	cuts []*trust.Cut
	hurt []*file // the segments that may have such holes
}

// firstUnpunched returns the lowest epoch in which no cut can have made a hole.
func (st *stream) firstUnpunched() uint32 {
	if st.isCutSuspended() && st.hasNoHoles.Load() {
		return 0
	}
	first := st.cut.Load().FirstKept()
	if from := st.unerasedFrom.Load(); from != 0 {
		return min(first, from)
	}
	return first
}

func (st *stream) isCutSuspended() bool {
	cut := st.cut.Load()
	return cut != nil && cut.Epoch == st.suspendedAt.Load()
}

// IsCutSuspended reports whether a stream has a cut that is suspended.
func (s *Store) IsCutSuspended(name chain.Stream) bool {
	st := s.streams.find(name)
	return st != nil && st.isCutSuspended()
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
	for _, st := range s.streams.inOrder() {
		isWanted := st.cut.Load() != nil && shouldBe(st)
		if isWanted != st.isCutSuspended() {
			changing = append(changing, st)
		}
	}
	if len(changing) > 0 {
		s.switchSuspensions(changing)
		s.suspensions.isUnsaved = true
	}
	return s.saveSuspended()
}

// saveSuspended is called with cuts.writing held.
func (s *Store) saveSuspended() error {
	if !s.suspensions.isUnsaved {
		return nil
	}
	var fields []byte
	for _, st := range s.streams.inOrder() {
		if !st.isCutSuspended() {
			continue
		}
		if st.hasNoHoles.Load() {
			fields = codec.U32(st.name.Append(fields), noHolesNote)
		}
		fields = codec.U32(st.name.Append(fields), st.suspendedAt.Load())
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
		st.hasNoHoles.Store(false)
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
		return s.noteWholeBelowSuspendedCuts()
	}
	doubted := s.suspensions.doubted.Load()
	reading := new(readingBelowCuts)
	found := map[*file][]purgedIndex{}
	for _, st := range s.streams.inOrder() {
		if !st.isCutSuspended() {
			continue
		}
		reading.cuts = append(reading.cuts, st.cut.Load())
		if err := s.findListing(found, st.name, chain.Range{First: 1, Last: st.firstUnpunched()}); err != nil {
			return err
		}
	}
	areAllRead, err := s.scrubFound(found)
	if !areAllRead {
		return err
	}
	reading.hurt = hurtOf(found)
	s.suspensions.lastReading = reading
	s.suspensions.read.Store(doubted)
	return s.noteWholeBelowSuspendedCuts()
}

// noteWholeBelowSuspendedCuts waits until the segments with holes are mended, since their marks could be lost.
func (s *Store) noteWholeBelowSuspendedCuts() error {
	reading := s.suspensions.lastReading
	if reading == nil || slices.ContainsFunc(reading.hurt, func(f *file) bool { return s.view.Load().hasID(f.id) }) {
		return nil
	}
	s.cuts.writing.Lock()
	defer s.cuts.writing.Unlock()
	if s.hasUnreadBelowSuspendedCuts() {
		return nil
	}
	for _, cut := range reading.cuts {
		st := s.streams.ensure(chain.StreamOf(cut))
		if st.cut.Load() == cut && st.isCutSuspended() && !st.hasNoHoles.Swap(true) {
			s.suspensions.isUnsaved = true
		}
	}
	s.suspensions.lastReading = nil
	return unlessFull(s.saveSuspended())
}

// hurtOf returns those of some segments that have lost anything.
func hurtOf(found map[*file][]purgedIndex) (hurt []*file) {
	for f := range found {
		if f.hurt.Load() {
			hurt = append(hurt, f)
		}
	}
	return hurt
}

// loadSuspendedCuts comes before anything is listed.
func (s *Store) loadSuspendedCuts() error {
	const warning = "the file of suspended cuts is damaged: what is on hold below them will be repaired again"
	return s.loadEpochs(suspendedCutsFile, frame.SuspendedCuts, warning, func(st *stream, epoch uint32) {
		if epoch == noHolesNote {
			st.hasNoHoles.Store(true)
		}
		st.suspendedAt.Store(epoch)
	})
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
