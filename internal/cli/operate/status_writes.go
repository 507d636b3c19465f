package operate

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file decides which servers count towards the margin of writes. The table, the metrics and /readyz all go by it.

// peersNeeded is how many peers' echoes make seven with a server's own (R9).
const peersNeeded = disperse.Quorum - 1

func isWritable(s *wire.Status, v *wire.Voting) bool {
	return s.State != chain.Starting && !s.DiskFull && !cannotAgree(v) && !holdsBackMost(v)
}

func cannotAgree(v *wire.Voting) bool { return v.Waits && v.Hears.Len() < peersNeeded }

// holdsBackMost reports whether a server turns most of its hosts away for want of disk. Hosts
// that write alike are all held back together, long before the disk counts as full (R27).
func holdsBackMost(v *wire.Voting) bool { return v.LivesHeldBack > v.LivesOffering/2 }

// mostThatSaveTogether counts the writable servers that can give receipts to one host.
//
// A host that knows of the switch to agreement is put off by the servers that do not, and one that
// does not know of it counts no receipt of those that do (R30, R37). So only one of the two groups counts.
func mostThatSaveTogether(known trust.Known, writable []answer) int {
	var switched, others []answer
	for _, a := range writable {
		if a.voting.Waits {
			switched = append(switched, a)
		} else {
			others = append(others, a)
		}
	}
	return max(mostOnOneBranch(known, switched), mostOnOneBranch(known, others))
}

// mostOnOneBranch counts the servers that can save a host's entries together. One on another branch of the
// cluster file may refuse a life that the rest admit. A file that was not shown may be of any branch.
func mostOnOneBranch(known trust.Known, servers []answer) (most int) {
	for _, branch := range known.All() {
		count := 0
		for _, a := range servers {
			if branch.Includes(a.ClusterDigest) || !known.Includes(a.ClusterDigest) {
				count++
			}
		}
		most = max(most, count)
	}
	return most
}

// notesOnWrites says what keeps a server from taking writes, or will once the cluster has agreement.
func (s serverStatus) notesOnWrites() (notes []string) {
	if s.EarlierRelease {
		return []string{"runs an earlier release, which has no agreement"}
	}
	if len(s.HearsEchoes) < peersNeeded {
		notes = append(notes, fmt.Sprintf("hears the echoes of %d peers, and agreement takes %d", len(s.HearsEchoes), peersNeeded))
	}
	if s.RemoteFails {
		notes = append(notes, "its remote store fails to take or to remove objects: see its log")
	}
	if s.HoldsBackMost {
		notes = append(notes, "refuses most of its hosts for want of disk")
	}
	return notes
}

// describeSwitch says what is left of the upgrade of a cluster that has no agreement.
func (c clusterStatus) describeSwitch() string {
	const risk = "THE SWITCH TO AGREEMENT IS DUE: until then a thief who has copied a running host can lose or replace what it saves."
	var earlier []string
	for _, s := range c.Servers {
		if s.EarlierRelease {
			earlier = append(earlier, fmt.Sprint(s.Index))
		}
	}
	isUnreachable := func(s serverStatus) bool { return s.State == unreachable }
	switch {
	case len(earlier) > 0:
		return fmt.Sprintf("%s\nFirst upgrade these servers: %s.", risk, strings.Join(earlier, ", "))
	case slices.ContainsFunc(c.Servers, isUnreachable):
		return risk + "\nFirst see that the servers which do not answer have this release."
	}
	return risk + "\nAll ten servers have this release. Once all relays, hosts and investigators do, run 'shardwitness switch-to-agreement' on the authority."
}
