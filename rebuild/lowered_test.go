package rebuild

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// These tests forge evidence as an investigator can who also has a host's keys.

// quietHold returns one that contests every cut.
func (s *script) quietHold() *expiry.SealedHold {
	return s.signed(&expiry.SealedHold{StopsOthers: true})
}

func (s *script) signed(hold *expiry.SealedHold) *expiry.SealedHold {
	hold.Revised = time.UnixMicro(s.Now).Truncate(time.Second)
	hold.Sign(s.World.Cluster, s.World.Authority)
	return hold
}

// withLowered puts a lowered cut before an epoch, and before that the holds.
func withLowered(all []*record, cut *trust.Cut, epoch uint32, holds ...*expiry.SealedHold) []*record {
	var added []*record
	for _, hold := range holds {
		added = append(added, &record{kind: recordSealedHold, body: hold.Append(nil)})
	}
	return insertedBefore(all, epoch, append(added, &record{kind: recordLoweredCut, body: cut.Append(nil)}))
}

func insertedBefore(all []*record, epoch uint32, added []*record) []*record {
	isEpoch := func(r *record) bool { return r.kind == recordSignedEpoch && codec.NewReader(r.body[4:]).U32() == epoch }
	return slices.Insert(slices.Clone(all), slices.IndexFunc(all, isEpoch), added...)
}

// withStatementsBefore keeps the cuts in the statements from counting until an epoch.
func withStatementsBefore(all []*record, epoch uint32) []*record {
	var statements, others []*record
	for _, r := range all {
		if r.kind == recordStatement {
			statements = append(statements, r)
		} else {
			others = append(others, r)
		}
	}
	return insertedBefore(others, epoch, statements)
}

func TestOnlyACutThatAHoldContestsCanBeLowered(t *testing.T) { vectorsOfUncontestedCuts(t) }

func vectorsOfUncontestedCuts(t *testing.T) (vectors []absenceVector) {
	s := newScript(fixture.New(), "web-1").dated(chain.Turn)
	thief := s.thief().epoch(chain.Turn).epoch(chain.Turn)
	cut := s.dated(chain.Turn).dated(chain.Turn).dated(chain.Stop).cutAt(4)

	// The servers show the cut, and the host's last epoch. The forger adds the thief's third.
	shown := s.showing(cut, disperse.Everyone)
	shown.epochs = []*epoch{thief.epochs[2], s.epochs[3]}
	honest := shown.run(t, chain.Whole, nil).is(t, "intact; valid 19-24; expired 1-18")
	all := withStatementsBefore(records(t, honest.evidence.Bytes()), 4)

	passing := &expiry.SealedHold{StopsOthers: true}
	passing.PassCuts(cut.Date, cut.ClusterFile)
	older := s.signed(&expiry.SealedHold{CutsUpTo: cut.Date.Add(-time.Second)})
	for _, c := range []struct {
		name  string
		holds []*expiry.SealedHold
	}{
		{"no hold", nil},
		{"a hold that lets the cut pass", []*expiry.SealedHold{s.signed(passing)}},
		{"a hold that contests only older cuts", []*expiry.SealedHold{older}},
		{"a hold that is not the last", []*expiry.SealedHold{s.quietHold(), older}},
	} {
		v := vectorOf(t, c.name, s.forge(t, withLowered(all, cut, 3, c.holds...)))
		if v.Expect != "malformed" {
			t.Errorf("with %s, it passes as %+v", c.name, v.Result)
		}
		vectors = append(vectors, v)
	}
	return vectors
}

func TestALoweredCutMakesNoEntryValid(t *testing.T) {
	for name, begin := range map[string]func(*testing.T) *script{"marked": host, "unmarked": unmarkedHost} {
		t.Run(name, func(t *testing.T) { vectorsOfRivalsAtLoweredCuts(t, begin(t)) })
	}
}

func vectorsOfRivalsAtLoweredCuts(t *testing.T, s *script) (vectors []absenceVector) {
	s.dated(chain.Turn)
	thief, slowThief := s.thief(), s.thief()
	thief.epoch(chain.Turn).epoch(chain.Turn)
	slowThief.begin().batch(0, chain.Turn).begin().batch(0, chain.Turn).epoch(chain.Turn) // his fourth has numbers of the host's second
	ofSecond := s.epoch(chain.Turn).lastSaved()
	ofThird := s.dated(chain.Turn).lastSaved()
	cut := s.dated(chain.Turn).dated(chain.Stop).cutAt(5)

	for _, c := range []struct {
		name     string
		epochs   []*epoch // the cut is lowered to the last
		receipts []*chain.LastSaved
	}{
		{"a rival in the receipts file", []*epoch{thief.epochs[2]}, ofThird},
		{"numbers that the receipts file has", []*epoch{slowThief.epochs[3]}, ofSecond},
		{"numbers of a fork", []*epoch{s.epochs[0], s.epochs[1], thief.epochs[1], slowThief.epochs[3]}, nil},
		{"the child of a fork", []*epoch{s.epochs[0], s.epochs[1], thief.epochs[1], thief.epochs[2]}, nil},
	} {
		shown := *s
		shown.epochs = c.epochs
		plain := shown.run(t, chain.Whole, c.receipts)
		last := c.epochs[len(c.epochs)-1].checkpoint.Epoch
		forged := s.forge(t, withLowered(records(t, plain.evidence.Bytes()), cut, last, s.quietHold()))
		o, err := s.verify(t, forged)
		check(t, err)
		if o.Verdict != Damaged || ranges(o.valid) != ranges(plain.valid) {
			t.Errorf("%s:\nwith the lowered cut: %v\nwithout it:           %v", c.name, o, plain)
		}
		o.is(t, o.String()) // no valid entry is the thief's
		vectors = append(vectors, vectorOf(t, fmt.Sprintf("%s (marked: %t)", c.name, s.epochs[0].checkpoint.Marked), forged))
	}
	return vectors
}

// The epoch names another parent than the one just before it. No earlier cut can have caused that.
func TestALoweredCutExplainsNothingBetweenNeighbours(t *testing.T) { vectorOfNeighbours(t) }

func vectorOfNeighbours(t *testing.T) absenceVector {
	s := newScript(fixture.New(), "web-1").dated(chain.Turn)
	s.Tip.Batch[0]++
	cut := s.dated(chain.Turn).dated(chain.Stop).cutAt(3)
	plain := s.run(t, chain.Whole, nil).is(t, "damaged; valid 1-18; gap 7")
	forged := s.forge(t, withLowered(records(t, plain.evidence.Bytes()), cut, 2, s.quietHold()))
	o, err := s.verify(t, forged)
	check(t, err)
	o.is(t, plain.String())
	return vectorOf(t, "no epoch is missing before it", forged)
}
