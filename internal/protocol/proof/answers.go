package proof

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// This file decides when enough servers have been asked about an epoch (R18).

// Answers is what the servers have said about one epoch so far.
type Answers struct {
	Outlines [disperse.Servers]*chain.Outline // nil where none came; empty from a server that holds nothing
	Fetched  disperse.Set                     // have sent all that they are going to
	Usable   disperse.Set                     // were past starting when they were asked
	Ready    disperse.Set                     // were caught up, too
	// Doubted is the servers that are asked only for shares that are missing,
	// and no longer to explain their outlines.
	Doubted disperse.Set
	// LastIndex is the last that can have been saved when the rebuild began.
	// Nobody is waited for on account of later batches: a running host always
	// has some on their way.
	LastIndex uint32
}

// exhausted returns the servers that have answered, and will supply nothing more at a position.
func (answers *Answers) exhausted(checkpoint chain.Hash, index uint32) disperse.Set {
	exhausted := answers.Fetched
	for server, outline := range answers.Outlines {
		if outline == nil || exhausted.Has(server) {
			continue
		}
		if !outline.Holds(checkpoint, index) {
			exhausted = exhausted.With(server)
		}
	}
	return exhausted
}

// couldComplete returns the servers that may still supply a share at a position. It
// returns none if even all of them would not make four, with the shares already offered.
func (answers *Answers) couldComplete(offered disperse.Set, checkpoint chain.Hash, index uint32) disperse.Set {
	remaining := disperse.Everyone &^ answers.exhausted(checkpoint, index)
	if !quorum.CanRebuild(offered | remaining) {
		return 0
	}
	return remaining
}

// denied returns the ready servers that have nothing more to supply at a position.
func (answers *Answers) denied(checkpoint chain.Hash, index uint32) disperse.Set {
	return answers.Ready & answers.exhausted(checkpoint, index)
}

// Heard returns the servers that can hold nothing that the assembly does not know of.
func (a *Assembly) Heard(answers *Answers) disperse.Set {
	heard := answers.Fetched
	for server, outline := range answers.Outlines {
		if outline != nil && a.Explains(outline) {
			heard = heard.With(server)
		}
	}
	return heard
}

// Explains reports whether every header and checkpoint that an outline sums up is known
// and signed. An outline is never believed: it either matches what is proven,
// or its server is asked to show what it has.
func (a *Assembly) Explains(outline *chain.Outline) bool {
	for i := range outline.Spans {
		if !a.explainsSpan(&outline.Spans[i]) {
			return false
		}
	}
	return true
}

func (a *Assembly) explainsSpan(span *chain.Span) bool {
	if span.Indexes.Last == 0 {
		return a.findBranch(span.Tip) != nil // it is only a checkpoint
	}
	tip := a.find(span.Indexes.Last, span.Tip)
	return tip != nil && tip.isSigned() && tip.chainStart <= span.Indexes.First
}

// Shown reports whether a server has offered all that its outline claims.
func (a *Assembly) Shown(server int, outline *chain.Outline) bool {
	for i := range outline.Spans {
		if !a.shownSpan(server, &outline.Spans[i]) {
			return false
		}
	}
	return true
}

func (a *Assembly) shownSpan(server int, span *chain.Span) bool {
	br := a.findBranch(span.Checkpoint)
	if br == nil {
		return false
	}
	if span.Indexes.First == 0 && !br.offered.Has(server) {
		return false
	}
	c := a.find(span.Indexes.Last, span.Tip)
	for index := span.Indexes.Last; index >= max(span.Indexes.First, 1); index-- {
		if c == nil || !c.isSigned() || !c.offered.Has(server) {
			return false
		}
		c = a.find(index-1, c.Prev)
	}
	return true
}

// Wanted returns the servers whose answers could still change what is proven. It is
// empty once seven have been heard (R18), and everything signed is either opened
// or beyond the reach of all who remain. Only an audit then still asks for a rival that is listed.
//
// A doubted server is not asked just to make up the seven. But it is asked for any share
// that is missing, since it may be honest, and one of only four holders.
func (a *Assembly) Wanted(answers *Answers) disperse.Set {
	var wanted disperse.Set
	heard := a.Heard(answers)
	if !quorum.HeardEnough((heard & answers.Usable).Len()) {
		wanted = disperse.Everyone &^ heard &^ answers.Doubted
	}
	if a.prover.HeadersOnly {
		wanted |= a.listingRivals(answers) &^ heard &^ answers.Doubted
	}
	for _, br := range a.branches {
		if !br.unlocked {
			wanted |= answers.couldComplete(br.offered, br.Hash, 0)
		}
	}
	for c := range a.candidates {
		if wanted|answers.Fetched == disperse.Everyone {
			break
		}
		if c.needsShares() && c.Index <= answers.LastIndex {
			wanted |= answers.couldComplete(c.offered, c.Checkpoint, c.Index)
		}
	}
	return wanted
}

// HasSigned reports whether a signed checkpoint has come.
func (a *Assembly) HasSigned() bool { return len(a.branches) > 0 }

// listingRivals returns the servers whose outline has a second checkpoint that is not known yet. One that seven deny
// was not saved, and changes no entry. But it shows that the host's keys are stolen, which is what an audit looks for.
func (a *Assembly) listingRivals(answers *Answers) (servers disperse.Set) {
	if !a.HasSigned() {
		return 0
	}
	isUnknownCheckpoint := func(span chain.Span) bool { return span.Indexes.First == 0 && a.findBranch(span.Checkpoint) == nil }
	for server, outline := range answers.Outlines {
		if outline != nil && slices.ContainsFunc(outline.Spans, isUnknownCheckpoint) {
			servers = servers.With(server)
		}
	}
	return servers
}

// LacksShares reports whether something signed has yet to open for want of shares.
func (a *Assembly) LacksShares() bool {
	for _, br := range a.branches {
		if !br.unlocked {
			return true
		}
	}
	for c := range a.candidates {
		if c.needsShares() {
			return true
		}
	}
	return false
}

// needsShares reports whether good shares are all that c lacks.
func (c *candidate) needsShares() bool {
	return c.isSigned() && c.branch.unlocked && !c.decoded
}
