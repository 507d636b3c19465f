package catchup

import (
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A record is a checkpoint or a batch of a small made-up stream.
type record struct {
	epoch, index     uint32
	checkpoint, prev byte
	hash             byte
}

// forked is three epochs with a thief's branch: a rival for the last batch of the
// first epoch, and a rival second epoch that follows from it.
var forked = []record{
	{epoch: 1, index: 0, checkpoint: 10, hash: 10},
	{epoch: 1, index: 1, checkpoint: 10, prev: 10, hash: 11},
	{epoch: 1, index: 2, checkpoint: 10, prev: 11, hash: 12},
	{epoch: 2, index: 0, checkpoint: 20, prev: 12, hash: 20},
	{epoch: 2, index: 1, checkpoint: 20, prev: 20, hash: 21},
	{epoch: 3, index: 0, checkpoint: 30, prev: 21, hash: 30},
	{epoch: 1, index: 2, checkpoint: 10, prev: 11, hash: 92},
	{epoch: 2, index: 0, checkpoint: 93, prev: 92, hash: 93},
	{epoch: 1, index: 1, checkpoint: 10, prev: 10, hash: 91}, // a rival that nothing follows from
}

func (r record) span() chain.Span {
	return chain.Span{
		Checkpoint: chain.Hash{r.checkpoint},
		Indexes:    chain.Only(r.index),
		Prev:       chain.Hash{r.prev},
		Tip:        chain.Hash{r.hash},
		FirstSeq:   1,
		NextSeq:    1,
	}
}

// A disk holds the records of forked whose bits are set.
type disk int

func (d disk) records() []record {
	var held []record
	for i, r := range forked {
		if d>>i&1 == 1 {
			held = append(held, r)
		}
	}
	return held
}

func (d disk) outline(epoch uint32) *chain.Outline {
	outline := &chain.Outline{Epoch: epoch}
	for _, r := range d.records() {
		if r.epoch == epoch {
			outline.Add(r.span())
		}
	}
	return outline
}

func (d disk) stretches() []chain.Stretch {
	var holdings chain.Holdings
	for epoch := uint32(1); epoch <= 3; epoch++ {
		if outline := d.outline(epoch); len(outline.Spans) > 0 {
			holdings.Put(*outline)
		}
	}
	return holdings.Stretches()
}

func (d disk) holdsHash(_ chain.Hash, index uint32, hash chain.Hash) (bool, error) {
	return slices.ContainsFunc(d.records(), func(r record) bool { return r.index == index && hash == chain.Hash{r.hash} }), nil
}

func (d disk) holdsSpan(epoch uint32, span *chain.Span) bool {
	lacking, _ := Lacking(d.outline(epoch), &chain.Outline{Spans: []chain.Span{*span}}, d.holdsHash)
	return len(lacking.Possible) == 0
}

func knowsNothing(uint32, *chain.Span) bool { return false }

// Every pair of disks is compared. Nothing that the peer has and we lack may go
// unnoticed, and equal disks must not cause any work.
func TestComparingMissesNothingOnAnyPairOfDisks(t *testing.T) {
	disks := disk(1) << len(forked)
	stretches := make([][]chain.Stretch, disks)
	for d := range disks {
		stretches[d] = d.stretches()
	}
	for own := range disks {
		for theirs := range disks {
			doubts := Doubts(stretches[own], stretches[theirs], own.holdsSpan)
			vagueDoubts := Doubts(stretches[own], stretches[theirs], knowsNothing)
			if own == theirs && len(vagueDoubts) > 0 {
				t.Fatalf("two disks with %08b doubt each other's epochs %v", own, vagueDoubts)
			}
			lacksOf := map[uint32]bool{}
			for _, r := range (theirs &^ own).records() {
				lacksOf[r.epoch] = true
				if !doubts.Has(r.epoch) || !vagueDoubts.Has(r.epoch) {
					t.Fatalf("holding %08b against %08b, epoch %d is not in doubt", own, theirs, r.epoch)
				}
			}
			for epoch := uint32(1); epoch <= 3; epoch++ {
				lacking, _ := Lacking(own.outline(epoch), theirs.outline(epoch), own.holdsHash)
				if lacksOf[epoch] != (len(lacking.Possible) > 0) {
					t.Fatalf("holding %08b against %08b, epoch %d is said to lack %v", own, theirs, epoch, lacking)
				}
				for _, r := range (theirs &^ own).records() {
					if r.epoch == epoch && !lacking.Possible.Has(r.index) {
						t.Fatalf("holding %08b against %08b, index %d of epoch %d is taken as held", own, theirs, r.index, epoch)
					}
				}
			}
		}
	}
}

// chainOf returns a whole stretch of a stream without forks.
func chainOf(first, last uint32) chain.Stretch {
	checkpoint := chain.Hash{byte(last), byte(last >> 8), byte(last >> 16)}
	return chain.Stretch{Epochs: chain.Range{First: first, Last: last}, Whole: true, Checkpoint: checkpoint, Tip: checkpoint}
}

// Ninety days are 129,600 epochs. A pass must find one that is missing among them
// without going through the others, even if it then cannot be fetched.
func TestAPassDoesNotGoThroughWhatIsHeld(t *testing.T) {
	const last, missing = 129_600, 70_000
	own := []chain.Stretch{chainOf(1, missing-1), chainOf(missing+1, last-1)}
	theirs := []chain.Stretch{chainOf(1, last)}
	var claims [10]*Claim
	for peer := range 4 {
		claims[peer] = &Claim{Stretches: theirs, Doubts: Doubts(own, theirs, knowsNothing)}
	}

	pass := newPass(chain.Stream{}, claims, 0)
	var looked uint64
	for page, more := pass.NextPage(own); more; page, more = pass.NextPage(own) {
		looked += Ranges{page}.Count()
		for epoch := page.First; epoch <= page.Last; epoch++ {
			for peer := range 4 {
				if stretchAt(own, epoch) != nil {
					pass.Clear(peer, epoch, own)
				}
			}
		}
		pass.EndPage(Page{Epochs: page, IsConclusive: true})
	}
	if want := RangesOf(chain.Only(missing), chain.Only(last)); !slices.Equal(pass.failed, want) {
		t.Errorf("it found %v lacking, want %v", pass.failed, want)
	}
	const retries = triesAtAPage - 1 // of the first epoch that fails
	if looked > 4+retries {
		t.Errorf("it looked at %d epochs", looked)
	}
}

// The peers' chain parts from ours in the middle, and none of their branch can be fetched.
func TestAPassFindsAForkWithoutGoingThroughWhatIsBeforeIt(t *testing.T) {
	const last, fork = 129_600, 129_000
	own, theirs := []chain.Stretch{chainOf(1, last)}, []chain.Stretch{chainOf(1, last+1)}
	var claims [10]*Claim
	for peer := range 4 {
		claims[peer] = &Claim{Stretches: theirs, Doubts: Doubts(own, theirs, knowsNothing)}
	}
	pass := newPass(chain.Stream{}, claims, 0)
	pages := 0
	for page, more := pass.NextPage(own); more; page, more = pass.NextPage(own) {
		pages++
		for epoch := page.First; epoch <= min(page.Last, fork-1); epoch++ {
			for peer := range 4 {
				pass.Clear(peer, epoch, own)
			}
		}
		pass.EndPage(Page{Epochs: page, IsConclusive: true})
	}
	if want := (Ranges{{First: fork, Last: last + 1}}); !slices.Equal(pass.failed, want) || pages > 40 {
		t.Errorf("after %d pages it found %v lacking, want %v", pages, pass.failed, want)
	}
}

// A thief's junk comes first, and then the peers are slow with a page that could be had.
func TestJunkDoesNotCostALaterPageItsTries(t *testing.T) {
	theirs := []chain.Stretch{chainOf(1, 4*PageEpochs)}
	var claims [10]*Claim
	for peer := range 4 {
		claims[peer] = &Claim{Stretches: theirs, Doubts: Doubts(nil, theirs, knowsNothing)}
	}
	pass := newPass(chain.Stream{}, claims, 0)
	tries := make([]int, 4)
	for page, more := pass.NextPage(nil); more; page, more = pass.NextPage(nil) {
		number := page.First / PageEpochs
		tries[number]++
		pass.EndPage(Page{Epochs: page, IsConclusive: number < 2})
	}
	if want := []int{triesAtAPage, 1, triesAtAPage, 1}; !slices.Equal(tries, want) {
		t.Errorf("the pages got %v tries, want %v", tries, want)
	}
}

func TestAPassSkipsEpochsThatDoNotExist(t *testing.T) {
	vague := []chain.Stretch{{Epochs: chain.Range{First: 1, Last: 1<<28 - 1}}}
	var claims [10]*Claim
	for peer := range 4 {
		claims[peer] = &Claim{Stretches: vague, Doubts: Doubts(nil, vague, knowsNothing)}
	}
	pass := newPass(chain.Stream{}, claims, 0)
	for pages := 0; ; pages++ {
		page, more := pass.NextPage(nil)
		if !more {
			return
		}
		if pages > 30 {
			t.Fatalf("after %d empty pages it is at %v", pages, page)
		}
		for peer := range 4 {
			pass.ClearAbsent(peer, Ranges{page})
		}
		pass.EndPage(Page{Epochs: page, IsConclusive: true, WasEmpty: true})
	}
}

func TestCondensingLeavesNoEpochOut(t *testing.T) {
	var stretches []chain.Stretch
	for i := range uint32(chain.MaxStretches) {
		stretches = append(stretches, chainOf(10*i+1, 10*i+5))
		condensed := condense(stretches)
		if len(condensed) > maxClaimStretches {
			t.Fatalf("%d stretches are left", len(condensed))
		}
		for _, s := range stretches {
			kept := stretchAt(condensed, s.Epochs.First)
			if kept == nil || !kept.Epochs.Has(s.Epochs.Last) || kept.Whole && *kept != s {
				t.Fatalf("%v has become %v", s, kept)
			}
		}
	}
}

// A peer goes from one disk to any fuller one. Nothing that it has gained may lie in an
// epoch that passes for unchanged.
func TestNoGainPassesForUnchanged(t *testing.T) {
	disks := disk(1) << len(forked)
	stretches := make([][]chain.Stretch, disks)
	for d := range disks {
		stretches[d] = d.stretches()
	}
	for earlier := range disks {
		for later := range disks {
			if earlier&^later != 0 {
				continue
			}
			unchanged := unchangedEpochs(stretches[earlier], stretches[later])
			for _, r := range (later &^ earlier).records() {
				if unchanged.Has(r.epoch) {
					t.Fatalf("from %08b to %08b, epoch %d is said to be unchanged", earlier, later, r.epoch)
				}
			}
			for _, r := range earlier.records() {
				if earlier == later && !unchanged.Has(r.epoch) {
					t.Fatalf("epoch %d of %08b is said to have changed", r.epoch, earlier)
				}
			}
		}
	}
}

// A server has missed 300 entries in the middle of an epoch, which the host goes on writing.
func TestTheCountOfEntriesDoesNotGrowWhileNothingIsMissed(t *testing.T) {
	for _, next := range []uint64{1500, 2000, 30_000} {
		closed := chainOf(1, 4)
		closed.FirstSeq, closed.NextSeq = 1, 1000
		own := &Holdings{
			Stretches: []chain.Stretch{closed, {Epochs: chain.Only(5), FirstSeq: 1000, NextSeq: next}},
			Keepable:  chain.Everything,
			Holds:     knowsNothing,
			Tallies: func() []chain.Tally {
				return []chain.Tally{chain.FullTally(1, 1000), chain.FullTally(1000, 1100), chain.FullTally(1400, next)}
			},
		}
		theirs := chainOf(1, 5)
		theirs.FirstSeq, theirs.NextSeq = 1, next-10
		if entries := own.Claim([]chain.Stretch{theirs}).Entries; entries != 300 {
			t.Errorf("with the host at %d, it counts %d entries", next, entries)
		}
	}
}
