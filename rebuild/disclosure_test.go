package rebuild

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// Each run also has its evidence verified, which must give the same report.
func TestAReportSaysWhatItsEvidenceDiscloses(t *testing.T) {
	s := host(t).epoch(chain.Turn).epoch(chain.Turn)
	thief := s.begin().batch(3, chain.More).thief().batch(2, chain.Stop)
	s.batch(3, chain.More)
	for name, c := range map[string]struct {
		script *script
		window chain.Window
		want   Disclosure
	}{
		"one entry, and all that came with it":   {s, numbers(8, 8), Disclosure{Epochs: 3, Entries: 18, Unclosed: 1, First: 1, Last: 18}},
		"a batch that only the servers can have": {s.without(at(2, 1)), chain.Whole, Disclosure{Epochs: 3, Entries: 15, Elsewhere: 3, Unclosed: 1, First: 1, Last: 18}},
		"a close that is not there":              {s.without(at(1, 2), at(3, 0)), chain.Whole, Disclosure{Epochs: 2, Entries: 9, Unclosed: 1, First: 1, Last: 12}},
		"entries that are not valid":             {s.with(thief), chain.Whole, Disclosure{Epochs: 3, Entries: 20, First: 1, Last: 18}},
	} {
		all := c.script.run(t, c.window, nil).Discloses
		if len(all) != 1 {
			t.Fatalf("%s: got %+v", name, all)
		}
		got := all[0]
		if began := time.UnixMicro(s.epochs[0].batches[0].MinTime); !got.Since.Equal(began) || !got.Until.After(began) {
			t.Errorf("%s: the times are %v to %v, and the first entry's is %v", name, got.Since, got.Until, began)
		}
		c.want.Life, c.want.Since, c.want.Until = 1, got.Since, got.Until
		if got != c.want {
			t.Errorf("%s:\ngot  %+v\nwant %+v", name, got, c.want)
		}
	}
}

func TestABranchWithoutItsSecretDisclosesNothing(t *testing.T) {
	s := host(t).epoch(chain.Stop)
	s.epochs[0].lacking = 0b1111111
	if got := s.run(t, chain.Whole, nil).Discloses; len(got) > 0 {
		t.Errorf("got %+v", got)
	}
}
