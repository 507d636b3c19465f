package verdict

import (
	"errors"

	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
)

// SealedHold takes a quiet hold that contests a cut (R33). Nobody but the authority can read whom
// it covers, so from here on every cut has to come by Cut, and none counts for being in a statement.
func (f *Fold) SealedHold(hold *expiry.SealedHold) error {
	if hold.IsReleased {
		return errors.New("a sealed hold that is released contests no cut")
	}
	if err := hold.Verify(f.params.Cluster); err != nil {
		return err
	}
	f.sealedHold = hold
	return nil
}
