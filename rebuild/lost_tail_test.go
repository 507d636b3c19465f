package rebuild

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// Four liars and three honest servers saved a whole stream. Two of the liars spoil their shares of
// the last three batches, and two deny them. The honest three show the headers, and the last is the
// host's signed stop, which it sends only once all before it is saved (R35). So the rebuild holds the
// proof that 4 to 9 were saved, and must not call this the open end of a host that may be running.
func TestATailThatSignedHeadersShowToBeSavedIsNotAnOpenEnd(t *testing.T) {
	s := host(t).begin().batch(3, chain.More).batch(3, chain.More).batch(3, chain.More).batch(0, chain.Stop)
	const offering, spoiling = disperse.Set(0b11111), disperse.Set(0b11)
	epochs := s.shareOut(map[uint32]disperse.Set{2: offering, 3: offering, 4: offering}, spoiling)
	if saved := epochs[0].SavedThrough(at(1, 4)); saved != at(1, 3) {
		t.Fatalf("the headers show %v to be saved", saved)
	}

	o := s.fold(t, chain.Whole, nil, 1, epochs)
	isNamed := false
	for _, f := range o.Findings {
		isNamed = isNamed || f.Kind.Verdict() == Damaged && f.First == 4 && f.Last == 9
	}
	if !isNamed {
		t.Errorf("the loss of 4 to 9 is reported as: %s", o)
	}
}

// onThreeServers returns servers of which only the last three to answer hold anything from a position on.
func (s *script) onThreeServers(from chain.Position) *spread {
	servers := &spread{script: s, reached: map[chain.Position]disperse.Set{}}
	for _, e := range s.epochs {
		for index := range uint32(len(e.batches) + 1) {
			if p := at(e.checkpoint.Epoch, index); p.Compare(from) >= 0 {
				servers.reached[p] = 0b111 << 7
			}
		}
	}
	return servers
}

// Seven servers have lost the end of a stream. The other three answer last, and have too few shares to open it.
func TestWhatThreeServersShowOfATailDecidesItsVerdict(t *testing.T) {
	t.Parallel()
	fresh := func() *script { return newScript(fixture.New(), "web-1") }
	firstRun := func() *script { return fresh().dated(chain.Stop) }
	for name, c := range map[string]struct {
		servers *spread
		want    string
	}{
		"a second run with its stop": {
			firstRun().dated(chain.Turn).dated(chain.More).batch(0, chain.Stop).onThreeServers(at(2, 0)),
			"damaged; valid 1-6; truncated 7-18"},
		"a second run that crashed": {
			firstRun().dated(chain.More).batch(0, chain.More).onThreeServers(at(2, 0)),
			"damaged; valid 1-6; truncated 7-12; open-end 13"},
		"the rest of an epoch": {
			fresh().dated(chain.More).batch(3, chain.More).batch(0, chain.More).onThreeServers(at(1, 2)),
			"damaged; valid 1-3; truncated 4-9; open-end 10"},
		"all of the host": {
			fresh().dated(chain.More).batch(0, chain.Stop).onThreeServers(at(1, 0)),
			"damaged; valid; truncated 1-6"},
		"a second run that saved nothing": {
			firstRun().begin().ahead(0, chain.More).onThreeServers(at(2, 0)),
			"open; valid 1-6; open-end 7"},
	} {
		t.Run(name, func(t *testing.T) {
			c.servers.lastThreeTake = 200 * time.Millisecond
			o := c.servers.ask(t, chain.Whole, false).is(t, c.want)
			o.sameOffline(t, c.servers.World.Cluster)
			if audit := c.servers.ask(t, chain.Whole, true); audit.Verdict != o.Verdict {
				t.Errorf("the audit says %s", audit)
			}
		})
	}
}

// Nobody has failed. The host saves a second run after seven servers have given their statements, and before the other three do.
func TestWhatIsSavedBetweenTheStatementsIsReadAndNotTruncated(t *testing.T) {
	servers := host(t).dated(chain.Stop).dated(chain.Turn).dated(chain.Stop).onThreeServers(at(2, 0))
	servers.lastThreeTake = 200 * time.Millisecond
	servers.allArrivesAfter = 100 * time.Millisecond
	servers.ask(t, chain.Whole, false).is(t, "intact; valid 1-18; stopped 7")
}

// All ten have lost batch 2. Only the headers of epoch 2 say that it was saved, and an audit would skim that epoch.
func TestAnAuditReadsTheHeadersThatDecideAHole(t *testing.T) {
	s := burst(t).ahead(0, chain.Turn).dated(chain.Turn).begin()
	servers := &spread{script: s, reached: map[chain.Position]disperse.Set{at(1, 2): 0}}
	servers.ask(t, chain.Whole, false).is(t, "damaged; valid 1-3 7-18; gap 4-6; open-end 19")
	servers.ask(t, chain.Whole, true).is(t, "damaged; valid; gap 4-6; open-end 19")
}

// A server sends a stored run whole, and that of a host which writes line by line has hundreds of headers.
func TestALostTailOfManySmallBatchesIsTruncated(t *testing.T) {
	s := host(t).dated(chain.Stop).begin()
	for range 600 {
		s.batch(1, chain.More)
	}
	servers := s.batch(0, chain.Stop).onThreeServers(at(2, 0))
	servers.lastThreeTake = 200 * time.Millisecond
	o := servers.ask(t, chain.Whole, false).is(t, "damaged; valid 1-6; truncated 7-606")
	o.sameOffline(t, s.World.Cluster)
}

// Seven servers fail, and come back with old disks. Meanwhile the host has written two more epochs to the
// other three, and has died. It saved nothing of those, so only the headers before them show the loss.
func TestALostTailThatEndsInUnsavedEpochsIsTruncated(t *testing.T) {
	s := host(t).dated(chain.Stop).dated(chain.Turn).dated(chain.Turn)
	servers := s.begin().ahead(0, chain.Turn).begin().onThreeServers(at(2, 0))
	servers.lastThreeTake = 50 * time.Millisecond
	o := servers.ask(t, chain.Whole, false).is(t, "damaged; valid 1-6; truncated 7-15; open-end 16")
	o.sameOffline(t, s.World.Cluster)
}

// As above, and the last epoch that was saved has more headers than a server may send in one answer.
func TestALostTailIsNamedToItsEndIfItsLastSavedEpochIsLong(t *testing.T) {
	s := host(t).dated(chain.Stop).begin()
	for range 1500 {
		s.batch(1, chain.More)
	}
	servers := s.batch(0, chain.Turn).begin().onThreeServers(at(2, 0))
	servers.lastThreeTake = 50 * time.Millisecond
	servers.runLength = 300
	o := servers.ask(t, chain.Whole, false).is(t, "damaged; valid 1-6; truncated 7-1506; open-end 1507")
	o.sameOffline(t, s.World.Cluster)
}

// One of the seven that have lost the tail claims it in its statement, and denies it afterwards.
func TestALiarWhoClaimsALostTailDoesNotHideItsSignedEnd(t *testing.T) {
	servers := host(t).dated(chain.Stop).dated(chain.Turn).dated(chain.More).batch(0, chain.Stop).onThreeServers(at(2, 0))
	servers.boasting = 0b1
	servers.lastThreeTake = 200 * time.Millisecond
	o := servers.ask(t, chain.Whole, false)
	if o.Verdict == Intact {
		t.Errorf("a lost tail is %s", o)
	}
	o.is(t, "damaged; valid 1-6; truncated 7-18")
}

// The host stopped cleanly and was revoked. Only then does a thief with its keys sign another epoch, which no honest server would take.
func TestAThiefOfARevokedLifeAndOneLiarDoNotDamageLaterWindows(t *testing.T) {
	s := host(t).dated(chain.Stop)
	s.revoke(t, wholeHost)
	servers := s.dated(chain.Stop).onThreeServers(at(2, 0))
	for position := range servers.reached {
		servers.reached[position] = oneServer
	}
	servers.ask(t, numbers(2, 4), false).is(t, "intact; valid 2-4")
	later := servers.ask(t, times(s.Now+100*hour, math.MaxInt64), false)
	if later.Verdict == Damaged {
		t.Errorf("a window long after the revocation is %s", later)
	}
}

// In one history a thief signs a second run after the revocation, and liars show it. In the other the host had saved that run before,
// and seven servers have lost it. No server can prove which came first, so every answer is the same, and so is the verdict.
func TestARevokedLifesSignedEndIsOpenWhetherAThiefSignedItOrItIsLost(t *testing.T) {
	thiefs := host(t).dated(chain.Stop)
	thiefs.revoke(t, wholeHost)
	thiefs.dated(chain.More).batch(0, chain.Stop)
	lost := newScript(fixture.New(), "web-1").dated(chain.Stop).dated(chain.More).batch(0, chain.Stop)
	lost.revoke(t, wholeHost)

	for _, s := range []*script{thiefs, lost} {
		servers := s.onThreeServers(at(2, 0))
		secondRun := times(s.epochs[1].checkpoint.Time, math.MaxInt64)
		servers.ask(t, secondRun, false).is(t, "open; valid; open-end 7").sameOffline(t, s.World.Cluster)
		servers.ask(t, times(s.Now+hour, math.MaxInt64), false).is(t, "open; valid; open-end 7").sameOffline(t, s.World.Cluster)
		servers.ask(t, chain.Whole, true).is(t, "open; valid; open-end 7")
		byThree := servers.ask(t, chain.Whole, false)
		for position := range servers.reached {
			servers.reached[position] = oneServer
		}
		for _, o := range []*outcome{byThree, servers.ask(t, chain.Whole, false)} {
			o.is(t, "open; valid 1-6; open-end 7").sameOffline(t, s.World.Cluster)
			for _, words := range []string{"is lost", "a thief", "below number 13"} {
				if !strings.Contains(fmt.Sprint(o.Findings), words) {
					t.Errorf("%q is missing from %v", words, o.Findings)
				}
			}
		}
	}

	// Seven receipts leave only one history.
	byReceipts := lost.without(at(2, 0)).run(t, chain.Whole, lost.lastSaved()).is(t, "damaged; valid 1-6; truncated 7-12")
	if strings.Contains(fmt.Sprint(byReceipts.Findings), "a thief") {
		t.Errorf("with receipts it says: %v", byReceipts.Findings)
	}
}

// signAnotherRun has the host's keys sign a run with six entries, of which a server shows only a signed end.
func (s *script) signAnotherRun() {
	s.dated(chain.More).batch(0, chain.Stop)
	last := len(s.epochs) - 1
	s.signedEnds = append(s.signedEnds, s.unopened(s.epochs[last]))
	s.epochs = s.epochs[:last]
}

// unopened returns an epoch as one server shows it for a signed end.
func (s *script) unopened(e *epoch) *proof.SignedEpoch {
	prover := proof.Prover{Cluster: s.World.Cluster, Stream: s.Stream(), HeadersOnly: true}
	assembly := prover.NewAssembly(e.checkpoint.Epoch)
	assembly.AddCheckpoint(0, e.raw, nil)
	for _, b := range e.batches {
		assembly.AddRun(0, chain.AppendRun(nil, []chain.Share{{SignedHeader: b.SignedHeader}}))
	}
	assembly.Try(0, true)
	return assembly.Close(new(proof.Answers))
}

// The thief chooses the times in what he signs, so the next life's receipts decide nothing. The window
// stays open even if seven servers had the order before it, because a lost tail looks the same: see the next test.
func TestASignedEndOfARevokedLifeLeavesAWindowOfTheNextLifeOpen(t *testing.T) {
	t.Parallel()
	for _, obeyedBy := range []int{6, 7} {
		old := newScript(fixture.New(), "web-1").dated(chain.Stop)
		old.revoke(t, firstLife)
		young := old.nextLife(old.Now + hour).obeyedBy(obeyedBy).dated(chain.Stop)
		old.Now += 2 * hour
		old.signAnotherRun()
		old.runLives(t, times(young.Now-2000, young.Now-1), young).is(t, "open; valid 4-5; open-end 7")
	}
}

// The old life's clock is 30 s ahead. It saves 7 to 12, which seven servers lose, and is then revoked.
// The servers have the order before the window begins, and yet those entries are dated inside it.
func TestALostTailOfARevokedLifeThatIsDatedInsideTheWindowIsNotIntact(t *testing.T) {
	old := host(t).dated(chain.Stop)
	old.wait(minute)
	now := old.Now
	old.wait(30 * second)
	old.datedBy(-30*time.Second, chain.More).batch(0, chain.Stop)
	old.revoke(t, firstLife)
	young := old.nextLife(now + 10*second).obeyedBy(7).dated(chain.Turn)
	young.wait(15 * second)
	young.dated(chain.Turn).wait(15 * second)
	young.dated(chain.Stop)
	window := times(now+20*second, now+40*second)
	old.runLives(t, window, young).is(t, "intact; valid 7-12 7-12; stopped 7")

	old.signedEnds = append(old.signedEnds, old.unopened(old.epochs[1]))
	old.epochs = old.epochs[:1]
	old.runLives(t, window, young).is(t, "open; valid 7-12; open-end 7")
}

// The life never saved anything, so only the thief's signed end shows the enrollment that the order for its host stops.
func TestAThiefOfARevokedLifeThatSavedNothingDoesNotDamageLaterWindows(t *testing.T) {
	s := host(t)
	s.revoke(t, wholeHost)
	servers := s.dated(chain.Stop).onThreeServers(at(1, 0))
	for position := range servers.reached {
		servers.reached[position] = oneServer
	}
	later := times(s.Now+100*hour, math.MaxInt64)
	servers.ask(t, later, false).is(t, "open; valid; open-end 1").sameOffline(t, s.World.Cluster)
	servers.ask(t, later, true).is(t, "open; valid; open-end 1")
}

// lostTailClaimedBy rebuilds a tail that seven servers have lost, and that ends in epochs which were
// never saved. Some of the seven claim it in their statements, and deny it afterwards.
func lostTailClaimedBy(t *testing.T, boasting disperse.Set) *outcome {
	s := host(t).dated(chain.Stop).dated(chain.Turn).dated(chain.Turn)
	servers := s.begin().ahead(0, chain.Turn).begin().onThreeServers(at(2, 0))
	servers.boasting = boasting
	servers.lastThreeTake = 50 * time.Millisecond
	return servers.ask(t, chain.Whole, false)
}

func TestThreeLiarsWhoClaimALostTailDoNotHideItsNumbers(t *testing.T) {
	lostTailClaimedBy(t, 0b111).is(t, "damaged; valid 1-6; truncated 7-15; open-end 16")
}

func TestFourLiarsWhoClaimALostTailDoNotHideItsNumbers(t *testing.T) {
	o := lostTailClaimedBy(t, 0b1111)
	o.is(t, "damaged; valid 1-6; truncated 7-15; open-end 16")
}

// All ten statements agree, and only the reading shows that seven servers lack the tail.
func TestSevenLiarsWhoClaimALostTailDoNotHideItsNumbers(t *testing.T) {
	s := host(t).dated(chain.More).batch(3, chain.More).batch(0, chain.Stop)
	servers := s.onThreeServers(at(1, 2))
	servers.boasting = 0b1111111
	servers.lastThreeTake = 200 * time.Millisecond
	servers.ask(t, chain.Whole, false).is(t, "damaged; valid 1-3; truncated 4-9").sameOffline(t, s.World.Cluster)
	servers.ask(t, chain.Whole, true).is(t, "damaged; valid; truncated 4-9")
}
