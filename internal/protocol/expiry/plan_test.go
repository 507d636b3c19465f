package expiry_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func consentAt(epoch uint32) expiry.Consent {
	return expiry.Consent{
		Proposal:   expiry.Proposal{Stream: web, Epoch: epoch},
		Enrollment: trust.Digest{1},
		Checkpoint: chain.Hash{byte(epoch)},
		FirstSeq:   10 * uint64(epoch),
	}
}

func answerOf(w *fixture.World, server int, consents ...expiry.Consent) expiry.Answer {
	answer := expiry.Answer{Server: uint8(server), Date: date, ClusterFile: w.Cluster.Digest(), Consents: consents}
	answer.Sign(w.Cluster.ID(), w.Servers[server].Link())
	return answer
}

// answersOf has the first so many servers give the same consents.
func answersOf(w *fixture.World, servers int, consents ...expiry.Consent) *expiry.Answers {
	answers := &expiry.Answers{Date: date}
	for server := range servers {
		answers.Signed = append(answers.Signed, answerOf(w, server, consents...))
	}
	return answers
}

func planOf(t testing.TB, w *fixture.World, answers *expiry.Answers) *expiry.Plan {
	t.Helper()
	plan, err := expiry.NewPlan(w.Cluster, answers, now)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestSevenIdenticalAnswersMakeACut(t *testing.T) {
	w := fixture.New()
	cuts, err := planOf(t, w, answersOf(w, 7, consentAt(4), consentAt(5))).Sign(w.Authority)
	if err != nil || len(cuts) != 1 {
		t.Fatal(cuts, err)
	}
	want := trust.Cut{Host: "web-1", Life: 1, Enrollment: trust.Digest{1}, Date: date,
		Epoch: 5, Checkpoint: chain.Hash{5}, FirstSeq: 50, ClusterFile: w.Cluster.Digest(), Signature: cuts[0].Signature}
	if err := cuts[0].Verify(w.Cluster); err != nil || cuts[0] != want {
		t.Errorf("the cut is %+v (%v)", cuts[0], err)
	}
}

func TestABadAnswerIsNamedAndLeftOut(t *testing.T) {
	w, other := fixture.New(), fixture.New()
	const liar = 6
	resigned := func(change func(*expiry.Answer)) expiry.Answer {
		answer := answerOf(w, liar, consentAt(5))
		change(&answer)
		answer.Sign(w.Cluster.ID(), w.Servers[liar].Link())
		return answer
	}
	inAnothersName := answerOf(w, 0, consentAt(5))
	inAnothersName.Server = liar
	forAnotherCluster := answerOf(w, liar, consentAt(5))
	forAnotherCluster.Sign(other.Cluster.ID(), w.Servers[liar].Link())

	for name, bad := range map[string]expiry.Answer{
		"another's signature":  inAnothersName,
		"another cluster":      forAnotherCluster,
		"another cluster file": resigned(func(a *expiry.Answer) { a.ClusterFile[0]++ }),
		"another date":         resigned(func(a *expiry.Answer) { a.Date = date.Add(-time.Second) }),
		"another moment":       resigned(func(a *expiry.Answer) { a.Moment[0]++ }),
		"another enrollment":   resigned(func(a *expiry.Answer) { a.Consents[0].Enrollment[0]++ }),
		"another checkpoint":   resigned(func(a *expiry.Answer) { a.Consents[0].Checkpoint[0]++ }),
		"another number":       resigned(func(a *expiry.Answer) { a.Consents[0].FirstSeq++ }),
	} {
		t.Run(name, func(t *testing.T) {
			// Six good answers, one of them twice, and the bad one.
			answers := answersOf(w, 6, consentAt(5))
			answers.Signed = append(answers.Signed, answers.Signed[0], bad)
			if plan := planOf(t, w, answers); len(plan.Cuts) > 0 {
				t.Errorf("six good answers make the cut %+v", plan.Cuts)
			}

			answers.Signed = append(answers.Signed, answerOf(w, 9, consentAt(5)))
			plan := planOf(t, w, answers)
			if len(plan.Cuts) != 1 || plan.Cuts[0].FirstSeq != 50 {
				t.Errorf("seven good answers make the cuts %+v", plan.Cuts)
			}
			for server, fault := range plan.Faults {
				if (fault != nil) != (server == liar) {
					t.Errorf("server %d has the fault %v", server, fault)
				}
			}
		})
	}
}

func TestARetiredKeyConsentsToNothing(t *testing.T) {
	w := fixture.New()
	fresh := fixture.New().Cluster.Servers[0].Current()
	w.Cluster = w.Cluster.Successor()
	fresh.Since = w.Cluster.Version
	w.Cluster.Servers[0].Keys = append(w.Cluster.Servers[0].Keys, fresh)
	if err := w.Cluster.Sign(w.Authority); err != nil {
		t.Fatal(err)
	}
	plan := planOf(t, w, answersOf(w, 7, consentAt(5)))
	if len(plan.Cuts) > 0 || !errors.Is(plan.Faults[0], expiry.ErrNotSigned) {
		t.Errorf("the cuts are %+v, and the faults %v", plan.Cuts, plan.Faults)
	}
}

func TestTheAuthorityGoesByItsOwnClock(t *testing.T) {
	w := fixture.New()
	if _, err := expiry.NewPlan(w.Cluster, answersOf(w, 10, consentAt(5)), now.Add(-time.Second)); err == nil {
		t.Error("ten servers whose clocks are ahead have got a plan")
	}
}

func TestACutSaysWhetherItPassesOver(t *testing.T) {
	w := fixture.New()
	passing := consentAt(9)
	passing.PassesOver = true
	answers := answersOf(w, 7, passing, consentAt(5))

	if cut := planOf(t, w, answers).Cuts[0]; cut.Epoch != 9 || !cut.PassedOver {
		t.Errorf("the cut is %+v", cut)
	}
	answers = answersOf(w, 7, passing, consentAt(9))
	if cut := planOf(t, w, answers).Cuts[0]; cut.Epoch != 9 || cut.PassedOver {
		t.Errorf("with nothing missing, the cut is %+v", cut)
	}

	// One consent that passes over cannot make up the seven of a cut that does not.
	answers = answersOf(w, 6, consentAt(9))
	answers.Signed = append(answers.Signed, answerOf(w, 6, passing))
	if plan := planOf(t, w, answers); len(plan.Cuts) > 0 {
		t.Errorf("mixed consents make the cut %+v", plan.Cuts)
	}
}

func TestLiarsNeitherVetoNorMoveTheEndOfAWholeLife(t *testing.T) {
	w := fixture.New()
	for _, lie := range []uint64{1, 1 << 60} {
		answers := &expiry.Answers{Date: date}
		for server, end := range []uint64{lie, lie, lie, 100, 100, 100, 107} {
			whole := expiry.Consent{Proposal: expiry.Proposal{Stream: web, Epoch: trust.WholeLife}, Checkpoint: trust.EndIsOld.AsCheckpoint(), FirstSeq: end}
			answers.Signed = append(answers.Signed, answerOf(w, server, whole))
		}
		cuts := planOf(t, w, answers).Cuts
		if len(cuts) != 1 || cuts[0].FirstSeq < 100 || cuts[0].FirstSeq > 107 {
			t.Errorf("with liars that say %d, the cuts are %+v", lie, cuts)
		}
	}
}

// One honest signer lacks the last entries. With three liars, its number is the fourth highest.
func TestTheCutOfAWholeLifeSaysIfItsEndMayBeTooLow(t *testing.T) {
	w := fixture.New()
	for ends, isUnsure := range map[[disperse.Quorum]uint64]bool{
		{1, 1, 1, 100, 107, 107, 107}:       true,
		{100, 100, 100, 100, 100, 100, 107}: true,
		{1, 1, 1, 107, 107, 107, 107}:       false,
	} {
		answers := &expiry.Answers{Date: date}
		for server, end := range ends {
			whole := expiry.Consent{Proposal: expiry.Proposal{Stream: web, Epoch: trust.WholeLife}, Checkpoint: trust.EndIsOld.AsCheckpoint(), FirstSeq: end}
			answers.Signed = append(answers.Signed, answerOf(w, server, whole))
		}
		cuts := planOf(t, w, answers).Cuts
		if len(cuts) != 1 || cuts[0].EndIsUnsure != isUnsure {
			t.Errorf("with the ends %v, the cuts are %+v", ends, cuts)
		}
	}
}

// search returns the epoch at which an ordinary search ends, or 0, and its attempts.
func search(claims [disperse.Servers]uint32, consents func(server int, epoch uint32) bool) (epoch uint32, attempts int) {
	var reaches [disperse.Servers]expiry.Reach
	for server, claim := range claims {
		reaches[server] = expiry.Reach{Unbroken: claim, PassingOver: claim}
	}
	searches := expiry.Searches(web, &reaches)
	for goesOn := len(searches) > 0; goesOn; {
		attempts++
		proposed := searches[0].Proposal().Epoch
		var consenting disperse.Set
		for server := range disperse.Servers {
			if consents(server, proposed) {
				consenting = consenting.With(server)
			}
		}
		if consenting.Len() >= disperse.Quorum {
			return proposed, attempts
		}
		goesOn = searches[0].StepBack(consenting, disperse.Everyone)
	}
	return 0, attempts
}

func TestLiarsCannotKeepACutBelowWhatSevenHonestServersHaveReached(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for range 20000 {
		var claims [disperse.Servers]uint32
		spread := uint32(1) << random.IntN(28)
		for server := range claims {
			claims[server] = 2 + random.Uint32N(spread)
			if server < disperse.Liars {
				claims[server] = []uint32{0, claims[server], trust.WholeLife - 1}[random.IntN(3)]
			}
		}
		epoch, attempts := search(claims, func(server int, epoch uint32) bool {
			if server < disperse.Liars {
				return random.IntN(4) == 0
			}
			return epoch <= claims[server]
		})
		if lowestHonest := slices.Min(claims[disperse.Liars:]); epoch < lowestHonest || attempts > 12 {
			t.Fatalf("with the claims %v, it ends at %d after %d attempts", claims, epoch, attempts)
		}
	}
}

func TestASearchStepsDownPastRivals(t *testing.T) {
	var claims [disperse.Servers]uint32
	for server := range claims {
		claims[server] = 1000
	}
	for firstRival, want := range map[uint32]uint32{1000: 999, 995: 991, 2: 0} {
		if epoch, _ := search(claims, func(_ int, epoch uint32) bool { return epoch < firstRival }); epoch != want {
			t.Errorf("with rivals from epoch %d on, it ends at %d, want %d", firstRival, epoch, want)
		}
	}
}

func TestThreeServersCannotNameAnObstacle(t *testing.T) {
	var reaches [disperse.Servers]expiry.Reach
	for server := range disperse.Needed {
		if obstacle, found := expiry.ObstacleIn(web, &reaches, false); found {
			t.Errorf("%d servers name the obstacle %+v", server, obstacle)
		}
		reaches[server] = expiry.Reach{Unbroken: 5, Stop: expiry.AtMissing}
	}
	if obstacle, found := expiry.ObstacleIn(web, &reaches, true); !found || obstacle.Stop != expiry.AtMissing {
		t.Errorf("four servers name the obstacle %+v", obstacle)
	}
}

func FuzzAnswers(f *testing.F) {
	w := fixture.New()
	seed := answersOf(w, 7, consentAt(5))
	seed.Obstacles = []expiry.Obstacle{{Stream: web, Stop: expiry.AtHold}}
	f.Add(seed.Marshal())
	fuzz.Run(f, func(t *testing.T, file []byte) {
		answers, err := expiry.ParseAnswers(file)
		if err != nil {
			return
		}
		if !bytes.Equal(answers.Marshal(), file) {
			t.Fatalf("a second encoding of %x", file)
		}
		plan, err := expiry.NewPlan(w.Cluster, answers, now)
		if err == nil && len(plan.Cuts) > 0 && plan.Cuts[0].Epoch != 5 {
			t.Fatalf("a cut that nobody has consented to: %+v", plan.Cuts)
		}
	})
}

func FuzzCuts(f *testing.F) {
	w := fixture.New()
	f.Add(expiry.MarshalCuts(w.Cluster.Digest(), planOf(f, w, answersOf(w, 7, consentAt(5))).Cuts))
	fuzz.Run(f, func(t *testing.T, file []byte) {
		signedUnder, cuts, err := expiry.ParseCuts(file)
		if err == nil && !bytes.Equal(expiry.MarshalCuts(signedUnder, cuts), file) {
			t.Fatalf("a second encoding of %x", file)
		}
	})
}

// Promise 19. The host may have been cut off, and have sealed entries until the day on which it was revoked.
func TestALifeIsCutWholeOnlyIfItIsShownToHaveBeenOverByTheDate(t *testing.T) {
	w := fixture.New()
	whole := func(ending trust.Ending) expiry.Consent {
		consent := consentAt(trust.WholeLife)
		consent.Checkpoint = ending.AsCheckpoint()
		return consent
	}
	killed, stopped := whole(trust.EndIsOld), whole(trust.EndIsStop)
	for name, c := range map[string]struct {
		consents []expiry.Consent
		sighting *expiry.Sighting
		want     uint32
	}{
		"revoked in time":        {[]expiry.Consent{consentAt(5), killed}, seenAt(trust.WholeLife, date), trust.WholeLife},
		"stopped cleanly":        {[]expiry.Consent{consentAt(5), stopped}, seenAt(5, date), trust.WholeLife},
		"revoked later":          {[]expiry.Consent{consentAt(5), killed}, seenAt(trust.WholeLife, date.Add(time.Second)), 5},
		"not yet revoked":        {[]expiry.Consent{consentAt(5), killed}, seenAt(5, date), 5},
		"sighted without a date": {[]expiry.Consent{consentAt(5), killed}, seenAt(trust.WholeLife, expiry.Undated), 5},
		"only its last is left":  {[]expiry.Consent{killed}, seenAt(5, date), 0},
	} {
		plan := planOf(t, w, answersOf(w, 7, c.consents...))
		if err := plan.KeepUndatedEnds(func(yield func(*expiry.Sighting, error) bool) { yield(c.sighting, nil) }); err != nil {
			t.Fatal(err)
		}
		var got uint32
		for _, cut := range plan.Cuts {
			got = cut.Epoch
		}
		if got != c.want {
			t.Errorf("%s: it is cut at epoch %d", name, got)
		}
	}
}

// A hold dates a cut back, perhaps to before the retirement. And a purge's date is not that of its publishing.
func TestOnlyARetirementAsOldAsTheCutStandsInForASighting(t *testing.T) {
	stopped := consentAt(trust.WholeLife)
	stopped.Checkpoint = trust.EndIsStop.AsCheckpoint()
	killed := stopped
	killed.Checkpoint = trust.EndIsOld.AsCheckpoint()
	registrars := []trust.Registrar{{}}
	purges := []trust.Purge{{Enrollment: killed.Enrollment, Ordered: date.Add(-time.Hour)}}
	for name, c := range map[string]struct {
		cluster   trust.Cluster
		consent   expiry.Consent
		isHeld    bool
		sightedAt uint32
		want      uint32
	}{
		"retired":             {trust.Cluster{Registrars: registrars}, killed, false, 5, trust.WholeLife},
		"retired, and held":   {trust.Cluster{Registrars: registrars}, killed, true, 5, 5},
		"purged after a stop": {trust.Cluster{Purges: purges}, stopped, false, 5, 5},
		"purged, and retired": {trust.Cluster{Purges: purges, Registrars: registrars}, killed, false, 5, 5},
		"purged, and seen so": {trust.Cluster{Purges: purges}, killed, false, trust.WholeLife, trust.WholeLife},
	} {
		w := fixture.New()
		plan := planOf(t, w, answersOf(w, 7, consentAt(5), c.consent))
		plan.Cluster = &c.cluster
		if c.isHeld {
			plan.Cuts[0].Backdate(plan.Cluster, date.Add(-time.Hour))
		}
		if err := plan.KeepUndatedEnds(func(yield func(*expiry.Sighting, error) bool) { yield(seenAt(c.sightedAt, date), nil) }); err != nil {
			t.Fatal(err)
		}
		if len(plan.Cuts) != 1 || plan.Cuts[0].Epoch != c.want {
			t.Errorf("%s: the cuts are %+v", name, plan.Cuts)
		}
	}
}
