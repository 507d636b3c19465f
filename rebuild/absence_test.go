package rebuild

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
)

// A career is the lives that a registrar has given one host, and what the servers show of their retirements.
type career struct {
	*script   // the first life
	registrar *fixture.Registrar
	later     []*script
	shown     []shownRetirement
	cut       *trust.Cut // of the first life
}

type shownRetirement struct {
	*trust.Retirement
	servers int
}

func newCareer(w *fixture.World) *career {
	c := &career{registrar: w.AddRegistrar("provisioning", "web-*"), script: newScript(w, "web-1")}
	c.Host = c.registrar.Enroll("web-1", 1)
	c.testifies = func(s *chain.Statement) {
		s.NamesEnrollments = true
		for i, life := range append([]*script{c.script}, c.later...) {
			s.Lives[i].Enrollment = life.Enrollment.Digest()
		}
		s.Lives[0].Cut = c.cut
		for _, r := range c.shown {
			switch held := &s.Lives[r.Life-1]; {
			case int(s.Server) >= r.servers:
			case r.IsOrder():
				held.Order = r.Retirement
			default:
				held.Notice = r.Retirement
			}
		}
	}
	return c
}

func (s *script) lastCheckpoint() *chain.Checkpoint { return s.epochs[len(s.epochs)-1].checkpoint }

// notice is for the first life as it now ends, and is dated so long after that.
func (c *career) notice(after int64) *trust.Retirement {
	return c.registrar.Notice(c.lastCheckpoint(), time.UnixMicro(c.Now+after))
}

func (c *career) show(servers int, r *trust.Retirement) {
	c.shown = append(c.shown, shownRetirement{r, servers})
}

func (c *career) enrollAgain(begins int64) *script {
	next := &script{Host: c.registrar.Enroll("web-1", uint32(len(c.later)+2)), says: c.says}
	next.Now = begins
	c.later = append(c.later, next)
	return next
}

func (c *career) revokeRegistrar(t *testing.T) {
	next := c.World.Cluster.Successor()
	next.RevokedHolders = []string{c.registrar.Name}
	check(t, next.Sign(c.World.Authority))
	c.World.Cluster = next
}

// cutWhole has the servers show a cut of all of the first life, as it is signed under a file with or without registrars.
func (c *career) cutWhole(withRegistrars bool) {
	registrars := c.World.Cluster.Registrars
	if !withRegistrars {
		c.World.Cluster.Registrars = nil
	}
	c.cut = c.CutWhole()
	c.World.Cluster.Registrars = registrars
}

func (c *career) anHourLater() chain.Window { return times(c.Now+hour, c.Now+2*hour) }

// revokeUnknownKey revokes a key as early releases did, with nothing to show since when.
func (s *script) revokeUnknownKey(t *testing.T) {
	next := s.World.Cluster.Successor()
	next.Revoked = append(next.Revoked, trust.Key{1})
	check(t, next.Sign(s.World.Authority))
	s.World.Cluster = next
}

// beginGrant has the grant begin after all that the script has sealed.
func (s *script) beginGrant(t *testing.T) {
	s.grant.Since = time.UnixMicro(s.Now + minute).UTC().Truncate(time.Second)
	check(t, s.grant.Sign(s.World.Cluster, s.World.Authority))
	s.beforeGrant = len(s.epochs)
}

func lastMoments(s *script) chain.Window { return times(s.Now-2000, s.Now-1) }

// careers are also the cases of testdata/absence.json.
var careers = []struct {
	name, want string
	play       func(*testing.T, *career) chain.Window
}{
	{"a killed host with four notices", "absent; valid; absent 0", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.More)
		c.show(4, c.notice(minute))
		return c.anHourLater()
	}},
	{"a window without an end", "absent; valid; absent 0", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.Stop)
		c.show(4, c.notice(minute))
		return since(c.Now + 2*minute)
	}},
	{"a whole cut says by when the life was retired", "absent; valid; absent 0", func(t *testing.T, c *career) chain.Window {
		c.dated(chain.More).revokeUnknownKey(t)
		c.cutWhole(true)
		return c.anHourLater()
	}},
	{"a whole cut says nothing of a retirement", "open; valid; stopped 7; open-end 7", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.More)
		c.cutWhole(false)
		return c.anHourLater()
	}},
	{"a whole cut may be older than the first registrar", "open; valid; stopped 7; open-end 7", func(t *testing.T, c *career) chain.Window {
		c.dated(chain.More).revokeUnknownKey(t)
		c.cutWhole(false)
		return since(c.Now + hour)
	}},
	{"a killed host is cut whole", "open; valid; expired 1-6; open-end 7", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.More)
		c.cutWhole(true)
		return chain.Whole
	}},
	{"a host that stopped cleanly is cut whole", "intact; valid; expired 1-6", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.Stop)
		c.cutWhole(true)
		return chain.Whole
	}},
	{"a whole cut says nothing of the end", "open; valid; expired 7; stopped 7; open-end 7", func(t *testing.T, c *career) chain.Window {
		c.dated(chain.Stop).revokeUnknownKey(t)
		registrars := c.World.Cluster.Registrars
		c.World.Cluster.Registrars = nil
		c.cut = c.CutWholeWith(trust.EndUnsaid)
		c.World.Cluster.Registrars = registrars
		return since(c.Now + hour)
	}},
	{"a retired life's whole cut has no ending", "open; valid; expired 7; stopped 7; open-end 7", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.Stop)
		c.show(4, c.notice(minute))
		c.cut = c.CutWholeWith(trust.EndUnsaid)
		return c.anHourLater()
	}},
	{"a life whose whole cut has no ending may have run beside the next", "intact; valid 4-5; expired 7", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.Stop)
		c.cut = c.CutWholeWith(trust.EndUnsaid)
		return lastMoments(c.enrollAgain(c.Now + hour).dated(chain.Stop))
	}},
	{"six servers had revoked a life whose whole cut has no ending", "intact; valid 4-5; expired 7", func(t *testing.T, c *career) chain.Window {
		c.dated(chain.Stop).revoke(t, firstLife)
		c.cut = c.CutWholeWith(trust.EndUnsaid)
		return lastMoments(c.enrollAgain(c.Now + hour).obeyedBy(6).dated(chain.Stop))
	}},
	{"seven servers had revoked a life whose whole cut has no ending", "intact; valid 4-5", func(t *testing.T, c *career) chain.Window {
		c.dated(chain.Stop).revoke(t, firstLife)
		c.cut = c.CutWholeWith(trust.EndUnsaid)
		return lastMoments(c.enrollAgain(c.Now + hour).obeyedBy(7).dated(chain.Stop))
	}},
	{"one server shows a signed end", "damaged; valid 1-6; truncated 7-12", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.Stop).signAnotherRun()
		return chain.Whole
	}},
	{"one server shows a revoked life's signed end", "open; valid 1-6; open-end 7", func(t *testing.T, c *career) chain.Window {
		c.dated(chain.Stop).revoke(t, firstLife)
		c.signAnotherRun()
		return chain.Whole
	}},
	{"one server shows a stopped life's signed end", "open; valid 1-6; open-end 7", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.Stop).signAnotherRun()
		c.show(1, c.World.Stop("web-1", 1, time.UnixMicro(c.Now)))
		return chain.Whole
	}},
	{"a forged order does not excuse a signed end", "damaged; valid 1-6; truncated 7-12", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.Stop).signAnotherRun()
		forged := c.World.Stop("web-1", 1, time.UnixMicro(c.Now))
		forged.Signature[0]++
		c.show(3, forged)
		return chain.Whole
	}},
	{"a new life boots with an old clock", "intact; valid 1-6; stopped 7", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.Stop)
		c.show(4, c.notice(minute))
		c.enrollAgain(c.Now + 5*minute).bootWithoutNetwork(hour).dated(chain.Stop)
		return since(c.Now + 4*minute)
	}},
	{"a life was revoked before the grant", "intact; valid 4-5", func(t *testing.T, c *career) chain.Window {
		c.dated(chain.Stop).revoke(t, trust.Revocation{Hosts: []string{"web-1"}})
		c.beginGrant(t)
		return lastMoments(c.enrollAgain(c.Now + hour).obeyedBy(7).dated(chain.Stop))
	}},
	{"a life was retired before the grant", "absent; valid; absent 0", func(t *testing.T, c *career) chain.Window {
		c.dated(chain.Stop).beginGrant(t)
		c.show(4, c.notice(minute))
		return c.anHourLater()
	}},
	{"only its clock ends a life before the grant", "open; valid 4-5; open-end 1", func(t *testing.T, c *career) chain.Window {
		c.dated(chain.Stop).beginGrant(t)
		return lastMoments(c.enrollAgain(c.Now + hour).dated(chain.Stop))
	}},
	{"withheld entries claim a time after the retirement", "incomplete; valid; unavailable 1-6; stopped 13", func(t *testing.T, c *career) chain.Window {
		now := c.wait(hour)
		c.dated(chain.Stop)
		c.Now = now
		c.beginGrant(t)
		c.wait(2 * minute)
		c.dated(chain.Stop)
		c.show(4, c.notice(minute))
		return since(now + hour/2)
	}},
	{"only three liars show the notice", "open; valid; open-end 7", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.More)
		c.show(3, c.notice(minute))
		return c.anHourLater()
	}},
	{"three liars backdate the notice", "open; valid; open-end 7", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.More)
		c.show(10, c.notice(5*hour))
		c.show(3, c.notice(minute))
		return c.anHourLater()
	}},
	{"one server shows the order", "absent; valid; absent 0", func(t *testing.T, c *career) chain.Window {
		c.dated(chain.More)
		c.show(1, c.World.Order(c.lastCheckpoint(), time.UnixMicro(c.Now)))
		c.revokeRegistrar(t)
		return c.anHourLater()
	}},
	{"the registrar has signed the order", "open; valid; open-end 7", func(t *testing.T, c *career) chain.Window {
		c.dated(chain.More)
		order := c.World.Order(c.lastCheckpoint(), time.UnixMicro(c.Now))
		check(t, order.Sign(c.World.Cluster, c.registrar.Private))
		c.show(10, order)
		return c.anHourLater()
	}},
	{"the registrar is revoked", "open; valid; open-end 7", func(t *testing.T, c *career) chain.Window {
		c.dated(chain.More)
		c.show(10, c.notice(minute))
		c.revokeRegistrar(t)
		return c.anHourLater()
	}},
	{"a later epoch voids the notice", "open; valid; open-end 13", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.Turn)
		c.show(10, c.notice(0))
		c.dated(chain.More)
		return c.anHourLater()
	}},
	{"the last checkpoint was never saved, and its one holder has a new disk", "absent; valid; absent 0", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.Turn).begin()
		c.show(4, c.notice(minute))
		c.epochs = c.epochs[:1]
		return c.anHourLater()
	}},
	{"the notice shows that a clean stop was not the end", "open; valid 1-6; stopped 7; open-end 7", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.Stop).begin()
		c.show(4, c.notice(minute))
		c.epochs = c.epochs[:1]
		return times(c.Now-hour, c.Now+hour)
	}},
	{"the notice names another checkpoint", "open; valid; open-end 7", func(t *testing.T, c *career) chain.Window {
		c.dated(chain.More)
		notice := c.notice(0)
		notice.Checkpoint[0]++
		check(t, notice.Sign(c.World.Cluster, c.registrar.Private))
		c.show(10, notice)
		return c.anHourLater()
	}},
	{"a running host may not have turned its epoch yet", "open; valid; open-end 7", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.More)
		c.show(10, c.notice(-2*minute))
		return times(c.Now+minute/2, c.Now+minute)
	}},
	{"entries reach the window", "open; valid 4-6; open-end 7", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.More)
		c.show(10, c.notice(-hour))
		return times(c.Now-2000, c.Now+hour)
	}},
	{"a bare stop says nothing of the end", "open; valid; open-end 7", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.More)
		c.show(10, c.World.Stop("web-1", 1, time.UnixMicro(c.Now)))
		return c.anHourLater()
	}},
	{"a stop of a number that was never used", "intact; valid 1-6", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.Stop)
		ofTrueLives := c.testifies
		c.testifies = func(s *chain.Statement) {
			ofTrueLives(s)
			s.Lives = append(s.Lives, chain.Life{Life: 22, Order: c.World.Stop("web-1", 22, time.UnixMicro(c.Now))})
		}
		return chain.Whole
	}},
	{"a host that is retired inside the window", "retired; valid 1-6; retired 7; stopped 7", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.Stop)
		c.show(4, c.notice(minute))
		return times(c.Now-hour, c.Now+hour)
	}},
	{"a host that is retired after the window", "open; valid 1-6; stopped 7; open-end 7", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.Stop)
		c.show(10, c.notice(2*hour))
		return times(c.Now-hour, c.Now+hour)
	}},
	{"a newcomer", "absent; valid; absent 0", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.More)
		return times(math.MinInt64, c.Now-hour)
	}},
	{"a newcomer by a clock that is ahead", "open; valid; open-end 1", func(_ *testing.T, c *career) chain.Window {
		c.datedBy(-time.Minute, chain.More)
		return times(c.Now-hour, c.Now-minute/2)
	}},
	{"a newcomer without receipts", "open; valid; open-end 1", func(_ *testing.T, c *career) chain.Window {
		c.epoch(chain.More)
		return times(c.Now-2*hour, c.Now-hour)
	}},
	{"a reinstalled host", "intact; valid 4-5", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.More)
		c.show(4, c.notice(minute))
		return lastMoments(c.enrollAgain(c.Now + hour).dated(chain.Stop))
	}},
	{"a window that begins between two lives", "intact; valid 1-5; stopped 7", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.More)
		c.show(4, c.notice(minute))
		return times(c.Now+hour/2, c.enrollAgain(c.Now+hour).dated(chain.Stop).Now-1)
	}},
	{"a window between two lives", "absent; valid; absent 0", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.More)
		c.show(4, c.notice(minute))
		c.enrollAgain(c.Now + 3*hour).dated(chain.More)
		return c.anHourLater()
	}},
	{"a decoy after a stop", "open; valid 4-5; stopped 7; open-end 7", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.Stop)
		c.show(3, c.notice(minute))
		return lastMoments(c.enrollAgain(c.Now + hour).dated(chain.Stop))
	}},
	{"a decoy during a stop of a life that is retired since", "open; valid 4-5; stopped 7; open-end 7", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.Stop)
		decoy := c.enrollAgain(c.wait(2*hour) + hour).dated(chain.Stop)
		c.dated(chain.Stop)
		c.show(10, c.notice(minute))
		return lastMoments(decoy)
	}},
	{"a life that is dated back into a window", "open; valid 10-11; open-end 1; open-end 7", func(_ *testing.T, c *career) chain.Window {
		c.dated(chain.Stop)
		c.show(10, c.notice(minute))
		forged := c.enrollAgain(c.Now + hour).epoch(chain.Turn).epoch(chain.Stop)
		forged.hidden = map[chain.Position]bool{at(1, 0): true} // a rebuild of the window need not read it
		return lastMoments(forged)
	}},
	{"entries that are dated back beside a true life", "open; valid 1-6 1-6; open-end 1", func(_ *testing.T, c *career) chain.Window {
		c.Host = c.World.Enroll("web-1", 1)
		began := c.Now
		c.dated(chain.Turn).dated(chain.Stop)
		c.enrollAgain(began).epoch(chain.Stop)
		return times(began, c.lastCheckpoint().Time)
	}},
	{"a range that ends before the receipts of a life that is dated back", "intact; valid 1-1; clock 1-1", func(_ *testing.T, c *career) chain.Window {
		c.begin().batch(3, chain.More)
		c.batch(3, chain.Stop, c.witnessed(c.epochs[0], c.Now+hour))
		return numbers(1, 1)
	}},
}

func TestWhenAHostDidNotExist(t *testing.T) {
	for _, one := range careers {
		t.Run(one.name, func(t *testing.T) {
			t.Parallel()
			c := newCareer(fixture.New())
			window := one.play(t, c)
			c.runLives(t, window, c.later...).is(t, one.want)
		})
	}
}

// The first life has saved nothing, and the authority has closed its number. One that more than three servers have erased looks the same.
func TestANumberThatWasUsedUpLeavesOnlyTheTimeBeforeItsStopOpen(t *testing.T) {
	c := newCareer(fixture.New())
	stop := c.World.Stop("web-1", 1, time.UnixMicro(c.Now-hour))
	c.Host = c.registrar.Enroll("web-1", 2)
	c.dated(chain.Stop)
	ofTheSecond := c.testifies
	c.testifies = func(s *chain.Statement) {
		ofTheSecond(s)
		s.Lives = slices.Insert(s.Lives, 0, chain.Life{Life: 1, Order: stop})
	}
	c.runLives(t, lastMoments(c.script)).is(t, "intact; valid 4-5")
	c.runLives(t, since(c.Now-hour/2)).is(t, "intact; valid 1-6")
	c.runLives(t, since(c.Now-2*hour)).is(t, "open; valid 1-6; open-end 1")
	c.runLives(t, chain.Whole).is(t, "open; valid 1-6; open-end 1")
}

func TestAReportNamesWhoHasEnrolledAndRetiredEachLife(t *testing.T) {
	c := newCareer(fixture.New())
	c.dated(chain.Stop)
	c.show(4, c.notice(minute))
	o := c.runLives(t, chain.Whole).is(t, "intact; valid 1-6")
	life := o.Lives[0]
	if life.Registrar != "provisioning" || life.RegistrarRevoked || life.Retirement.Registrar != "provisioning" || !slices.Contains(o.Caveats, life.History()[1]) {
		t.Errorf("the life is %+v, with the caveats %q", life, o.Caveats)
	}

	c.show(1, c.World.Order(c.lastCheckpoint(), life.Retirement.Date))
	c.revokeRegistrar(t)
	history := strings.Join(c.runLives(t, chain.Whole).Lives[0].History(), " ")
	if !strings.Contains(history, "revoked that registrar") || !strings.Contains(history, "retired by the authority") {
		t.Error(history)
	}
}

// Whoever makes a bundle chooses what is in it, so the fold may not rely on a rebuild to have left this out.
func TestARegistrarsKeyAndAGrantForgeNoBundle(t *testing.T) {
	c := newCareer(fixture.New())
	c.dated(chain.Stop)
	for namers, want := range map[int]error{3: verdict.ErrUnnamed, 4: nil} {
		o := c.forge(t, namers)
		if _, err := verify(t.Context(), c.World.Cluster, &o.evidence, o.each, nil); !errors.Is(err, want) || (want != nil) != (len(o.valid) == 0) {
			t.Errorf("with %d servers that name it, %d entries are valid: %v", namers, len(o.valid), err)
		}
	}
}

// forge writes a bundle of the first life without folding it.
func (c *career) forge(t *testing.T, namers int) *outcome {
	o := new(outcome)
	params := verdict.Parameters{Cluster: c.World.Cluster, Grant: c.grant, Question: chain.Question{Host: "web-1", Window: chain.Whole}}
	w := newEvidenceWriter(&o.evidence, c.key)
	check(t, w.write(recordParameters, func(b []byte) []byte { return appendParameters(b, &params) }))
	for server, keys := range c.World.Servers {
		s := &chain.Statement{Question: params.Question, Server: uint8(server), ClusterDigest: params.Cluster.Digest(), State: chain.Ready}
		s.Lives = []chain.Life{{Life: 1, Epochs: chain.Only(1)}}
		if server < namers {
			c.testifies(s)
		}
		s.Sign(params.Cluster.ID(), keys.Link())
		check(t, errors.Join(w.write(recordStatement, s.Append), w.write(recordStatement, s.Append)))
	}
	check(t, w.write(recordSignedEpoch, c.signedEpochs()[0].Append))
	check(t, w.write(recordEnd, func(b []byte) []byte { return append(b, 10) }))
	return o
}
