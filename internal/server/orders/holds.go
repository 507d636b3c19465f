package orders

import (
	"errors"
	"io/fs"

	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file has what the servers get of quiet holds (R33). A sealed hold spreads among the servers, but never
// to a host. It stops the cuts and purges whose signer may not have known of it.

// Holds returns the sealed holds, and their releases.
func (k *Keeper) Holds() expiry.SealedHolds { return k.policy.Load().holds }

// readHolds leaves the server with none after an error.
func (k *Keeper) readHolds() error {
	file, err := k.holdsFile.Read()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	holds, err := expiry.ParseSealedHolds(k.Cluster(), file)
	if err != nil {
		return err
	}
	k.policy.Store(&policy{known: k.Known(), holds: holds})
	k.holdsFile.Expect(holds.Marshal)
	return nil
}

// TakeHold puts a sealed hold or its release into force, unless the server has a later revision.
func (k *Keeper) TakeHold(from Source, hold *expiry.SealedHold) error {
	if err := k.verify(from, hold); err != nil {
		return err
	}
	if hold.AwaitsLaterFile(k.Cluster()) {
		return refusef(wire.CodeInvalid, "a quiet hold was released under a cluster file that this server lacks: publish the authority's newest")
	}
	return k.reportUnsaved(from, k.adoptHolds(hold))
}

// adoptHolds is given signed ones. It fails only if the disk does, and they are then in force all the same.
func (k *Keeper) adoptHolds(signed ...*expiry.SealedHold) error {
	k.adopting.Lock()
	defer k.adopting.Unlock()
	holds := k.Holds()
	for _, hold := range signed {
		if !hold.AwaitsLaterFile(k.Cluster()) {
			holds = holds.With(hold)
		}
	}
	if holds.Digest() == k.Holds().Digest() {
		return k.holdsFile.Restore()
	}
	purgesBefore := k.purgesUnder(k.Cluster())
	k.policy.Store(&policy{known: k.Known(), holds: holds})
	k.carryOutPurges(purgesBefore, k.Cluster())
	return k.holdsFile.Write(holds.Marshal)
}
