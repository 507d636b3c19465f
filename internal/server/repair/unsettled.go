package repair

import (
	"context"
	"iter"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// logUnsettled names the lives that keep a ready server out of the margin, since its status only counts them.
// A busy life is often unsettled for a moment, so one is named when it has been so at two looks in a row.
func (r *Repairer) logUnsettled(ctx context.Context) {
	var earlier map[chain.Stream]bool
	var logged []chain.Stream
	for sleep(ctx, lookAtUnsettledEvery) {
		p := r.published.Load()
		unsettled := map[chain.Stream]bool{}
		if p.view.State == chain.Ready {
			for stream := range p.view.UnsettledStreams() {
				unsettled[stream] = true
			}
			for stream := range p.probation.Lacking.Named() {
				unsettled[stream] = true
			}
		}
		var lasting []chain.Stream
		for stream := range unsettled {
			if earlier[stream] {
				lasting = append(lasting, stream)
			}
		}
		earlier = unsettled

		slices.SortFunc(lasting, chain.Stream.Compare)
		first := lasting[:min(len(lasting), mostUnsettledNamed)]
		if len(first) > 0 && !slices.Equal(first, logged) {
			unheard := slices.Collect((p.view.Unheard | p.unanswering).All())
			r.log.Warn("may lack saved entries of some streams", "count", len(lasting), "first", first, "servers_not_heard", unheard)
		}
		logged = first
	}
}

// UnsettledStreams yields the streams of which the server may lack something that was saved, in no order.
func (r *Repairer) UnsettledStreams() iter.Seq[chain.Stream] {
	return r.published.Load().view.UnsettledStreams()
}
