package fanout

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R11.
func TestAnOfferIsSavedOnSevenReceipts(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	h := r.newHost("web-1")
	batch := h.offerBatch(100)
	r.serve(6)
	if ended := r.endings(); len(ended) > 0 {
		t.Fatalf("six receipts ended it: %+v", ended)
	}
	r.serve(7)
	ended := r.endings()
	if len(ended) != 1 || !ended[0].wentWell {
		t.Fatalf("seven receipts gave %+v", ended)
	}
	cluster := r.world.Cluster
	_, isSaved := chain.Saved(cluster, cluster.Version, batch.Name(), quorum.WithPaths(ended[0].receipts))
	if !isSaved {
		t.Error("the receipts do not show that the batch is saved")
	}
}

func TestAServerIsBackOnceItHasGotThroughWhatHadPiledUp(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	h := r.newHost("web-1")
	expectReturned := func(want disperse.Set) {
		t.Helper()
		if got := r.d.takeEffects().returned; got != want {
			t.Fatalf("the servers %b are said to be back, and %b are", got, want)
		}
	}
	r.d.disconnected(9)
	h.offerBatch(100)
	r.d.connected(9)
	piledUp := r.write(9)
	r.acknowledge(9, piledUp[0])
	r.acknowledge(9, piledUp[1:]...)
	expectReturned(0)

	h.offerBatch(100)
	r.acknowledge(9, r.write(9)...)
	expectReturned(only(9))

	h.offerBatch(100)
	r.serve(disperse.Servers)
	expectReturned(0)
}

// R11, for every set of servers that acknowledge while the others refuse.
func TestAnySevenServersSaveAnOfferAndNoSixDo(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	h := r.newHost("web-1")
	var checked [disperse.Servers]*quorum.Checked
	for server := range checked {
		checked[server] = r.sign(server, []chain.Hash{h.checkpoint.Hash})
	}
	for signers := range disperse.Everyone + 1 {
		h.stream = r.d.open(nil)
		h.offerCheckpoint()
		for server := range disperse.Servers {
			sent := r.write(server)
			if !signers.Has(server) {
				r.refuse(server, wire.CodeExpired, sent...)
			} else if len(sent) > 0 && r.mustAcknowledge(server, sent).hashes != nil {
				r.d.receiptsChecked(server, checked[server], r.now)
			}
		}
		ended := r.endings()
		if len(ended) != 1 || ended[0].wentWell != (signers.Len() >= 7) {
			t.Fatalf("the receipts of %010b gave %+v", signers, ended)
		}
		if ended[0].wentWell && len(ended[0].receipts) != 7 {
			t.Fatalf("%d receipts are kept", len(ended[0].receipts))
		}
		r.d.close(h.stream)
	}
}

// R26. An honest server signs once for all that it is sent at once.
func TestAServerThatSignsForEachOfferAloneHasToWait(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	h := r.newHost("web-1")
	h.offerCheckpoint()
	r.serve(disperse.Servers)
	for range 20 {
		h.offerBatch(100)
	}
	if r.mustAcknowledge(0, r.write(0)).isUnpaid {
		t.Error("an honest server has to wait")
	}
	paid := 0
	for _, m := range r.write(1) {
		if !r.mustAcknowledge(1, []written{m}).isUnpaid {
			paid++
		}
	}
	if paid > 2*checksPerRound {
		t.Errorf("two rounds have paid for %d checks", paid)
	}
}

func TestEveryAnswerHasToCloseSomethingOpen(t *testing.T) {
	t.Parallel()
	// Server 0 is sent an offer's checkpoint and share, a question, and a resent share.
	const checkpoint, offered, asked, resent = 0, 1, 2, 3
	ack := func(numbers ...uint64) func(*rigHost) error {
		return func(h *rigHost) error {
			_, err := h.rig.d.acknowledged(0, numbers)
			return err
		}
	}
	keep := func(numbers ...uint64) func(*rigHost) error {
		return func(h *rigHost) error { return h.rig.d.kept(0, numbers) }
	}
	say := func(number uint64, change func(*chain.Word)) func(*rigHost) error {
		return func(h *rigHost) error {
			word := chain.Word{Checkpoint: h.checkpoint.Hash}
			change(&word)
			return h.rig.d.held(0, number, word)
		}
	}
	lies := map[string]func(*rigHost) error{
		"an empty acknowledgment":           ack(),
		"a receipt for nothing":             ack(9),
		"two receipts for one offer":        ack(offered, offered),
		"a receipt for a question":          ack(asked),
		"a receipt for backfill":            ack(resent),
		"an empty kept":                     keep(),
		"kept for an offer":                 keep(offered),
		"kept for an offer's checkpoint":    keep(checkpoint),
		"kept for a question":               keep(asked),
		"a word for an offer":               say(offered, func(*chain.Word) {}),
		"a word of another server":          say(asked, func(w *chain.Word) { w.Server = 1 }),
		"a word on another checkpoint":      say(asked, func(w *chain.Word) { w.Checkpoint[0]++ }),
		"a word of another kind":            say(asked, func(w *chain.Word) { w.Kind = chain.WordOverAllowance }),
		"a refusal of nothing":              func(h *rigHost) error { return h.rig.d.refused(0, 9, wire.CodeLater, h.rig.now) },
		"the echo of a ping that never was": func(h *rigHost) error { return h.rig.d.echoed(0, h.rig.now) },
	}
	for name, lie := range lies {
		r := newRig(t)
		h := r.newHost("web-1")
		h.offerBatch(100)
		h.ask(only(0))
		h.resend(0, 1)
		r.expectParts(r.write(0), preface, share, question, share)
		if err := lie(h); !errors.Is(err, errProtocol) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

// R17.
func TestAReturningServerGetsQuietThenLoudThenBackfill(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.d.disconnected(9)
	flood := r.newHost("flood")
	flood.resend(9, 1)
	for range 100 {
		flood.offerBatch(200 << 10)
	}
	quietBatch := r.newHost("quiet").offerBatch(100)
	r.d.connected(9)

	sent := r.write(9)
	place := slices.IndexFunc(sent, func(m written) bool { return m.batch == quietBatch })
	if place < 0 || bytesOf(sent[:place]) > 2*loudAfter {
		t.Errorf("the quiet host's batch is message %d", place)
	}
	if last := sent[len(sent)-1]; last.resent == nil || last.priority != wire.Backfill {
		t.Errorf("the last message is %+v", last)
	}

	// The flood has filled its lane's window, and that is not the quiet host's.
	if bytesOf(sent) < windows[loud] {
		t.Fatalf("the flood was sent only %d bytes", bytesOf(sent))
	}
	r.newHost("another").offerBatch(100)
	r.expectParts(r.write(9), preface, share)
}

// R32. If a single hedge passed the others' backlogs, every host's spare would look quick.
func TestQuietHostsAreServedInTheOrderOfTheirOffers(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	var want []*chain.Batch
	behind := r.newHost("behind")
	for range 5 {
		want = append(want, behind.offerBatch(100))
	}
	want = append(want, r.newHost("hedging").offerBatch(100), behind.offerBatch(100))

	var got []*chain.Batch
	for _, m := range r.write(9) {
		if m.batch != nil {
			got = append(got, m.batch)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("the hedge is share %d of %d", slices.Index(got, want[5]), len(got))
	}
}

// R17. The link is so full that the quiet hosts alone always have more than a round waiting.
func TestALoudHostGetsAPartOfALinkThatQuietHostsFill(t *testing.T) {
	t.Parallel()
	const loudSize, quietSize = 400 << 10, 40 << 10
	r := newRig(t)
	loudHost := r.newHost("loud")
	for range 20 {
		loudHost.offerBatch(loudSize)
	}
	for i := range 400 {
		r.newHost(fmt.Sprint("quiet-", i)).offerBatch(quietSize)
	}

	loudBytes, quietBytes := 0, 0
	for range 30 {
		for _, m := range r.d.nextRound(9, nil, r.now).messages {
			switch {
			case m.batch == nil:
			case m.batch.Size >= loudSize:
				loudBytes += int(m.batch.Size)
			default:
				quietBytes += int(m.batch.Size)
			}
		}
	}
	if loudBytes < quietBytes/4 || loudBytes > quietBytes/2 {
		t.Errorf("batches of %d bytes went for the loud host, and of %d for the quiet ones", loudBytes, quietBytes)
	}
}

// R17 and R27. Until it has much on its way a flood passes for quiet, so it may cost the others its first batch too.
// It cannot be told from an honest busy host, which is owed a part of the link (promise 64).
func TestAFloodTakesAtMostAThirdOfALinkThatQuietHostsFill(t *testing.T) {
	t.Parallel()
	const floodSize, quietSize, quietHosts = 200 << 10, 40 << 10, 100
	r := newRig(t)
	thief := r.newHost("thief")
	for range 20 {
		thief.offerBatch(floodSize)
	}
	for i := range quietHosts {
		r.newHost(fmt.Sprint("quiet-", i)).offerBatch(quietSize)
	}

	floodBatches, quietBatches := 0, 0
	for quietBatches < quietHosts {
		messages := r.d.nextRound(9, nil, r.now).messages
		if len(messages) == 0 {
			t.Fatalf("nothing more is sent after %d quiet batches", quietBatches)
		}
		for _, m := range messages {
			switch {
			case m.batch == nil:
			case m.batch.Size < floodSize:
				quietBatches++
			case quietBatches < quietHosts:
				floodBatches++
			}
		}
	}
	if beyondTheFirst := (floodBatches - 1) * floodSize; 2*beyondTheFirst > quietHosts*quietSize {
		t.Errorf("%d batches of the flood go while quiet hosts are waiting", floodBatches)
	}
}

// Server 8 reads and never answers, and server 9 never reads. One offer is never saved,
// as a thief's may not be, and stays at the front of every queue.
func TestSilentServersMakeNothingGrow(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	h := r.newHost("web-1")
	h.offerBatch(100)
	for server := range 7 {
		r.write(server)
	}
	sent := 0
	for range 20 {
		for range 500 {
			h.offerBatch(8 << 10)
		}
		sent += bytesOf(r.write(8))
		r.serve(7)
		r.pass(time.Second)
	}
	if saved := len(r.endings()); saved != 10_000 {
		t.Fatalf("%d offers have ended", saved)
	}
	if sent > windows[loud]+2*loudAfter {
		t.Errorf("the server that never answers was sent %d bytes", sent)
	}
	open := &r.d.links[8].connection.open
	for number := range open.next {
		if s, isOpen := open.find(number); isOpen && s.request.hasEnded && (s.request.batch != nil || s.request.receipts != nil) {
			t.Fatal("that server keeps a saved batch, or its receipts, in memory")
		}
	}
	if queued := len(h.stream.tracks[9].waiting); queued > 2*501+1 {
		t.Errorf("%d offers are queued for the server that never reads", queued)
	}
}

// R26. The liar also hangs up now and then, which gets it nothing more.
func TestAServerThatRefusesEverythingIsSentLittle(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	h := r.newHost("web-1")
	for range 100 {
		h.offerBatch(64 << 10)
	}
	first := r.write(9)
	r.refuse(9, wire.CodeLater, first...)

	const seconds, connections = 60, 4
	shares := 0
	for step := 1; step < seconds*100; step++ {
		for _, m := range r.write(9) {
			if m.part == preface {
				r.acknowledge(9, m)
				continue
			}
			shares++
			r.refuse(9, wire.CodeLater, m)
		}
		r.pass(10 * time.Millisecond)
		if step%(seconds*100/connections) == 0 {
			r.d.disconnected(9)
			r.d.connected(9)
		}
	}
	if shares < seconds*9/10 || shares > seconds+10 {
		t.Errorf("it was offered %d shares in %d seconds", shares, seconds)
	}
}

// R26. This liar refuses the checkpoints too, so each share needs a new one before it.
func TestAServerThatRefusesCheckpointsTooIsSentLittle(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	h := r.newHost("web-1")
	for range 100 {
		h.offerBatch(64 << 10)
	}
	r.refuse(9, wire.CodeLater, r.write(9)...)

	const seconds = 60
	tries := 0
	for range seconds * 100 {
		sent := r.write(9)
		if len(sent) > 0 {
			r.expectParts(sent, preface, share)
			tries++
		}
		r.refuse(9, wire.CodeLater, sent...)
		r.pass(10 * time.Millisecond)
	}
	if tries < seconds*9/10 || tries > seconds+10 {
		t.Errorf("it was tried %d times in %d seconds", tries, seconds)
	}
}

// R27.
func TestAServerThatPutsAHostOffGetsItsOldestBatchFirst(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	h := r.newHost("web-1")
	h.offerCheckpoint()
	r.serve(disperse.Servers)
	oldest := h.offerBatch(16 << 10)
	second := h.offerBatch(16 << 10)
	sent := r.write(0)
	r.refuse(0, wire.CodeOverAllowance, sent[1], sent[0])
	newest := h.offerBatch(100)
	neighbours := r.newHost("web-2").offerBatch(100)

	sent = r.write(0)
	r.expectParts(sent, preface, share)
	if sent[1].batch != neighbours {
		t.Fatal("the host does not rest, or its neighbour does")
	}
	r.pass(shortestRest)
	sent = r.write(0)
	r.expectParts(sent, share)
	if sent[0].batch != oldest || !sent[0].startsAnew {
		t.Fatalf("after the rest came %+v", sent[0])
	}
	r.acknowledge(0, sent...)
	sent = r.write(0)
	r.expectParts(sent, share, share)
	if sent[0].batch != second || sent[1].batch != newest {
		t.Error("the rest is out of order")
	}
}

func TestOnlyFourServersThatRefuseForGoodFailAnOffer(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.newHost("web-1").offerCheckpoint()
	for range 5 {
		for server := range disperse.Servers {
			code := wire.CodeLater
			if server < disperse.Liars {
				code = wire.CodeRival
			}
			r.refuse(server, code, r.write(server)...)
		}
		r.pass(longestRest)
	}
	if ended := r.endings(); len(ended) > 0 {
		t.Fatalf("three servers were believed: %+v", ended)
	}
	r.refuse(9, wire.CodeInvalid, r.write(9)...)
	if ended := r.endings(); len(ended) != 1 || ended[0].wentWell {
		t.Fatalf("four servers gave %+v", ended)
	}
}

func TestAnOfferThatAllServersPutOffIsMadeAgain(t *testing.T) {
	t.Parallel()
	for _, code := range []wire.Code{wire.CodeLater, wire.CodeFailed, wire.CodeOverAllowance, wire.CodeNeedCheckpoint} {
		r := newRig(t)
		r.newHost("web-1").offerBatch(100)
		for range 3 {
			for server := range disperse.Servers {
				r.refuse(server, code, r.write(server)...)
			}
			r.pass(longestRest)
		}
		r.serve(disperse.Quorum)
		if ended := r.endings(); len(ended) != 1 || !ended[0].wentWell {
			t.Errorf("after refusals with code %d it ended with %+v", code, ended)
		}
	}
}

func TestAnUrgentOfferGoesToAllAndAsUrgent(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	h := r.newHost("web-1")
	r.d.offer(h.stream, h.nextID(), Offer{Checkpoint: h.checkpoint, Urgent: true}, r.now)
	if !r.d.takeEffects().wake {
		t.Error("the composer is not woken")
	}
	for server := range disperse.Servers {
		if sent := r.write(server); len(sent) != 1 || sent[0].priority != wire.Urgent {
			t.Errorf("it was sent to server %d as %+v", server, sent)
		}
	}
}

func TestAServerThatNeverAnswersIsResentOneWindow(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for i := range 100 {
		r.newHost(fmt.Sprint("web-", i)).resendLarge(9, 1)
	}
	if sent := bytesOf(r.write(9)); sent == 0 || sent > windows[backfill] {
		t.Errorf("it was sent %d bytes", sent)
	}
}

// R17. A whole window at once would stand in the way of live offers.
func TestAServerIsResentMoreOnlyAsItAnswers(t *testing.T) {
	t.Parallel()
	c := &connection{inWindow: map[*track]bool{}}
	now := time.Now()
	for ; c.mayResendMore(now); c.unanswered[backfill] += 30_000 {
		c.inWindow[new(track)] = true
	}
	if c.unanswered[backfill] > windows[backfill]/4 {
		t.Errorf("a server that has answered nothing is sent %d bytes", c.unanswered[backfill])
	}
	c.latelyKept.amount += 200_000
	if !c.mayResendMore(now) || c.mayResendMore(now.Add(time.Second)) {
		t.Error("what is sent does not follow what the server has lately kept")
	}
}

// R26. One host gets only a small part of that window.
func TestAServerThatNeverAnswersIsResentLittleOfOneHost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	h := r.newHost("web-1")
	for range 100 {
		h.resendLarge(9, 1)
	}
	if sent := bytesOf(r.write(9)); sent == 0 || sent > 2*loudAfter {
		t.Errorf("it was sent %d bytes", sent)
	}
}

// R26. The server answers nothing of the thief's.
func TestAThiefsResendingsLeaveTheWindowToOthers(t *testing.T) {
	t.Parallel()
	for name, sharesInEach := range map[string]int{"many": 1, "one larger than the window": 10} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			thief, honest := r.newHost("thief"), r.newHost("honest")
			for range 10 {
				thief.resendLarge(9, sharesInEach)
			}
			r.write(9)
			honest.offerCheckpoint()
			r.acknowledge(9, r.write(9)...)
			honest.resend(9, 1)
			for range ticksUntilKeptBack {
				r.d.tick(r.now)
			}
			if sent := r.write(9); len(sent) != 1 || len(sent[0].resent.Share.Data) > 1000 {
				t.Errorf("the server was sent %d messages, where the honest host's one share was due", len(sent))
			}
		})
	}
}

// Nothing that was sent later is answered, so the link may only be narrow.
func TestASlowLinkIsResentNoMoreThanOneWindow(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for i := range 20 {
		r.newHost(fmt.Sprint("web-", i)).resendLarge(9, 1)
	}
	r.write(9)
	for range 2 * ticksUntilKeptBack {
		r.d.heard(9)
		r.d.tick(r.now)
	}
	r.expectParts(r.write(9))
}

func TestAServerThatIsTooSlowForLiveSharesIsResentNothingMeanwhile(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	h := r.newHost("web-1")
	h.offerCheckpoint()
	r.serve(disperse.Servers)
	h.offerBatch(100)
	r.serve(disperse.Quorum) // before server 9 has been sent its share
	h.resend(9, 1)
	r.expectParts(r.write(9))
	if again := r.d.nextRound(9, nil, r.now).askAgainAt; again.IsZero() {
		t.Error("its writer would sleep for ever")
	}
	r.pass(noResendingAfterSkip)
	r.expectParts(r.write(9), ownCheckpoint, share)
}

func TestAServerThatHasForgottenAnEpochGetsItsCheckpointAtOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	h := r.newHost("web-1")
	h.offerCheckpoint()
	r.serve(disperse.Servers)
	h.offerBatch(100)
	h.offerBatch(100)
	r.refuse(0, wire.CodeNeedCheckpoint, r.write(0)...)
	again := r.write(0)
	r.expectParts(again, preface, share, share)

	// A liar could ask for ever, and each time costs a checkpoint.
	r.refuse(0, wire.CodeNeedCheckpoint, again[1:]...)
	r.expectParts(r.write(0))
}

// A server judges a share by the end that it was shown with the slot's checkpoint.
func TestASlotIsBoundAgainOnceAfterARenewal(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	h := r.newHost("web-1")
	newest := new(trust.Enrollment)
	h.checkpoint.Enrollment = func() *trust.Enrollment { return newest }
	h.offerCheckpoint()
	r.serve(disperse.Servers)
	h.offerBatch(100)
	r.expectParts(r.write(0), share)

	newest = new(trust.Enrollment)
	h.offerBatch(100)
	h.offerBatch(100)
	r.expectParts(r.write(0), preface, share, share)
}

func TestAQuestionDoesWithoutServersThatAreSilentOrDown(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	const answering, silent, down = 0, 1, 2
	r.d.disconnected(down)
	r.d.dialling(down, r.now)
	r.pass(time.Millisecond)
	h := r.newHost("web-1")
	h.ask(only(answering) | only(silent) | only(down))

	sent := r.write(answering)
	r.expectParts(sent, preface, question)
	if sent[0].priority != wire.Backfill {
		t.Error("a question's checkpoint asks for a receipt")
	}
	if err := r.d.held(answering, sent[1].number, chain.Word{Checkpoint: h.checkpoint.Hash}); err != nil {
		t.Fatal(err)
	}

	// The attempt that was under way began too early to find a server that has just come back.
	r.d.disconnected(down)
	if !r.d.isNeeded(down, r.now) {
		t.Error("the server that is down is not dialled once more")
	}
	r.d.tick(r.now)
	if ended := r.endings(); len(ended) > 0 {
		t.Fatalf("it ended early: %+v", ended)
	}
	r.pass(questionPatience)
	r.d.tick(r.now)
	if ended := r.endings(); len(ended) != 1 || len(ended[0].words) != 1 {
		t.Fatalf("it ended with %+v", ended)
	}
}

func TestAResendingEndsWhenAllOfItIsAnswered(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	h := r.newHost("web-1")
	for _, refusesOne := range []bool{false, true} {
		h.resend(3, 4)
		sent := r.write(3)
		last := len(sent) - 1
		if refusesOne {
			r.refuse(3, wire.CodeLater, sent[0])
			sent = sent[1:]
			last--
		}
		if err := r.d.kept(3, numbersOf(sent[:last])); err != nil {
			t.Fatal(err)
		}
		if ended := r.endings(); len(ended) > 0 {
			t.Fatalf("it ended with a share on its way: %+v", ended)
		}
		if err := r.d.kept(3, numbersOf(sent[last:])); err != nil {
			t.Fatal(err)
		}
		if ended := r.endings(); len(ended) != 1 || ended[0].wentWell == refusesOne {
			t.Fatalf("it ended with %+v", ended)
		}
	}

	h.resend(3, 4)
	r.d.disconnected(3)
	if ended := r.endings(); len(ended) != 1 || ended[0].wentWell {
		t.Fatalf("a lost connection ended it with %+v", ended)
	}
}

// A server unloads an epoch that is not in use, and would refuse every share of the resending.
// A question does not count as use.
func TestAResendingAfterAPauseBringsItsCheckpointAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	h := r.newHost("a")
	h.resend(9, 2)
	r.expectParts(r.write(9), ownCheckpoint, share, share)
	r.pass(time.Second)
	h.resend(9, 2)
	r.expectParts(r.write(9), share, share)

	r.pass(10 * time.Second)
	h.ask(only(9))
	r.expectParts(r.write(9), question)
	h.resend(9, 2)
	r.expectParts(r.write(9), ownCheckpoint, share, share)
}

func TestHostsThatComeAndGoUseTheSameSlots(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for i := range 20 {
		h := r.newHost(fmt.Sprint("web-", i))
		for range 5 {
			h.begin()
			h.offerBatch(100)
		}
		r.write(0)
		r.d.close(h.stream)
	}
	if slots := r.d.links[0].connection.slotCount; slots > slotsPerTrack {
		t.Errorf("%d slots were used", slots)
	}
	if r.d.stats.OpenOffers != 0 || len(r.endings()) > 0 {
		t.Errorf("%d offers of closed streams are open, or their owners were told", r.d.stats.OpenOffers)
	}
}

func TestASilentServerIsPingedAndThenGivenUp(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.newHost("web-1").offerCheckpoint()
	r.write(8)
	r.write(9)
	r.serve(8)
	r.d.tick(r.now)
	for server := range disperse.Servers {
		isPinged := r.d.nextRound(server, nil, r.now).ping
		if isPinged != (server >= 8) {
			t.Fatalf("server %d is pinged: %v", server, isPinged)
		}
	}
	var dead disperse.Set
	for range ticksForAnEcho {
		if dead != 0 {
			t.Fatalf("servers %v were given up early", dead)
		}
		if r.d.links[8].connection.liveness.awaitsEcho {
			r.d.echoed(8, r.now)
		}
		dead = r.d.tick(r.now)
	}
	if dead != only(9) {
		t.Errorf("servers %v were given up", dead)
	}
}

// Servers refuse, forget and hang up at random, and then behave. Every share must come in a
// slot that is bound to its own checkpoint, and every request must end exactly once.
func TestEveryRequestEndsOnceTheServersBehave(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		dice := rand.New(rand.NewPCG(seed, 0))
		r := newRig(t)
		hosts := []*rigHost{r.newHost("a"), r.newHost("b"), r.newHost("c")}
		var servers [disperse.Servers]modelServer
		for range 400 {
			h := hosts[dice.IntN(len(hosts))]
			switch dice.IntN(12) {
			case 0:
				h.begin()
				h.offerCheckpoint()
			case 1:
				h.ask(disperse.Everyone)
			case 2:
				h.resend(dice.IntN(disperse.Servers), dice.IntN(3))
			case 3, 4:
				h.offerBatch(1 << dice.IntN(17))
			default:
				server := dice.IntN(disperse.Servers)
				servers[server].step(r, server, dice)
			}
			r.pass(10 * time.Millisecond)
		}
		for range 100 {
			for server := range servers {
				servers[server].step(r, server, nil)
			}
			r.pass(wakeRestedEvery)
		}

		requests := 0
		for _, h := range hosts {
			requests += int(h.lastID)
			if len(h.stream.open) > 0 {
				t.Fatalf("seed %d: %d requests are still open", seed, len(h.stream.open))
			}
		}
		if ended := len(r.endings()); ended != requests || r.d.stats.Failed > 0 {
			t.Fatalf("seed %d: %d of %d requests have ended, and %d have failed", seed, ended, requests, r.d.stats.Failed)
		}
		for server := range servers {
			if c := r.d.links[server].connection; c.unanswered != [laneCount]int{} {
				t.Fatalf("seed %d: server %d is still charged %v", seed, server, c.unanswered)
			}
		}
	}
}

// A modelServer answers what it was sent in its last step, so that some is always on its way.
type modelServer struct {
	slots    map[uint32]chain.Hash
	onItsWay []written
}

// step misbehaves at random, unless dice is nil.
func (s *modelServer) step(r *rig, server int, dice *rand.Rand) {
	r.t.Helper()
	misbehaves := func() bool { return dice != nil && dice.IntN(8) == 0 }
	if s.slots == nil || misbehaves() {
		r.d.disconnected(server)
		r.d.connected(server)
		*s = modelServer{slots: map[uint32]chain.Hash{}}
	}
	for _, m := range s.onItsWay {
		isCheckpoint := m.checkpoint != nil
		if isCheckpoint {
			s.slots[m.slot] = m.checkpoint.Hash
		}
		bound, isBound := s.slots[m.slot]
		if isBound && m.batch != nil && m.batch.Checkpoint != bound {
			r.t.Fatal("a share came in another checkpoint's slot")
		}

		var err error
		switch {
		case !isBound:
			r.refuse(server, wire.CodeNeedCheckpoint, m)
		case misbehaves():
			delete(s.slots, m.slot)
			r.refuse(server, wire.CodeLater, m)
		case m.part == question:
			err = r.d.held(server, m.number, chain.Word{Server: uint8(server), Checkpoint: bound})
		case m.priority == wire.Backfill:
			err = r.d.kept(server, []uint64{m.number})
		default:
			r.acknowledge(server, m)
		}
		if err != nil {
			r.t.Fatal(err)
		}
	}
	s.onItsWay = r.write(server)
}

// The server can answer nothing until a whole frame has come, and the ping is behind that frame.
func TestASilentServerIsKeptForAsLongAsItsBytesMove(t *testing.T) {
	t.Parallel()
	const server = 9
	r := newRig(t)
	r.newHost("web-1").offerCheckpoint()
	r.write(server)
	for tick := range int64(100) {
		r.d.delivered(server, tick+1)
		if r.d.tick(r.now).Has(server) {
			t.Fatalf("it was given up after %d ticks", tick)
		}
	}
	var dead disperse.Set
	for range ticksForAnEcho - 1 {
		r.d.delivered(server, 100)
		dead = r.d.tick(r.now)
	}
	if !dead.Has(server) {
		t.Error("it is kept although nothing moves")
	}
}

// A proxy takes all bytes at once, so they cannot be seen to move. Each connection has its checkpoint
// answered, and then a large frame takes twenty ticks.
func TestPatienceGrowsAlthoughEachConnectionBeginsWithAnAnswer(t *testing.T) {
	t.Parallel()
	const server, needed = 9, 20
	r := newRig(t)
	r.newHost("web-1").offerCheckpoint()
	silentTicksUntilDead := func(answers int) (ticks int) {
		r.d.disconnected(server)
		r.d.connected(server)
		r.write(server)
		for range answers {
			r.d.heard(server)
			r.d.tick(r.now)
		}
		for !r.d.tick(r.now).Has(server) {
			ticks++
		}
		return ticks
	}
	var ticks int
	for range 6 {
		ticks = silentTicksUntilDead(2)
	}
	if ticks < needed {
		t.Errorf("the sixth connection is given up after %d ticks", ticks)
	}
	if ticks = silentTicksUntilDead(60); ticks != ticksForAnEcho {
		t.Errorf("after a minute of answers, a silent connection is kept for %d ticks", ticks)
	}
}

// After a save that took a second, a host puts five seconds of offers in the link, ahead of any ping.
func TestSlowSavesEarnAConnectionTheTimeForItsQueue(t *testing.T) {
	t.Parallel()
	const server = 9
	for took, want := range map[time.Duration]int{
		40 * time.Millisecond: ticksForAnEcho,
		time.Second:           ticksForAnEcho + mostTicksForAQueue,
		time.Hour:             ticksForAnEcho + mostTicksForAQueue,
	} {
		r := newRig(t)
		r.newHost("web-1").offerCheckpoint()
		r.write(server)
		r.pass(took)
		r.serve(disperse.Quorum)
		ticks := 0
		for !r.d.tick(r.now).Has(server) {
			ticks++
		}
		if ticks != want {
			t.Errorf("after a save in %v, a silent server is kept for %d ticks, and should be for %d", took, ticks, want)
		}
	}
}
