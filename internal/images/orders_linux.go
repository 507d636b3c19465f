package images

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Servers pass the authority's orders on to each other. For images this file does that, before any opens.

// chooseCluster returns the cluster file under which all images are read.
//
// That is the newest that is known, so that an old image undoes no purge or revocation. But servers are re-keyed
// after a seizure, and an image can sign nothing under a file that has replaced its key. So the given file yields
// to the images' own newest if it would shut one of them out and has no new orders, or if it would leave no verdict. That yields in
// turn only if it would shut out more than three, so forged images cannot bring back a file that the honest ones had left behind.
func chooseCluster(given *trust.Cluster, heard []*process) *trust.Cluster {
	serversUnder := func(file *trust.Cluster) int {
		var servers disperse.Set
		for _, p := range heard {
			if index := p.kept.serverUnder(file); index >= 0 {
				servers = servers.With(index)
			}
		}
		return servers.Len()
	}
	var kept []*trust.Cluster
	most := serversUnder(given)
	for _, p := range heard {
		if file, err := given.ParseVersion(p.kept.Cluster); err == nil {
			kept = append(kept, file)
			most = max(most, serversUnder(file))
		}
	}
	slices.SortFunc(kept, func(a, b *trust.Cluster) int { return cmp.Compare(a.Version, b.Version) })
	isUsable := func(file *trust.Cluster) bool { return serversUnder(file) >= max(most-disperse.Liars, disperse.Needed) }

	var newest *trust.Cluster
	for _, file := range kept {
		isOfGivenBranch := file.Supersedes(given) || given.Includes(file.Digest())
		if isOfGivenBranch && isUsable(file) && (newest == nil || file.Supersedes(newest)) {
			newest = file
		}
	}
	if newest == nil || newest.Supersedes(given) {
		return cmp.Or(newest, given)
	}
	needed := serversUnder(newest)
	if !haveSameOrders(given, newest) {
		needed = min(needed, disperse.Quorum)
	}
	if serversUnder(given) >= needed {
		return given
	}
	return newest
}

// haveSameOrders compares what bears on the lives that two files' servers show.
func haveSameOrders(a, b *trust.Cluster) bool {
	ordersOf := func(c *trust.Cluster) []any { return []any{c.Purges, c.Holds, c.Revocations, c.Revoked, c.Registrars} }
	return reflect.DeepEqual(ordersOf(a), ordersOf(b))
}

// purgedSince returns the hosts that the given file or an image's has purged, and the chosen one has not.
// A purged life is never intact (R27), so no image may testify about them.
func purgedSince(chosen, given *trust.Cluster, heard []*process) (hosts []string) {
	files := []*trust.Cluster{given}
	for _, p := range heard {
		if file, err := given.ParseVersion(p.kept.Cluster); err == nil {
			files = append(files, file)
		}
	}
	for _, file := range files {
		for _, order := range file.Purges {
			isSame := func(known trust.Purge) bool {
				return known.Enrollment == order.Enrollment && known.FromEpoch == order.FromEpoch
			}
			if file.Supersedes(chosen) && !slices.ContainsFunc(chosen.Purges, isSame) {
				hosts = append(hosts, order.Host)
			}
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// serverUnder returns the server whose key in force an image has, or -1.
func (k *keptOrders) serverUnder(file *trust.Cluster) int {
	for _, key := range k.Keys {
		if index := file.IndexOf(key); index >= 0 {
			return index
		}
	}
	return -1
}

// joinHolds returns the sealed holds and releases that any image has (R33).
func joinHolds(cluster *trust.Cluster, heard []*process) (all expiry.SealedHolds) {
	for _, p := range heard {
		holds, _ := expiry.ParseSealedHolds(cluster, p.kept.Holds) // most have none
		for _, hold := range holds {
			all = all.With(hold)
		}
	}
	return all
}
