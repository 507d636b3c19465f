package proof

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// An Arrival is what has come so far of one server's answer about an epoch.
type Arrival struct {
	Server int
	Runs   [][]byte

	previewed uint32 // the highest index that was looked at
}

// Preview returns how many bytes of true shares some unfinished answers have brought since their last
// preview. A share is true if it gives a signed root, together with three others that are added or arriving.
// An answer counts once for each index. Nothing is added to the assembly, so the answers may still be dropped.
func (a *Assembly) Preview(arrivals []*Arrival) (proven int) {
	type offer struct {
		shares         [disperse.Servers][]byte
		offered, fresh disperse.Set
	}
	offers := map[*candidate]*offer{}
	for _, arrival := range arrivals {
		for _, run := range arrival.Runs {
			shares, err := chain.ParseRunWith(nil, run, a.fingerprint)
			if err != nil {
				break
			}
			for _, share := range shares {
				c := a.find(share.Index, share.Fingerprint)
				if c == nil || !c.isSigned() || share.Data == nil {
					continue
				}
				o := offers[c]
				if o == nil {
					o = &offer{shares: c.shares, offered: c.offered}
					offers[c] = o
				}
				o.shares[arrival.Server] = share.Data
				o.offered = o.offered.With(arrival.Server)
				if share.Index > arrival.previewed {
					arrival.previewed = share.Index
					o.fresh = o.fresh.With(arrival.Server)
				}
			}
		}
	}
	for c, o := range offers {
		if o.fresh == 0 || !quorum.CanRebuild(o.offered) {
			continue
		}
		if codeword, wrong := disperse.Recover(nil, c.Root, int(c.Size), &o.shares, a.Wrong); codeword != nil {
			proven += (o.fresh &^ wrong).Len() * int(c.Size) / disperse.Needed
		}
	}
	return proven
}

// LargestMissingShare returns the size of a share of the largest signed batch that is not decoded yet.
func (a *Assembly) LargestMissingShare() (size int) {
	for c := range a.candidates {
		if c.isSigned() && !c.decoded && !a.prover.HeadersOnly {
			size = max(size, int(c.Size)/disperse.Needed)
		}
	}
	return size
}
