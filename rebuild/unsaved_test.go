package rebuild

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// ahead seals a batch of three entries while its epoch is not yet saved from an index on.
func (s *script) ahead(firstUnsaved uint32, end chain.End) *script {
	s.Epoch.Sealer.UnsavedFrom(firstUnsaved)
	return s.batch(3, end)
}

// burst seals entries 1 to 9 in three batches, before even their checkpoint is saved.
func burst(t *testing.T) *script {
	return host(t).begin().ahead(0, chain.More).ahead(0, chain.More).ahead(0, chain.More)
}

func TestWhatMayStillArriveIsOpenAtItsExactPlace(t *testing.T) {
	s := burst(t).without(at(1, 2))
	o := s.run(t, chain.Whole, nil).is(t, "open; valid 1-3 7-9; open-end 4; open-end 10")
	if hole := o.Findings[0]; hole.Count != 3 || hole.LastMissing() != 6 || hole.IsTail() {
		t.Errorf("the hole is %+v", hole)
	}
	o = s.run(t, numbers(5, 8), nil).is(t, "open; valid 7-8; open-end 5")
	if hole := o.Findings[0]; hole.LastMissing() != 6 {
		t.Errorf("in a window, the hole is %+v", hole)
	}
}

func TestAHoleIsAGapOnceAnythingShowsThatItWasSaved(t *testing.T) {
	const lost = "damaged; valid 1-3 7-12; gap 4-6"
	for name, c := range map[string]struct {
		goOn func(*script)
		want string
	}{
		"a header says so":           {func(s *script) { s.ahead(3, chain.More) }, lost + "; open-end 13"},
		"a header stops short of it": {func(s *script) { s.ahead(2, chain.More) }, "open; valid 1-3 7-12; open-end 4; open-end 13"},
		"the host has stopped":       {func(s *script) { s.ahead(0, chain.Stop) }, lost},
		"the epoch has only turned":  {func(s *script) { s.ahead(0, chain.Turn) }, "open; valid 1-3 7-12; open-end 4; open-end 13"},
		"a later checkpoint is saved": {
			func(s *script) { s.begin().ahead(1, chain.More) }, lost + "; open-end 10; open-end 13"},
		"the life is revoked": {
			func(s *script) { s.ahead(0, chain.More).revoke(t, firstLife) }, "open; valid 1-3 7-12; open-end 4; open-end 13"},
		"a thief takes it back": {
			func(s *script) { s.ahead(3, chain.More).ahead(0, chain.More) }, "damaged; valid 1-3 7-15; gap 4-6; open-end 16"},
	} {
		t.Run(name, func(t *testing.T) {
			s := burst(t)
			c.goOn(s)
			s.without(at(1, 2)).run(t, chain.Whole, nil).is(t, c.want)
		})
	}

	s := burst(t)
	s.without(at(1, 2)).run(t, chain.Whole, s.lastSaved()).is(t, "damaged; valid 1-3 7-9; gap 4-6; open-end 10")
}

// Four honest servers have the revocation, and one of them gave its receipt for batch 2 before that. Three
// liars say that they have it too, and hide the batch. With their receipts and those of the three
// servers that have yet to hear of the order, the host saves it after the rebuild.
func TestARevocationMakesNoGapOfWhatWasNeverSaved(t *testing.T) {
	for name, stale := range map[string]disperse.Set{
		"it is not published": disperse.Everyone,
		"six servers have it": 0b1111,
		"seven have it":       0b111,
	} {
		t.Run(name, func(t *testing.T) {
			s := burst(t)
			s.stale = stale
			s.oldFile = s.World.Cluster.Digest()
			s.revoke(t, firstLife)
			o := s.without(at(1, 2)).run(t, chain.Whole, nil).is(t, "open; valid 1-3 7-9; open-end 4; open-end 10")
			if hole := o.Findings[0]; hole.LastMissing() != 6 {
				t.Errorf("the hole is %+v", hole)
			}
		})
	}
}

func TestAThiefCannotGoOnForEverWithNothingSaved(t *testing.T) {
	s := burst(t).ahead(0, chain.Turn).without(at(1, 2))
	for range chain.MaxUnsavedEpochs {
		s.begin().ahead(0, chain.Turn)
	}
	s.run(t, numbers(1, 9), nil).is(t, "open; valid 1-3 7-9; open-end 4")
	s.begin().run(t, numbers(1, 9), nil).is(t, "damaged; valid 1-3 7-9; gap 4-6")
}

// The servers deny batch 2. Then it is saved, and the host stops. Liars see to it that the rebuild reads the stop.
func TestWhatArrivesDuringARebuildMakesNoGap(t *testing.T) {
	s := burst(t).ahead(4, chain.Stop).without(at(1, 2))
	s.horizon = at(1, 3)
	s.run(t, chain.Whole, nil).is(t, "incomplete; valid 1-3 7-12; unavailable 4-6")
}

// More than three liars drop batch 2, and understate what they hold, so that nothing lies within the horizon.
func TestALowHorizonCannotMakeALossOpen(t *testing.T) {
	const lacking = "incomplete; valid 1-3 7-12; unavailable 4-6"
	for name, c := range map[string]struct {
		goOn func(*script)
		want string
	}{
		"the host has stopped":       {func(s *script) { s.ahead(0, chain.Stop) }, lacking},
		"a header says so":           {func(s *script) { s.ahead(3, chain.More) }, lacking + "; open-end 13"},
		"a header stops short of it": {func(s *script) { s.ahead(2, chain.More) }, "open; valid 1-3 7-12; open-end 4; open-end 13"},
		"a later epoch says so": {
			func(s *script) { s.begin().ahead(1, chain.More) }, lacking + "; open-end 10; open-end 13"},
		"the life is revoked": {
			func(s *script) { s.ahead(0, chain.Stop).revoke(t, firstLife) }, lacking},
	} {
		t.Run(name, func(t *testing.T) {
			s := burst(t)
			c.goOn(s)
			s.horizon = at(1, 0)
			s.without(at(1, 2)).run(t, chain.Whole, nil).is(t, c.want)
		})
	}
}

// The horizon is as low as it can be, and the rebuild has asked for batch 2 a second time.
func TestAHoleThatWasAskedForAgainIsAGapIfItWasSavedByThen(t *testing.T) {
	for name, c := range map[string]struct {
		end         chain.End
		savedBefore chain.Position
		want        string
	}{
		"after the stop was read":    {chain.Stop, at(1, 3), "damaged; valid 1-3 7-12; gap 4-6"},
		"when it was the last saved": {chain.Stop, at(1, 2), "damaged; valid 1-3 7-12; gap 4-6"},
		"before it was saved":        {chain.Stop, at(1, 1), "incomplete; valid 1-3 7-12; unavailable 4-6"},
		"no header bears that out":   {chain.More, at(1, 3), "open; valid 1-3 7-12; open-end 4; open-end 13"},
	} {
		t.Run(name, func(t *testing.T) {
			s := burst(t).ahead(0, c.end)
			s.horizon = at(1, 0)
			s.savedBefore = c.savedBefore
			s.without(at(1, 2)).run(t, chain.Whole, nil).is(t, c.want)
		})
	}
}

// shareOut gives each batch of the first epoch to some servers, and has the others that are not silent deny it.
func (s *script) shareOut(holders map[uint32]disperse.Set, spoilers disperse.Set) []*proof.SignedEpoch {
	e := s.epochs[0]
	up := disperse.Everyone &^ s.silent
	prover := &proof.Prover{Cluster: s.World.Cluster, Stream: s.Stream(), KeepCiphertext: true}
	assembly := prover.NewAssembly(1)
	for server := range up.All() {
		assembly.AddCheckpoint(server, e.raw, &e.keyShares[server])
		for _, b := range e.batches {
			only, isRare := holders[b.Index]
			if isRare && !only.Has(server) {
				continue
			}
			share := chain.Share{SignedHeader: b.SignedHeader, Data: b.Codeword.Share(server)}
			if isRare && spoilers.Has(server) {
				share.Data = make([]byte, len(share.Data))
			}
			assembly.AddRun(server, chain.AppendRun(nil, []chain.Share{share}))
		}
	}
	assembly.Try(0, true)
	return []*proof.SignedEpoch{assembly.Close(&proof.Answers{Fetched: up, Usable: up, Ready: up, LastIndex: chain.MaxEpochBatches})}
}

func TestLiarsCannotSpoilWhatIsOnItsWay(t *testing.T) {
	s := burst(t)
	epochs := s.shareOut(map[uint32]disperse.Set{2: 0b1111}, 0b111)
	s.fold(t, chain.Whole, nil, 1, epochs).is(t, "open; valid 1-3 7-9; open-end 4; open-end 10")

	s.ahead(4, chain.Stop)
	epochs = s.shareOut(map[uint32]disperse.Set{2: 0b1111}, 0b111)
	s.fold(t, chain.Whole, nil, 1, epochs).is(t, "damaged; valid 1-3 7-12; altered 4-6")
}

// Batch 2 is saved, and its holders are silent. That says nothing of batch 3.
func TestASavedBatchThatIsAwaitedMakesNoGapOfTheNext(t *testing.T) {
	s := burst(t).ahead(3, chain.More)
	s.silent = 0b111
	epochs := s.shareOut(map[uint32]disperse.Set{2: 0b1000, 3: 0}, 0)
	s.fold(t, chain.Whole, nil, 1, epochs).is(t, "incomplete; valid 1-3 10-12; unavailable 4-6; open-end 7; open-end 13")
}

// The servers list batch 2 as missing for the second time. Then the last seven save it, and batch 4 says so.
// The three liars among those never show it.
func TestABatchThatIsSavedDuringTheSecondReadingLeavesAHostOpen(t *testing.T) {
	servers := &spread{script: burst(t).ahead(4, chain.More), fetchAfter: 200 * time.Millisecond}
	servers.reached = map[chain.Position]disperse.Set{at(1, 2): 0, at(1, 4): 0}
	servers.arrivesAtFetch = map[chain.Position]disperse.Set{at(1, 2): 0b1111 << 6, at(1, 4): disperse.Everyone}
	o := servers.ask(t, chain.Whole, false)
	o.sameOffline(t, servers.World.Cluster)
	if o.Verdict != Open {
		t.Errorf("an honest host that is running is %s", o)
	}
}

// Five epochs have a hole each when the servers list them. Then the host saves all of that, and says so.
func TestAHostThatFillsManyHolesDuringARebuildIsOpen(t *testing.T) {
	s := host(t)
	servers := &spread{script: s, reached: map[chain.Position]disperse.Set{}, allArrivesAfter: 100 * time.Millisecond}
	for epoch := uint32(1); epoch <= 5; epoch++ {
		s.begin().ahead(0, chain.More).ahead(0, chain.Turn)
		servers.reached[at(epoch, 1)] = 0
	}
	s.begin().ahead(1, chain.More)
	servers.reached[at(6, 1)] = 0
	servers.arrivesAtFetch = map[chain.Position]disperse.Set{at(6, 1): disperse.Everyone}
	o := servers.ask(t, chain.Whole, false)
	if o.Verdict != Open {
		t.Errorf("an honest host that is running is %s", o)
	}
}

// No server has the host's first epoch when they list it. Then the host saves all, and says so.
func TestAHostThatFillsItsFirstEpochDuringARebuildIsOpen(t *testing.T) {
	s := host(t).begin().ahead(0, chain.Turn).begin().ahead(1, chain.More)
	servers := &spread{script: s, allArrivesAfter: 100 * time.Millisecond}
	servers.reached = map[chain.Position]disperse.Set{at(1, 0): 0, at(2, 1): 0}
	servers.arrivesAtFetch = map[chain.Position]disperse.Set{at(2, 1): disperse.Everyone}
	servers.ask(t, chain.Whole, false).is(t, "open; valid 1-6; open-end 7").sameOffline(t, s.World.Cluster)
}

// The host is frozen, or dead, with its last epoch on three servers. A fourth has a new disk, and may have held that too.
func TestAnUnsavedTailIsAwaitedOnlyWhileAServerCatchesUp(t *testing.T) {
	s := host(t).dated(chain.Turn).epoch(chain.More)
	s.epochs[1].lacking = disperse.Everyone.Without(0).Without(1).Without(2)
	s.horizon = at(1, 2)
	s.behind = s.behind.With(9)
	s.run(t, chain.Whole, nil).is(t, "incomplete; valid 1-6; unavailable 7-12")
	s.behind = 0
	s.run(t, chain.Whole, nil).is(t, "open; valid 1-6; open-end 7")
}
