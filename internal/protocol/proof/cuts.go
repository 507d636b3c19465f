package proof

import (
	"fmt"
	"maps"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Cuts has the highest cut of each life of one host, of all that were shown (R33).
//
// Only the authority can make a cut, so it does not matter who shows one. A liar that
// withholds a cut, or shows an old one, changes nothing: an honest server that has
// deleted anything shows the cut that told it to.
type Cuts struct {
	cluster *trust.Cluster
	host    string
	highest map[uint32]*trust.Cut
}

// NewCuts returns the cuts of a host of which none has been shown yet.
func NewCuts(cluster *trust.Cluster, host string) *Cuts {
	return &Cuts{cluster: cluster, host: host, highest: map[uint32]*trust.Cut{}}
}

// Add keeps a cut if it is the highest of its life. It returns an error for one that
// would be, and that the authority has not signed for this host.
func (s *Cuts) Add(cut *trust.Cut) error {
	if cut.Host != s.host {
		return fmt.Errorf("a cut of %s is shown for %s", cut.Host, s.host)
	}
	if cut.Epoch <= s.highest[cut.Life].FirstKept() {
		return nil
	}
	if err := cut.Verify(s.cluster); err != nil {
		return err
	}
	s.highest[cut.Life] = cut
	return nil
}

// CanLower reports whether a cut may count only up to an epoch below it. That expires nothing which the cut itself would keep.
func CanLower(cut *trust.Cut, to *SignedEpoch) bool {
	isSingleAndBelow := to.Life == cut.Life && to.Epoch < cut.Epoch && len(to.Branches) == 1
	return isSingleAndBelow && to.Branches[0].Lack == None && to.Branches[0].Checkpoint.FirstSeq <= cut.FirstSeq
}

// IsLowered reports whether a cut that Cuts has kept comes from AddLowered. The authority has then not named its checkpoint.
func IsLowered(kept *trust.Cut) bool { return kept.Signature == trust.Signature{} }

// AddLowered lets a cut count only up to an epoch, since a legal hold has overtaken it. The caller has checked its
// signature, and CanLower. What is kept for it names that epoch's checkpoint, and so has no signature.
func (s *Cuts) AddLowered(signed *trust.Cut, to *SignedEpoch) {
	if to.Epoch > s.highest[to.Life].FirstKept() {
		first := to.Branches[0]
		lowered := *signed
		lowered.Epoch, lowered.Checkpoint, lowered.FirstSeq = to.Epoch, first.Hash, first.Checkpoint.FirstSeq
		lowered.EndIsUnsure, lowered.Signature = false, trust.Signature{}
		s.highest[to.Life] = &lowered
	}
}

// AddFrom adds the cuts of a statement, up to the first that is forged. No honest
// server shows such a one, and a liar could otherwise have thousands checked.
//
// It passes over a cut that a hold contests, for which one statement is not enough.
func (s *Cuts) AddFrom(statement *chain.Statement) {
	for _, life := range statement.Lives {
		if life.Cut == nil || life.Cut.IsContestedBy(s.cluster) {
			continue
		}
		if err := s.Add(life.Cut); err != nil {
			return
		}
	}
}

// Of returns the highest cut of a life, or nil.
func (s *Cuts) Of(life uint32) *trust.Cut { return s.highest[life] }

// All returns the highest cut of each life that has one, in the order of the lives.
func (s *Cuts) All() []*trust.Cut {
	var all []*trust.Cut
	for _, life := range slices.Sorted(maps.Keys(s.highest)) {
		all = append(all, s.highest[life])
	}
	return all
}
