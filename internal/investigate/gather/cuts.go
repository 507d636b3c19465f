package gather

import (
	"fmt"
	"sync"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// shownCuts has the cuts that any server has shown in any answer of one rebuild (R33).
//
// An honest server shows a cut before it leaves out what lies below. So by the time that
// a rebuild finds something missing for that reason, the cut is here, and it reaches the
// sink ahead of the hole that it explains.
type shownCuts struct {
	mu   sync.Mutex
	cuts *proof.Cuts
}

func newShownCuts(cluster *trust.Cluster, host string) *shownCuts {
	return &shownCuts{cuts: proof.NewCuts(cluster, host)}
}

// receive takes a frame that carries a cut.
func (s *shownCuts) receive(f wire.Frame) error {
	var m wire.Cut
	if err := f.Decode(&m); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.cuts.Add(&m.Cut); err != nil {
		return fmt.Errorf("%w: %w", fetch.ErrJunk, err)
	}
	return nil
}

func (s *shownCuts) addFrom(statement *chain.Statement) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cuts.AddFrom(statement)
}

// of returns the highest cut of a life, or nil.
func (s *shownCuts) of(life uint32) *trust.Cut {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cuts.Of(life)
}

// firstKept returns the epoch at which a life is to be read: 1, unless it has a cut.
func (s *shownCuts) firstKept(life uint32) uint32 { return max(s.of(life).FirstKept(), 1) }

// keptPart returns what a server claims of the epochs from firstKept on. One that lacks
// the cut still lists what has expired, and that must neither be read nor held against it.
func keptPart(claimed *chain.Life, firstKept uint32) *chain.Life {
	if firstKept == 1 {
		return claimed
	}
	kept := &chain.Life{Life: claimed.Life}
	if claimed.Epochs.Last < firstKept {
		return kept
	}
	kept.Epochs = chain.Range{First: max(claimed.Epochs.First, firstKept), Last: claimed.Epochs.Last}
	if claimed.Start != 0 {
		kept.Start = max(claimed.Start, firstKept)
	}
	for _, g := range claimed.Touched {
		if g.Last >= firstKept {
			kept.Touched = append(kept.Touched, chain.Range{First: max(g.First, firstKept), Last: g.Last})
		}
	}
	return kept
}
