package operate

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file works out the margin of writes. With cut links, no count of servers gives it, since it matters which of
// them fail. So it tries every set of failures against the rules by which servers sign (R9, R41).

// marginOfWrites returns the most servers that can fail, whichever they are, with seven still giving receipts.
// If writes have stopped, it is negative by at least how many servers must be mended.
func marginOfWrites(known trust.Known, answers []answer) int {
	links := linksOf(known.Own, answers)
	groups := groupsOfVoters(known, answers)
	goOnWithout := func(failed disperse.Set) bool {
		return slices.ContainsFunc(groups, func(voters disperse.Set) bool {
			return links.signers(voters&^failed, failed).Len() >= disperse.Quorum
		})
	}

	writable := serversThat(answers, func(a answer) bool { return a.checkWritable() == nil })
	margin := -disperse.Quorum
	for _, voters := range groups {
		margin = max(margin, (voters&writable).Len()-disperse.Quorum)
	}
	for failed := range disperse.Everyone + 1 {
		if failed.Len() <= margin && !goOnWithout(failed) {
			margin = failed.Len() - 1
		}
	}
	return margin
}

func serversThat(answers []answer, are func(answer) bool) (servers disperse.Set) {
	for i, a := range answers {
		if are(a) {
			servers = servers.With(i)
		}
	}
	return servers
}

// groupsOfVoters returns the sets of servers that can save one host's entries together.
//
// A server on another branch of the cluster file may refuse a life that the rest admit. A file that was
// not shown may be of any branch. A server that does not know of the switch to agreement takes no writes (R37).
func groupsOfVoters(known trust.Known, answers []answer) (groups []disperse.Set) {
	voters := serversThat(answers, func(a answer) bool { return a.checkVotes() == nil })
	switched := serversThat(answers, func(a answer) bool { return a.voting.Waits })
	for _, branch := range known.All() {
		onBranch := serversThat(answers, func(a answer) bool {
			return branch.Includes(a.ClusterDigest) || !known.Includes(a.ClusterDigest)
		})
		groups = append(groups, voters&onBranch&switched)
	}
	return groups
}

// links says who hears whom, and by which way.
type links struct {
	direct [disperse.Servers]disperse.Set
	// helpers has, for each peer that a server hears by a detour, those who can pass its calls on.
	helpers [disperse.Servers][disperse.Servers]disperse.Set
}

func linksOf(cluster *trust.Cluster, answers []answer) *links {
	l := new(links)
	for i, a := range answers {
		l.direct[i] = a.voting.Hears.Without(i) &^ a.claims().Detoured
	}
	for i, a := range answers {
		for peer := range (a.voting.Hears.Without(i) & a.claims().Detoured).All() {
			for helper := range l.direct[i].All() {
				site := cluster.Servers[helper].Site
				isInThirdSite := site != cluster.Servers[i].Site && site != cluster.Servers[peer].Site
				if isInThirdSite && l.direct[helper].Has(peer) {
					l.helpers[i][peer] = l.helpers[i][peer].With(helper)
				}
			}
		}
	}
	return l
}

// hearing returns those among some servers that still hear so many of some others after a set of failures.
func (l *links) hearing(among disperse.Set, atLeast int, of, failed disperse.Set) (servers disperse.Set) {
	for i := range among.All() {
		heard := 0
		for peer := range of.All() {
			if l.direct[i].Has(peer) || l.helpers[i][peer]&^failed != 0 {
				heard++
			}
		}
		if heard >= atLeast {
			servers = servers.With(i)
		}
	}
	return servers
}

// signers returns the voters that give a receipt. One stores on six peers' echoes, or on the word of four
// that are storing. It signs once it has stored, and has heard the same of six peers.
func (l *links) signers(voters, failed disperse.Set) disperse.Set {
	storing := l.hearing(voters, peersNeeded, voters, failed)
	for {
		persuaded := l.hearing(voters&^storing, disperse.Needed, storing, failed)
		if persuaded == 0 {
			return l.hearing(storing, peersNeeded, storing, failed)
		}
		storing |= persuaded
	}
}

// notesOnWrites says what keeps a server from taking writes.
func (s serverStatus) notesOnWrites() (notes []string) {
	if len(s.HearsEchoes) < peersNeeded {
		notes = append(notes, fmt.Sprintf("hears the echoes of %d peers, and agreement takes %d", len(s.HearsEchoes), peersNeeded))
	}
	if len(s.Detoured) > 0 {
		notes = append(notes, fmt.Sprintf("servers that it reaches only through a third site: %s", strings.Trim(fmt.Sprint(s.Detoured), "[]")))
	}
	if s.RemoteFails {
		notes = append(notes, "its remote store fails to take or to remove objects: see its log")
	}
	if s.HoldsBackMost {
		notes = append(notes, "refuses most of its hosts for want of disk")
	}
	return notes
}

// switchIsDue says what is left of the upgrade of a cluster that has no agreement.
const switchIsDue = "THE SWITCH TO AGREEMENT IS DUE: until then the servers take no writes, and hosts keep their entries as far as their buffers allow.\n" +
	"Once all servers, relays, hosts and investigators are upgraded, run 'shardwitness switch-to-agreement' on the authority, and publish the cluster file."
