package attack

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A cluster begins without agreement, so its honest servers can hold rivals. It is then switched
// to agreement, which must make nothing worse for the epochs from before (R37).

// The host's batch is on seven servers, and a thief's rival on one. With one holder away and the liars
// serving the rival, that opens. It is unmarked, so it must be withheld, and not taken for agreed.
func TestAnOldRivalIsNotTakenForAgreed(t *testing.T) {
	onSimulatedTime(t, unmarked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		f := newTheft(t, s, "old", 0)
		f.thief.to = servers(9)
		rival := f.thief.batch(perBatch, chain.More)
		f.thief.leave(t)
		f.victim.batch(perBatch, chain.More)
		f.victim.save(t)
		rebuildWithAHolderAway := func() *outcome {
			lie := f.inPlaceOfTheHost(theftPosition, rival)
			v := s.newInvestigator(t).hearsFirst(accomplices, lie).hears(laggards, nil).hears(servers(3), down)
			defer v.Close()
			return v.rebuild(t, whole(f.victim))
		}
		before := rebuildWithAHolderAway()

		s.switchToAgreement()
		after := rebuildWithAHolderAway()
		if slices.ContainsFunc(after.valid, isThiefs) || after.String() != before.String() {
			t.Errorf("before the switch the rebuild gave %v, and now it gives %v", before, after)
		}
	})
}

// The host's batch is on five honest servers and two liars, and a thief's rival on the three others. One of the
// five then gets a new disk. With the liars, four peers say that they have stored the rival, which is no agreement.
func TestAnOldRivalGetsNoNewReceipt(t *testing.T) {
	const replaced = 2
	liars := servers(0, 1)
	onSimulatedTime(t, unmarked, liars, func(t *testing.T, s *site) {
		s.startAll(t)
		h := s.host("old")
		isHeld := s.holdRepair(everyone, h.name())
		isHeld.Store(true)
		h.epoch(t, 1, chain.More)
		h.save(t)
		f := steal(t, h)
		f.thief.to = laggards
		rival := f.thief.batch(perBatch, chain.More)
		f.thief.leave(t)
		h.to = everyone &^ laggards
		h.batch(perBatch, chain.More)
		h.save(t)

		s.switchToAgreement()
		s.tellPeers(liars, "", agreesToAll)
		s.wipe(t, replaced)
		for range 5 {
			f.thief.push(t, servers(replaced), rival)
		}
		if rival.acked.Has(replaced) {
			t.Error("a server that had signed for the host's batch has signed for its rival")
		}
	})
}

// undoTheSwitch gives a site whose servers have yet to start the cluster file of a release without agreement.
func (s *site) undoTheSwitch(t *testing.T) {
	s.Cluster.Agreement = false
	check(t, s.Cluster.Sign(s.Authority))
	check(t, os.WriteFile(s.file, s.Cluster.Marshal(), 0o600))
	check(t, durable.WriteFile(s.office.Disk(), s.file, s.Cluster.Marshal()))
}

func TestAServerTakesNoWriteBeforeTheSwitchAndSaysWhatToDo(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.undoTheSwitch(t)
		s.startAll(t)
		for _, isMarked := range []bool{false, true} {
			h := s.host("early")
			h.flipsMarks = isMarked
			checkpoint, batch := h.begin(), h.batch(perBatch, chain.More)
			h.push(t, everyone, checkpoint, batch)
			stored := s.holdersOf(t, everyone, checkpoint) | s.holdersOf(t, everyone, batch)
			if stored != 0 || checkpoint.acked|batch.acked != 0 || !strings.Contains(checkpoint.lastReason, "switch-to-agreement") {
				t.Errorf("marked: %v. Servers %010b have stored something, or the refusal is %q", isMarked, stored, checkpoint.lastReason)
			}
		}
	})
}

// P1. A running emitter is told of the switch by the servers, and loses nothing that it has accepted before.
func TestAHostWritesThroughTheSwitch(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.undoTheSwitch(t)
		s.startAll(t)
		dir, _ := s.enroll(t, "running")
		w := s.writer(t, dir)
		w.write(t, 1, 10)
		time.Sleep(time.Minute)
		s.amend(t, servers(0), (*trust.Cluster).SwitchToAgreement)
		for first := uint64(11); first < 60; first += 5 {
			w.save(t, first, first+4)
			time.Sleep(time.Second)
		}
		check(t, w.close(patient(t)))

		s.investigator(t).rebuild(t, hostIn(dir)).is(t, "intact; valid 1-60")
		for _, c := range s.checkpoints(t, 0, chain.Stream{Host: w.host.Name(), Life: 1}) {
			if !c.Marked {
				t.Errorf("epoch %d is unmarked", c.Epoch)
			}
		}
	})
}

// P4. A host has saved its unmarked epochs on only seven servers, and is stolen after the switch. The thief marks
// a checkpoint that takes the numbers of the last batch. If one honest server stored that, a rebuild would take it for agreed.
func TestAMarkedRivalDoesNotDisplaceAnUnmarkedPast(t *testing.T) {
	onSimulatedTime(t, unmarked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		s.tellPeers(accomplices, "", agreesToAll)
		for epochsAhead, f := range []*theft{newTheft(t, s, "next", 0), newTheft(t, s, "far", 0)} {
			s.switchToAgreement()
			f.thief.Tree.EraseThrough(2 + 5*uint32(epochsAhead))
			f.thief.Tip.Batch, f.thief.Tip.NextSeq = f.victim.at(2, 1).hash(), 26
			stolen := []*part{f.thief.begin(), f.thief.batch(perBatch, chain.More)}
			f.thief.push(t, laggards, stolen...)
			f.thief.push(t, everyone, stolen...)
			if stored := s.holdersOf(t, everyone&^accomplices, stolen[0]); stored != 0 {
				t.Errorf("servers %010b have stored a checkpoint that takes saved numbers", stored)
			}
			v := s.investigator(t).hearsFirst(accomplices, f.serving(stolen...))
			// Whatever a thief signs beyond the host's last record can pass for a tail that was cut off (R35).
			v.rebuild(t, whole(f.victim)).is(t, untouched, "damaged; valid 1-30; truncated 31-; open-end 31-")
		}
	})
}
