package rebuild

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/gather"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

var errOutage = errors.New("connection refused")

// whileReading is an outage that meets every question about an epoch.
func whileReading(epoch uint32) func(wire.Part) bool {
	return func(part wire.Part) bool {
		switch q := part.(type) {
		case *wire.AskOutlines:
			return q.Epochs.Has(epoch)
		case *wire.Fetch:
			return q.Epochs.Has(epoch)
		}
		return false
	}
}

func isUnavailable(f Finding) bool { return f.Kind == Unavailable }

// forkWithLateReceipts has a fork in epoch 2, with the entries 7 to 12. The receipts that settle it are in epoch 20.
func forkWithLateReceipts(t *testing.T) *spread {
	s := host(t).dated(chain.Turn)
	thief := s.thief().epoch(chain.Turn)
	s.epoch(chain.Turn)
	late := s.witnessed(s.epochs[1], s.Now)
	for range 17 {
		s.epoch(chain.Turn)
	}
	s.begin().batch(3, chain.Stop, late)
	s.epochs = slices.Insert(s.epochs, 2, thief.epochs[1])
	return &spread{script: s}
}

// The servers are back for all that the window needs of its own epochs. But what settles its fork lies
// beyond those, so the report must say that another try may find more.
func TestAnOutageDuringTheSearchForWhatSettlesAForkIsReported(t *testing.T) {
	for name, c := range map[string]struct {
		fork    func(t *testing.T) *spread
		settled string
	}{
		"on the way to a rival batch's receipts": {func(t *testing.T) *spread {
			s := host(t).dated(chain.More)
			thief := s.thief().batch(2, chain.More)
			s.confirming().batch(3, chain.Turn)
			for range 30 {
				s.dated(chain.Turn)
			}
			file := s.dated(chain.Stop).lastSaved()
			s.epochs[0].batches = append(s.epochs[0].batches, thief.epochs[0].batches...)
			return &spread{script: s, receiptsFile: file}
		}, "damaged; valid 7-9; inserted 7-8"},
		"on the way to receipts that were sealed late": {forkWithLateReceipts, "damaged; valid 7-9; inserted 7-9"},
	} {
		t.Run(name, func(t *testing.T) {
			servers := c.fork(t)
			servers.ask(t, numbers(7, 9), false).is(t, c.settled)
			servers.isOut = whileReading(20)
			o := servers.ask(t, numbers(7, 9), false)
			if !slices.ContainsFunc(o.Findings, isUnavailable) {
				t.Errorf("the report says nothing of the outage: %s", o)
			}
		})
	}
}

// The thief's checkpoint has receipts, of which one is stale. The host's are sealed far on, and are looked for only if the next
// epoch follows its checkpoint. The servers are away for just that question, whose silence must not pass for an answer.
func TestAnOutageDuringTheLookAtWhatFollowsARivalIsReported(t *testing.T) {
	s := host(t).dated(chain.Turn)
	thief := s.thief().dated(chain.Turn)
	s.epoch(chain.Turn)
	late := s.witnessed(s.epochs[1], s.Now)
	s.dated(chain.Turn).dated(chain.Turn).begin().batch(3, chain.Stop, late)
	s.epochs = slices.Insert(s.epochs, 2, thief.epochs[1])
	servers := &spread{script: s}
	servers.ask(t, numbers(7, 9), false).is(t, "damaged; valid; fork 7-9")

	servers.isOut = func(part wire.Part) bool {
		q, isFetch := part.(*wire.Fetch)
		return isFetch && q.Epochs.Has(3) && q.Want&wire.KeyShares == 0
	}
	if o := servers.ask(t, numbers(7, 9), false); !slices.ContainsFunc(o.Findings, isUnavailable) {
		t.Errorf("the report says nothing of the outage: %s", o)
	}
}

// The epoch with the receipts is listed by seven or more, and its headers come. So all those count as heard,
// although too few shares come to open it.
func TestReceiptsBeyondTheWindowThatAreListedAndNotSuppliedAreReported(t *testing.T) {
	const liars, seven = disperse.Set(0b111), disperse.Set(0b111_1111)
	for name, fail := range map[string]func(*spread){
		"seven servers fail after their listings": func(s *spread) {
			s.stayUp = 0b111
			s.isOut = func(part wire.Part) bool { return part.Kind() == wire.KindFetch && whileReading(20)(part) }
		},
		"three of its seven holders lie, and one is down": func(s *spread) {
			s.reached = map[chain.Position]disperse.Set{at(20, 0): seven, at(20, 1): seven}
			s.withholding, s.failing = liars, 0b1000
		},
	} {
		t.Run(name, func(t *testing.T) {
			servers := forkWithLateReceipts(t)
			fail(servers)
			o := servers.ask(t, numbers(7, 9), false)
			if !slices.ContainsFunc(o.Findings, isUnavailable) {
				t.Errorf("the report says nothing of the outage: %s", o)
			}
		})
	}
}

// The liars withhold the epoch with the receipts, and the four honest holders supply it.
func TestLiarsAloneCannotMakeASearchForReceiptsUnavailable(t *testing.T) {
	const liars, seven = disperse.Set(0b111), disperse.Set(0b111_1111)
	s := forkWithLateReceipts(t).script
	for _, servers := range []*spread{{script: s, withholding: liars}, {script: s, failing: liars}} {
		servers.reached = map[chain.Position]disperse.Set{at(20, 0): seven, at(20, 1): seven}
		servers.ask(t, numbers(7, 9), false).is(t, "damaged; valid 7-9; inserted 7-9")
	}
}

// A walk goes back from a window to find its left edge. Wherever the servers fail, it finds that or says so.
func TestAnOutageOnTheWayBackToAWindowsEdgeIsHarmlessOrReported(t *testing.T) {
	s := host(t)
	for range 8 {
		s.dated(chain.Turn)
	}
	window := times(s.epochs[5].batches[0].MinTime, s.epochs[5].batches[1].MaxTime)
	for _, isAudit := range []bool{false, true} {
		want := (&spread{script: s}).ask(t, window, isAudit)
		for epoch := range uint32(6) {
			o := (&spread{script: s, isOut: whileReading(epoch + 1)}).ask(t, window, isAudit)
			if o.String() != want.String() && !slices.ContainsFunc(o.Findings, isUnavailable) || o.Verdict == Damaged {
				t.Errorf("with an outage at epoch %d (audit: %v): %s, and without it: %s", epoch+1, isAudit, o, want)
			}
		}
	}
}

// An audit opens the epochs at its period's start to find receipts, and the servers are away for just that.
func TestAnOutageDuringAnAuditsSearchForReceiptsIsReported(t *testing.T) {
	s := host(t).dated(chain.More)
	s.revoke(t, firstLife)
	opensEpochs := func(part wire.Part) bool {
		q, isFetch := part.(*wire.Fetch)
		return isFetch && q.Want&wire.KeyShares != 0
	}
	for servers, want := range map[*spread]Verdict{
		{script: s}:                                    Open,
		{script: s, failing: 0b111}:                    Open,
		{script: s, isOut: opensEpochs}:                Incomplete,
		{script: s, isOut: opensEpochs, stayUp: 0b111}: Incomplete,
	} {
		v := newInvestigator(machine.Real{}, s.World.Cluster, s.key, s.grant)
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Second) // for the answers that nobody waited for
			v.made.Do(func() { v.gathers = gather.New(servers, DefaultPatience) })
			defer v.gathers.Close()
			report, err := v.Audit(t.Context(), "web-1", time.UnixMicro(s.Now+hour), time.Time{})
			check(t, err)
			if report.Verdict != want {
				t.Errorf("the audit is %v, and not %v: %+v", report.Verdict, want, report.Findings)
			}
		})
		v.client.Close()
	}
}
