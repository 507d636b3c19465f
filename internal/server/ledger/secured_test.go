package ledger

import "testing"

// A thief can offer one batch again and again while the disk is full or hangs.
func TestRepeatsThatWaitForACommitAreBoundedAndPushOutNoFirstCopy(t *testing.T) {
	t.Parallel()
	syncing := syncingBallots{wake: make(chan struct{}, 1)}
	for range 10 * maxSyncingWithRepeats {
		syncing.add(&Ballot{origin: unvoted, isRepeat: true}, 1)
	}
	firstCopy := &Ballot{isRepeat: true} // a second copy came while it waited
	syncing.add(firstCopy, 1)
	stored := syncing.ofLane[0].takeDurable(nil, 1)
	if len(stored) != maxSyncingWithRepeats+1 || stored[len(stored)-1] != firstCopy {
		t.Errorf("%d ballots were kept, and the first copy must be the last", len(stored))
	}
}
