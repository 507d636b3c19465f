package attack

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/rebuild"
)

// R23. The host crashes and writes on. A copy then adds batches without entries to the epoch that has no close, and
// claims a late time. They take no numbers, so they are agreed. They must not take saved entries out of a window.
func TestACopysEmptyBatchDoesNotEndAWindow(t *testing.T) {
	additions := []struct {
		name        string
		late        time.Duration
		ends        []chain.End
		emptyEpochs int // that the host seals after the crash
	}{
		{"a batch that is a year ahead", 365 * 24 * time.Hour, []chain.End{chain.More}, 0},
		{"a batch that is a second ahead", time.Second, []chain.End{chain.More}, 0},
		{"a batch and a turn", time.Hour, []chain.End{chain.More, chain.Turn}, 0},
		{"a stop, before empty epochs", time.Hour, []chain.End{chain.Stop}, 3},
	}
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		s.tellPeers(accomplices, "", agreesToAll)
		for _, added := range additions {
			t.Log(added.name)
			f := newTheft(t, s, "crashed", 0)
			for range added.emptyEpochs {
				f.victim.epoch(t, 0, chain.Turn)
			}
			f.victim.epoch(t, 2, chain.Turn)
			f.victim.epoch(t, 2, chain.Stop)
			f.victim.save(t)
			f.thief.Now += added.late.Microseconds()
			for _, end := range added.ends {
				f.thief.push(t, everyone, f.thief.batch(0, end))
			}

			resumed := 3 + uint32(added.emptyEpochs)
			window := between(f.victim.at(2, 1), f.victim.at(resumed+1, 1))
			v := s.investigator(t)
			v.rebuild(t, whole(f.victim)).is(t, "damaged; valid 1-50; gap 31-")
			v.rebuild(t, window).is(t, "damaged; valid 21-45; gap 31-")
			audit, err := v.Audit(patient(t), window.Host, window.Since, window.Until)
			check(t, err)
			if audit.Entries != 25 || audit.Verdict != rebuild.Damaged {
				t.Errorf("the audit is %s, and counts %d of 25 entries", audit.Verdict, audit.Entries)
			}
		}
	})
}

// R23. The two can also be the other way round: the batch without entries is the host's, and the checkpoint that leaves
// it out is a thief's, with old times. The window must then show the break. If he leaves nothing out, his entries are strays.
func TestAThiefWhoLeavesOutAnEmptyBatchDamagesTheWindow(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		for _, leavesItOut := range []bool{true, false} {
			f := newTheft(t, s, "idle", 0)
			until := time.UnixMicro(f.victim.Now).Add(time.Second)
			f.victim.Now = until.UnixMicro() + 1
			idle := f.victim.batch(0, chain.Turn)
			if !leavesItOut {
				f.victim.save(t)
				f.thief.Tip.Batch = idle.hash()
			}
			f.thief.epoch(t, 1, chain.Stop)
			f.victim.save(t) // a checkpoint that leaves it out has to come first, or it gets no votes (R7)
			f.thief.save(t)

			o := s.investigator(t).rebuild(t, rebuild.Request{Host: f.victim.name(), Until: until})
			if leavesItOut && o.Verdict != rebuild.Damaged {
				t.Errorf("the chain is broken inside the window, which is %v", o)
			}
			if !leavesItOut && (o.Verdict == rebuild.Intact || slices.ContainsFunc(o.valid, isThiefs)) {
				t.Errorf("a thief has put the clock back after the window's end, and the window is %v", o)
			}
		}
	})
}
