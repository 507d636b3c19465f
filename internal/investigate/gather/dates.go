package gather

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
)

// offsetOf compares an epoch's latest claimed time with the time at which each server says that it got the
// newest part. It goes by the fourth greatest difference in each direction, which liars alone cannot raise.
func (p *page) offsetOf(epoch uint32) recording.Offset {
	leads := make([]int64, 0, disperse.Servers)
	for server := range p.listings {
		held := p.listings[server].Load().at(epoch)
		if held == nil || len(held.outline.Spans) == 0 {
			continue
		}
		claimed := held.outline.Spans[0].MaxTime
		for i := range held.outline.Spans {
			claimed = max(claimed, held.outline.Spans[i].MaxTime)
		}
		leads = append(leads, recording.Lead(claimed, held.outline.Received))
	}
	if len(leads) < disperse.Needed {
		return recording.Offset{}
	}
	slices.Sort(leads)
	return recording.Offset{Lead: leads[len(leads)-disperse.Needed], Lag: -leads[disperse.Needed-1]}
}
