// Package orders keeps what the authority has signed for one server, and puts it into force.
//
// An order proves itself, so it does not matter who brings it. Each kind adds only its own rule:
//
//	cluster.go      a cluster file stands if it supersedes the one in force (R34); purges.go has its purges
//	holds.go        of a sealed hold, the latest revision stands, and a release is final (R33)
//	cuts.go         of a life's cuts, the highest stands (R33); cuts_held.go has those that a hold contests
//	retirements.go  of a life's retirements, the highest stands, and a stop is kept for good (R50)
//	erasing.go      a clearance lets this one server erase what cuts and purges hide (R33)
//
// All else is common. exchange.go checks orders and gets them from peers, and disputes.go counts the
// peers that vouch for one which may be out of date. Cuts are in the store, and all others that
// last are in a [durable.KeptFile]. An order is obeyed even if the disk has no room for it.
package orders

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"path/filepath"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/gate"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
	"github.com/shardwitness/shardwitness/internal/server/lives"
	"github.com/shardwitness/shardwitness/internal/server/repair"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// ClusterFileName names the copy of the cluster file that a server keeps in its data folder.
const ClusterFileName = "cluster.json"

// A Keeper has one server's orders.
type Keeper struct {
	server Server
	log    *slog.Logger

	// adopting is held while the policy or erasablePurges changes.
	adopting            gate.Lock
	policy              atomic.Pointer[policy]
	erasablePurges      map[trust.Purge]bool
	hasPurgedWhatIsHeld atomic.Bool

	clusterFile, branchesFile, holdsFile *durable.KeptFile
	retirements, stops                   *lives.File

	contested disputes // cuts
	unobeyed  disputes // retirements
}

// A policy is what may keep a cut or a purge from being obeyed. A hold of one kind can take the
// place of one of the other, so a reader that loaded the two apart could miss both.
type policy struct {
	known trust.Known
	holds expiry.SealedHolds
}

// A Server is what the orders act on.
type Server struct {
	Context  context.Context // ends when it stops
	Index    int
	Key      ed25519.PrivateKey
	Store    *store.Store
	Ledger   *ledger.Ledger
	Repairer *repair.Repairer
	Peers    *wire.Client

	// AwaitsObject reports whether a missing object had something of a life.
	AwaitsObject func(chain.Stream) (bool, error)
	// BeforePurging is called before a change of the purges hides anything.
	BeforePurging func(*trust.Cluster)
	// AfterNewCluster and AfterRetiring are called once those orders are in force.
	AfterNewCluster func(*trust.Cluster)
	AfterRetiring   func()
}

// Open reads the orders in a data folder, and writes nothing. It goes on without a file that
// cannot be read, as it would with a new disk, since the peers pass those orders on again.
func Open(disk durable.FS, dir string, given *trust.Cluster, log *slog.Logger) *Keeper {
	k := &Keeper{
		log:          log,
		clusterFile:  durable.NewKeptFile(disk, filepath.Join(dir, ClusterFileName)),
		branchesFile: durable.NewKeptFile(disk, filepath.Join(dir, "other-branches")),
		holdsFile:    durable.NewKeptFile(disk, filepath.Join(dir, HoldsFileName)),
	}
	k.readClusterFiles(given)
	var retirementsErr, stopsErr error
	k.retirements, retirementsErr = lives.Open(disk, filepath.Join(dir, "retirement-orders"))
	k.stops, stopsErr = lives.Open(disk, filepath.Join(dir, "stop-orders"))
	if err := errors.Join(k.readHolds(), retirementsErr, stopsErr); err != nil {
		log.Warn("cannot read all orders: the peers have them", "error", err)
	}
	return k
}

// Attach must come before any order is brought. It is apart from Open since the store needs the purges to open.
func (k *Keeper) Attach(server Server) {
	k.server = server
	// A folder from before the file of stops has them only among the retirements.
	k.warnIfUnsaved(k.stops.Update(k.Retirements().All, (*trust.Retirement).IsStop))
	k.dropRetirementsOfCutLives()
	k.notePurgesOfWhatIsHeld()
}

// RestoreFiles writes those again that could not be written, or that someone has changed or deleted.
// The next start would otherwise undo their orders, until the peers had passed them on again.
func (k *Keeper) RestoreFiles() error {
	return errors.Join(k.clusterFile.Restore(), k.branchesFile.Restore(), k.holdsFile.Restore(), k.retirements.Restore(), k.stops.Restore())
}

// warnIfUnsaved is given the result of a write. RestoreFiles tries again.
func (k *Keeper) warnIfUnsaved(err error) {
	if err != nil {
		k.log.Warn(unsavedText, "error", err)
	}
}
