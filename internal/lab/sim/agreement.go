package sim

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

const (
	// switchFault is a cluster that begins without agreement, and is switched to it amid the faults.
	// Nothing is saved until then. Its servers, relays and hosts learn of it at different moments (R37).
	switchFault = "switch"

	// earlyMarksFault is a thief who marks two rivals before the switch, in the hope that both are stored at once.
	earlyMarksFault = "early-marks"
)

// strikeAgainstAgreement adds to the faults that a plan has drawn, and takes the place of none:
// two thieves in every schedule, a clone in one of two, and liars in two of three.
func (w *world) strikeAgainstAgreement(length time.Duration) {
	d := w.agreementDice
	strike := func(kind string, how func(*fault)) {
		if slices.Contains(w.options.Without, kind) {
			return
		}
		after := d.between(0, length)
		f := &fault{world: w, kind: kind, lasts: d.between(0, w.plan.longestFault).Round(time.Millisecond)}
		w.spawn(&w.faulting, func() {
			w.sleep(after)
			how(f)
		})
	}
	for range maxThieves {
		strike(thiefFault, (*fault).robHost)
	}
	if d.oneIn(2) {
		strike(cloneFault, (*fault).cloneHost)
	}
	for range pick(d, 0, 2, disperse.Liars) {
		strike(liarFault, (*fault).takeOver)
	}
}

// switchToAgreement is the last step of an upgrade.
func (w *world) switchToAgreement() {
	w.sleep(w.agreementDice.between(0, w.plan.length/2))
	if w.plan.hasEarlyMarks {
		w.offerEarlyMarks()
	}
	next := w.cluster.Successor()
	next.SwitchToAgreement()
	check(next.Sign(w.authority))
	w.result.Faults[switchFault]++
	w.tell("%s: version %d of the cluster file has agreement", switchFault, next.Version)
	w.putInForce(next)
}

func (w *world) offerEarlyMarks() {
	t := w.newLastThief()
	t.flipsMarks = false
	first, later := t.forkEpoch()
	f := &fault{world: w, kind: earlyMarksFault}
	f.announce("%v and its rival %v are marked before the switch", first[0].item, later[0].item)
	for _, n := range w.nodes {
		offered := pick(w.agreementDice, first, later)
		w.spawn(&w.running, func() { t.offer(context.Background(), n, offered, time.Now().Add(plantingTime)) })
	}
	w.sleep(plantingTime)
}

// haveLiarsServe has all liars sign for a thief's branch, and serve it in place of the truth.
// A robber has them tell a story of his own.
func (t *thief) haveLiarsServe(b branch) {
	w := t.world
	hasFlaw := slices.ContainsFunc(b, func(f forgery) bool { return f.flaw != "" })
	if !w.plan.hasRobbery && len(b) > 0 && !hasFlaw {
		w.saw("liars served a thief's branch")
		w.shareLoot(t.stream, []branch{b})
	}
}
