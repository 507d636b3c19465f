package sim

import "slices"

const (
	// switchFault is a cluster that begins without agreement, and is switched to it amid the faults.
	// Its servers, relays and hosts learn of that at different moments (R37).
	switchFault = "switch"

	// withoutAgreement is no fault, but can be left out like one. No cluster then ever has agreement.
	withoutAgreement = "agreement"
)

func (p *plan) hasAgreement() bool { return p.beginsWithAgreement || p.switchesToAgreement }

// isAddedAgainstAgreement picks the faults that a cluster with agreement gets beyond what is drawn:
// thieves in every schedule, clones in one of two, and liars in two of three.
func isAddedAgainstAgreement(fault string, seed uint64) bool {
	switch fault {
	case thiefFault:
		return true
	case cloneFault:
		return seed%2 == 0
	case liarFault:
		return seed%3 > 0
	}
	return false
}

// switchToAgreement is the last step of an upgrade.
func (w *world) switchToAgreement() {
	w.sleep(w.agreementDice.between(0, w.plan.length/2))
	next := w.cluster.Successor()
	next.SwitchToAgreement()
	check(next.Sign(w.authority))
	w.result.Faults[switchFault]++
	w.tell("%s: version %d of the cluster file has agreement", switchFault, next.Version)
	w.putInForce(next)
}

// haveLiarsServe has all liars sign for a thief's branch, and serve it in place of the truth.
// A robber has them tell a story of his own.
func (t *thief) haveLiarsServe(b branch) {
	w := t.world
	hasFlaw := slices.ContainsFunc(b, func(f forgery) bool { return f.flaw != "" })
	if w.plan.beginsWithAgreement && !w.plan.hasRobbery && len(b) > 0 && !hasFlaw {
		w.saw("liars served a thief's branch")
		w.shareLoot(t.stream, []branch{b})
	}
}
