package voting

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
)

// This file finds the runs among a group of votes (R46).

// RollOf is called for each new connection of a relay. It returns zero if that has no roll.
func (v *Voter) RollOf(relay trust.Key, cluster *trust.Cluster) agree.RollID {
	rolls := agree.RollsOf(cluster.Relays)
	v.mu.Lock()
	defer v.mu.Unlock()
	if cluster.Version >= v.rollsVersion {
		v.rollsVersion = cluster.Version
		v.count.KeepRolls(maps.Values(rolls))
	}
	return rolls[relay]
}

// A run is an agree.Run that has no link's tag yet.
type run struct {
	first  agree.Place
	length int
	digest agree.RunDigest
}

// A stretch has proposals in consecutive places, or one that has no place.
type stretch []ledger.Proposal

func byPlace(a, b stretch) int {
	return cmp.Or(cmp.Compare(a[0].Place.Roll, b[0].Place.Roll), cmp.Compare(a[0].Place.Serial, b[0].Place.Serial))
}

// takeStretch returns the first stretch of some proposals, up to the length of a run, and the rest.
func takeStretch(proposals []ledger.Proposal) (stretch, []ledger.Proposal) {
	first := proposals[0].Place
	length := 1
	for first.Roll != 0 && length < min(len(proposals), agree.MaxRun) && proposals[length].Place == first.Plus(length) {
		length++
	}
	return proposals[:length], proposals[length:]
}

// An arranger puts groups of votes into the order of their echoes. It only keeps memory for that.
type arranger struct {
	stretches      []stretch
	sorted, inRuns []ledger.Proposal
}

// arrange reorders proposals: first those that are echoed by name, and then those of the runs that it returns.
func (a *arranger) arrange(proposals []ledger.Proposal, isRecent func(agree.Place) bool) (runs []run) {
	// Most are in order already, so it is whole stretches that are sorted.
	var next stretch
	for rest := proposals; len(rest) > 0; {
		next, rest = takeStretch(rest)
		a.stretches = append(a.stretches, next)
	}
	slices.SortStableFunc(a.stretches, byPlace)
	for _, next := range a.stretches {
		a.sorted = append(a.sorted, next...)
	}

	byName := proposals[:0]
	for rest := a.sorted; len(rest) > 0; {
		next, rest = takeStretch(rest)
		if len(next) > 1 && isRecent(next[0].Place) {
			runs = append(runs, run{first: next[0].Place, length: len(next)})
			a.inRuns = append(a.inRuns, next...)
		} else {
			byName = append(byName, next...)
		}
	}
	copy(proposals[len(byName):], a.inRuns)

	clear(a.sorted)
	clear(a.inRuns)
	*a = arranger{stretches: a.stretches[:0], sorted: a.sorted[:0], inRuns: a.inRuns[:0]}
	return runs
}

// utteranceOf arranges the proposals, and returns their echoes after those of some names.
func (v *Voter) utteranceOf(names []chain.Hash, proposals []ledger.Proposal, a *arranger) utterance {
	now := v.lockCount()
	runs := a.arrange(proposals, func(place agree.Place) bool { return v.count.IsRecent(place, now) })
	v.unlockCount()

	names = slices.Grow(names, len(proposals))
	for _, p := range proposals {
		names = append(names, p.Ballot.Vote().Name)
	}
	end := len(names)
	for i := range slices.Backward(runs) {
		runs[i].digest = agree.DigestOf(names[end-runs[i].length : end])
		end -= runs[i].length
	}
	return utterance{names: names, runs: runs, alone: end}
}
