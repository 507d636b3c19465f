package gather

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/gate"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// shownCuts has the cuts that any server has shown in any answer of one rebuild (R33).
//
// An honest server shows a cut before it leaves out what lies below. So by the time that
// a rebuild finds something missing for that reason, the cut is here, and it reaches the
// sink ahead of the hole that it explains.
//
// A cut that a hold contests is ignored until four servers have shown it (see expiry.Showings).
// That is in time too, since nothing is missing until seven have left it out. It is then put off
// for as long as the epochs below it can still be proven: see held.go.
type shownCuts struct {
	host        string
	askForHolds func() expiry.SealedHolds
	learning    gate.Once // of those, before the first cut is weighed

	mu      sync.Mutex
	cluster *trust.Cluster
	sealed  expiry.SealedHolds
	cuts    *proof.Cuts // that count
	shown   map[uint32]*shownOfLife
}

// shownOfLife is the highest cut of one life that each server has shown.
type shownOfLife struct {
	showings expiry.Showings
	cuts     [disperse.Servers]*trust.Cut
	putOff   []*trust.Cut // signed, contested, shown by four, and not counted; the lowest first
	isDone   bool         // the life has been read without those
}

func newShownCuts(cluster *trust.Cluster, host string, askForHolds func() expiry.SealedHolds) *shownCuts {
	return &shownCuts{host: host, askForHolds: askForHolds, cluster: cluster, cuts: proof.NewCuts(cluster, host), shown: map[uint32]*shownOfLife{}}
}

func (s *shownCuts) learnSealedHolds() {
	holds := s.askForHolds()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sealed = holds
}

// isContested is called with s.mu held.
func (s *shownCuts) isContested(cut *trust.Cut) bool {
	return cut.IsContestedBy(s.cluster) || s.sealed.ContestCut(cut)
}

// sealedHoldAgainst returns a sealed hold if only such holds keep one of a statement's cuts from counting, and otherwise nil.
func (s *shownCuts) sealedHoldAgainst(statement *chain.Statement) *expiry.SealedHold {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, life := range statement.Lives {
		cut := life.Cut
		if cut == nil || cut.Epoch <= s.cuts.Of(cut.Life).FirstKept() {
			continue
		}
		if hold := s.findSealedHold(cut); hold != nil {
			return hold
		}
	}
	return nil
}

// sealedHoldAgainstCut returns a sealed hold if only such holds contest a cut, and otherwise nil.
func (s *shownCuts) sealedHoldAgainstCut(cut *trust.Cut) *expiry.SealedHold {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.findSealedHold(cut)
}

// findSealedHold is sealedHoldAgainstCut for a caller that holds s.mu.
func (s *shownCuts) findSealedHold(cut *trust.Cut) *expiry.SealedHold {
	if cut.IsContestedBy(s.cluster) {
		return nil
	}
	for _, hold := range s.sealed {
		if (expiry.SealedHolds{hold}).ContestCut(cut) {
			return hold
		}
	}
	return nil
}

// judgeBy weighs all that was shown again, if the verdict will go by a newer cluster file. That
// may have a hold, and a liar's cut may have come before it.
func (s *shownCuts) judgeBy(cluster *trust.Cluster) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if cluster == s.cluster {
		return
	}
	s.cluster = cluster
	s.cuts = proof.NewCuts(cluster, s.host)
	for _, life := range s.shown {
		life.putOff = nil
		s.weigh(life)
	}
}

// receive takes a frame that carries a cut.
func (s *shownCuts) receive(server int, f wire.Frame) error {
	var m wire.Cut
	if err := f.Decode(&m); err != nil {
		return err
	}
	if err := s.add(server, &m.Cut); err != nil {
		return fmt.Errorf("%w: %w", fetch.ErrJunk, err)
	}
	return nil
}

// addFrom adds the cuts of a statement, up to the first that is forged.
func (s *shownCuts) addFrom(statement *chain.Statement) {
	for _, life := range statement.Lives {
		if life.Cut == nil {
			continue
		}
		if err := s.add(int(statement.Server), life.Cut); err != nil {
			return
		}
	}
}

// add takes a cut that a server has shown. It fails for one that would be the highest of its life, and is forged.
func (s *shownCuts) add(server int, cut *trust.Cut) error {
	s.learning.Do(s.learnSealedHolds)
	s.mu.Lock()
	defer s.mu.Unlock()
	keeper := s.cuts
	isNew := cut.Epoch > s.cuts.Of(cut.Life).FirstKept()
	if isNew && s.isContested(cut) {
		keeper = proof.NewCuts(s.cluster, s.host) // it is only checked for now
	}
	if err := keeper.Add(cut); err != nil {
		return err
	}

	life := s.shown[cut.Life]
	if life == nil {
		life = new(shownOfLife)
		s.shown[cut.Life] = life
	}
	if cut.Epoch > life.cuts[server].FirstKept() {
		life.cuts[server] = cut
		life.showings.Note(server, cut.Epoch)
		s.weigh(life)
	}
	return nil
}

// weigh lets those of a life's cuts count that no hold contests, and puts off the others that four
// have shown. One that is forged is left out. The caller holds s.mu.
func (s *shownCuts) weigh(life *shownOfLife) {
	for _, cut := range life.cuts {
		if cut != nil && !s.isContested(cut) {
			s.cuts.Add(cut)
		}
	}
	for _, cut := range life.cuts {
		if cut.FirstKept() == 0 || cut.Epoch <= s.cuts.Of(cut.Life).FirstKept() || !life.showings.Confirm(cut.Epoch) {
			continue
		}
		byEpoch := func(other *trust.Cut, epoch uint32) int { return cmp.Compare(other.Epoch, epoch) }
		at, isThere := slices.BinarySearchFunc(life.putOff, cut.Epoch, byEpoch)
		if !isThere && cut.Verify(s.cluster) == nil {
			life.putOff = slices.Insert(life.putOff, at, cut)
		}
	}
	s.dropCounted(life)
}

// dropCounted forgets the cuts that were put off, and that a cut which counts has overtaken.
func (s *shownCuts) dropCounted(life *shownOfLife) {
	life.putOff = slices.DeleteFunc(life.putOff, func(cut *trust.Cut) bool { return cut.Epoch <= s.cuts.Of(cut.Life).FirstKept() })
}

// lowestPutOff returns the lowest cut of a life that is put off, or nil.
func (s *shownCuts) lowestPutOff(life uint32) *trust.Cut {
	s.mu.Lock()
	defer s.mu.Unlock()
	if shown := s.shown[life]; shown != nil && len(shown.putOff) > 0 {
		return shown.putOff[0]
	}
	return nil
}

// allPutOff returns the cuts of all lives that are put off.
func (s *shownCuts) allPutOff() (cuts []*trust.Cut) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, life := range s.shown {
		if !life.isDone {
			cuts = append(cuts, life.putOff...)
		}
	}
	return cuts
}

// doWithout is for a life that has been read without the cuts that are put off. Those never count.
func (s *shownCuts) doWithout(life uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shown[life].isDone = true
}

// count lets a cut count that was put off.
func (s *shownCuts) count(cut *trust.Cut) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cuts.Add(cut) // its signature is checked already
	s.dropCounted(s.shown[cut.Life])
}

// notFromStatements returns the cuts that count, and that a sink may not take from a statement. After a sealed hold it takes none.
func (s *shownCuts) notFromStatements(hasSealedHold bool) []*trust.Cut {
	s.mu.Lock()
	defer s.mu.Unlock()
	if hasSealedHold {
		return s.cuts.All()
	}
	return slices.DeleteFunc(s.cuts.All(), func(cut *trust.Cut) bool { return !s.isContested(cut) })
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
