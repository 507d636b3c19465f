package gather

import (
	"math"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// This file works out from the statements of a view where to look. It does no I/O.

// mustLook reports whether something that some servers claim could have been saved (R18).
func (v *view) mustLook(claimants disperse.Set) bool { return quorum.MustLook(claimants, v.usable) }

// doubtful reports whether a claim has to be followed although only liars may be making it.
func (v *view) doubtful(claimants disperse.Set) bool {
	return v.mustLook(claimants) && !quorum.Believed(claimants)
}

func anyone(claimants disperse.Set) bool { return claimants != 0 }

// holders returns the servers whose statements name a life.
func (v *view) holders(life uint32) (holders disperse.Set) {
	for server := range v.spoke.All() {
		if v.answers[server].life(life) != nil {
			holders = holders.With(server)
		}
	}
	return holders
}

// overreaching returns the servers whose last life too few others name. They may be honest, but are better asked last.
func (v *view) overreaching() (servers disperse.Set) {
	for server := range v.spoke.All() {
		lives := v.answers[server].statement.Lives
		if len(lives) > 0 && !quorum.Believed(v.holders(lives[len(lives)-1].Life)) {
			servers = servers.With(server)
		}
	}
	return servers
}

// nextLife returns the lowest life after the given one that must be looked at, or 0.
func (v *view) nextLife(after uint32) (next uint32) {
	if after == math.MaxUint32 {
		return 0
	}
	for server := range v.spoke.All() {
		for _, named := range v.answers[server].livesFrom(after + 1) {
			if next != 0 && named.Life >= next {
				break
			}
			if v.mustLook(v.holders(named.Life)) {
				next = named.Life
			}
		}
	}
	return next
}

// claimed returns what a holder says of a life, less what has expired.
func (v *view) claimed(server int, life uint32) *chain.Life {
	return keptPart(v.answers[server].life(life), v.cuts.firstKept(life))
}

// A claim picks some epochs out of what a statement says of a life.
type claim func(*chain.Life) []chain.Range

// touched is the epochs that may have entries of the window.
func touched(l *chain.Life) []chain.Range { return l.Touched }

// held is the epochs up to the last that the server has.
func held(l *chain.Life) []chain.Range { return []chain.Range{{First: 1, Last: l.Epochs.Last}} }

// reached is the epochs from the first that reaches the window's start.
func reached(l *chain.Life) []chain.Range {
	if l.Start == 0 {
		return nil
	}
	return []chain.Range{{First: l.Start, Last: seal.MaxEpoch}}
}

// where returns, in order, the epochs whose claimants pass a test.
func (v *view) where(life uint32, of claim, test func(disperse.Set) bool) (found []chain.Range) {
	// The claimants change only at the edges of the claims.
	var claims [disperse.Servers][]chain.Range
	var edges []uint32
	for server := range v.holders(life).All() {
		claims[server] = of(v.claimed(server, life))
		for _, g := range claims[server] {
			first := min(max(g.First, 1), seal.MaxEpoch+1)
			next := min(g.Last, seal.MaxEpoch) + 1
			edges = append(edges, first, next)
		}
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)

	for i := 1; i < len(edges); i++ {
		between := chain.Range{First: edges[i-1], Last: edges[i] - 1}
		var claimants disperse.Set
		for server := range claims {
			if covers(claims[server], between.First) {
				claimants = claimants.With(server)
			}
		}
		if !test(claimants) {
			continue
		}
		if n := len(found); n > 0 && found[n-1].Last+1 == between.First {
			found[n-1].Last = between.Last
		} else {
			found = append(found, between)
		}
	}
	return found
}

func covers(ranges []chain.Range, epoch uint32) bool {
	return slices.ContainsFunc(ranges, func(g chain.Range) bool { return g.Has(epoch) })
}

func size(ranges []chain.Range) (n int) {
	for _, g := range ranges {
		n += int(g.Last-g.First) + 1
	}
	return n
}

// lastEpoch returns the highest epoch whose claimants pass a test, or 0.
func (v *view) lastEpoch(life uint32, test func(disperse.Set) bool) uint32 {
	ranges := v.where(life, held, test)
	if len(ranges) == 0 {
		return 0
	}
	return ranges[len(ranges)-1].Last
}

// start returns the lowest epoch that may reach the window, or else the one after the last.
func (v *view) start(life uint32) uint32 {
	ranges := v.where(life, reached, v.mustLook)
	if len(ranges) == 0 {
		return v.lastEpoch(life, v.mustLook) + 1
	}
	return ranges[0].First
}

// detour returns how many more epochs a window takes if it follows the claims of wider,
// which has the statements of v and some more.
func (v *view) detour(life uint32, wider *view) int {
	moreTouched := size(wider.where(life, touched, anyone)) - size(v.where(life, touched, anyone))
	earlierStart := int(v.start(life)) - int(wider.start(life))
	return max(moreTouched, 0) + max(earlierStart, 0)
}

// A spotCheck is an epoch of which a server has said something that can be checked.
type spotCheck struct {
	server int
	epoch  uint32
	test   func(chain.Window, *chain.Span) bool
}

// spotChecks returns the far ends of the claims about a window that would be costly to
// follow and that only liars may be making: an early start, or wide stretches.
func (v *view) spotChecks(life uint32, uncheckedStart int) (marks []spotCheck) {
	early := v.where(life, reached, v.doubtful)
	wide := v.where(life, touched, v.doubtful)
	for server := range v.holders(life).All() {
		claimed := v.claimed(server, life)
		if size(early) > uncheckedStart && covers(early, claimed.Start) {
			marks = append(marks, spotCheck{server: server, epoch: claimed.Start, test: chain.Window.Reached})
		}
		if size(wide) <= maxUnchecked {
			continue
		}
		for _, g := range claimed.Touched {
			for _, epoch := range []uint32{g.First, g.Last} {
				if covers(wide, min(max(epoch, 1), seal.MaxEpoch)) {
					marks = append(marks, spotCheck{server: server, epoch: epoch, test: chain.Window.Touches})
				}
			}
		}
	}
	return marks
}
