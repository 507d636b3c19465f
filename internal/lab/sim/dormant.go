package sim

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
)

// dormantThiefFault is a thief whose epochs grow old while their host is silent. It is
// part of an outage, since the ordinary thief meets one too seldom to guard R33.
const dormantThiefFault = "dormant-thief"

// wakingHostFault is a host that was silent when the servers were asked what may be cut,
// and that saves new entries before the authority signs.
const wakingHostFault = "waking-host"

const (
	// plantingTime is how long the thief waits for a server's receipts.
	plantingTime = time.Second
	// writingTime is enough for a host to start and to save a few entries.
	writingTime = 3 * time.Second
)

// plantEpochs leaves two epochs of the first emitter's last host on some servers, just
// before an outage. They have either the host's very next numbers, or far higher ones.
// Repair spreads them only if four servers have them.
func (w *world) plantEpochs() (targets []*node) {
	victim := w.carriers[0]
	t := w.newThief(victim, victim.writers[len(victim.writers)-1].stream)
	ahead := pick[uint32](w.dice, 0, farEpochs)
	isAimed := w.plan.aimedFault == farEpochsFault
	if isAimed {
		ahead = farEpochs
	}
	epoch, lower := t.open(ahead, farSeq)
	_, higher := t.open(ahead+1, epoch.Sealer.NextSeq())
	targets = shuffled(w.dice, w.nodes)[:pick(w.dice, 1, 2, disperse.Liars, disperse.Quorum)]
	if isAimed {
		w.result.Faults[farEpochsFault]++
		targets = w.nodes
	}

	w.result.Faults[dormantThiefFault]++
	w.tell("%s: %s leaves epochs of %s from %d on with %d servers",
		dormantThiefFault, t.process.computer.name, t.stream.name, t.keys.Next()+ahead, len(targets))
	for _, n := range targets {
		t.offer(context.Background(), n, slices.Concat(lower, higher), time.Now().Add(plantingTime))
	}
	return targets
}

// startWithSilentHost ends an outage, but starts the first emitter only once the servers
// have been asked what may be cut: either before the cuts are signed, or after they are published.
func (w *world) startWithSilentHost(thiefsTargets []*node) {
	for _, n := range w.nodes {
		n.start()
	}
	for _, c := range w.carriers[1:] {
		c.start()
	}
	w.sleep(settlingTime)
	asked := w.askWhatToCut(expiry.LatestDate(w.cluster, time.Now()))
	if w.plan.hostWakesBeforeCut {
		w.result.Faults[wakingHostFault]++
		w.tell("%s: %s comes back before the cuts are signed", wakingHostFault, w.carriers[0].name)
		w.wakeSilentHost(thiefsTargets)
		w.publishCuts(w.signCuts(asked))
	} else {
		w.publishCuts(w.signCuts(asked))
		w.wakeSilentHost(thiefsTargets)
	}
}

// wakeSilentHost lets the first emitter write for a while.
//
// Up to three of the thief's targets are down just then. They would show the host the
// thief's checkpoint, and it would stop before it had saved anything (R7).
func (w *world) wakeSilentHost(thiefsTargets []*node) {
	away := thiefsTargets[:min(len(thiefsTargets), disperse.Liars)]
	for _, n := range away {
		w.tell("%s is down while %s comes back", n.name, w.carriers[0].name)
		n.kill()
	}
	w.carriers[0].start()
	w.sleep(writingTime)
	for _, n := range away {
		n.start()
	}
}
