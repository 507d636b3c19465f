package rebuild

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// These tests plant rivals on honest servers, so they are of a cluster without agreement (R37).

// goOn has a host or its copy seal a few more batches and epochs. It returns a receipts file for each step.
// A host seals the receipts of every checkpoint, and never goes back in its numbers. A thief need do neither.
func (s *script) goOn(dice *rand.Rand, isThief bool, stolenAt uint64) (files [][]*chain.LastSaved) {
	isClosed := false
	for range 1 + dice.IntN(4) {
		var notes chain.Notes
		if isClosed || dice.IntN(2) == 0 {
			if isThief && dice.IntN(2) == 0 {
				s.Tip.NextSeq = stolenAt + dice.Uint64N(8)
			}
			s.begin()
			if !isThief || dice.IntN(3) > 0 {
				notes = s.witnessed(s.epochs[len(s.epochs)-1], s.Now)
			}
		}
		end := []chain.End{chain.More, chain.More, chain.Turn}[dice.IntN(3)]
		s.batch(dice.IntN(5), end, notes)
		isClosed = end != chain.More
		files = append(files, s.lastSaved())
	}
	return files
}

// P1, P2 and R21. A host saves on after its memory was copied twice. The copies get seven receipts for whatever they
// like after that moment, as stale ones allow (R36), and the servers show any of their epochs. Unless a thief's receipts file is
// trusted, each of the host's entries is valid or in a fork, and no other entry is valid at its number.
func TestNoCopyDisplacesWhatItsHostHasSaved(t *testing.T) {
	world := unmarkedHost(t).World
	for seed := range uint64(80) {
		dice := rand.New(rand.NewPCG(seed, 0))
		s := newScript(world, "web-1").dated(chain.More)
		s.quick = true
		stolenAt := s.Tip.NextSeq
		copies := []*script{s.thief(), s.thief()}
		files := append(s.goOn(dice, false, stolenAt), nil)
		var thiefs [][]*chain.LastSaved
		shown := s
		for _, thief := range copies {
			thiefs = append(thiefs, thief.goOn(dice, true, stolenAt)...)
			thief.epochs = slices.DeleteFunc(thief.epochs, func(*epoch) bool { return dice.IntN(4) == 0 })
			shown = shown.with(thief)
		}
		check := func(file []*chain.LastSaved, below uint64, name string) {
			epochs := shown.signedEpochs()
			o := shown.fold(t, chain.Whole, file, lastEpochOf(epochs), epochs)
			for seq := uint64(1); seq < below; seq++ {
				if fault := o.faultAt(seq, seq < stolenAt); fault != "" {
					t.Fatalf("seed %d, %s: entry %d %s: %v", seed, name, seq, fault, o)
				}
			}
		}
		for i, file := range slices.Concat(files, thiefs) {
			check(file, s.Tip.NextSeq, fmt.Sprint("the untrusted file ", i))
		}

		shown.trustsReceipts = true
		for i, file := range files {
			check(file, s.Tip.NextSeq, fmt.Sprint("the host's file ", i))
		}

		// A thief's file that is trusted can make his rivals valid, but it must not reach the past.
		for i, file := range thiefs {
			check(file, stolenAt, fmt.Sprint("the thief's file ", i))
		}
	}
}

// faultAt says what is wrong with an outcome at the number of an entry that the host has saved, if anything.
func (o *outcome) faultAt(seq uint64, isBeforeTheft bool) string {
	isHosts := func(e Entry) bool { return e.Seq == seq && bytes.Equal(e.Data, fmt.Append(nil, "entry ", seq)) }
	isForked := func(f Finding) bool { return f.Kind == Fork && f.First <= seq && seq <= f.Last }
	switch {
	case slices.ContainsFunc(o.valid, isHosts):
		return ""
	case slices.ContainsFunc(o.valid, func(e Entry) bool { return e.Seq == seq }):
		return "is the thief's"
	case isBeforeTheft:
		return "was saved before the theft, and is not valid"
	case !slices.ContainsFunc(o.Findings, isForked):
		return "is neither valid nor in a fork"
	}
	i := slices.IndexFunc(o.apart, isHosts)
	if i < 0 {
		return "is lost"
	}
	if o.reasons[i] != o.Findings[slices.IndexFunc(o.Findings, isForked)].Detail {
		return "is exported as " + o.reasons[i]
	}
	return ""
}

// A copy adds to an epoch that ended in a crash, and the host has saved the next one. An audit sees no
// receipts, so it cannot tell this from a thief's epoch that takes the numbers of saved batches.
func TestAnAuditDoesNotCallASavedEpochAnInsertion(t *testing.T) {
	s := unmarkedHost(t).dated(chain.More)
	copied := s.thief().batch(4, chain.More)
	s.dated(chain.Stop)
	s.epochs[0].batches = append(s.epochs[0].batches, copied.epochs[0].batches...)
	servers := &spread{script: s}
	servers.ask(t, chain.Whole, false).is(t, "damaged; valid 1-6; fork 7-12; open-end 13")

	audit := servers.ask(t, chain.Whole, true)
	asksForRebuild := func(f Finding) bool { return strings.Contains(f.Detail, "rebuild the host") }
	if audit.Verdict != Damaged || !slices.ContainsFunc(audit.Findings, asksForRebuild) {
		t.Errorf("the audit does not ask for a rebuild: %+v", audit.Findings)
	}
	audit.is(t, "damaged; valid; disputed 7-12; open-end 11")
}

// What the host has saved in later epochs is no insertion either, and nothing of it is missing.
func TestAnAuditDoesNotCallTheEpochsAfterADisputedOneInsertions(t *testing.T) {
	s := unmarkedHost(t).dated(chain.More)
	copied := s.thief().batch(4, chain.More)
	s.dated(chain.Turn).dated(chain.Stop)
	s.epochs[0].batches = append(s.epochs[0].batches, copied.epochs[0].batches...)
	servers := &spread{script: s}
	servers.ask(t, chain.Whole, false).is(t, "damaged; valid 1-6 13-18; fork 7-12")
	servers.ask(t, chain.Whole, true).is(t, "damaged; valid; disputed 7-18; open-end 11")
}

// P4. The same is said of a thief's epoch at numbers from before the theft. The past is not called forked, and all of it counts.
func TestAnAuditDoesNotCallAThiefsEpochAFork(t *testing.T) {
	s := unmarkedHost(t).dated(chain.More)
	s.Tip.NextSeq, s.says = 4, "thief"
	servers := &spread{script: s.epoch(chain.Stop)}
	servers.ask(t, chain.Whole, false).is(t, "damaged; valid 1-6; inserted 4-9; open-end 7")
	audit := servers.ask(t, chain.Whole, true).is(t, "damaged; valid; disputed 4-9; open-end 7")
	if audit.Entries != 6 {
		t.Errorf("the audit counts %d of 6 saved entries", audit.Entries)
	}
}
