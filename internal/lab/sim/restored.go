package sim

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// restoredAuthorityFault is an authority that comes back from a backup of its first day,
// signs a second branch of the cluster file, and joins the two only later (R34).
const restoredAuthorityFault = "restored-authority"

// planRestore has one schedule in four restore its authority. It has dice of its own, and
// so leaves the rest of a seed's plan alone. It returns those, or nil for no restore.
func planRestore(options Options) *dice {
	d := newDice(options.Seed, authorityDice)
	if !d.oneIn(4) || slices.Contains(options.Without, restoredAuthorityFault) {
		return nil
	}
	return d
}

// beginRestore starts a restore beside the other faults, if the schedule has one.
func (w *world) beginRestore(backup *trust.Cluster) {
	d := planRestore(w.options)
	if d == nil {
		return
	}
	for _, n := range w.nodes {
		w.spawn(&w.running, func() { w.watchClusterFile(n) })
	}
	w.isRestoring = true
	w.spawn(&w.faulting, func() {
		w.restoreAuthority(d, backup)
		w.isRestoring = false
	})
}

// restoreAuthority ends once the join is signed.
func (w *world) restoreAuthority(d *dice, backup *trust.Cluster) {
	w.sleep(d.between(0, w.plan.length/2))
	w.putInForce(w.signSuccessor(w.cluster))
	w.sleep(d.between(0, 3*time.Second))

	forgetful := backup
	for range 1 + d.below(5) {
		forgetful = w.signSuccessor(forgetful)
	}
	w.result.Faults[restoredAuthorityFault]++
	w.tell("%s: it signs up to version %d, while version %d is in force", restoredAuthorityFault, forgetful.Version, w.cluster.Version)
	w.hasBranched = true
	w.handOut(d, forgetful)
	w.sleep(d.between(0, 6*time.Second))

	joined, err := trust.Join(forgetful, w.cluster, w.cluster.Digest().Short())
	check(err)
	check(joined.Sign(w.authority))
	w.tell("the authority joins the branches in version %d", joined.Version)
	w.hasBranched = false
	w.putInForce(joined)
}

// signSuccessor signs a change that matters to nobody, and that no other file has.
func (w *world) signSuccessor(file *trust.Cluster) *trust.Cluster {
	w.revokedStrangers++
	next := file.Successor()
	next.Revoked = append(next.Revoked, trust.Key{w.revokedStrangers})
	check(next.Sign(w.authority))
	return next
}

// putInForce gives a file to the investigator, and publishes it until every server has it.
func (w *world) putInForce(file *trust.Cluster) {
	w.cluster = file
	check(durable.WriteFile(w.office.disk, clusterFile, file.Marshal()))
	for _, n := range w.nodes {
		w.spawn(&w.running, func() { w.publishTo(n) })
	}
}

// handOut spreads a file of the second branch in every way that an operator could. Whoever
// has missed the first branch, or has lost its disk, rightly takes it, and the cluster is then split.
func (w *world) handOut(d *dice, file *trust.Cluster) {
	for _, n := range w.nodes {
		wasRekeyed := len(n.keys.Keys) > 1
		if d.oneIn(2) && !wasRekeyed {
			n.cluster = file
		}
		w.spawn(&w.running, func() {
			w.ask(w.credentials, n, &wire.ClusterFile{File: file.Marshal()}, func(wire.Frame) error { return nil }) // most refuse
		})
	}
	for _, c := range w.carriers {
		if d.oneIn(2) {
			c.nextClusterFile = file
		}
	}
	if d.oneIn(2) {
		check(durable.WriteFile(w.office.disk, clusterFile, file.Marshal()))
		w.spawn(&w.faulting, func() { w.rebuildAll("amid faults", w.judgeAmidFaults) })
	}
}

// installClusterFile gives a host that is about to start the file that was handed out to
// it. A disk that is full or failing may keep the one that it has.
func (c *carrier) installClusterFile(p *process) {
	file := c.nextClusterFile
	c.nextClusterFile = nil
	if file == nil {
		return
	}
	var err error
	c.world.unlocked(func() { err = durable.WriteFile(p.Disk(), clusterFile, file.Marshal()) })
	c.world.tell("%s is given version %d of the second branch (error: %v)", c.name, file.Version, err)
}

// watchClusterFile is R34: a server's file includes each one that it has had before, also
// after a restart. Only a disk that has lost or refused the copy excuses it.
func (w *world) watchClusterFile(n *node) {
	const lookEvery = 50 * time.Millisecond
	var had *trust.Cluster
	var hadAt time.Time
	var hadIn *process
	for ; !w.ended; w.sleep(lookEvery) {
		if !n.isOpen() {
			continue
		}
		known := n.server.Known()
		if len(known.Others) > 0 {
			w.saw("a server knew of another branch")
		}
		mayHaveLostCopy := !n.losses.last.Before(hadAt)
		if had != nil && (hadIn == n.process || !mayHaveLostCopy) && !known.Own.Includes(had.Digest()) {
			w.violated("R34", "%s has gone from version %d to a version %d that does not name it", n.name, had.Version, known.Own.Version)
		}
		had, hadAt, hadIn = known.Own, time.Now(), n.process
		if n.diskFailed || n.diskWasFull || n.losses.isRecentWhileRunning() {
			hadAt = time.Time{}
		}
	}
}

// checkBranchesAreJoined is for a cluster that has healed: each server is on the one branch that is left.
func (w *world) checkBranchesAreJoined() {
	for _, n := range w.nodes {
		isJoined := func() bool {
			return n.isOpen() && n.server.Cluster().Digest() == w.cluster.Digest() && len(n.server.Known().Others) == 0
		}
		if !w.await(healingTime, isJoined) {
			w.violated("R34", "%v after healing, %s lacks the last cluster file, or still reports another branch", healingTime, n.name)
		}
	}
}
