package verdict

import (
	"errors"

	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// ErrUnnamed means that a fold was given what only a registrar vouches for. No rebuild does that.
var ErrUnnamed = errors.New("it has an epoch under a registrar's enrollment that no four servers have named")

// checkNamed keeps a registrar's key and a grant from being enough to forge a bundle (R51).
func (f *Fold) checkNamed(e *proof.SignedEpoch) error {
	for _, br := range e.Branches {
		if !f.named.Admits(&br.Checkpoint.Enrollment) {
			return ErrUnnamed
		}
	}
	return nil
}
