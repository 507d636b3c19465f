package lost

import (
	"context"
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// If the end of a stream is lost, the server has no later header of its own. But a peer that still has that end
// can show one. Three peers' lists prove nothing, since liars can list anything, so the search asks for the header.

// A proof is what the header at a thin end says. It is zero if the peer has shown none.
type proof struct {
	saved    chain.Position
	firstSeq uint64
	signer   trust.Enrollment
}

// provenTails returns the ends of streams that were saved, and that the server lacks. Each peer gets only so long,
// so that a liar cannot hold the search up. What is left is asked in later passes.
func (s *Search) provenTails(ctx context.Context) map[chain.Stream]Hole {
	ctx, cancel := context.WithTimeout(ctx, tailsPatience)
	defer cancel()
	var byPeer [disperse.Servers][]Hole
	var asking sync.WaitGroup
	for peer := range disperse.Servers {
		asking.Go(func() { byPeer[peer] = s.tailsProvenBy(ctx, peer) })
	}
	asking.Wait()

	tails := map[chain.Stream]Hole{}
	for _, holes := range byPeer {
		for _, hole := range holes {
			if hole.Last > tails[hole.Stream].Last {
				tails[hole.Stream] = hole
			}
		}
	}
	return tails
}

// tailsProvenBy asks about an end only once for as long as the peer lists it.
func (s *Search) tailsProvenBy(ctx context.Context, peer int) (tails []Hole) {
	proofs := map[catchup.ThinEnd]proof{}
	questions := 0
	for _, end := range s.config.Repairer.ThinEnds(peer) {
		own, err := s.ownEnd(end.Stream)
		if err != nil || end.NextSeq <= own.nextSeq || s.isOrderedAway(end) {
			continue
		}
		p, isKnown := s.proofs[peer][end]
		if !isKnown && questions < tailsInAPass && ctx.Err() == nil {
			questions++
			p, isKnown = s.askForProof(ctx, peer, end)
		}
		if isKnown {
			proofs[end] = p
		}
		if p.saved.Compare(own.at) > 0 && p.firstSeq > own.nextSeq {
			tails = append(tails, Hole{Stream: end.Stream, First: own.nextSeq, Last: s.lastLostBy(&p)})
		}
	}
	s.proofs[peer] = proofs
	return tails
}

// isOrderedAway also counts a cut that is suspended, since the other peers may have obeyed it.
func (s *Search) isOrderedAway(end catchup.ThinEnd) bool {
	files := s.config.Store
	return !files.Keepable(end.Stream).Has(end.At.Epoch) || end.At.Epoch < files.Cut(end.Stream).FirstKept()
}

// lastLostBy leaves the loss of a closed life without an end, so that one acceptance covers it for good.
// A liar who has its keys could otherwise sign a later header after each.
func (s *Search) lastLostBy(p *proof) uint64 {
	if s.config.IsClosed(&p.signer) {
		return toTheEnd
	}
	return p.firstSeq - 1
}

func (s *Search) askForProof(ctx context.Context, peer int, end catchup.ThinEnd) (p proof, isAnswered bool) {
	header, signer, err := s.config.Repairer.SignedEnd(ctx, peer, end)
	if header == nil {
		return proof{}, err == nil
	}
	return proof{saved: savedBy(end.At.Epoch, header), firstSeq: header.FirstSeq, signer: *signer}, true
}

// ownEnd returns where a walk through all that the store has of a stream would end. It reads no disk.
func (s *Search) ownEnd(stream chain.Stream) (*walk, error) {
	stretches, err := s.config.Store.Stretches(stream)
	if len(stretches) == 0 {
		return walkFrom(s.config.Store.Cut(stream)), err
	}
	last := stretches[len(stretches)-1]
	return &walk{at: chain.Position{Epoch: last.Epochs.Last, Index: last.Index}, nextSeq: last.NextSeq}, err
}
