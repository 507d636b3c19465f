package sim

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// R30 is checked by what it is for. Once a host has counted a receipt that names a re-keying,
// it must know of that. So nothing that it accepts afterwards may be saved in an epoch whose
// secret is wrapped to the retired keys, which a thief may have.

// A rekeying is the latest that an emitter's receipts have named.
type rekeying struct {
	version uint32 // of the cluster file that made it
	namedAt time.Time
}

// noteRekeying takes an acknowledgment that the emitter has checked.
func (c *carrier) noteRekeying(body []byte) {
	var commit chain.Commit // with which both kinds begin
	r := codec.NewReader(body)
	commit.Read(r)
	check(r.Err())
	version := c.world.rekeyings[commit.Keys]
	if version > c.rekeying.version {
		c.rekeying = rekeying{version: version, namedAt: time.Now()}
	}
}

// leastVersion returns the oldest cluster file under which an entry may now be sealed.
// Within the very moment of the receipt, the emitter may not yet have turned its epoch.
func (c *carrier) leastVersion() uint32 {
	if time.Now().After(c.rekeying.namedAt) {
		return c.rekeying.version
	}
	return 0
}

func (w *world) checkKeysAreNew(batch *item, leastVersion uint32) {
	if leastVersion == 0 {
		return
	}
	w.saw("an entry was saved after a re-keying")
	if batch.checkpoint.ClusterVersion < leastVersion {
		w.violated("R30", "%v is saved under version %d of the cluster file, although receipts had named the re-keying of version %d before it was written",
			batch, batch.checkpoint.ClusterVersion, leastVersion)
	}
}
