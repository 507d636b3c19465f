package rebuild

import (
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
)

func sourceNotes(trouble chain.SourceTrouble, name string) chain.Notes {
	return chain.Notes{Sources: []chain.SourceNote{{Trouble: trouble, Source: name}}}
}

func TestASourceNoteIsReportedAtItsPlace(t *testing.T) {
	notes := chain.Notes{Sources: []chain.SourceNote{
		{Trouble: chain.SourceCut, Source: "follow /var/log/auth.log"},
		{Trouble: chain.SourceDropped, Source: "syslog udp://127.0.0.1:514", Count: 12},
	}}
	s := host(t).begin().batch(3, chain.More).batch(0, chain.More, notes).batch(3, chain.Stop)

	o := s.run(t, chain.Whole, nil).is(t, "intact; valid 1-6; source 4; source 4")
	cut, dropped := o.Findings[0], o.Findings[1]
	if cut.Trouble != SourceCut || cut.Source != "follow /var/log/auth.log" {
		t.Errorf("the first finding is %+v", cut)
	}
	if dropped.Trouble != SourceDropped || dropped.Count != 12 {
		t.Errorf("the second finding is %+v", dropped)
	}
	s.run(t, times(s.Now-1000, s.Now-1000), nil).is(t, "intact; valid 5-5")
}

func TestASourceNoteCannotBeTakenOutWithoutAFinding(t *testing.T) {
	emptied := sourceNotes(chain.SourceCut, "follow /var/log/auth.log")

	t.Run("its batch is withheld", func(t *testing.T) {
		s := host(t).begin().batch(3, chain.More).batch(0, chain.More, emptied).batch(3, chain.Stop)
		s.without(at(1, 2)).run(t, chain.Whole, nil).is(t, "damaged; valid 1-6; gap 4")
	})
	t.Run("the epoch is cut short before it", func(t *testing.T) {
		s := host(t).begin().batch(3, chain.More)
		before := s.Tip
		s.batch(0, chain.More, emptied)
		s.Tip = before
		s.begin().batch(3, chain.Stop)
		s.without(at(1, 2)).run(t, chain.Whole, nil).is(t, "open; valid 1-6; open-end 4")
	})
	// The thief has the header key and the keys of the batches to come. A batch
	// without entries has used no number that would be missed.
	t.Run("the next batch is chained past it", func(t *testing.T) {
		s := host(t).begin().batch(3, chain.More)
		before := s.Tip.Batch
		s.batch(0, chain.More, emptied)
		s.Epoch.Signer.Prev = before
		s.batch(3, chain.Stop)
		s.without(at(1, 2)).run(t, chain.Whole, nil).is(t, "damaged; valid 1-6; gap 4")
	})
	// The thief deletes an epoch from the spool before any server has seen it, and
	// chains the next one to the clean stop before it.
	t.Run("its whole epoch is passed over", func(t *testing.T) {
		s := host(t).epoch(chain.Stop)
		before := s.Tip
		s.begin().batch(0, chain.Stop, emptied)
		s.Tip, s.epochs = before, s.epochs[:1]
		s.epoch(chain.Stop).run(t, chain.Whole, nil).is(t, "open; valid 1-12; open-end 7; stopped 7")
	})
}

func TestAFloodOfNotesDoesNotHideAnotherTrouble(t *testing.T) {
	flood := chain.Notes{Sources: slices.Repeat(sourceNotes(chain.SourceDropped, "udp").Sources, chain.MaxSourceNotes)}
	s := host(t).begin()
	for range verdict.MaxRemarks/chain.MaxSourceNotes + 2 {
		s.batch(1, chain.More, flood)
	}
	o := s.batch(0, chain.Stop, sourceNotes(chain.SourceCut, "auth.log")).run(t, chain.Whole, nil)
	last := o.Findings[len(o.Findings)-1]
	if last.Trouble != SourceCut || o.Omitted[Source] == 0 {
		t.Errorf("the last finding is %+v, and %d were left out", last, o.Omitted[Source])
	}
}

func TestASourceNoteWithAnUnprintableNameIsMalformed(t *testing.T) {
	const name = "follow /tmp/\x1b[2J"
	s := host(t).begin().batch(1, chain.Stop, sourceNotes(chain.SourceLost, chain.SourceName(name)))
	s.run(t, chain.Whole, nil).is(t, "intact; valid 1-1; source 2")
	s.begin().batch(1, chain.Stop, sourceNotes(chain.SourceLost, name))
	s.run(t, chain.Whole, nil).is(t, "open; valid 1-2; source 2; stopped 2; open-end 3")
}

func TestAWindowThatEndsWhileAnInputIsHeldBackIsOpen(t *testing.T) {
	// The disk is full for five minutes, and the note is sealed only after them.
	s := host(t).dated(chain.Turn)
	began := s.epochs[0].checkpoint.Time
	s.begin()
	s.wait(40 * second)
	s.batch(0, chain.More)
	filled := s.wait(5 * minute)
	s.batch(0, chain.Turn)
	heldBack := s.witnessed(s.begin().epochs[2], s.Now)
	heldBack.Sources = []chain.SourceNote{{Trouble: chain.SourceUnreadable, Source: "follow auth.log", Count: 301}}
	s.batch(0, chain.More, heldBack)
	freed := s.wait(20 * second)
	s.batch(1, chain.Stop)

	s.run(t, times(began, filled-16*second), nil).is(t, "intact; valid 1-6")
	s.run(t, times(began, filled), nil).is(t, "open; valid 1-6; open-end 7")
	s.run(t, times(filled+minute, filled+2*minute), nil).is(t, "open; valid; open-end 7")
	s.run(t, times(began, freed+5*second), nil).is(t, "open; valid 1-6; source 7; open-end 7")
	s.run(t, times(began, freed+16*second), nil).is(t, "intact; valid 1-6; source 7")
	s.run(t, chain.Whole, nil).is(t, "intact; valid 1-7; source 7")
}

func TestTheCountOfASlowedInputIsNoTime(t *testing.T) {
	s := host(t).begin().batch(1, chain.More)
	calm := s.wait(30 * second)
	slowed := chain.Notes{Sources: []chain.SourceNote{{Trouble: chain.SourceSlowed, Source: "udp", Count: 9000}}}
	s.batch(0, chain.More, slowed).batch(1, chain.Stop)

	s.run(t, times(calm, calm), nil).is(t, "intact; valid 1-1")
	s.run(t, times(calm, calm+20*second), nil).is(t, "open; valid 1-1; open-end 2")
}
