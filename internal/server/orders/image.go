package orders

import "github.com/shardwitness/shardwitness/internal/protocol/expiry"

// HoldsFileName is that of the sealed holds in a data folder.
const HoldsFileName = "sealed-holds"

// ApplyHoldsToImage does at once what a server on the folders of an image would do on hearing its peers (R33). It is given the
// sealed holds of all images. Its disk takes no change, so all that this does lasts only as long as the process.
//
// A server suspends a cut that may erase only if four peers have kept what it hides. An image cannot ask them, but
// suspending costs it nothing: the cut still explains what is missing, and the reader counts who has kept the rest.
func (k *Keeper) ApplyHoldsToImage(holds expiry.SealedHolds) {
	// Each of these fails only to write its file, and is in force all the same.
	_ = k.adoptHolds(holds...)
	_ = k.server.Store.SuspendCuts(k.mayTakeWhatIsHeld)
	_ = k.server.Store.ResumeCuts(k.mayTakeWhatIsHeld)
}
