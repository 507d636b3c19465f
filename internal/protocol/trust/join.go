package trust

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// ErrWhichBranch means that a join depends on which of its two files the servers have in force.
var ErrWhichBranch = errors.New("one file has retired a key that the other still has at the same version")

// Join returns the unsigned file that replaces two branches (R34). Ours is the
// authority's own, and theirs the one that it had forgotten.
//
// Neither branch was signed in knowledge of the other, so nothing that one of them lacks
// counts as taken back. The join has all keys, registrars, revocations, purges and holds of both, the
// relays that neither has revoked, the longer retention, and agreement if either has it. Where the
// two differ in an address, a site, a relay or an allowance, it has theirs, since that is what
// the servers have been running with. Where one purges a host that the other holds, the hold wins.
//
// serversHave names the file that is in force on the servers. It may be zero unless the
// branches disagree on when a key was retired: see joinKeys.
func Join(ours, theirs *Cluster, serversHave ShortDigest) (*Cluster, error) {
	next := theirs.Successor()
	next.Version = max(ours.Version, theirs.Version) + 1
	next.Replaces = ancestry(ours, theirs)
	if ours.KeysDigest() != theirs.KeysDigest() {
		next.KeysFrom = Digest{} // hosts on either branch may have missed a re-keying
	}
	for i := range next.Servers {
		keys, err := joinKeys(ours, theirs, i, serversHave)
		if err != nil {
			return nil, err
		}
		next.Servers[i].Keys = keys
	}
	next.RetentionDays = max(ours.RetentionDays, theirs.RetentionDays)
	next.Agreement = ours.Agreement || theirs.Agreement
	next.Revoked = union(theirs.Revoked, ours.Revoked, itself)
	next.RevokedHolders = union(theirs.RevokedHolders, ours.RevokedHolders, itself)
	next.Relays = joinRelays(next, slices.Concat(theirs.Relays, ours.Relays))
	next.Registrars = joinRegistrars(theirs.Registrars, ours.Registrars)
	next.Revocations = slices.DeleteFunc(JoinRevocations(theirs, ours), isBranchMark)
	next.Holds = union(theirs.Holds, ours.Holds, itself)
	next.Allowances = union(theirs.Allowances, ours.Allowances, func(a Allowance) string { return a.Hosts })
	next.Purges = joinPurges(yieldToHolds(theirs.Purges, ours), yieldToHolds(ours.Purges, theirs))
	return next, nil
}

// branchMark begins the ID of an order that stops nothing, and only sets a branch apart. A join leaves it out.
const branchMark = "restored-"

// MarkBranch makes an unsigned successor differ from every other file, given a random name.
func (c *Cluster) MarkBranch(name string) {
	c.Revocations = append(c.Revocations, Revocation{ID: branchMark + name, Since: c.Version})
}

func isBranchMark(order Revocation) bool { return strings.HasPrefix(order.ID, branchMark) }

// yieldToHolds returns one branch's orders, and suspends those that would take something
// which the other branch still has, and keeps under a legal hold. An authority that had
// known of that hold would have refused to sign them (R27).
//
// What the other branch has suspended stays so. The hold that caused it may have left that
// file since, and still be in force as a quiet one.
func yieldToHolds(orders []Purge, other *Cluster) []Purge {
	orders = slices.Clone(orders)
	for i, order := range orders {
		isHeld := slices.ContainsFunc(other.Holds, func(h Hold) bool { return h.Covers(order.Host) })
		known, isKnown := other.PurgeOf(order.Enrollment)
		takesMore := !isKnown || order.FromEpoch < known.FromEpoch
		isSuspended := isKnown && known.FromEpoch == Suspended
		if isSuspended || isHeld && takesMore {
			orders[i].FromEpoch = Suspended
		}
	}
	return orders
}

// PurgesWhatIsHeldBy reports whether a join with another branch would suspend one of c's purges.
func (c *Cluster) PurgesWhatIsHeldBy(other *Cluster) bool {
	return !slices.Equal(c.Purges, yieldToHolds(c.Purges, other))
}

// AsJoined returns an order without the epochs that a join of some files would spare. Otherwise one
// liar could hide all that is on hold, with the purge of a branch that the servers have refused.
func (p Purge) AsJoined(files []*Cluster) Purge {
	var newest []*Cluster
	for _, file := range files {
		replacesIt := func(other *Cluster) bool { return other != file && other.Includes(file.Digest()) }
		if !slices.ContainsFunc(files, replacesIt) {
			newest = append(newest, file)
		}
	}
	var joined []Purge
	for _, file := range newest {
		order, isOrdered := file.PurgeOf(p.Enrollment)
		if !isOrdered {
			continue
		}
		orders := []Purge{order}
		for _, other := range newest {
			orders = yieldToHolds(orders, other)
		}
		joined = joinPurges(joined, orders)
	}
	if len(joined) > 0 {
		p.FromEpoch = max(p.FromEpoch, joined[0].FromEpoch)
	}
	return p
}

// union returns first, and then those items of second whose keys are new.
func union[T any, K comparable](first, second []T, key func(T) K) []T {
	var all []T
	seen := map[K]bool{}
	for _, item := range slices.Concat(first, second) {
		if !seen[key(item)] {
			seen[key(item)] = true
			all = append(all, item)
		}
	}
	return all
}

func itself[T any](item T) T { return item }

// joinPurges returns one order for each enrollment that either list purges: the one that
// takes the most.
func joinPurges(first, second []Purge) []Purge {
	joined := slices.Clone(first)
	for _, order := range second {
		i := slices.IndexFunc(joined, func(p Purge) bool { return p.Enrollment == order.Enrollment })
		switch {
		case i < 0:
			joined = append(joined, order)
		case order.FromEpoch < joined[i].FromEpoch:
			joined[i] = order
		}
	}
	return joined
}

// A keyPair is a generation without its version, which may differ between branches.
type keyPair struct{ sign, unwrap Key }

func pairOf(g Generation) keyPair { return keyPair{g.Sign, g.Unwrap} }

// joinKeys merges one server's generations.
//
// A checkpoint names only a version, and both branches may have used that number. What
// was saved must stay saved, so a key goes on counting for every version at which it counted
// on either branch (see Server.From). The exception is one that the servers' own branch has
// retired. Its server has not signed with it since, so only a thief would gain by that.
func joinKeys(ours, theirs *Cluster, server int, serversHave ShortDigest) ([]Generation, error) {
	inForce, err := keysToKeepInForce(ours, theirs, server)
	if err != nil {
		return nil, err
	}
	retiredAt, err := joinRetirements(ours, theirs, server, serversHave)
	if err != nil {
		return nil, err
	}

	joined := union(theirs.Servers[server].Keys, ours.Servers[server].Keys, pairOf)
	joined = slices.DeleteFunc(joined, func(g Generation) bool { return pairOf(g) == pairOf(inForce) })
	slices.SortStableFunc(joined, func(a, b Generation) int {
		return cmp.Compare(retiredAt[pairOf(a)], retiredAt[pairOf(b)])
	})
	joined = append(joined, inForce)
	since := uint32(1)
	for i := range joined {
		joined[i].Since = since
		since = retiredAt[pairOf(joined[i])]
	}
	return joined, nil
}

// joinRetirements returns, for each of a server's keys, the first version at which it is not to count.
func joinRetirements(ours, theirs *Cluster, server int, serversHave ShortDigest) (map[keyPair]uint32, error) {
	ourEnds, theirEnds := endsOf(ours, server), endsOf(theirs, server)
	isOnOurs, isOnTheirs := ours.includesShort(serversHave), theirs.includesShort(serversHave)
	joined := maps.Clone(ourEnds)
	for key, theirEnd := range theirEnds {
		ourEnd, isInBoth := ourEnds[key]
		weRetiredItFirst := isInBoth && ourEnd < theirEnd && ourEnd <= ours.Version
		theyRetiredItFirst := isInBoth && theirEnd < ourEnd && theirEnd <= theirs.Version
		switch {
		case (weRetiredItFirst || theyRetiredItFirst) && !isOnOurs && !isOnTheirs:
			return nil, fmt.Errorf("server %d: %w", server, ErrWhichBranch)
		case weRetiredItFirst && !isOnTheirs:
			joined[key] = ourEnd
		case theyRetiredItFirst && !isOnOurs:
			joined[key] = theirEnd
		default:
			joined[key] = max(ourEnd, theirEnd)
		}
	}
	return joined, nil
}

// endsOf returns, for each of a server's keys, the version after the last at which one file has it in force.
func endsOf(c *Cluster, server int) map[keyPair]uint32 {
	keys := c.Servers[server].Keys
	ends := map[keyPair]uint32{}
	for i, g := range keys {
		ends[pairOf(g)] = c.Version + 1
		if i+1 < len(keys) {
			ends[pairOf(g)] = keys[i+1].Since
		}
	}
	return ends
}

// keysToKeepInForce never returns keys that either branch has retired, since those may be
// in a thief's hands. If each branch has re-keyed the server, it returns ours, which were
// signed after the authority was restored.
func keysToKeepInForce(ours, theirs *Cluster, server int) (Generation, error) {
	our, their := &ours.Servers[server], &theirs.Servers[server]
	if !their.hasRetired(our.Current()) {
		return our.Current(), nil
	}
	if !our.hasRetired(their.Current()) {
		return their.Current(), nil
	}
	return Generation{}, fmt.Errorf("each of the two files retires the keys that the other has for server %d: re-key that server first", server)
}

func (s *Server) hasRetired(g Generation) bool {
	retired := s.Keys[:len(s.Keys)-1]
	return slices.ContainsFunc(retired, func(old Generation) bool { return pairOf(old) == pairOf(g) })
}
