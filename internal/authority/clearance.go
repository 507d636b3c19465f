package authority

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// SignClearance names all legal holds, for servers that cannot hear all their peers (R33). It returns nil if none waits.
// It comes before SignCuts, since a hold that it has to seal contests all cuts so far.
func (a *Authority) SignClearance(waits expiry.Waits, now time.Time) (*expiry.Clearance, error) {
	if waits.Servers() == 0 {
		return nil, nil
	}
	clearance := &expiry.Clearance{Waits: waits}
	err := a.locked(func(c *trust.Cluster) error {
		if err := a.CheckMayDelete(c); err != nil {
			return err
		}
		cutsUpTo, err := a.latestPossibleCutDate(c, now)
		if err != nil {
			return err
		}
		if err := a.sealUnsealed(c, cutsUpTo, now); err != nil {
			return err
		}
		holds, err := a.SealedHolds()
		if err != nil {
			return err
		}
		for _, hold := range holds {
			if !hold.IsReleased {
				clearance.SealedHolds = append(clearance.SealedHolds, hold.ID)
			}
		}
		clearance.Sign(c, a.key)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return clearance, nil
}
