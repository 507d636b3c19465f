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
