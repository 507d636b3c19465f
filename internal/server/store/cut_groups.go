package store

import (
	"crypto/sha256"
	"hash"
	"maps"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file lets a server leave the distant past out of its lists, and out of a comparison of cuts.
//
// Whole cuts stay for ever, and after some years of a changing fleet they are most of all cuts. They never
// rise again, so they are grouped by their dates, and a group is named by the digest of its lives.

const cutGroupSeconds = 28 * 24 * 3600

// cutGroups are made when they are first needed, and not under the store's lock.
type cutGroups struct {
	made    sync.Once
	digests map[int64]trust.Digest
}

func groupOf(cut *trust.Cut) int64 { return cut.Date.Unix() / cutGroupSeconds }

func (set *CutSet) groupDigests() map[int64]trust.Digest {
	set.groups.made.Do(func() {
		hashes := map[int64]hash.Hash{}
		var name []byte
		for _, cut := range set.Cuts {
			if cut.Epoch != trust.WholeLife {
				continue
			}
			if hashes[groupOf(cut)] == nil {
				hashes[groupOf(cut)] = sha256.New()
			}
			name = chain.StreamOf(cut).Append(name[:0])
			hashes[groupOf(cut)].Write(name)
		}
		set.groups.digests = map[int64]trust.Digest{}
		for group, lives := range hashes {
			set.groups.digests[group] = trust.Digest(lives.Sum(nil))
		}
	})
	return set.groups.digests
}

// Groups names the groups of whole cuts, from the oldest on.
func (set *CutSet) Groups() (names []trust.Digest) {
	digests := set.groupDigests()
	for _, group := range slices.Sorted(maps.Keys(digests)) {
		names = append(names, digests[group])
	}
	return names
}

// Without returns the cuts that are in none of some groups. Whoever has a group's digest has cut all its lives whole.
func (set *CutSet) Without(groups []trust.Digest) []*trust.Cut {
	isShared := map[int64]bool{}
	for group, digest := range set.groupDigests() {
		isShared[group] = slices.Contains(groups, digest)
	}
	return slices.DeleteFunc(slices.Clone(set.Cuts), func(cut *trust.Cut) bool {
		return cut.Epoch == trust.WholeLife && isShared[groupOf(cut)]
	})
}

// StreamsWithout is Streams for all hosts, less the lives whose whole cut isLeftOut picks.
func (s *Store) StreamsWithout(isLeftOut func(whole *trust.Cut) bool) (names []chain.Stream) {
	s.catchUp()
	for _, st := range s.streams.inOrder() {
		if cut := st.cut.Load(); cut.FirstKept() != trust.WholeLife || !isLeftOut(cut) {
			names = append(names, st.name)
		}
	}
	return names
}

// KeptStreams returns those that no cut may erase whole.
func (s *Store) KeptStreams() []chain.Stream {
	return s.StreamsWithout(func(whole *trust.Cut) bool { return s.unexpired(chain.StreamOf(whole)).First == trust.WholeLife })
}
