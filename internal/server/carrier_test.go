package server_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// addRelay lists a new relay in the cluster file. No server may have started.
func (b *bench) addRelay() ed25519.PrivateKey {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		b.t.Fatal(err)
	}
	b.amendBeforeStart(func(c *trust.Cluster) {
		name := fmt.Sprint("relay-", len(c.Relays))
		c.Relays = append(c.Relays, trust.Relay{Name: name, Address: name + ":7000", Site: "a", Key: trust.PublicKey(key)})
	})
	return key
}

// A carrier is a connection to server 0 for any number of hosts. It queues requests without
// waiting, and keeps every answer that it comes across.
type carrier struct {
	b      *bench
	conn   *wire.Conn
	slots  offers.Slots
	trails map[uint32]*wire.Trail
	shares wire.OfferShares // that are not yet queued
	hashes []chain.Hash     // by the request's number

	commits  map[uint64]chain.Commit
	refusals map[uint64]*wire.Refusal
	words    map[uint64]*chain.Word
	cluster  *trust.Cluster // the newest that it was sent
	pings    int
}

func (b *bench) carrierAs(me *wire.Credentials) *carrier {
	b.t.Helper()
	c := &carrier{
		b:        b,
		cluster:  b.Cluster,
		trails:   map[uint32]*wire.Trail{},
		commits:  map[uint64]chain.Commit{},
		refusals: map[uint64]*wire.Refusal{},
		words:    map[uint64]*chain.Word{},
	}
	b.echoFor(0)
	b.eventually("a connection", func() bool {
		c.conn, _, _ = wire.Dial(b.t.Context(), b.Cluster, 0, me)
		return c.conn != nil
	})
	b.t.Cleanup(func() { c.conn.Close() })
	c.conn.SetDeadline(time.Now().Add(patience))
	return c
}

// expectDenied calls server 0 until it answers, since its door hangs up on a call that it is slow to accept.
func (b *bench) expectDenied(who string, me *wire.Credentials) {
	b.t.Helper()
	b.eventually("an answer to "+who, func() bool {
		_, _, err := wire.Dial(b.t.Context(), b.Cluster, 0, me)
		refusal, isRefusal := errors.AsType[*wire.Error](err)
		if err == nil || isRefusal && refusal.Code != wire.CodeDenied {
			b.t.Fatalf("%s is not denied: %v", who, err)
		}
		return isRefusal
	})
}

// forBothCarriers runs a test with a relay, and with an emitter that carries the hosts itself.
// The test starts the servers.
func forBothCarriers(t *testing.T, test func(b *bench, me *wire.Credentials)) {
	t.Parallel()
	t.Run("relay", func(t *testing.T) {
		b := newBench(t)
		test(b, wire.AsRelay(b.addRelay()))
	})
	t.Run("emitter", func(t *testing.T) {
		b := newBench(t)
		gateway := b.Enroll("gateway", 1)
		test(b, wire.AsEmitter(gateway.Key, gateway.Enrollment))
	})
}

func (c *carrier) must(err error) {
	c.b.t.Helper()
	if err != nil {
		c.b.t.Fatal(err)
	}
}

func (c *carrier) number(hash chain.Hash) uint64 {
	c.hashes = append(c.hashes, hash)
	return uint64(len(c.hashes) - 1)
}

func (c *carrier) queueShares() {
	if len(c.shares.Shares) > 0 {
		c.must(c.conn.Queue(&c.shares))
		c.shares.Shares = nil
	}
}

func (c *carrier) queue(m wire.Message) {
	c.queueShares()
	c.must(c.conn.Queue(m))
}

// offer queues checkpoints and batches, and returns their numbers.
func (c *carrier) offer(items ...any) (ids []uint64) {
	for _, item := range items {
		switch item := item.(type) {
		case *chain.Checkpoint:
			slot := c.slots.Of(item.Hash())
			c.trails[slot] = new(wire.Trail)
			c.queue(offers.Checkpoint(slot, wire.Live, item))
			ids = append(ids, c.number(item.Hash()))
		case *chain.Batch:
			var share wire.OfferedShare
			share.Set(item, 0)
			if len(c.shares.Shares)+len(share.Share.Data) > wire.MaxOffer/2 {
				c.queueShares()
			}
			slot := c.slots.Of(item.Checkpoint)
			c.shares.Shares = c.trails[slot].Append(c.shares.Shares, slot, &share)
			ids = append(ids, c.number(item.ReceiptHash(c.b.MarksEpochs())))
		}
	}
	return ids
}

func (c *carrier) askHeld(checkpoint *chain.Checkpoint) uint64 {
	c.queue(&wire.AskHeld{Slot: c.slots.Of(checkpoint.Hash())})
	return c.number(chain.Hash{})
}

func (c *carrier) isAnswered(id uint64) bool {
	_, hasReceipt := c.commits[id]
	return hasReceipt || c.refusals[id] != nil || c.words[id] != nil
}

// await sends what is queued, and reads until the given requests are answered.
func (c *carrier) await(ids ...uint64) {
	c.b.t.Helper()
	c.queueShares()
	c.must(c.conn.Flush())
	for _, id := range ids {
		for !c.isAnswered(id) {
			c.receive()
		}
	}
}

// ping returns once the server has read all that was queued.
func (c *carrier) ping() {
	c.b.t.Helper()
	c.queue(&wire.Ping{})
	c.must(c.conn.Flush())
	for before := c.pings; c.pings == before; {
		c.receive()
	}
}

func (c *carrier) receive() {
	c.b.t.Helper()
	frame, err := c.conn.Receive()
	c.must(err)
	switch frame.Kind {
	case wire.KindPing:
		c.pings++
	case wire.KindClusterFile:
		c.cluster, err = trust.ParseCluster(slices.Clone(frame.Body))
		c.must(err)
	case wire.KindRefusal:
		refusal := new(wire.Refusal)
		c.must(frame.Decode(refusal))
		c.refusals[refusal.ID] = refusal
	case wire.KindHeld:
		held := new(wire.Held)
		c.must(frame.Decode(held))
		c.words[held.ID] = &held.Word
	default:
		ack := new(wire.Ack)
		c.must(frame.Decode(ack))
		c.takeAck(ack)
	}
}

func (c *carrier) takeAck(ack *wire.Ack) {
	var hashes []chain.Hash
	for _, id := range ack.IDs {
		hashes = append(hashes, c.hashes[id])
		c.commits[id] = ack.Commit
	}
	tree, ok := merkle.Extend(int(ack.Commit.Size), int(ack.First), hashes, ack.Proof)
	if !ok || !ack.Commit.Verify(c.cluster, c.cluster.Version, tree.Root()) {
		c.b.t.Fatal("a bad receipt")
	}
	if !ack.Commit.KeysAreKnownTo(c.cluster) {
		c.b.t.Fatal("a receipt has come before the cluster file that it needs")
	}
}

// saves offers checkpoints and batches together, and demands a receipt for each.
func (c *carrier) saves(items ...any) []uint64 {
	c.b.t.Helper()
	ids := c.offer(items...)
	c.await(ids...)
	for _, id := range ids {
		if refusal := c.refusals[id]; refusal != nil {
			c.b.t.Fatalf("request %d is refused: %s", id, refusal.Reason.Text)
		}
	}
	return ids
}

func (c *carrier) expectRefusal(id uint64, code wire.Code) *wire.Refusal {
	c.b.t.Helper()
	c.await(id)
	refusal := c.refusals[id]
	if refusal == nil || refusal.Reason.Code != code {
		c.b.t.Fatalf("request %d has the refusal %+v, want code %d", id, refusal, code)
	}
	return refusal
}

func (c *carrier) expectHeld(id uint64, checkpoint *chain.Checkpoint, want ...chain.Range) {
	c.b.t.Helper()
	c.await(id)
	word := c.words[id]
	if word == nil {
		c.b.t.Fatalf("no word, but %+v", c.refusals[id])
	}
	isSound := word.Verify(c.cluster) && word.Server == 0 && word.Kind == chain.WordHeld && word.Checkpoint == checkpoint.Hash()
	if !isSound || !slices.Equal(word.Indexes, want) {
		c.b.t.Fatalf("the word is %+v, want one for %v", word, want)
	}
}

func (c *carrier) expectHangUp() {
	c.b.t.Helper()
	c.conn.Flush()
	frame, err := c.conn.Receive()
	for err == nil && frame.Kind == wire.KindClusterFile {
		frame, err = c.conn.Receive()
	}
	if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		c.b.t.Fatalf("the connection is still open: a frame of kind %d, %v", frame.Kind, err)
	}
}

// A fillingDisk makes the next large commit of server 0 wait. It claims to have room, as a disk does
// that has filled a moment ago, so the server takes the offer for that commit.
//
// The server measures its disk every second. While it is told that there is room, it takes offers
// again after each measurement, until its next write fails.
type fillingDisk struct {
	*faultfs.FS
	isTruthful      atomic.Bool
	truthfulAnswers atomic.Int64
}

func (b *bench) withStuckDisk() *fillingDisk {
	disk := &fillingDisk{FS: faultfs.New()}
	besideVotes := spareVotes(disk)
	b.tune = func(i int, c *server.Config) {
		if i == 0 {
			c.Store.FS = besideVotes
		}
	}
	return disk
}

// awaitQueued waits until the server has agreed on a batch of h's open epoch, which has been offered. Its disk may be stuck.
func (c *carrier) awaitQueued(h *fixture.Host, batch *chain.Batch) {
	c.b.t.Helper()
	c.ping()
	record := agree.ForBatch(h.Stream(), h.Epoch.Checkpoint.Epoch, &batch.SignedHeader)
	c.b.eventually("the batch is agreed", func() bool { return c.b.servers[0].HasQueued(record) })
}

func (d *fillingDisk) stick() { d.SetCapacity(d.Used()) }

func (d *fillingDisk) free() {
	d.SetCapacity(1 << 40)
	d.isTruthful.Store(false)
}

func (d *fillingDisk) Space(string) (free, total int64, err error) {
	if d.isTruthful.Load() {
		d.truthfulAnswers.Add(1)
		return 0, 1 << 40, nil
	}
	return 1 << 40, 1 << 40, nil
}

// awaitRefusals returns once a commit is stuck, and server 0 will refuse offers until the disk is freed.
func (b *bench) awaitRefusals(disk *fillingDisk) {
	b.t.Helper()
	b.eventually("the disk is full", func() bool { return b.servers[0].Status().DiskFull })
	disk.isTruthful.Store(true)
	// The server has taken note of one answer by the time that it asks for the next.
	b.eventually("the disk is measured", func() bool { return disk.truthfulAnswers.Load() >= 2 })
}

func TestSharesThatFollowEachOtherAreStoredInAnyMixOfSlots(t *testing.T) {
	forBothCarriers(t, func(b *bench, me *wire.Credentials) {
		b.start(all[:7]...)
		var hosts []*fixture.Host
		var written [][]any
		for n := range 20 {
			h := b.Enroll(fmt.Sprint("web-", n), 1)
			hosts = append(hosts, h)
			written = append(written, append(epoch(h, 30, chain.Turn), epoch(h, 9, chain.More)...))
		}

		// Host n brings n+1 items at a time, so some follow within one batch of checks, and some across two.
		c := b.carrierAs(me)
		for turn := range len(written[0]) {
			var items []any
			for n, all := range written {
				items = append(items, all[min(len(all), turn*(n+1)):min(len(all), (turn+1)*(n+1))]...)
			}
			c.saves(items...)
		}
		for n, h := range hosts {
			if missing := b.missing(0, h.Stream(), written[n]); missing > 0 {
				b.t.Errorf("%d items of host %d are not stored as they were written", missing, n)
			}
		}
	})
}

func TestASlotIsBoundOnlyByACheckpointThatIsAccepted(t *testing.T) {
	forBothCarriers(t, func(b *bench, me *wire.Credentials) {
		b.start(all[:7]...)
		h := b.Enroll("web-1", 1)
		c := b.carrierAs(me)
		c.saves(b.Enroll("web-2", 1).Begin())
		checkpoint := h.Begin()
		batch := h.Batch(chain.More, []byte("entry"))
		c.expectRefusal(c.askHeld(checkpoint), wire.CodeNeedCheckpoint)

		forged := *checkpoint
		forged.Signature[0]++
		c.saves(checkpoint)
		ids := c.offer(&forged, batch)
		c.expectRefusal(ids[0], wire.CodeInvalid)
		c.expectRefusal(ids[1], wire.CodeNeedCheckpoint)

		c.saves(checkpoint)
		c.queue(&wire.OfferCheckpoint{Slot: c.slots.Of(checkpoint.Hash()), Checkpoint: []byte("junk")})
		c.expectRefusal(c.number(chain.Hash{}), wire.CodeInvalid)
		c.expectRefusal(c.offer(batch)[0], wire.CodeNeedCheckpoint)
		c.saves(checkpoint, batch)
	})
}

// A relay cannot check a ticket, so one stolen host can have it carry any amount of junk. The
// fines for this much take 24 s to pay. If the connection waited for that, the honest
// batch would be answered only after all the junk had been found invalid.
func TestOneStreamsJunkDoesNotHoldUpTheOthersOnItsConnection(t *testing.T) {
	forBothCarriers(t, func(b *bench, me *wire.Credentials) {
		const junkShares = 6000
		b.tune = func(_ int, c *server.Config) { c.Limits.Cores = 8 }
		b.start(all[:7]...)
		thief, honest := b.Enroll("thief", 1), b.Enroll("web-1", 1)
		c := b.carrierAs(me)
		c.saves(thief.Begin(), honest.Begin())
		own := thief.Batch(chain.More, make([]byte, 12<<10))
		junk := *own
		junk.Tickets[0][0]++

		var junkIDs []uint64
		for range 10 {
			junkIDs = append(junkIDs, c.offer(slices.Repeat([]any{&junk}, junkShares/10)...)...)
			c.saves(honest.Batch(chain.More, []byte("entry")))
		}
		c.saves(honest.Begin())
		c.await(junkIDs...)
		examined := 0
		for _, id := range junkIDs {
			if c.refusals[id].Reason.Code == wire.CodeInvalid {
				examined++
			}
		}
		if examined == 0 || examined > junkShares/2 {
			b.t.Errorf("%d shares of %d were examined", examined, junkShares)
		}

		// Once its debts are paid, even the thief is served again.
		b.eventually("the thief's good batch is taken", func() bool {
			id := c.offer(own)[0]
			c.await(id)
			return c.refusals[id] == nil
		})
	})
}

// After a restart all hosts come at once. Their backlogs are together far more than the queues hold.
func TestACrowdOfNewStreamsIsNotRefusedForItsBacklogs(t *testing.T) {
	b := newBench(t)
	me := wire.AsRelay(b.addRelay())
	b.start(all[:7]...)
	b.ready(0)
	var items []any
	for n := range 600 {
		h := b.Enroll(fmt.Sprint("web-", n), 1)
		items = append(items, h.Begin())
		for range 4 {
			items = append(items, h.Batch(chain.More, make([]byte, 24<<10)))
		}
	}
	b.carrierAs(me).saves(items...)
}

// Showing a rival means reading it, and so waiting until it is on the disk.
func TestAStreamThatWaitsForTheDiskDoesNotHoldUpTheOthers(t *testing.T) {
	forBothCarriers(t, func(b *bench, me *wire.Credentials) {
		disk := b.withStuckDisk()
		b.start(all[:7]...)
		b.ready(0)
		h, other := b.Enroll("web-1", 1), b.Enroll("web-2", 1)
		c := b.carrierAs(me)
		othersCheckpoint := other.Begin()
		c.saves(h.Begin(), othersCheckpoint)
		copied := clone(h)

		disk.stick()
		first := h.Batch(chain.More, make([]byte, 1<<20))
		waiting := c.offer(first)
		c.awaitQueued(h, first)
		waiting = append(waiting, c.offer(copied.Batch(chain.More, []byte("a thief's")))...)
		// These are more than a queue holds, and each follows the one before.
		var behind []any
		for range 12 {
			behind = append(behind, h.Batch(chain.More, make([]byte, 1<<20)))
		}
		behind = append(behind, h.Batch(chain.More, []byte("small")))
		behindIDs := c.offer(behind...)

		c.expectHeld(c.askHeld(othersCheckpoint), othersCheckpoint, chain.Only(0))
		if slices.ContainsFunc(waiting, c.isAnswered) {
			b.t.Fatal("the disk was not stuck")
		}
		// The small one would fit, but cannot be read without the one that it follows.
		c.expectRefusal(behindIDs[len(behindIDs)-2], wire.CodeLater)
		c.expectRefusal(behindIDs[len(behindIDs)-1], wire.CodeLater)

		disk.free()
		if shown := c.expectRefusal(waiting[1], wire.CodeRival).Rival.Header; shown.Fingerprint != first.Fingerprint {
			b.t.Errorf("the refusal shows %+v", shown)
		}
		c.await(behindIDs...)
		for _, batch := range behind {
			b.eventually("what was put off is taken", func() bool {
				*c.trails[c.slots.Of(first.Checkpoint)] = wire.Trail{}
				id := c.offer(batch)[0]
				c.await(id)
				return c.refusals[id] == nil
			})
		}
	})
}

func TestAWordListsWhatIsHeldOnceThatIsDurable(t *testing.T) {
	forBothCarriers(t, func(b *bench, me *wire.Credentials) {
		disk := b.withStuckDisk()
		b.start(all[:7]...)
		b.ready(0)
		h := b.Enroll("web-1", 1)
		checkpoint := h.Begin()
		batches := smallBatches(h, 6)
		c := b.carrierAs(me)
		c.saves(checkpoint, batches[0], batches[1], batches[4], batches[5])
		c.expectHeld(c.askHeld(checkpoint), checkpoint, chain.Range{First: 0, Last: 2}, chain.Range{First: 5, Last: 6})

		disk.stick()
		large := h.Batch(chain.More, make([]byte, 1<<20))
		c.offer(large)
		c.awaitQueued(h, large)
		asked := c.askHeld(checkpoint)
		c.ping()
		b.awaitRefusals(disk)
		// A stream's requests are taken in order, so the question has been by the time that this is refused.
		c.expectRefusal(c.offer(h.Batch(chain.More, []byte("entry")))[0], wire.CodeLater)
		if c.isAnswered(asked) {
			b.t.Fatalf("with a batch that is not durable, the answer is %+v", c.words[asked])
		}
		disk.free()
		c.expectHeld(asked, checkpoint, chain.Range{First: 0, Last: 2}, chain.Range{First: 5, Last: 7})

		b.stop(0)
		b.start(0)
		c = b.carrierAs(me)
		c.saves(checkpoint, batches[2])
		c.expectHeld(c.askHeld(checkpoint), checkpoint, chain.Range{First: 0, Last: 3}, chain.Range{First: 5, Last: 7})
	})
}

func TestAHostOverItsAllowanceIsToldSoInAFewSignedWords(t *testing.T) {
	b := newBench(t)
	me := wire.AsRelay(b.addRelay())
	b.allow(trust.Allowance{Hosts: "*", BytesPerSecond: trust.MinAllowanceRate, Burst: trust.MinAllowanceBurst})
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	c := b.carrierAs(me)
	checkpoint := h.Begin()
	c.saves(checkpoint)

	var refused *chain.Batch
	var refusal *wire.Refusal
	began := time.Now()
	for refusal == nil {
		refused = h.Batch(chain.More, make([]byte, 1<<20))
		id := c.offer(refused)[0]
		c.await(id)
		refusal = c.refusals[id]
	}
	word := refusal.Word
	if refusal.Reason.Code != wire.CodeOverAllowance || word == nil {
		t.Fatalf("the refusal is %+v", refusal)
	}
	isSound := word.Verify(b.Cluster) && word.Kind == chain.WordOverAllowance && word.Checkpoint == checkpoint.Hash()
	if !isSound || !slices.Equal(word.Indexes, []chain.Range{chain.Only(refused.Index)}) {
		t.Errorf("the word is %+v", word)
	}

	words := 0
	for _, batch := range smallBatches(h, 50) {
		id := c.offer(batch)[0]
		c.await(id)
		if refusal := c.refusals[id]; refusal != nil && refusal.Word != nil {
			words++
		}
	}
	if seconds := int(time.Since(began) / time.Second); words > seconds {
		t.Errorf("%d more words in %d whole seconds", words, seconds)
	}
}

func TestACommitNamesTheLastFileThatChangedKeys(t *testing.T) {
	b := newBench(t)
	me := wire.AsRelay(b.addRelay())
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	c := b.carrierAs(me)
	c.saves(h.Begin())
	save := func() chain.Commit { return c.commits[c.saves(h.Batch(chain.More, []byte("entry")))[0]] }

	b.publish(func(next *trust.Cluster) { next.Relays[0].Drained = true })
	if commit := save(); !commit.KeysAreKnownTo(b.Cluster) {
		t.Error("a file that changes no keys keeps a host without it from counting")
	}
	b.publish(func(next *trust.Cluster) {
		fresh := fixture.New().Cluster.Servers[9].Current()
		fresh.Since = next.Version
		next.Servers[9].Keys = append(next.Servers[9].Keys, fresh)
	})
	if commit := save(); commit.KeysAreKnownTo(b.Cluster) {
		t.Error("a host from which a re-keying is hidden can go on counting")
	}
}

func TestARelayMayAskNothingButToStore(t *testing.T) {
	b := newBench(t)
	key := b.addRelay()
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	b.write(h, []int{0}, epoch(h, 1, chain.More)...)
	for _, question := range []wire.Message{
		&wire.AskStatus{}, &wire.AskHeads{}, &wire.AskStretches{}, &wire.AskCuts{}, &wire.ClusterFile{File: b.Cluster.Marshal()},
		&wire.AskParts{Parts: []wire.Part{&wire.AskOutlines{Stream: h.Stream(), Epochs: chain.Everything}}},
	} {
		c := b.carrierAs(wire.AsRelay(key))
		c.queue(question)
		c.expectHangUp()
	}

	for name, me := range map[string]*wire.Credentials{
		"a relay as a server": wire.AsServer(key),
		"a server as a relay": wire.AsRelay(b.Servers[1].Link()),
		"a host as a relay":   wire.AsRelay(h.Key),
	} {
		b.expectDenied(name, me)
	}
}

func TestARevokedRelayIsHungUpOnAndARevokedHostCostsItsRelayNothing(t *testing.T) {
	b := newBench(t)
	revokedKey, keptKey := b.addRelay(), b.addRelay()
	b.start(all[:7]...)
	thief, honest := b.Enroll("thief", 1), b.Enroll("web-1", 1)
	revoked, kept := b.carrierAs(wire.AsRelay(revokedKey)), b.carrierAs(wire.AsRelay(keptKey))
	thiefsCheckpoint := thief.Begin()
	kept.saves(thiefsCheckpoint, honest.Begin())

	b.publish(func(next *trust.Cluster) {
		next.Relays = next.Relays[1:]
		next.Revoked = append(next.Revoked, trust.PublicKey(revokedKey), thief.Enrollment.Link)
	})
	revoked.expectHangUp()
	b.expectDenied("the revoked relay", wire.AsRelay(revokedKey))

	kept.expectRefusal(kept.offer(thief.Batch(chain.More, []byte("late")))[0], wire.CodeDenied)
	kept.expectRefusal(kept.askHeld(thiefsCheckpoint), wire.CodeDenied)
	kept.saves(honest.Batch(chain.More, []byte("entry")))
}
