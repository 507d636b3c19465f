package server

import (
	"cmp"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/lost"
)

// This file is about the cuts that a legal hold contests (R33). The invariant is that a server
// erases nothing which a hold that it has may cover, whatever its peers show.
//
// To obey a cut has two parts. The server refuses offers below it, since peers that have erased can
// no longer object to a rival there. And it erases. Four peers can bring about the first part, which
// makes the cut a fence. The second waits until it takes nothing that is on hold.

// contestedCuts remembers what the peers have shown of the contested cuts of each life.
// A restart forgets it, and the peers show it all again before the server votes.
type contestedCuts struct {
	mu     sync.Mutex
	byLife map[chain.Stream]*contest
}

type contest struct {
	showings expiry.Showings
	fence    *trust.Cut // the highest that four peers have confirmed, or nil
}

// confirm notes that a peer has shown a signed cut, and reports whether four have.
func (c *contestedCuts) confirm(peer int, cut *trust.Cut) bool {
	if peer == noPeer {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	life := chain.StreamOf(cut)
	if c.byLife == nil {
		c.byLife = map[chain.Stream]*contest{}
	}
	if c.byLife[life] == nil {
		c.byLife[life] = new(contest)
	}
	shown := c.byLife[life]
	shown.showings.Note(peer, cut)
	if !shown.showings.Confirm(cut) {
		return false
	}
	if cut.Epoch > shown.fence.FirstKept() {
		shown.fence = cut
	}
	return true
}

// isRepeated reports whether a peer has shown so high a cut before, and four still have not.
// That is known without a signature, so a peer cannot have one checked again and again.
func (c *contestedCuts) isRepeated(peer int, cut *trust.Cut) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	shown := c.byLife[chain.StreamOf(cut)]
	return peer != noPeer && shown != nil && cut.Epoch <= shown.showings[peer] && !shown.showings.Confirm(cut)
}

// isFenced reports whether four peers have confirmed a cut that is at least as high.
func (c *contestedCuts) isFenced(cut *trust.Cut) bool {
	return cut.Epoch <= c.fenceOf(chain.StreamOf(cut)).FirstKept()
}

// fenceOf returns nil for a life that has none.
func (c *contestedCuts) fenceOf(life chain.Stream) *trust.Cut {
	c.mu.Lock()
	defer c.mu.Unlock()
	if shown := c.byLife[life]; shown != nil {
		return shown.fence
	}
	return nil
}

// explainByFences is given the holes that repair will not fill, and reports whether it has found a cut for any.
//
// Peers show only their highest cut. So a new disk never hears of the one that has erased a life's beginning, if a hold
// has overtaken the next. It takes that next one, suspended as its peers have it, and can then show it to investigators too.
func (s *Server) explainByFences(holes []lost.Hole) bool {
	var fences []trust.Cut
	for _, hole := range holes {
		fence := s.contested.fenceOf(hole.Stream)
		isHigher := fence.FirstKept() > s.store.Cut(hole.Stream).FirstKept()
		if isHigher && hole.First < fence.FirstSeq && s.mayTakeWhatIsHeld(fence, s.Known().All()) {
			fences = append(fences, *fence)
		}
	}
	if len(fences) == 0 {
		return false
	}
	const mayErase = false
	if err := s.ledger.AddCuts(fences, mayErase); err != nil {
		s.log.Warn("cannot keep the cuts that explain what this server lacks", "error", err)
		return false
	}
	s.reviewObeyedCuts(nil)
	return true
}

// mustKeepBelow reports whether obeying a contested cut could erase something that is on hold.
//
// A server with a new disk has nothing to erase, but four peers may have kept those epochs. It
// lets repair fetch them first, or a few new disks would do what the cut was not allowed to.
func (s *Server) mustKeepBelow(cut *trust.Cut, files []*trust.Cluster) bool {
	if !s.mayTakeWhatIsHeld(cut, files) {
		return false
	}
	life := chain.StreamOf(cut)
	// This comes before the look at the disk, so that the look finds all that repair has fetched.
	if !s.repairer.IsSettled(life) {
		return true
	}
	awaitsObject, err := s.awaitsObject(life, 0, false)
	if err != nil || awaitsObject {
		return true
	}
	stretches, err := s.store.Stretches(life)
	if err != nil {
		return true
	}
	return len(stretches) > 0 && stretches[0].Epochs.First < cut.Epoch
}

// reviewObeyedCuts is given the lives of which four peers may keep epochs that this server has cut.
//
// If a hold has overtaken such a cut, the server suspends it until the release, and repair refills it. The server
// then has to compare anew. So all cuts under a hold are suspended together, and liars cannot repeat that life by life.
func (s *Server) reviewObeyedCuts(keptByPeers []chain.Stream) {
	isHeld := func(cut *trust.Cut) bool { return s.mayTakeWhatIsHeld(cut, s.Known().All()) }
	s.eraseIfAllAreHeard()
	err := s.suspendUnerasedCuts(isHeld)
	for _, life := range keptByPeers {
		if isHeld(s.store.Cut(life)) {
			err = s.store.SuspendCuts(isHeld)
			break
		}
	}
	// A server that is starting may have lost its copy of the hold.
	if s.repairer.State() != chain.Starting {
		err = cmp.Or(err, s.store.ResumeCuts(isHeld))
	}
	if err != nil {
		s.log.Warn("cannot note which cuts are suspended for a legal hold", "error", err)
	}
}

// suspendUnerasedCuts brings back what is on hold, and was only hidden. It can then be read, and repaired on new disks.
func (s *Server) suspendUnerasedCuts(isHeld func(*trust.Cut) bool) error {
	overtaken := map[*trust.Cut]bool{}
	for _, cut := range s.store.UnerasedCuts() {
		if isHeld(cut) {
			overtaken[cut] = true
		}
	}
	if len(overtaken) == 0 {
		return nil
	}
	return s.store.SuspendCuts(func(cut *trust.Cut) bool { return overtaken[cut] })
}

// isContested reports whether a cut's signer may not have known of a hold.
func (s *Server) isContested(cut *trust.Cut, files []*trust.Cluster) bool {
	return slices.ContainsFunc(files, cut.IsContestedBy) || s.sealedHolds().ContestCut(cut)
}

// mayTakeWhatIsHeld cannot know the hosts or the period of a quiet hold.
func (s *Server) mayTakeWhatIsHeld(cut *trust.Cut, files []*trust.Cluster) bool {
	holdsSome := func(file *trust.Cluster) bool { return expiry.MayTakeWhatIsHeld(cut, file) }
	return slices.ContainsFunc(files, holdsSome) || s.sealedHolds().ContestCut(cut)
}
