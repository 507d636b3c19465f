package ledger

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/commit"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A bench is a real ledger and store, whose committer runs only once it is told to.
type bench struct {
	*Ledger
	t       testing.TB
	world   *fixture.World
	carrier *budget.Account
	outbox  *commit.Outbox
	running sync.WaitGroup

	putOffFor *wire.Error // the last reason
}

func newBench(t *testing.T) *bench { return newBenchOn(t, store.Options{}) }

func newBenchOn(t *testing.T, options store.Options) *bench {
	t.Parallel()
	return openBench(t, options)
}

func openBench(t *testing.T, options store.Options) *bench {
	options.FS = faultfs.New()
	return openBenchIn(t, "/store", options)
}

func openBenchIn(t testing.TB, folder string, options store.Options) *bench {
	b := &bench{t: t, world: fixture.New()}
	options.Policy = b.world.Cluster
	files, err := store.Open(folder, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		b.running.Wait()
		files.Close()
	})
	started := time.Now()
	uptime := func() time.Duration { return time.Since(started) }
	accounts := budget.New(budget.Limits{OpenFiles: 1 << 16, Memory: 8 << 30, Cores: 1}, uptime)
	b.carrier, err = accounts.Arrive(nil, func(error) {}).Admit(budget.Host, budget.Key{})
	if err != nil {
		t.Fatal(err)
	}
	committer := commit.New(commit.Config{
		Store: files, Budget: accounts, Now: time.Now, Uptime: uptime, ProcessorTime: uptime, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
		Cluster:   func() *trust.Cluster { return new(trust.Cluster) },
		Committed: func(commit.Totals, time.Duration) {},
		Failed:    func(err error) { t.Error(err) },
	})
	b.Ledger = New(Config{
		Store: files, Committer: committer, Budget: accounts, Uptime: uptime, Logger: slog.New(slog.DiscardHandler),
		Cluster:     func() *trust.Cluster { return b.world.Cluster },
		WaitingRoom: 2 << 30,
		MayVote:     func(chain.Stream) bool { return true },
		PutOff:      func(_ *commit.Answer, reason *wire.Error) { b.putOffFor = reason },
	})
	near, far := net.Pipe()
	go io.Copy(io.Discard, far)
	t.Cleanup(func() { far.Close() })
	b.outbox = committer.NewOutbox(wire.NewConn(near), b.carrier, 0)
	return b
}

func (b *bench) startCommitting() {

	b.running.Go(func() { b.committer.Run(b.t.Context()) })
}

func (b *bench) newBurst() *Burst {
	return &Burst{Context: b.t.Context(), Carrier: b.carrier, Cluster: b.world.Cluster, Time: time.Now(), Uptime: b.uptime(), Disk: b.Disk()}
}

// propose enters an offer whose receipt is never signed, since no peer says that it is stored.
func (b *bench) propose(id chain.Stream, offer *Offer, burst *Burst) (Outcome, error) {
	offer.Answer = commit.Answer{To: b.outbox, NeedsSecuring: true}
	offer.Vote.Stream = id
	return b.Stream(id).Enter(offer, burst, func() error { return nil })
}

// agreeOn does what follows on six peers' echoes. It returns errNoRoom where the ledger would wait.
func (b *bench) agreeOn(id chain.Stream, offer *Offer) error {
	s := b.Stream(id)
	s.mu.Lock()
	defer s.unlock()
	ballot := s.ballotNamed(&offer.Vote.Name)
	if ballot == nil {
		return nil // the record is held
	}
	return s.carryOut(decision{ballot: s.handleOf(ballot), state: agreed}, 0, b.newStoring())
}

// enter has an offer agreed at once.
func (b *bench) enter(id chain.Stream, offer *Offer) (Outcome, error) {
	return b.enterIn(b.newBurst(), id, offer)
}

func (b *bench) enterIn(burst *Burst, id chain.Stream, offer *Offer) (Outcome, error) {
	outcome, err := b.propose(id, offer, burst)
	if err != nil {
		return Outcome{}, err
	}
	return outcome, b.agreeOn(id, offer)
}

func (b *bench) mustEnter(id chain.Stream, offer *Offer) *EpochState {
	b.t.Helper()
	outcome, err := b.enter(id, offer)
	if err != nil {
		b.t.Fatal(err)
	}
	return outcome.Epoch
}

// enterAside begins to enter an offer that will have to wait for the committer.
func (b *bench) enterAside(id chain.Stream, offer *Offer) <-chan error {
	done := make(chan error, 1)
	go func() {
		_, err := b.enter(id, offer)
		done <- err
	}()
	time.Sleep(50 * time.Millisecond)
	return done
}

func checkpointOffer(c *chain.Checkpoint) *Offer {
	return &Offer{Vote: agree.ForCheckpoint(c), Record: store.Record{Checkpoint: c}}
}

func shareOffer(e *EpochState, batch *chain.Batch) *Offer {
	return &Offer{Vote: agree.ForBatch(chain.Stream{}, e.number(), &batch.SignedHeader), Record: store.Record{Share: fixture.ShareOf(batch, 0)}, Epoch: e}
}

func isRefusedForRival(err error) bool {
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && refusal.Reason.Code == wire.CodeRival
}

func TestAnEpochIsNotForgottenWhileOnlyMemoryHasIt(t *testing.T) {
	b := newBench(t)
	host := b.world.Enroll("web-1", 1)
	thief := *host
	thief.Tree = new(*host.Tree)
	e := b.mustEnter(host.Stream(), checkpointOffer(host.Begin()))
	batch := shareOffer(e, host.Batch(chain.More, []byte("an entry")))

	s := b.Stream(host.Stream())
	lastGroup := s.markStale(chain.Everything)
	if _, err := b.enter(host.Stream(), batch); err != ErrNeedCheckpoint {
		t.Errorf("a share for an epoch that is being forgotten: %v", err)
	}
	rival := b.enterAside(host.Stream(), checkpointOffer(thief.Begin()))
	if b.committer.IsDurable(lastGroup) || e.IsUnloaded() {
		t.Error("the epoch was let go before it was durable")
	}
	b.startCommitting()
	if err := <-rival; !isRefusedForRival(err) {
		t.Errorf("the rival: %v", err)
	}
}

// Whatever is held of the epoch before stands in a checkpoint's way, also while only memory has it.
// No signature is checked for that, so a thief has no bound to use up.
func TestACheckpointIsRefusedForAnyHeaderThatHasItsNumbers(t *testing.T) {
	for name, isSigned := range map[string]bool{"signed": true, "unsigned": false} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			host := b.world.Enroll("web-1", 1)
			e := b.mustEnter(host.Stream(), checkpointOffer(host.Begin()))
			restarted := *host
			unsigned := host.Batch(chain.More, []byte("a thief's"))
			unsigned.Signature[0] ^= 1
			b.mustEnter(host.Stream(), shareOffer(e, unsigned))
			if isSigned {
				b.mustEnter(host.Stream(), shareOffer(e, host.Batch(chain.More, []byte("signed"))))
			}

			next := b.enterAside(host.Stream(), checkpointOffer(restarted.Begin()))
			b.startCommitting()
			if err := <-next; !isRefusedForRival(err) {
				t.Errorf("the next checkpoint: %v", err)
			}
		})
	}
}

func TestARepeatMustHaveTheSignatureThatIsHeld(t *testing.T) {
	b := newBench(t)
	b.startCommitting()
	host := b.world.Enroll("web-1", 1)
	opening := checkpointOffer(host.Begin())
	e := b.mustEnter(host.Stream(), opening)
	signed := host.Batch(chain.More, []byte("an entry"))
	stripped := *signed
	stripped.Signature[63] ^= 1
	b.mustEnter(host.Stream(), shareOffer(e, &stripped))

	for _, from := range []string{"memory", "the disk"} {
		if _, err := b.enter(host.Stream(), shareOffer(e, signed)); !isRefusedForRival(err) {
			t.Errorf("from %s, a repeat with another signature: %v", from, err)
		}
		b.mustEnter(host.Stream(), shareOffer(e, &stripped))
		if err := b.Stream(host.Stream()).forget(chain.Everything); err != nil {
			t.Fatal(err)
		}
		e = b.mustEnter(host.Stream(), opening)
	}
}

// R17. No commit is made, so the room that the floods have taken never comes back.
func TestAQuietHostDoesNotWaitForTheRoomThatFloodsHaveTaken(t *testing.T) {
	b := newBench(t)
	host := b.world.Enroll("web-1", 1)
	for b.budget.TryToMakeWay(1<<10) > 0 {
	}
	enter := func(offer *Offer) (Outcome, error) { return b.enter(host.Stream(), offer) }

	opened, err := enter(checkpointOffer(host.Begin()))
	if err != nil {
		t.Fatalf("a quiet host's checkpoint: %v", err)
	}
	if _, err := enter(shareOffer(opened.Epoch, host.Batch(chain.More, make([]byte, 16<<10)))); err != nil {
		t.Errorf("a quiet host's batch: %v", err)
	}
	if _, err := enter(shareOffer(opened.Epoch, host.Batch(chain.More, make([]byte, 1<<20)))); err != errNoRoom {
		t.Errorf("a large batch does not wait for room: %v", err)
	}
}

// R27. A flood has hundreds of offers waiting to be agreed. Each of them saw a disk that
// could take it, and together they would fill it.
func TestAnOfferThatHasWaitedIsJudgedByTheDiskAsItIsNow(t *testing.T) {
	b := newBenchOn(t, store.Options{Reserve: math.MaxInt64 / 2}) // so the store is full
	host := b.world.Enroll("web-1", 1)
	empty := budget.Room{Left: 1 << 30, Size: 1 << 30}
	burst := b.newBurst()
	burst.Disk = budget.Disk{Space: empty, Backlog: empty}
	if _, err := b.enterIn(burst, host.Stream(), checkpointOffer(host.Begin())); err != nil {
		t.Fatal(err)
	}
	if b.putOffFor != errDiskFull || b.committer.Unwritten() > 0 {
		t.Errorf("the disk has filled meanwhile, and the answer is %v", b.putOffFor)
	}
}

// R27. Each stolen life brings only a trickle. All of them come in one burst, and before the next commit.
func TestTricklesOnTheirWayToTheDiskCountInItsBacklog(t *testing.T) {
	const backlog, stolen = 1 << 20, 80
	b := newBenchOn(t, store.Options{Backlog: backlog})
	open := func(name string) (*fixture.Host, *EpochState) {
		host := b.world.Enroll(name, 1)
		return host, b.mustEnter(host.Stream(), checkpointOffer(host.Begin()))
	}
	var trickles []func() error
	burst := b.newBurst()
	for i := range stolen {
		thief, e := open(fmt.Sprint("thief-", i))
		trickles = append(trickles, func() error {
			offer := shareOffer(e, thief.Batch(chain.More, make([]byte, 64<<10)))
			_, err := b.enterIn(burst, thief.Stream(), offer)
			return err
		})
	}
	honest, e := open("honest")
	for _, trickle := range trickles {
		if err := trickle(); err != nil && err != errHeldBack {
			t.Fatal(err)
		}
	}
	last, err := b.enter(honest.Stream(), shareOffer(e, honest.Batch(chain.More, []byte("an entry"))))
	if err != nil {
		t.Fatalf("the honest host is refused: %v", err)
	}
	if unwritten := b.committer.Unwritten(); unwritten > backlog {
		t.Errorf("%d bytes are on their way to a backlog of %d", unwritten, backlog)
	}

	b.startCommitting()
	if err := b.committer.AwaitDurable(last.Epoch.lastGroup); err != nil {
		t.Fatal(err)
	}
	if unwritten := b.committer.Unwritten(); unwritten != 0 {
		t.Errorf("all is durable, and %d bytes still count as unwritten", unwritten)
	}
}

// R27. The models of package budget take this for granted: a record is in the backlog from when it is
// let in, with at least the room that it then takes there.
func TestARecordCountsInTheBacklogFromItsAdmission(t *testing.T) {
	t.Parallel()
	const hosts = 4         // many more large batches would wait for a commit
	const framing = 1 << 10 // of a log and its commit
	for name, entrySize := range map[string]int{"checkpoints alone": 0, "small batches": 1, "trickles": 64 << 10, "large batches": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			before := b.Disk().Backlog.Left
			var last Outcome
			enter := func(stream chain.Stream, offer *Offer) {
				left := b.Disk().Backlog.Left
				var err error
				if last, err = b.enter(stream, offer); err != nil {
					t.Fatal(err)
				}
				if counted := left - b.Disk().Backlog.Left; counted <= int64(len(offer.Record.Share.Data)) {
					t.Errorf("a record with a share of %d bytes counts as %d", len(offer.Record.Share.Data), counted)
				}
			}
			for i := range hosts {
				host := b.world.Enroll(fmt.Sprint("web-", i), 1)
				enter(host.Stream(), checkpointOffer(host.Begin()))
				if entrySize > 0 {
					enter(host.Stream(), shareOffer(last.Epoch, host.Batch(chain.More, make([]byte, entrySize))))
				}
			}
			counted := before - b.Disk().Backlog.Left

			b.startCommitting()
			if err := b.committer.AwaitDurable(last.Epoch.lastGroup); err != nil {
				t.Fatal(err)
			}
			if taken := before - b.Disk().Backlog.Left; taken > counted+framing {
				t.Errorf("the records counted as %d bytes when they were let in, and take %d", counted, taken)
			}
			if unwritten := b.committer.Unwritten(); unwritten != 0 {
				t.Errorf("all is durable, and %d bytes still count as unwritten", unwritten)
			}
		})
	}
}

// R47. The server's own copy may be lost between the look at it and the refill.
func TestACheckpointThatIsUncheckedIsNeverStored(t *testing.T) {
	b := newBench(t)
	host := b.world.Enroll("web-1", 1)
	checkpoint := host.Begin()
	shares := []chain.Share{fixture.ShareOf(host.Batch(chain.More, []byte("entry")), 0)}
	for _, step := range []struct {
		repaired Repaired
		added    int
	}{
		{Repaired{Checkpoint: checkpoint, IsUnchecked: true, Shares: shares}, 0},
		{Repaired{Checkpoint: checkpoint}, 1},
		{Repaired{Checkpoint: checkpoint, IsUnchecked: true, Shares: shares}, 1},
	} {
		added, err := b.Stream(host.Stream()).Refill(step.repaired)
		if err != nil || added.Records != step.added {
			t.Fatalf("it has added %d records, want %d: %v", added.Records, step.added, err)
		}
	}
}
