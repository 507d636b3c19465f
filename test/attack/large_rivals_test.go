package attack

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/rebuild"
)

// besideRivals has a host save some batches after its memory was copied. The copy gives a chain of
// rivals, with entries of some size, to each laggard, and the investigator's liars serve all of them.
func besideRivals(t *testing.T, batches, size int) (*theft, *investigator) {
	s := unmarked.ownSite(t, accomplices)
	f := newTheft(t, s, "copied", 0)
	f.victim.says = func(seq uint64) string { return text(f.victim.Stream(), seq) + strings.Repeat(".", 20<<10) }
	for range batches {
		f.victim.batch(perBatch, chain.More)
	}
	f.victim.save(t)

	var rivals []*part
	for laggard := range laggards.All() {
		thief := f.thief.clone(t)
		thief.to = servers(laggard)
		thief.says = func(seq uint64) string { return fmt.Sprint("thief ", laggard, seq, strings.Repeat("!", size)) }
		for range batches - 2 {
			thief.batch(perBatch, chain.More)
		}
		thief.leave(t)
		rivals = append(rivals, thief.parts[len(f.thief.parts):]...)
	}
	slices.SortStableFunc(rivals, func(a, b *part) int { return int(a.batch.Index) - int(b.batch.Index) })
	story := inEpoch(2, func(e *hostile.Epoch) {
		e.Shares = slices.DeleteFunc(e.Shares, func(s chain.Share) bool { return s.Index > 2 })
		for _, p := range rivals {
			e.Shares = append(e.Shares, p.shareFor(e))
		}
	})

	return f, s.investigator(t).hears(holders, late).hears(accomplices, story)
}

// P1 and R21. A host writes on after its memory was copied. Each of the three servers that it
// does not reach takes a chain of rivals from the copy, and the three liars serve all of them.
// The host's receipts say which batches were saved, however large the rivals are.
func TestACopysLargeRivalsDoNotSpoilWhatTheHostHasSaved(t *testing.T) {
	t.Parallel()
	const batches = 40
	for name, size := range map[string]int{"small rivals": 1 << 10, "large rivals": 80 << 10} {
		t.Run(name, func(t *testing.T) {
			f, v := besideRivals(t, batches, size)
			o := v.rebuild(t, trustingReceipts(f.victim))
			if want := fmt.Sprint("1-", 30+batches*perBatch); ranges(o.valid) != want {
				t.Errorf("%s were saved, and the rebuild gives: %v", want, o)
			}
		})
	}
}

// Without the receipts file such an epoch is a fork. The host's next checkpoint says which
// chain is its own, so all of that is exported apart, and no entry of the copy's is valid.
func TestWhatTheHostHasSavedBesideLargeRivalsIsExportedApart(t *testing.T) {
	t.Parallel()
	const batches = 40
	f, v := besideRivals(t, batches, 80<<10)
	f.victim.batch(0, chain.Turn)
	f.victim.epoch(t, 1, chain.Stop)
	f.victim.save(t)

	o := v.rebuild(t, whole(f.victim))
	own := slices.DeleteFunc(slices.Clone(o.apart), func(e rebuild.Entry) bool { return string(e.Data) != f.victim.says(e.Seq) })
	if ranges(own) != "31-230" || ranges(o.valid) != "1-30 231-235" {
		t.Errorf("the host's %s are exported apart, and the rebuild gives: %v", ranges(own), o)
	}
}

// With a receipts file from the next epoch, that chain is valid, although it takes a second reading to open it.
func TestALaterReceiptsFileSettlesLargeRivals(t *testing.T) {
	t.Parallel()
	f, v := besideRivals(t, 40, 80<<10)
	f.victim.batch(0, chain.Turn)
	f.victim.epoch(t, 1, chain.Stop)
	f.victim.save(t)
	if o := v.rebuild(t, trustingReceipts(f.victim)); ranges(o.valid) != "1-235" {
		t.Errorf("1-235 were saved, and the rebuild gives: %v", o)
	}
}

// Without the file again, and the host has died in that epoch. Nothing says which of the four chains is its own.
func TestADeadHostsBatchesBesideLargeRivalsAreExportedApart(t *testing.T) {
	t.Parallel()
	f, v := besideRivals(t, 40, 80<<10)
	o := v.rebuild(t, whole(f.victim))
	if ranges(o.valid) != "1-30" {
		t.Errorf("the rebuild gives: %v", o)
	}
	own := slices.DeleteFunc(slices.Clone(o.apart), func(e rebuild.Entry) bool { return string(e.Data) != f.victim.says(e.Seq) })
	if ranges(own) != "31-230" {
		t.Errorf("of the host's 31-230, %s are exported apart", ranges(own))
	}
	if want := (40 + 3*38) * perBatch; len(o.apart) != want {
		t.Errorf("the four chains have %d entries, and %d are exported apart", want, len(o.apart))
	}
}
