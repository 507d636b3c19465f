package verdict

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// This file decides who holds a position among the candidates that agreed.go has left (R21). With an honest host
// there is never more than one, whatever the servers do. Nor is there beside a marked record that opens,
// unless a thief has been at work since before the switch to agreement, or more than three servers have failed.
//
// An entry is valid only if nothing else that may have been saved has its number. So a rival
// loses only for what no saved record does: it fails the checks, it takes numbers from the chain
// before it, or it is a checkpoint without receipts beside one that has them. Sealed receipts never beat
// what may have had seven too, since a thief can count one from a disk that has been replaced (R36).
// Where nothing decides, nobody wins: that is a fork.
//
// A receipts file settles a fork only as far as it is decisive: see unmarked_receipts.go. The findings say when it has.

// A branchChoice is what the checkpoints of one epoch are measured against.
type branchChoice struct {
	takenBelow  uint64              // numbers that belong to earlier epochs
	forkedBelow uint64              // numbers that one branch of a fork or another may have saved
	furthest    uint64              // the highest number at which the host's own can start
	saved       map[chain.Hash]bool // this epoch's checkpoints that have seven receipts
	claimed     map[chain.Hash]bool // those that doubtful receipts name
	tainted     map[chain.Hash]Kind // those of the epoch before that were inserted, forked or withheld
}

// eligible is the outcome for a checkpoint against which nothing speaks.
const eligible Kind = ""

// outcomeOf returns Inserted with the reason, Fork, or eligible.
//
// Reused numbers come before receipts, since later never overrules earlier. And without
// receipts of its own, a checkpoint inherits its parent's outcome. A thief could otherwise
// win by writing one epoch more.
//
// A checkpoint that starts inside a fork is one more branch of it, whatever receipts it has.
// Any of the other branches may have been saved, and a thief can get receipts for old numbers.
// One that starts where no host can have got to makes no fork, or that would cover all the rest of the life.
func (c *branchChoice) outcomeOf(br *proof.Branch) (kind Kind, why string) {
	parent := c.tainted[br.Checkpoint.PrevCheckpoint]
	isSaved := c.saved[br.Hash]
	wouldLose := !isSaved && (len(c.saved) > 0 || parent == Inserted)
	switch {
	case br.Checkpoint.FirstSeq < c.takenBelow:
		return Inserted, sayReused
	case br.Checkpoint.FirstSeq > c.furthest:
		return Inserted, sayTooFar
	case wouldLose && c.claimed[br.Hash]:
		return Fork, sayFork
	case !isSaved && len(c.saved) > 0:
		return Inserted, sayLost
	case !isSaved && parent == Inserted:
		return Inserted, sayDescended
	case !isSaved && parent == Fork:
		return Fork, sayFork
	case !isSaved && len(c.claimed) > 0 && !c.claimed[br.Hash]:
		return Fork, sayFork
	case br.Checkpoint.FirstSeq < c.forkedBelow:
		return Fork, sayFork
	}
	return eligible, ""
}

// savedCheckpoints returns those of an epoch's checkpoints that the host's receipts file or
// the sealed receipts show as saved. One that nothing stands against needs no receipts, and
// they are not checked then.
func (l *lifeFold) savedCheckpoints(e *proof.SignedEpoch) map[chain.Hash]bool {
	if winner, isSettled := l.unbeatable(e); isSettled {
		return map[chain.Hash]bool{winner: true}
	}
	saved := l.namedByFile(e.Epoch)
	isInFile := len(checkpointsNamed(l.lastSavedAhead(), e.Epoch)) > 0
	isContested := len(e.Branches) > 1 || isInFile || len(l.tainted) > 0
	if !isContested {
		return saved
	}
	for _, br := range withSealedReceipts(e.Branches, saved) {
		saved[br.Hash] = true
	}
	return saved
}

// unbeatable returns the checkpoint of e that no receipts of a rival can beat, if there is one.
//
// That is one which a signed cut names, since seven servers have said that they hold it and no rival (R33).
// Or else it is one which is agreed and has sealed receipts. To be agreed would be enough with three
// faults. With the receipts, a thief needs seven servers and not four to displace what opens.
func (l *lifeFold) unbeatable(e *proof.SignedEpoch) (winner chain.Hash, isSettled bool) {
	if e.Epoch == l.cut.FirstKept() && !proof.IsLowered(l.cut) {
		return l.cut.Checkpoint, true
	}
	agreed := e.AgreedBranch()
	if len(e.Branches) > 1 && agreed != nil && agreed.Receipts.Saved() {
		return agreed.Hash, true
	}
	return chain.Hash{}, false
}

func (l *lifeFold) isSettled(e *proof.SignedEpoch) bool {
	_, isSettled := l.unbeatable(e)
	return isSettled
}

// namedByFile returns those of an epoch's checkpoints under which decisive receipts name a batch.
func (l *lifeFold) namedByFile(epoch uint32) map[chain.Hash]bool {
	return checkpointsNamed(l.decisiveAhead(), epoch)
}

// fileChoosesAgainst reports whether one of e's checkpoints would lose to the receipts file even with sealed receipts.
func (l *lifeFold) fileChoosesAgainst(e *proof.SignedEpoch, br *proof.Branch) bool {
	named := l.namedByFile(e.Epoch)
	isFavoured := func(br *proof.Branch) bool { return named[br.Hash] || br.Heir() != nil }
	isChosen := func(br *proof.Branch) bool { return isFavoured(br) && br.Receipts.Saved() }
	return !isFavoured(br) && slices.ContainsFunc(e.Branches, isChosen)
}

// withSealedReceipts returns the checkpoints that sealed receipts save. If there are several, a thief has
// counted a stale receipt, which no honest host does (R36). The receipts file then chooses, by naming
// one or by descending from it. It does no more than choose among those, since it may be the thief's.
func withSealedReceipts(branches []*proof.Branch, namedByFile map[chain.Hash]bool) []*proof.Branch {
	var sealed, chosen []*proof.Branch
	for _, br := range branches {
		if !br.Receipts.Saved() {
			continue
		}
		sealed = append(sealed, br)
		if namedByFile[br.Hash] || br.Heir() != nil {
			chosen = append(chosen, br)
		}
	}
	if len(chosen) > 0 {
		return chosen
	}
	return sealed
}

// fileDecidesBetweenBranches reports whether one of e's checkpoints loses only because of the receipts file.
// It is asked before the file's numbers are reserved.
func (l *lifeFold) fileDecidesBetweenBranches(e *proof.SignedEpoch) bool {
	if !slices.ContainsFunc(l.lastSaved, l.isDecisive) || l.isSettled(e) {
		return false
	}
	saved := l.savedCheckpoints(e)
	losesToFile := func(br *proof.Branch) bool {
		switch first := br.Checkpoint.FirstSeq; {
		case first < max(l.firstUnaccepted(), l.hole.reservedBelow):
			// Without the file, this one would have contested the batches whose numbers it takes.
			return br.Checkpoint.PrevCheckpoint == l.place.checkpoint && br.Receipts.Saved()
		case first < numbersNamedBefore(l.decisiveAhead(), e.Epoch):
			return true
		}
		if len(saved) == 0 || saved[br.Hash] {
			return false
		}
		return br.Receipts.Saved() || !e.Saved() || e.MayYetProveSaved(br) && l.fileChoosesAgainst(e, br)
	}
	return slices.ContainsFunc(e.Branches, losesToFile)
}

// chooseBranch returns the checkpoint that holds an epoch, or nil, and reports the others.
func (l *lifeFold) chooseBranch(e *proof.SignedEpoch) *proof.Branch {
	choice := branchChoice{
		takenBelow:  max(l.firstUnaccepted(), l.hole.reservedBelow),
		forkedBelow: l.hole.forkedBelow,
		furthest:    math.MaxUint64,
		saved:       l.savedCheckpoints(e),
		tainted:     l.tainted,
	}
	if !l.isSettled(e) {
		doubtful := l.doubtfulAhead()
		choice.claimed = checkpointsNamed(doubtful, e.Epoch)
		choice.forkedBelow = max(choice.forkedBelow, numbersNamedBefore(doubtful, e.Epoch))
	}
	if len(e.Branches) > 1 { // a lone one displaces nothing, and leaves a gap
		choice.furthest = l.place.furthestStart(e.Epoch)
	}
	l.tainted = map[chain.Hash]Kind{}

	var candidates, forks []*proof.Branch
	hasAwaitedRival := false
	for _, br := range e.Branches {
		kind, why := choice.outcomeOf(br)
		isOrphan := l.isOrphan(br.Checkpoint, choice.tainted)
		switch {
		case kind == Inserted && !isOrphan && l.mayYetCompete(e, br, why):
			hasAwaitedRival = true
			l.awaitCheckpoint(br)
		case kind == Inserted:
			l.reportInsertedBranch(br, why)
			if !l.isSettled(e) && e.MayYetProveSaved(br) {
				l.awaitInserted(br)
			}
		case kind == Fork:
			forks = append(forks, br)
		default:
			candidates = append(candidates, br)
		}
	}
	if len(candidates) == 1 && len(forks) == 0 {
		br := candidates[0]
		continuesWithheld := choice.tainted[br.Checkpoint.PrevCheckpoint] == Unavailable && !choice.saved[br.Hash]
		startsInAwaited := l.hole.awaitsFrom(br.Checkpoint.FirstSeq)
		if startsInAwaited {
			l.reportAwaitedRival(br.Checkpoint.FirstSeq)
		}
		if hasAwaitedRival || continuesWithheld || startsInAwaited {
			l.withhold(br, br.Batches)
			return nil
		}
		return br
	}

	forks = append(forks, candidates...)
	if len(forks) == 0 {
		return nil
	}
	lowest := slices.MinFunc(forks, func(a, b *proof.Branch) int {
		return cmp.Compare(a.Checkpoint.FirstSeq, b.Checkpoint.FirstSeq)
	})
	if hasAwaitedRival {
		l.awaitNumbersBefore(lowest.Checkpoint.FirstSeq)
	}
	l.bridge(chain.Position{Epoch: e.Epoch}, lowest.Checkpoint.FirstSeq, lowest.Checkpoint.Time, true)
	for _, br := range forks {
		l.fork(br, br.Batches)
	}
	return nil
}

func (l *lifeFold) reportInsertedBranch(br *proof.Branch, why string) {
	l.tainted[br.Hash] = Inserted
	if br.Lack != proof.None {
		// Fewer than four servers took it, so it is an attempt and no more.
		l.reportPoint(RejectedShare, br.Checkpoint.FirstSeq, sayFailedRival)
		return
	}
	l.setApart(Inserted, br, br.Checkpoint.FirstSeq, br.Batches, why)
}

// fork sets some batches of a branch apart, from the place on.
func (l *lifeFold) fork(br *proof.Branch, batches []*proof.Batch) {
	l.tainted[br.Hash] = Fork
	next := l.setApart(Fork, br, l.place.next, batches, l.whyForked(br.Checkpoint))
	l.hole.forkedBelow = max(l.hole.forkedBelow, next)
	l.noteShutRivals(br, batches)

	// What silent servers may hold of any branch is not lost with the fork (R20).
	awaited := piece{first: l.place.next, next: l.place.next, lack: proof.Awaited}
	for _, p := range l.hole.pieces {
		if p.lack == proof.Awaited {
			awaited.next = max(awaited.next, p.next)
		}
	}
	for _, b := range batches {
		if b.Lack == proof.Awaited {
			awaited.next = max(awaited.next, b.NextSeq())
		}
	}
	l.hole.pieces = nil
	l.hole.reservedBelow = 0
	if awaited.next > awaited.first {
		l.hole.add(awaited)
	}
}

// setApart reports batches that are signed and not valid, and exports their
// entries. It returns the number after the last of them.
func (l *lifeFold) setApart(kind Kind, br *proof.Branch, first uint64, batches []*proof.Batch, why string) (next uint64) {
	if kind == Inserted && l.fileHasDecided {
		why += sayFileDecided
	}
	if l.options.HeadersOnly {
		kind, why = asAudited(kind, why)
	}
	l.dropSignedEnds(br)
	out := l.entryTemplate(br)
	next = first
	var earliest, latest int64 = math.MaxInt64, math.MinInt64
	for _, b := range batches {
		if b.Lack != proof.None && !b.Shut {
			continue
		}
		next = max(next, b.NextSeq())
		earliest = min(earliest, b.MinTime)
		latest = max(latest, b.MaxTime)
		l.exportBatchApart(b, out, why)
	}

	// A thief chooses these times, so it is reported if either its position or its claim is inside.
	liesInside := l.edges.mayBeInside(max(latest, br.Checkpoint.Time))
	anyOpened := earliest <= latest
	claimsInside := anyOpened && earliest <= l.window.Until && latest >= l.window.Since
	if liesInside || claimsInside {
		l.reportRange(kind, first, next, why)
	}
	return next
}

// asAudited returns as much of a finding about a rival as an audit can know.
//
// An audit sees no receipts. To it, the epoch that a host has saved after a crash, and that a thief's batch runs
// into, looks like a thief's epoch at numbers from before the theft. To say that it was inserted would be
// false of the first, and to say that it is a fork would be false of the second. The same goes for all that follows it.
func asAudited(kind Kind, why string) (Kind, string) {
	switch kind {
	case Inserted:
		return Disputed, sayDisputed
	case Fork:
		return Fork, sayAuditedFork
	}
	return kind, why
}

// exportBatchApart exports those of a batch's entries that claim to lie in the window.
func (l *lifeFold) exportBatchApart(b *proof.Batch, out Entry, why string) {
	for i := range b.Contents.Entries {
		e := &b.Contents.Entries[i]
		if e.Valid && claimsWindow(&l.window, e) {
			out.fill(e)
			l.exportApart(out, why)
		}
	}
}

// savedBatches returns, by index, the batches that the host's receipts show as saved: the one
// that they name, or that the branch's heir names, and the sound ones that it descends from.
//
// Several files may have been joined, and one of them may be a thief's, who can make up what he descends
// from. So no chain counts from where receipts name another batch, and none counts where two differ.
func savedBatches(br *proof.Branch, lastSaved []*chain.LastSaved) map[uint32]*proof.Batch {
	var named []*proof.Batch
	for _, last := range lastSaved {
		if last.Header.Checkpoint == br.Hash {
			named = append(named, &proof.Batch{SignedHeader: last.Header})
		}
	}
	tips := slices.Clone(named)
	if heir := br.Heir(); heir != nil {
		// An heir's receipts are not for this batch. So it must be sound, which a thief's rival of the past never is.
		isTip := func(b *proof.Batch) bool { return b.Fingerprint == heir.PrevBatch && b.Passed() }
		if i := slices.IndexFunc(br.Batches, isTip); i >= 0 {
			tips = append(tips, br.Batches[i])
		}
	}
	if len(tips) == 0 {
		return nil
	}

	saved := map[uint32]*proof.Batch{}
	var disputed []uint32
	for _, tip := range tips {
		for _, b := range chainBackFrom(tip, br) {
			isRival := func(other *proof.Batch) bool { return other.Index == b.Index && !other.IsTwinOf(b) }
			if slices.ContainsFunc(named, isRival) {
				break
			}
			if other := saved[b.Index]; other != nil && isRival(other) {
				disputed = append(disputed, b.Index)
			}
			saved[b.Index] = b
		}
	}
	for _, index := range disputed {
		delete(saved, index)
	}
	return saved
}

// chainBackFrom returns a batch, and then the sound ones of a branch that it descends from.
func chainBackFrom(tip *proof.Batch, br *proof.Branch) []*proof.Batch {
	batches := []*proof.Batch{tip}
	for _, b := range slices.Backward(br.Batches) {
		if b.Passed() && batches[len(batches)-1].Follows(&b.SignedHeader) {
			batches = append(batches, b)
		}
	}
	return batches
}

// A batchChoice is what the batches of one epoch are measured against, besides the place.
type batchChoice struct {
	branch  *proof.Branch
	saved   map[uint32]*proof.Batch   // by decisive receipts
	claimed map[uint32][]*proof.Batch // named by doubtful ones
	lost    map[chain.Hash]bool       // opened, and did not hold their positions

	awaitedBelow uint64 // a batch that starts lower may be a rival of one that is awaited: see unmarked_awaited.go
}

// whyNot says why a batch cannot hold its position, whatever its rivals. It returns
// nothing if it can. The reasons are those of branchChoice.outcomeOf, and two more:
// nothing follows a close, and a saved checkpoint may overrule what takes its numbers.
func (c *batchChoice) whyNot(b *proof.Batch, at *place) string {
	saved := c.saved[b.Index]
	switch {
	case at.end != chain.More:
		return sayAfterClose
	case b.FirstSeq < at.next:
		return sayReused
	case saved != nil && !b.IsTwinOf(saved):
		return sayLost
	case saved == nil && c.lost[b.Prev]:
		return sayDescended
	case saved == nil && c.branch.Overrules(b):
		return sayOverruled
	}
	return ""
}

// isContested reports whether b takes numbers from a saved checkpoint of the next epoch, or the position
// of a batch that doubtful receipts name, and has no receipts of its own to set against that.
func (c *batchChoice) isContested(b *proof.Batch) bool {
	isRival := func(claimed *proof.Batch) bool { return !b.IsTwinOf(claimed) }
	hasClaimedRival := slices.ContainsFunc(c.claimed[b.Index], isRival)
	return (c.branch.RunsIntoSuccessor(b) || hasClaimedRival) && c.saved[b.Index] == nil
}

// yieldsToSuccessor reports whether a batch that did not open reserves no numbers, since a saved checkpoint of the
// next epoch has some of them. The receipts file speaks for the batch that it names, and not for a rival that nobody can supply.
func (c *batchChoice) yieldsToSuccessor(b *proof.Batch) bool {
	saved := c.saved[b.Index]
	return c.branch.RunsIntoSuccessor(b) && (saved == nil || !b.IsTwinOf(saved) && b.Lack != proof.Awaited)
}

// losesToFile reports whether b could hold its position, or fork it, but for the receipts file.
func (c *batchChoice) losesToFile(b *proof.Batch, at *place) bool {
	why := c.whyNot(b, at)
	return b.Passed() && (why == sayLost || why == sayOverruled)
}

func (c *batchChoice) isEligible(b *proof.Batch, at *place) bool {
	return (b.Lack == proof.None || b.Shut) && c.whyNot(b, at) == ""
}

// holderAmong returns the batch that holds a position, or nil. If the position has
// forked, it returns the one that starts lowest.
//
// A batch whose tags all pass comes before one that has a bad tag. So whoever could only
// encrypt a batch, and not tag its entries, does not cause a fork.
//
// A batch that is shut can cause a fork, and cannot hold a position. So can one that is contested:
// the other branch of that fork is the next epoch, or is in the receipts file.
func (c *batchChoice) holderAmong(rivals []*proof.Batch, at *place) (holder *proof.Batch, forked bool) {
	var candidates, sound []*proof.Batch
	for _, b := range rivals {
		if !c.isEligible(b, at) {
			continue
		}
		candidates = append(candidates, b)
		if b.Passed() {
			sound = append(sound, b)
		}
	}
	if len(sound) > 0 {
		candidates = sound
	}

	hasRivals := slices.ContainsFunc(candidates, func(b *proof.Batch) bool { return !b.IsTwinOf(candidates[0]) })
	forked = hasRivals || slices.ContainsFunc(candidates, c.isContested)
	for _, b := range candidates {
		switch {
		case b.Shut && !forked:
		case holder == nil, b.FirstSeq < holder.FirstSeq:
			holder = b
		case b.FirstSeq == holder.FirstSeq && at.isTip(b.Prev):
			holder = b // of twins, the one that keeps the chain whole
		}
	}
	return holder, forked
}

// chooseBatch is holderAmong, and also reports the rivals that lose.
func (l *lifeFold) chooseBatch(choice *batchChoice, rivals []*proof.Batch) (holder *proof.Batch, forked bool) {
	isAlone := len(rivals) == 1 && !choice.isContested(rivals[0])
	if isAlone && !rivals[0].Shut && choice.isEligible(rivals[0], &l.place) {
		return rivals[0], false // as always with an honest host
	}
	holder, forked = choice.holderAmong(rivals, &l.place)
	if forked {
		return holder, true
	}
	for _, b := range rivals {
		if holder == nil || !b.IsTwinOf(holder) {
			l.reportLoser(choice, b, holder != nil)
		}
	}
	return holder, false
}

// reportLoser reports a signed batch that does not hold its position. Taken says that another does.
func (l *lifeFold) reportLoser(choice *batchChoice, b *proof.Batch, taken bool) {
	if choice.losesToFile(b, &l.place) {
		l.fileHasDecided = true
	}
	why := choice.whyNot(b, &l.place)
	if b.Lack == proof.None || b.Shut && why != "" {
		if choice.lost == nil {
			choice.lost = map[chain.Hash]bool{}
		}
		choice.lost[b.Fingerprint] = true
		if why != "" && (b.Passed() || !taken) {
			l.setApart(Inserted, choice.branch, b.FirstSeq, []*proof.Batch{b}, why)
		} else {
			l.reportRange(RejectedShare, b.FirstSeq, b.NextSeq(), sayFailedRival)
		}
		return
	}

	mayBeTheTrueOne := !taken && l.place.end == chain.More && !choice.yieldsToSuccessor(b)
	couldMakeAFork := b.Lack == proof.Awaited && why == ""
	switch {
	case mayBeTheTrueOne:
		l.missBatch(b)
	case couldMakeAFork && !taken:
		l.awaitContested(b)
	case couldMakeAFork:
		l.reportAwaitedRival(b.FirstSeq)
	default:
		l.reportRange(RejectedShare, b.FirstSeq, b.NextSeq(), sayFailedRival)
	}
}
