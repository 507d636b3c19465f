package store

import (
	"crypto/sha256"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/gate"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// This file keeps each life's highest cut (R33). The store deletes nothing until the cut
// that allows it is on the disk. The catalogue has a second copy of each cut, so either
// that or the cuts file can be lost.

const cutsFile = "cuts"

var errFirstCuts = errors.New("an earlier release wrote these cuts, and this one cannot check them. Without them, what has expired would look lost. " +
	"Nothing was changed: keep the earlier release on this cluster for as long as its entries are needed, and set up a new cluster for this one")

// A CutSet is the highest cut of every life that has one. It never changes.
type CutSet struct {
	Cuts []*trust.Cut // in the order of their streams
	// Digest is the same on two servers if and only if they have cut every life equally far.
	Digest trust.Digest

	groups     cutGroups
	latestDate int64         // of any of the cuts
	madeAt     time.Duration // on the clock of Store.elapsed
}

// A cutKeeper is the store's state for its cuts.
type cutKeeper struct {
	writing gate.Lock // held to write the cuts file
	// set changes together with the streams' own cuts, under the account's lock.
	set *CutSet
	// fileIsBehind means that a cut is in force which the cuts file lacks.
	fileIsBehind      atomic.Bool
	isUnerasedUnsaved bool // under writing
}

// Cut returns a stream's highest cut, or nil. Nobody may change it.
func (s *Store) Cut(name chain.Stream) *trust.Cut {
	if st := s.streams.find(name); st != nil {
		return st.cut.Load()
	}
	return nil
}

// Cuts returns all cuts. They explain whatever an earlier call of any reader has left out.
func (s *Store) Cuts() *CutSet {
	s.account.mu.RLock()
	defer s.account.mu.RUnlock()
	return s.cuts.set
}

// AddCuts syncs those of some cuts that are higher than the store's own, and then hides
// what lies below them. The caller has checked their signatures. After an error none of
// them is in force, though the next start may find them.
//
// A disk with no room is no error, since the server could not vote without its peers' cuts. They
// are then obeyed from memory, and only deleting waits. So a restart shows more, and never less.
func (s *Store) AddCuts(cuts []trust.Cut) error {
	s.cuts.writing.Lock()
	defer s.cuts.writing.Unlock()
	return s.addCuts(cuts)
}

func (s *Store) addCuts(cuts []trust.Cut) error {
	higher := map[chain.Stream]*trust.Cut{}
	for _, cut := range cuts {
		name := chain.StreamOf(&cut)
		if cut.Epoch > max(s.Cut(name).FirstKept(), higher[name].FirstKept()) {
			higher[name] = &cut
		}
	}
	if len(higher) == 0 {
		return nil
	}

	var rising, all []*trust.Cut
	for _, cut := range higher {
		rising = append(rising, cut)
	}
	slices.SortFunc(rising, compareCuts)
	for _, cut := range s.Cuts().Cuts {
		if higher[chain.StreamOf(cut)] == nil {
			all = append(all, cut)
		}
	}
	all = append(all, rising...)
	err := s.writeCuts(all)
	if durable.IsFull(err) {
		s.cuts.fileIsBehind.Store(true)
	} else if err != nil {
		return err
	}

	s.account.mu.Lock()
	defer s.account.mu.Unlock()
	s.enforceCuts(rising)
	return nil
}

func compareCuts(a, b *trust.Cut) int { return chain.StreamOf(a).Compare(chain.StreamOf(b)) }

// enforceCuts hides what lies below some cuts, and reports whether
// any of them was new. The caller holds the account's lock.
func (s *Store) enforceCuts(cuts []*trust.Cut) (anyIsNew bool) {
	for _, cut := range cuts {
		st := s.streams.ensure(chain.StreamOf(cut))
		if cut.Epoch > st.cut.Load().FirstKept() {
			st.cut.Store(cut)
			s.account.streamChanged(st)
			anyIsNew = true
		}
	}
	if anyIsNew {
		s.cuts.set = s.collectCuts()
	}
	return anyIsNew
}

// collectCuts makes the set of the streams' cuts.
//
// The digest covers only how far each life is cut. The authority may sign the same epoch
// twice with different dates, and servers that keep different ones have nothing to exchange.
func (s *Store) collectCuts() *CutSet {
	set := &CutSet{madeAt: s.elapsed()}
	digest := sha256.New()
	var item []byte
	for _, st := range s.streams.inOrder() {
		cut := st.cut.Load()
		if cut == nil {
			continue
		}
		set.Cuts = append(set.Cuts, cut)
		set.latestDate = max(set.latestDate, cut.Date.UnixMicro())
		item = st.name.Append(item[:0])
		item = codec.U32(item, cut.Epoch)
		digest.Write(item)
	}
	set.Digest = trust.Digest(digest.Sum(nil))
	return set
}

// writeCuts replaces the cuts file. The caller holds cuts.writing.
func (s *Store) writeCuts(cuts []*trust.Cut) error {
	if err := s.saveUnerased(); err != nil {
		return err
	}
	var fields []byte
	for _, cut := range cuts {
		fields = cut.Append(fields)
	}
	return s.writeState(cutsFile, frame.Cuts, fields)
}

// loadCuts is the first step of a start, before anything is listed.
func (s *Store) loadCuts() error {
	r, err := s.readState(cutsFile, frame.Cuts)
	if r == nil {
		return err
	}
	var cuts []*trust.Cut
	for r.Err() == nil && r.Len() > 0 {
		cut := new(trust.Cut)
		cut.Read(r)
		cuts = append(cuts, cut)
	}
	if r.Err() != nil {
		s.opts.Logger.Warn("the file of cuts is damaged: they are taken from the catalogue and from the peers")
		return nil
	}
	s.account.mu.Lock()
	defer s.account.mu.Unlock()
	s.enforceCuts(cuts)
	return nil
}

// mendCutsFile is syncCuts for a caller that can wait for room.
func (s *Store) mendCutsFile() error { return unlessFull(s.syncCuts()) }

// syncCuts returns once the cuts file has every cut that is in force. It comes before all deleting.
func (s *Store) syncCuts() error {
	s.cuts.writing.Lock()
	defer s.cuts.writing.Unlock()
	if !s.cuts.fileIsBehind.Swap(false) {
		return nil
	}
	err := s.writeCuts(s.Cuts().Cuts)
	if err != nil {
		s.cuts.fileIsBehind.Store(true)
	}
	return err
}
