package gather

import (
	"context"
	"slices"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/internal/seal"
)

// maxUnchecked is how many epochs are simply read on the word of three servers
// or fewer. For more, they must first show that the far ends are as they say.
const maxUnchecked = 16

// needed reports whether something that some servers claim could have been
// saved. It could not if seven others, past starting, do not claim it (R18).
func (v *view) needed(claimants disperse.Set) bool {
	return claimants != 0 && (v.usable&^claimants).Len() < disperse.Quorum
}

// backed reports whether a claim has an honest server behind it.
func backed(claimants disperse.Set) bool { return claimants.Len() > disperse.Liars }

func (v *view) holders(life uint32) (holders disperse.Set) {
	for server := range v.spoke.All() {
		if v.answers[server].lives[life] != nil {
			holders = holders.With(server)
		}
	}
	return holders
}

// nextLife returns the lowest life after the given one that must be looked at, or 0.
func (v *view) nextLife(after uint32) (next uint32) {
	for server := range v.spoke.All() {
		for life := range v.answers[server].lives {
			if life > after && (next == 0 || life < next) && v.needed(v.holders(life)) {
				next = life
			}
		}
	}
	return next
}

// A claim picks some epochs out of what a statement says of a life.
type claim func(*chain.Life) []chain.Range

func touched(l *chain.Life) []chain.Range { return l.Touched }

// held includes the last epoch that expired, whose checkpoint dates the expiry.
func held(l *chain.Life) []chain.Range {
	return []chain.Range{{First: 1, Last: max(l.Epochs.Last+1, l.Floor, 1) - 1}}
}

func reached(l *chain.Life) []chain.Range {
	if l.Start == 0 {
		return nil
	}
	return []chain.Range{{First: l.Start, Last: seal.MaxEpoch}}
}

// where returns, in order, the epochs whose claimants pass a test.
func (v *view) where(life uint32, of claim, test func(disperse.Set) bool) (found []chain.Range) {
	var claims [disperse.Servers][]chain.Range
	var edges []uint32
	for server := range v.holders(life).All() {
		claims[server] = of(v.answers[server].lives[life])
		for _, g := range claims[server] {
			edges = append(edges, min(max(g.First, 1), seal.MaxEpoch+1), min(g.Last, seal.MaxEpoch)+1)
		}
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	for i := 1; i < len(edges); i++ {
		var claimants disperse.Set
		for server := range claims {
			if covers(claims[server], edges[i-1]) {
				claimants = claimants.With(server)
			}
		}
		if !test(claimants) {
			continue
		}
		if n := len(found); n > 0 && found[n-1].Last+1 == edges[i-1] {
			found[n-1].Last = edges[i] - 1
		} else {
			found = append(found, chain.Range{First: edges[i-1], Last: edges[i] - 1})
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

// head returns the highest epoch whose claimants pass a test, or 0.
func (v *view) head(life uint32, test func(disperse.Set) bool) uint32 {
	if ranges := v.where(life, held, test); len(ranges) > 0 {
		return ranges[len(ranges)-1].Last
	}
	return 0
}

// start returns the lowest epoch that may reach the window, or else the one after the head.
func (v *view) start(life uint32) uint32 {
	if ranges := v.where(life, reached, v.needed); len(ranges) > 0 {
		return ranges[0].First
	}
	return v.head(life, v.needed) + 1
}

// A landmark is an epoch of which a server has said something that can be checked.
type landmark struct {
	server int
	epoch  uint32
	test   func(chain.Window, *chain.Span) bool
}

// landmarks returns the claims that would be costly to follow and that only
// liars may be making: a life, an early start, or a wide stretch in the window.
func (v *view) landmarks(life uint32, window chain.Window, unchecked int) (marks []landmark) {
	doubted := func(claimants disperse.Set) bool { return v.needed(claimants) && !backed(claimants) }
	early, wide := v.where(life, reached, doubted), v.where(life, touched, doubted)
	for server := range v.holders(life).All() {
		l := v.answers[server].lives[life]
		if doubted(v.holders(life)) {
			marks = append(marks, landmark{server, held(l)[0].Last, func(chain.Window, *chain.Span) bool { return true }})
		}
		if window == chain.Whole {
			continue // everything is read anyway, and epochs that do not exist cost next to nothing
		}
		if size(early) > unchecked && covers(early, max(l.Start, 1)) && l.Start != 0 {
			marks = append(marks, landmark{server, l.Start, chain.Window.Reached})
		}
		for _, g := range l.Touched {
			for _, epoch := range []uint32{g.First, g.Last} {
				if size(wide) > maxUnchecked && covers(wide, min(max(epoch, 1), seal.MaxEpoch)) {
					marks = append(marks, landmark{server, epoch, chain.Window.Touches})
				}
			}
		}
	}
	return marks
}

// vet strikes the statements whose landmarks are not borne out by what the host
// signed, and returns the rest. A struck server is treated as silent. It may be
// honest, and misled about the window by a thief's unsigned headers: so if fewer
// than seven are left, every claim about the window is followed after all.
func (l *life) vet(ctx context.Context, p *panel, unchecked int) (view, error) {
	spans, window, before := map[uint32]*chain.Span{}, p.question.Window, p.struck
	for {
		v, err := p.quorum(ctx)
		if err != nil {
			return v, err
		}
		if v.usable.Len() < disperse.Quorum && p.struck != before && window != chain.Whole {
			p.struck, window = before, chain.Whole // which leaves only the life itself to be shown
			continue
		}
		marks := slices.DeleteFunc(v.landmarks(l.stream.Life, window, unchecked), func(m landmark) bool {
			return spans[m.epoch] != nil && m.test(p.question.Window, spans[m.epoch])
		})
		if len(marks) == 0 {
			return v, nil
		}
		m := marks[0]
		if _, probed := spans[m.epoch]; probed || m.epoch == 0 || m.epoch > seal.MaxEpoch {
			p.struck = p.struck.With(m.server)
			continue
		}
		spans[m.epoch] = nil
		err = l.sweep(ctx, chain.Only(m.epoch), chain.MaxEpochBatches, func(it item) error {
			if len(it.Branches) > 0 {
				spans[m.epoch] = new(it.Span())
			}
			return nil
		})
		if err != nil {
			return v, err
		}
	}
}
