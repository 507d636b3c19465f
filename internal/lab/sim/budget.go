package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// noticeTime is how long a running server may take to notice that a file is gone (R24).
const noticeTime = 10 * time.Second

// losses is what the simulator has taken from one server's disk.
//
// The promises hold while at most three servers are faulty. A server is faulty
// while it lies, and from a loss of data until it is refilled (R16). That is when
// its disk has everything again, or when it tells an operator so, whichever is first.
type losses struct {
	last         time.Time
	whileRunning time.Time // the last that came without a stop
	ofShares     time.Time // the last that can have taken a share or a checkpoint
	toCompare    time.Time // the last after which the server has to compare itself with its peers (R16)
	unfilled     bool
	isOngoing    bool // a disk is away, although the simulator still sees its files
}

// filesKeptInMemory hold no share and no checkpoint. A running server writes each again within a second, if it
// has anything to put there: it may know of no other branch, and may not have read the scrub's place yet.
var filesKeptInMemory = []string{
	dataDir + "/owner", dataDir + "/cluster.json", dataDir + "/other-branches", dataDir + "/store/cuts", dataDir + "/store/scrub",
}

// owedUpTo returns the time before which all that was saved must be on a server that says it is whole.
// That reaches past a loss only where a receipt may have outlived what it was given for (R24, R36).
func (l *losses) owedUpTo() time.Time {
	lapsedAt := l.ofShares.Add(quorum.FreshFor)
	if lapsedAt.After(l.last) {
		return lapsedAt
	}
	return l.last
}

// mayHaveTaken reports whether any loss excuses a server for lacking an item that it has signed for.
func (l *losses) mayHaveTaken(it *item) bool {
	return !l.ofShares.IsZero() && !it.written.After(l.ofShares.Add(noticeTime))
}

// isRecentWhileRunning reports whether the server may not yet know of a loss.
func (l *losses) isRecentWhileRunning() bool {
	return l.isOngoing || !l.whileRunning.IsZero() && time.Since(l.whileRunning) <= noticeTime
}

// mayHaveSwallowed reports whether an item may have been written to a file that
// was already deleted, before the server had to notice.
func (l *losses) mayHaveSwallowed(it *item) bool {
	return !l.whileRunning.IsZero() && !it.written.After(l.whileRunning.Add(noticeTime))
}

// noteLoss counts n as faulty, because it has lost data or is about to.
func (n *node) noteLoss() {
	n.losses.ofShares, n.losses.toCompare = time.Now(), time.Now()
	n.noteFault()
}

// noteLossOf is noteLoss for one file.
func (n *node) noteLossOf(file string) {
	isOfCatalogue := strings.HasPrefix(file, dataDir+"/store/catalogue/") // which is made again from the segments
	switch {
	case n.process != nil && slices.Contains(filesKeptInMemory, file):
		n.noteFault()
	case n.process != nil && isOfCatalogue:
		n.losses.toCompare = time.Now()
		n.noteFault()
	default:
		n.noteLoss()
	}
}

func (n *node) noteFault() {
	n.losses.last, n.losses.unfilled = time.Now(), true
	if n.process != nil {
		n.losses.whileRunning = time.Now()
	}
}

func (n *node) isFaulty() bool { return n.lie != "" || n.losses.unfilled }

// canAffordToLose reports whether there would still be at most three faulty
// servers if n were one of them.
func (w *world) canAffordToLose(n *node) bool {
	others := 0
	for _, other := range w.nodes {
		other.endLossIfRefilled()
		if other != n && other.isFaulty() {
			others++
		}
	}
	return others < disperse.Liars
}

// endLossIfRefilled stops counting n as faulty once it again holds all that is
// saved, and all that it has given a receipt for: that may yet be saved by it.
// A cut stands in for what lies below it.
func (n *node) endLossIfRefilled() {
	if !n.losses.unfilled || n.lie != "" || n.losses.isRecentWhileRunning() {
		return
	}
	for _, it := range n.world.record.items {
		isOwed := it.isOwedBy(n) || !it.savedAt.IsZero()
		if isOwed && !n.accountsFor(it) || n.mayHaveLostVoteFor(it) {
			return
		}
	}
	n.losses.unfilled = false
	n.world.tell("%s is refilled, and no longer counts as a fault", n.name)
	n.world.saw("a server was refilled")
}

// mayHaveLostVoteFor reports whether n could still vote for a second of two rivals.
// It is then a fault until its probation has given it its votes back (R16).
func (n *node) mayHaveLostVoteFor(it *item) bool {
	if !it.stream.stolen || !it.savedAt.IsZero() || it.written.After(n.losses.last) {
		return false
	}
	items := n.world.record.items
	holdsRival := func(other *item) bool { return other.isRivalOf(it) && n.accountsFor(other) }
	return slices.ContainsFunc(items, it.isRivalOf) && !n.accountsFor(it) && !slices.ContainsFunc(items, holdsRival)
}

// saysItIsWhole is the test of 'status' for one server.
func (n *node) saysItIsWhole() bool {
	if !n.isOpen() {
		return false
	}
	status, ok := n.status()
	return ok && status.State == chain.Ready && status.BehindEntries == 0 && status.Unsettled == 0 && !status.DiskFull
}

// watchRefills ends each of n's faults when 'status' would call n whole, since an operator then
// goes on to the next disk. The receipts that n has not made good by then must never count (R36).
func (w *world) watchRefills(n *node) {
	for ; !w.ended; w.sleep(askStateEvery) {
		w.sleepThroughOutage()
		if !n.losses.unfilled || n.lie != "" || !n.isOpen() || n.losses.isRecentWhileRunning() {
			continue
		}
		lostAt := n.losses.last
		if !n.saysItIsWhole() || n.lie != "" || !n.losses.last.Equal(lostAt) {
			continue
		}
		lacking := n.firstLacking(n.losses.owedUpTo())
		if lacking != nil {
			w.violated("R36", "%s says that it is whole, and lacks %v, which was saved %v after its loss",
				n.name, lacking, lacking.savedAt.Sub(lostAt).Round(time.Millisecond))
		}
		for _, it := range w.record.items {
			if it.hasReceiptFrom(n) && !n.accountsFor(it) {
				if !n.losses.mayHaveTaken(it) {
					w.violated("P1", "%s says that it is whole, and lacks %v, which it has signed for and no loss can have taken", n.name, it)
				}
				if it.securedBy.Has(n.index) && !n.mayLack(it) {
					w.violated("R41", "%s says that it is whole, and lacks %v, for which a host may still count its receipt", n.name, it)
				}
				it.lapsed = it.lapsed.With(n.index)
				w.saw("a receipt outlived its disk")
			}
		}
		n.losses.unfilled = false
		w.tell("%s says that it is whole, and no longer counts as a fault", n.name)
		w.saw("a server said that it was whole")
	}
}
