package attack

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

// Promises 27 and 47. A rebuild returns all entries of both hosts.
func TestAnAuditAndACensusCallNothingExpiredThatAHoldKeeps(t *testing.T) {
	onPunctualSite(t, marked, testAnAuditAndACensusCallNothingExpiredThatAHoldKeeps)
}

func testAnAuditAndACensusCallNothingExpiredThatAHoldKeeps(t *testing.T, s *site) {
	part, all := s.host("part").fiveEpochs(t), s.host("all").usual(t)
	s.splitByAHold(t, part.CutAt(part.at(4, 0).checkpoint), all.CutWhole())

	v := s.investigator(t)
	for _, h := range []*host{part, all} {
		audit, err := v.Audit(patient(t), h.name(), time.Time{}, time.Time{})
		check(t, err)
		if audit.Verdict != rebuild.Unbroken || audit.Count(rebuild.Expired) > 0 {
			t.Errorf("the audit of %s is %s, with %+v", h.name(), audit.Verdict, audit.Findings)
		}
	}
	census, err := v.Hosts(patient(t))
	check(t, err)
	if len(census.Heads) != 2 || !census.Heads[0].Held || census.Heads[1].Expired {
		t.Errorf("the census has %+v", census.Heads)
	}

	// The hold came too late for the servers, whatever three liars have kept.
	census, err = s.investigator(t).hears(everyone&^servers(0, 1, 2), denyAll).Hosts(patient(t))
	check(t, err)
	if slices.ContainsFunc(census.Heads, func(h rebuild.Head) bool { return h.Held }) {
		t.Errorf("with three keepers, the census has %+v", census.Heads)
	}
}

// The grant begins after the epochs that the hold has kept, so no rebuild can show that they are there.
func TestAnAuditUnderALateGrantSaysThatAHoldMayHaveKeptWhatExpired(t *testing.T) {
	onPunctualSite(t, marked, testAnAuditUnderALateGrantSaysThatAHoldMayHaveKeptWhatExpired)
}

func testAnAuditUnderALateGrantSaysThatAHoldMayHaveKeptWhatExpired(t *testing.T, s *site) {
	h := s.host("part").fiveEpochs(t)
	firstKept := h.at(4, 0).checkpoint
	s.splitByAHold(t, h.CutAt(firstKept))

	v := s.newNarrowInvestigator(t, trust.Narrowing{Since: time.UnixMicro(firstKept.Time).Add(trust.EdgeOfAGrant).Truncate(time.Second)})
	defer v.Close()
	audit, err := v.Audit(patient(t), h.name(), time.Time{}, time.Time{})
	check(t, err)
	i := slices.IndexFunc(audit.Findings, func(f rebuild.Finding) bool { return f.Kind == rebuild.Expired })
	if i < 0 || !strings.Contains(audit.Findings[i].Detail, "a legal hold may have kept") || !slices.Contains(audit.Caveats, rebuild.HeldCaveat) {
		t.Errorf("the audit has %+v and %q", audit.Findings, audit.Caveats)
	}
}
