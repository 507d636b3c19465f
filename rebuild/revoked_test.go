package rebuild

import (
	"math"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// revoke puts an order into the next version of the script's cluster file.
func (s *script) revoke(t *testing.T, order trust.Revocation) {
	next := s.World.Cluster.Successor()
	order.ID = "order"
	order.Since = next.Version
	next.Revocations = append(next.Revocations, order)
	check(t, next.Sign(s.World.Authority))
	s.World.Cluster = next
}

// obeyedBy has the first so many servers name the newest cluster file in their receipts.
func (s *script) obeyedBy(servers int) *script {
	for server := range servers {
		s.obeyed[server] = s.World.Cluster.Version
	}
	return s
}

var firstLife = trust.Revocation{Lives: []trust.LifeName{{Host: "web-1", Life: 1}}}

func TestACrashedLifeEndsWhereTheServersHadItsRevocation(t *testing.T) {
	const open, intact = "open; valid 4-5; open-end 7", "intact; valid 4-5"
	for name, c := range map[string]struct {
		order    trust.Revocation
		obeyedBy int
		want     string
	}{
		"revoked by its number":         {firstLife, 7, intact},
		"revoked with its host":         {trust.Revocation{Hosts: []string{"web-1"}}, 7, intact},
		"six servers had the order":     {firstLife, 6, open},
		"the order was not published":   {firstLife, 0, open},
		"the order is for another life": {trust.Revocation{Lives: []trust.LifeName{{Host: "web-1", Life: 3}}}, 7, open},
		"the order is for another host": {trust.Revocation{Hosts: []string{"web-2"}}, 7, open},
	} {
		t.Run(name, func(t *testing.T) {
			old := host(t).dated(chain.More)
			old.revoke(t, c.order)
			young := old.nextLife(old.Now + hour).obeyedBy(c.obeyedBy).dated(chain.Stop)
			old.runLives(t, times(young.Now-2000, young.Now-1), young).is(t, c.want)
		})
	}
}

// revokeKey is revoke for the life's key.
func (s *script) revokeKey(t *testing.T) {
	next := s.World.Cluster.Successor()
	next.RevokeKey(s.Enrollment.Link)
	check(t, next.Sign(s.World.Authority))
	s.World.Cluster = next
}

func TestACrashedLifeEndsWhereTheServersHadTheRevocationOfItsKey(t *testing.T) {
	for obeyedBy, want := range map[int]string{7: "intact; valid 4-5", 6: "open; valid 4-5; open-end 7"} {
		t.Run(want, func(t *testing.T) {
			old := host(t).dated(chain.More)
			old.revokeKey(t)
			young := old.nextLife(old.Now + hour).obeyedBy(obeyedBy).dated(chain.Stop)
			old.runLives(t, times(young.Now-2000, young.Now-1), young).is(t, want)
		})
	}
}

func TestALaterClusterFileDoesNotOpenAWindowAfterTheRevocationOfAKey(t *testing.T) {
	old := host(t).dated(chain.More)
	old.revokeKey(t)
	young := old.nextLife(old.Now + hour).obeyedBy(7).dated(chain.Stop)
	old.revoke(t, trust.Revocation{Hosts: []string{"web-2"}})
	o := old.runLives(t, times(young.Now-2000, young.Now-1), young)
	o.is(t, "intact; valid 4-5")
}

func TestAWindowInWhichARevokedLifeCouldStillSaveIsOpen(t *testing.T) {
	old := host(t).dated(chain.More)
	old.revoke(t, firstLife)
	young := old.nextLife(old.Now + hour).dated(chain.Turn)
	unpublished := young.Now
	young.obeyedBy(7).dated(chain.Stop)
	obeyed := young.epochs[1].checkpoint.Time

	old.runLives(t, chain.Whole, young).is(t, "open; valid 1-6 1-12; open-end 7")
	old.runLives(t, times(unpublished, young.Now-1), young).is(t, "open; valid 6-11; open-end 7")
	old.runLives(t, times(obeyed, young.Now-1), young).is(t, "open; valid 7-11; open-end 7")
	old.runLives(t, times(obeyed+1, young.Now-1), young).is(t, "intact; valid 7-11")
	old.runLives(t, times(obeyed+1, math.MaxInt64), young).is(t, "intact; valid 7-12")

	// Nor does the revoked life pass for one that was recording once the next had stopped.
	old.runLives(t, times(obeyed+1, young.Now+minute), young).is(t, "open; valid 7-12; stopped 13; open-end 13")
}

// Liars can date their receipts early, and so move the witnessed time before the window.
func TestAllSevenReceiptsMustComeBeforeTheWindow(t *testing.T) {
	old := host(t).dated(chain.More)
	old.revoke(t, firstLife)
	young := old.nextLife(old.Now + hour).obeyedBy(7).begin()
	begun := young.Now
	notes := young.witnessed(young.epochs[0], begun)
	notes.Witnessed[0].Receipts[6] = young.receipts(young.epochs[0].checkpoint.Hash(), begun+2000)[6]
	young.batch(3, chain.More, notes).batch(3, chain.Stop)

	old.runLives(t, times(begun+1500, young.Now-1), young).is(t, "open; valid 2-5; open-end 7")
	old.runLives(t, times(begun+2500, young.Now-1), young).is(t, "intact; valid 3-5")
}

// The investigator's cluster file revokes a host, and no server has that file yet. All ten are
// honest, and would still take the batch that is on its way, so its entries are no gap.
func TestARevocationThatNoServerHasMakesNoGap(t *testing.T) {
	w, listeners := listen(t)
	s := newScript(w, "web-1")
	s.Now = time.Now().Add(-time.Minute).UnixMicro()
	s.begin().ahead(0, chain.More).ahead(0, chain.More).ahead(0, chain.More)
	batches := s.epochs[0].batches
	s.epochs[0].batches = []*chain.Batch{batches[0], batches[2]}

	atTheServers := w.Cluster
	s.revoke(t, firstLife)
	v := s.serve(t, atTheServers, listeners)
	v.awaitReady(t)
	if o := v.outcome(t, Request{}, nil); o.Verdict == Damaged {
		t.Errorf("an honest host is %s", o)
	}
}

// replaced returns a life that crashed and is revoked, and the next, whose enrollment counts the orders for the host.
func replaced(t *testing.T, order trust.Revocation) (old, young *script) {
	old = host(t).dated(chain.More)
	old.revoke(t, order)
	young = old.nextLife(old.Now + hour).obeyedBy(7)
	young.Enrollment.TimesRevoked = old.World.Cluster.TimesRevoked("web-1")
	check(t, young.Enrollment.Sign(old.World.Cluster, old.World.Authority))
	return old, young
}

// datedWithALiar is dated, with one of the seven receipts signed a day late.
func (s *script) datedWithALiar(end chain.End) *script {
	s.begin()
	e := s.epochs[len(s.epochs)-1]
	notes := s.witnessed(e, s.Now)
	notes.Witnessed[0].Receipts[6] = s.receipts(e.checkpoint.Hash(), s.Now+24*hour)[6]
	return s.batch(3, chain.More, notes).batch(3, end)
}

var wholeHost = trust.Revocation{Hosts: []string{"web-1"}}

// All ten servers have the order. One of the seven whose receipts the new life seals is a liar.
func TestOneLiarDoesNotKeepAWindowOpenForARevokedLife(t *testing.T) {
	for name, c := range map[string]struct {
		order      trust.Revocation
		namingFile int // of the seven
	}{
		"it dates its receipts late":        {firstLife, 7},
		"it also names an old cluster file": {wholeHost, 6},
	} {
		t.Run(name, func(t *testing.T) {
			old, young := replaced(t, c.order)
			young.obeyed = [disperse.Servers]uint32{}
			young.obeyedBy(c.namingFile).datedWithALiar(chain.Turn).datedWithALiar(chain.Stop)
			second := young.epochs[1].checkpoint.Time
			old.runLives(t, times(second+1, young.Now-1), young).is(t, "intact; valid 7-11")

			// Nothing shows that the first receipts came before these windows.
			old.runLives(t, times(second, young.Now-1), young).is(t, "open; valid 7-11; open-end 7")
			unchained := young.without(at(1, 2))
			old.runLives(t, times(second+1, young.Now-1), unchained).is(t, "open; valid 7-11; open-end 7")
		})
	}
}

func TestOneLiarDoesNotKeepAWindowOpenForALifeThatIsRevokedByItsNumber(t *testing.T) {
	old, young := replaced(t, firstLife)
	young.Enrollment.NeededVersion = old.World.Cluster.NeededVersion("web-1")
	check(t, young.Enrollment.Sign(old.World.Cluster, old.World.Authority))
	young.obeyed[6] = 1
	young.dated(chain.Turn).dated(chain.Stop)
	o := old.runLives(t, times(young.epochs[1].checkpoint.Time+1, young.Now-1), young)
	o.is(t, "intact; valid 7-11")
}

// The other life began before the order, so its enrollment cannot know of that.
func TestOneLiarDoesNotKeepAWindowOpenForALifeThatIsRevokedAfterTheNextBegan(t *testing.T) {
	old, young := replaced(t, firstLife)
	young.obeyed[6] = 1
	young.dated(chain.Turn).dated(chain.Stop)
	o := old.runLives(t, times(young.epochs[1].checkpoint.Time+1, young.Now-1), young)
	o.is(t, "intact; valid 7-11")
}

func TestAPublishedRevocationTakesFourReceiptsAndALongSilence(t *testing.T) {
	for name, c := range map[string]struct {
		naming  int
		silence int64
		want    Verdict
	}{
		"three liars deny it":           {4, hour, Intact},
		"only three liars name it":      {3, hour, Open},
		"the old life may still run on": {6, 3 * minute, Open},
	} {
		old := newScript(fixture.New(), "web-1").dated(chain.More)
		old.revoke(t, firstLife)
		young := old.nextLife(old.Now + c.silence).obeyedBy(c.naming).dated(chain.Turn).dated(chain.Stop)
		if o := old.runLives(t, times(young.epochs[1].checkpoint.Time+1, young.Now-1), young); o.Verdict != c.want {
			t.Errorf("%s: %s", name, o)
		}
	}
}
