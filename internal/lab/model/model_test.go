// A search is one goroutine, so the race detector would only make it slow.

//go:build !race

package model

import (
	"flag"
	"strings"
	"testing"
)

var large = flag.Bool("large", false, "also search the models that take minutes and gigabytes")

func expect(t *testing.T, m Model, want Violation) {
	t.Run(m.String(), func(t *testing.T) {
		t.Parallel()
		result := m.Search()
		t.Logf("%d states\n%s", result.States, strings.Join(result.History, "\n"))
		if result.Violation != want {
			t.Errorf("it finds %q, want %q", result.Violation, want)
		}
	})
}

func TestTheRulesAllowNoViolation(t *testing.T) {
	models := []Model{
		{Faults: 1},
		{Faults: 1, SlowLists: true},
		{Faults: 2, NoSaves: true},
		{Faults: 2, NoThief: true, SlowLists: true},
		{Faults: 3, NoThief: true},
		{Faults: 1, ThreeRecords: true, NoSaves: true, Upgraded: true},
	}
	if *large {
		models = append(models,
			Model{Faults: 1, ThreeRecords: true, SlowLists: true},
			Model{Faults: 2},
			Model{Faults: 2, NoSaves: true, SlowLists: true},
			Model{Faults: 3},
		)
	}
	for _, m := range models {
		expect(t, m, None)
	}
}

// Each rule is taken out of the smallest model in which it matters.
func TestEachRuleIsNeeded(t *testing.T) {
	for rule := allKept + 1; rule < ruleCount; rule++ {
		m, want := Model{Faults: 1, Without: rule}, RivalsStored
		switch rule {
		case SyncBeforeReceipt, AgreeBeforeReceipt, ReceiptsAreForNames, StoredWordsExpire, FirstWait,
			SecureBeforeReceipt, SevenHaveStored, EachRecordHasItsBit, OnlySecuredItemsAreSigned:
			want = SavedIsLost
		case StolenKeysAreRetired:
			m.NoThief, want = true, SavedIsLost // or it would find a false replay first
		case RootsAreComputed, RootsFixPlaces, BareItemsGetNoBit, EchoesExpireApart:
			m.NoSaves = true // or it would find a false receipt first
		case UnmarkedRecordsEndNoRival:
			m.ThreeRecords, m.Upgraded, m.NoSaves = true, true, true
		case FourHaveACopiedVote:
			m.Faults, m.NoThief, want = 2, true, HostBlocked
		case ListsExpire:
			m.Faults, m.NoThief, m.SlowLists, want = 2, true, true, SavedIsLost
		}
		expect(t, m, want)
		if *large && m == (Model{Faults: 1, Without: rule}) {
			expect(t, Model{Faults: 3, Without: rule}, want)
		}
	}
}

// R36. This loss takes neither a thief nor more than the allowed faults at once.
func TestWithoutTheSecondWaitASavedRecordIsLostWithNoThief(t *testing.T) {
	expect(t, Model{Faults: 2, NoThief: true, SlowLists: true, Without: SecondWait}, SavedIsLost)
}

// R46. So the searches need no state for parcels, and all that holds for single echoes holds for them.
func TestCarriersCanMakeOfAServersWordsJustWhatItHasSaid(t *testing.T) {
	m := Model{Faults: 1, ThreeRecords: true}
	c := m.newCarriers()
	for said := range m.allRecords() + 1 {
		if c.voted[said] != said || c.stored[said] != said || c.renewed[said] != 0 {
			t.Errorf("of the records %03b, they count %03b as voted and %03b as stored, and renew %03b", said, c.voted[said], c.stored[said], c.renewed[said])
		}
	}
	if c.signed != 0 {
		t.Errorf("they get receipts for the records %03b, which are not secured", c.signed)
	}
}
