package model

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// A Result is what a search has found.
type Result struct {
	States    int // that it has reached
	Violation Violation
	// History is a shortest one that ends in the violation.
	History []string
}

// Search goes through all states, nearest first, until it finds a violation.
func (m Model) Search() Result {
	m.carriers = m.newCarriers()
	reached := []world{m.canonical(m.start())}
	parents := []int{0} // of each world, where the one before it is
	isReached := map[world]bool{reached[0]: true}
	for at := 0; at < len(reached); at++ {
		t := turn{Model: &m, from: reached[at]}
		if violation := t.violation(); violation != None {
			return Result{States: len(reached), Violation: violation, History: m.history(reached, parents, at)}
		}
		t.yield = func(_ step, next world) {
			next = m.canonical(next)
			if !isReached[next] {
				isReached[next] = true
				reached = append(reached, next)
				parents = append(parents, at)
			}
		}
		t.takeAllSteps()
	}
	return Result{States: len(reached)}
}

func (m *Model) start() (w world) {
	if m.Upgraded {
		w.servers[0].stored = hosts
	}
	return w
}

// canonical returns one world for all that differ only in the servers' order, or in what can no longer matter.
func (m *Model) canonical(w world) world {
	servers := w.servers[:m.servers()]
	for i := range servers {
		if w.isSaved || m.NoSaves {
			servers[i].oldWord, servers[i].hasSigned = false, false
		}
		if m.NoThief && (w.isSaved || m.NoSaves) {
			servers[i].hasStolenKey = false // there is no rival that it could vouch for
		}
		if m.NoSaves {
			servers[i].deniedShares = 0
		}
	}
	slices.SortFunc(servers, func(a, b server) int { return cmp.Compare(a.rank(), b.rank()) })
	return w
}

// violation judges the world that the turn begins with.
func (t *turn) violation() Violation {
	againstThief := rivalsOf(thiefs)
	if t.Upgraded {
		againstThief &^= hosts // it was never agreed, and is left to the rules for unmarked epochs
	}
	holders := t.count(func(s server) bool { return s.stored.hasAny(hosts) })
	thiefsVoters := t.count(func(s server) bool { return s.votes.hasAny(thiefs) })
	switch {
	case t.from.agreed.hasAny(thiefs) && t.from.agreed.hasAny(againstThief):
		return RivalsStored
	case t.from.isSaved && holders < t.needed():
		return SavedIsLost
	case t.NoThief && thiefsVoters > 0:
		return HostBlocked
	}
	return None
}

// history plays the way to a world again without sorting, so that the servers keep their numbers.
func (m *Model) history(reached []world, parents []int, at int) (lines []string) {
	var path []world
	for ; at != 0; at = parents[at] {
		path = append(path, reached[at])
	}
	w := m.start()
	for _, goal := range slices.Backward(path) {
		var taken step
		t := turn{Model: m, from: w, yield: func(s step, next world) {
			if taken.does == "" && m.canonical(next) == goal {
				taken, w = s, next
			}
		}}
		t.takeAllSteps()
		lines = append(lines, taken.String())
	}
	return lines
}

func (s step) String() string {
	text := strings.TrimSpace(s.does + " " + s.record.name())
	if s.server == nobody {
		return text
	}
	return fmt.Sprintf("server %d %s", s.server, text)
}
