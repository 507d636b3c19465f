package retiring

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A Recheck sorts the signed orders of a [Plan] by what the servers say just before they are published.
//
// The plan's answers may be days old by then, and a host that has come back meanwhile has undone its
// retirement. So an order goes out only on fresh proof that it stops no life that still writes.
type Recheck struct {
	// Proven has the orders whose lives seven servers hold no later epoch of, or four refuse already.
	// Any seven include an honest holder of whatever is saved, and any four include an honest server.
	Proven []trust.Retirement
	// Refuted has those whose lives four servers hold a later epoch of.
	Refuted []trust.Retirement
	// Unknown has the rest.
	Unknown []trust.Retirement
}

// NewRecheck judges orders by answers that have passed [Answer.Check].
func NewRecheck(orders []trust.Retirement, answers *Answers) Recheck {
	ends := map[chain.Stream]map[uint8]End{}
	for _, answer := range answers.Signed {
		for _, end := range answer.Ends {
			if ends[end.Stream] == nil {
				ends[end.Stream] = map[uint8]End{}
			}
			ends[end.Stream][answer.Server] = end
		}
	}

	var recheck Recheck
	for _, order := range orders {
		var silent, later, refusing int
		for _, end := range ends[chain.RetiredStream(&order)] {
			if end.IsRefused {
				refusing++
			}
			if end.Epoch <= order.Epoch {
				silent++
			} else {
				later++
			}
		}
		switch {
		case silent >= disperse.Quorum || refusing >= disperse.Needed:
			recheck.Proven = append(recheck.Proven, order)
		case later >= disperse.Needed:
			recheck.Refuted = append(recheck.Refuted, order)
		default:
			recheck.Unknown = append(recheck.Unknown, order)
		}
	}
	return recheck
}
