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
			SecureBeforeReceipt, SevenHaveStored, StolenKeysAreRetired:
			want = SavedIsLost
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
