package sim

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

func TestEachFindingOfExpiryNeedsACutOfItsOwn(t *testing.T) {
	entries := func(first, last uint64) rebuild.Finding {
		return rebuild.Finding{Kind: rebuild.Expired, First: first, Last: last}
	}
	place := func(before uint64) rebuild.Finding { return entries(before, 0) }
	s := &stream{cuts: []*signedCut{
		{Cut: &trust.Cut{Epoch: 3, FirstSeq: 11}},
		{Cut: &trust.Cut{Epoch: 3, FirstSeq: 11}}, // signed twice
		{Cut: &trust.Cut{Epoch: 5, FirstSeq: 21}},
		{Cut: &trust.Cut{Epoch: 6, FirstSeq: 21}}, // epoch 5 has no entries
	}}
	for _, c := range []struct {
		name      string
		findings  []rebuild.Finding
		isOrdered bool
	}{
		{"one cut", []rebuild.Finding{entries(1, 10)}, true},
		{"each cut in turn", []rebuild.Finding{entries(1, 10), entries(11, 20), place(21)}, true},
		{"a place beside the same cut's entries", []rebuild.Finding{entries(1, 10), place(11)}, false},
		{"a place that no cut names", []rebuild.Finding{place(5)}, false},
		{"entries beyond the last cut", []rebuild.Finding{entries(1, 21)}, false},
	} {
		if got := s.hasOrdered(c.findings); got != c.isOrdered {
			t.Errorf("%s: taken for ordered: %v", c.name, got)
		}
	}
}
