package attack

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/rebuild"
)

// An answer about one life is proven like any other, and says that it is no more than that.
func TestOneLifeDoesNotPassForTheHost(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, accomplices)
	crashed := s.host("one-life")
	crashed.epoch(t, 1, chain.More)
	crashed.save(t)
	for _, number := range []uint32{2, 3} {
		later := s.life(crashed.name(), number)
		later.epoch(t, 1, chain.Stop)
		later.save(t)
	}
	v := s.investigator(t)
	v.rebuild(t, whole(crashed)).is(t, "open; valid 1-5 2:1-5 3:1-5; open-end 6-")
	v.rebuild(t, rebuild.Request{Host: crashed.name(), Life: 1}).is(t, "open; valid 1-5; open-end 6-")

	// The receipts of another life say nothing about this one.
	o := v.rebuild(t, rebuild.Request{Host: crashed.name(), Life: 2, Receipts: crashed.lastReceipts()})
	o.is(t, "intact; valid 2:1-5")
	warns := slices.ContainsFunc(o.Caveats, func(c string) bool { return strings.Contains(c, "Only life 2") })
	if o.Life != 2 || len(o.Lives) != 1 || !warns {
		t.Errorf("the report does not say that it is about life 2 alone: %+v", o.Report)
	}

	_, err := v.Rebuild(patient(t), rebuild.Request{Host: crashed.name(), Life: 4}, nil)
	if !errors.Is(err, rebuild.ErrUnknownHost) || !strings.Contains(err.Error(), "life 4") {
		t.Errorf("a life that does not exist gave %v", err)
	}
}
