package ledger

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/commit"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

// R43. A thief's checkpoint has lost to the host's next batch, which is now on a disk that is away. A batch of that
// checkpoint is compared with no earlier epoch, so it must not spare the thief's next checkpoint that comparison.
func TestABatchWithoutItsCheckpointClearsNoLaterRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mounts := faultfs.Mount(faultfs.New(), "/disk")
		b := openBenchIn(t, "/store", store.Options{FS: mounts, Disks: []string{"/disk"}, DiskAfter: time.Nanosecond})
		b.startCommitting()
		host := b.world.Enroll("web-1", 1)
		id := host.Stream()
		first := b.mustEnter(id, checkpointOffer(host.Begin()))
		thief := *host
		thief.Tree = new(*host.Tree)
		opened, err := b.propose(id, checkpointOffer(thief.Begin()), b.newBurst())
		if err != nil {
			t.Fatal(err)
		}
		saved := shareOffer(first, host.Batch(chain.More, []byte("a"), []byte("b"), []byte("c")))
		s := b.Stream(id)
		s.mu.Lock()
		s.endBallots(0, len(s.ballots), func(*ballot) bool { return true }) // as repair does when it brings that batch
		s.unlock()
		b.mustEnter(id, saved)

		time.Sleep(time.Minute)
		mounts.Set("/disk", faultfs.Unmounted)
		time.Sleep(time.Minute)
		if err := s.forget(chain.Only(1)); err != nil || b.store.Absences() == 0 {
			t.Fatalf("%d objects have been away: %v", b.store.Absences(), err)
		}

		if _, err := b.propose(id, shareOffer(opened.Epoch, thief.Batch(chain.Turn, []byte("forged"))), b.newBurst()); err != ErrNeedCheckpoint {
			t.Fatalf("the thief's batch: %v", err)
		}
		if _, err := b.propose(id, checkpointOffer(thief.Begin()), b.newBurst()); err != errUnseen {
			t.Errorf("the thief's next checkpoint: %v", err)
		}
	})
}

func (b *bench) copyAndEnter(offer *Offer) error {
	b.Stream(offer.Vote.Stream).copyVote(&offer.Vote)
	_, err := b.enter(offer.Vote.Stream, offer)
	return err
}

// R27. Three liars and one honest voter can have a server that is on probation copy a thief's votes.
func TestARecordWhoseVoteWasCopiedIsAdmittedLikeAnyOther(t *testing.T) {
	b := newBench(t)
	b.startCommitting()
	host := b.world.Enroll("web-1", 1)
	e := b.mustEnter(host.Stream(), checkpointOffer(host.Begin()))
	for spans := 1; spans <= maxSpans; spans++ {
		host.Batch(chain.More, []byte("withheld"))
		offer := shareOffer(e, host.Batch(chain.More, []byte("apart")))
		offer.Vote.Stream = host.Stream()
		err := b.copyAndEnter(offer)
		if spans < maxSpans && err != nil || spans == maxSpans && err != errFragmented {
			t.Fatalf("beside %d spans: %v", spans, err)
		}
	}
}

func TestACarriersRepeatsPushOutOnlyItsOwnRequests(t *testing.T) {
	b := newBench(t)
	host := b.world.Enroll("web-1", 1)
	checkpoint := host.Begin()
	offerBy := func(outbox *commit.Outbox) {
		b.outbox = outbox
		if _, err := b.propose(host.Stream(), checkpointOffer(checkpoint), b.newBurst()); err != nil {
			t.Fatal(err)
		}
	}
	honest := b.outbox
	offerBy(honest)
	var err error
	b.carrier, err = b.budget.Arrive(nil, func(error) {}).Admit(budget.Relay, budget.Key{1})
	if err != nil {
		t.Fatal(err)
	}
	for range 2 * maxAnswersOfOffer {
		hostile, _ := b.newOutbox()
		offerBy(hostile)
	}
	waiting := b.Stream(host.Stream()).ballotFor(new(agree.ForCheckpoint(checkpoint))).answers
	if len(waiting) != maxAnswersOfOffer || waiting[0].To != honest {
		t.Errorf("%d requests wait, and the first is the honest one: %v", len(waiting), waiting[0].To == honest)
	}
}
