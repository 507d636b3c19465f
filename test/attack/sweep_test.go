package attack

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// overlong is an answer to a fetch that has no room at any reader, and never gets past index 1.
func overlong(checkpoint *part) (answer []wire.Message) {
	run := chain.AppendRun(nil, []chain.Share{fixture.ShareOf(after(checkpoint, filler(1<<20, 0), 0, nil).batch, 0)})
	return slices.Repeat([]wire.Message{&wire.HeldRun{Epoch: checkpoint.checkpoint.Epoch, Run: run}}, 24)
}

// hearLiarsFirst delays the lists of all other servers a little.
func (s *site) hearLiarsFirst(liars disperse.Set) {
	s.tellPeers(everyone&^liars, anyHost, &hostile.Story{Honest: true, Manner: func(q wire.Kind) hostile.Manner {
		if q == wire.KindAskStretches {
			time.Sleep(300 * time.Millisecond)
		}
		return hostile.Prompt
	}})
}

// A thief has spread two rival chains of 12 MiB under a saved epoch, and has given the new disk
// of server 9 a rival of the last saved batch. One liar cuts its answers short.
func TestALiarCannotMakeRepairTakeASavedBatchForJunk(t *testing.T) {
	underBothRules(t, testALiarCannotMakeRepairTakeASavedBatchForJunk)
}

func testALiarCannotMakeRepairTakeASavedBatchForJunk(t *testing.T, r rules) {
	liar := servers(0)
	s := r.stoppedSite(t, liar)
	h := s.host("swollen")
	checkpoint := h.begin()
	const batches = 400
	for range batches {
		h.batch(1, chain.More)
	}
	key := h.Epoch.Signer.Key
	held := slices.Clone(h.parts)
	for mark := range byte(2) {
		codeword, last := filler(32<<10, mark), checkpoint
		for range batches - 10 {
			last = after(last, codeword, 0, key)
			held = append(held, last)
		}
	}
	saved := h.at(1, batches)
	s.put(t, everyone&^servers(9), held...)
	s.put(t, servers(9), checkpoint, after(h.at(1, batches-1), filler(disperse.Unit, 0), 0, key))

	junk := overlong(checkpoint)
	s.tellPeers(liar, h.name(), &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
		if q, isFetch := question.(*wire.Fetch); isFetch && q.Epochs.Last > 0 {
			return junk
		}
		return nil
	}})
	s.start(t, everyone&^servers(9))
	s.waitReady(t, everyone&^servers(9))
	s.hearLiarsFirst(liar)
	began := time.Now()
	s.start(t, servers(9))
	within(2*patience, func() bool { return s.isGreen(9) })
	if s.isGreen(9) && !s.has(t, 9, saved) {
		t.Errorf("after %v the server lacks a saved batch, and says %+v", time.Since(began), s.nodes[9].Status())
	}
	eventually(t, "the new disk has the saved batch", func() bool { return s.has(t, 9, saved) })
}

// The server lacks one batch of an epoch, and its peers are slow for a while. It must not
// answer that by asking them for the 99 that it has.
func TestAFailedFetchOfAHoleDoesNotAskForTheWholeEpoch(t *testing.T) {
	s := stoppedSite(t, 0)
	h := s.host("hole")
	h.begin()
	for range 100 {
		h.batch(1, chain.More)
	}
	s.put(t, everyone&^servers(9), h.parts...)
	s.put(t, servers(9), slices.Delete(slices.Clone(h.parts), 50, 51)...)
	var asked, wholes atomic.Int64
	slowUntil := time.Now().Add(10 * time.Second)
	s.tellPeers(everyone, h.name(), &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
		if q, isFetch := question.(*wire.Fetch); isFetch {
			asked.Add(1)
			if q.Indexes.Last-q.Indexes.First > 1 {
				wholes.Add(1)
			}
			time.Sleep(time.Until(slowUntil))
		}
		return nil
	}})
	s.start(t, everyone)
	eventually(t, "the hole is filled", func() bool { return s.isGreen(9) && s.has(t, 9, h.at(1, 50)) })
	if wholes.Load() > 0 {
		t.Errorf("%d of its %d fetches were for the whole epoch", wholes.Load(), asked.Load())
	}
}

// A host that flushes often has saved 2,060 batches in its open epoch when it is stolen. The thief
// gives a chain of rivals to one server that has missed the epoch, and three liars serve every
// other one of them. Repair thus gives all servers over 1,024 spans before the last saved batches.
// A new disk must still get those from the six honest servers that hold them.
func TestAThousandSpansDoNotHideSavedBatchesFromRepair(t *testing.T) {
	const batches, forkAt = 2060, 2051
	s := stoppedSite(t, accomplices)
	h := s.host("spans")
	for range 3 {
		h.begin()
		h.batch(1, chain.Turn)
	}
	earlier := slices.Clone(h.parts)
	checkpoint := h.begin()
	for range batches {
		h.batch(1, chain.More)
	}
	f := steal(t, h)
	key := h.Epoch.Signer.Key
	all, served := []*part{checkpoint}, []*part{}
	for last := checkpoint; len(served) < 1023; {
		last = after(last, filler(disperse.Unit, 0), 0, key)
		all = append(all, last)
		if last.batch.Index%2 == 0 {
			served = append(served, last)
		}
	}
	// Of two batches that follow one span, a store joins the one with the lower fingerprint to it.
	var fork *part
	for mark := uint32(0); fork == nil || bytes.Compare(fork.batch.Fingerprint[:], h.at(4, forkAt).batch.Fingerprint[:]) > 0; mark++ {
		fork = after(h.at(4, forkAt-1), filler(disperse.Unit*int(1+mark/256), byte(mark)), 0, key)
	}
	all, served = append(all, fork), append(served, fork)

	honest := everyone &^ accomplices
	s.put(t, everyone&^servers(9), h.parts...)
	s.put(t, servers(9), slices.Concat(earlier, all)...)
	story := f.serving(served...)
	story.Epoch = func(e *hostile.Epoch) {
		e.Shares = slices.DeleteFunc(e.Shares, func(s chain.Share) bool { return s.Count > 0 })
		if e.Number == 4 {
			e.Checkpoints = nil
		}
	}
	s.tellPeers(accomplices, h.name(), story)
	s.start(t, everyone)
	t.Logf("the rivals have spread: %v", within(time.Minute, func() bool {
		return !slices.ContainsFunc(slices.Collect(honest.All()), func(i int) bool { return !s.has(t, i, fork) || !s.has(t, i, served[0]) })
	}))
	s.tellPeers(accomplices, h.name(), denyAll)
	// From now on the outlines come from the disks, as they would anyway after 90 s.
	s.stop(honest)
	s.start(t, honest)
	s.waitReady(t, honest)

	saved := h.at(4, batches)
	s.wipe(t, 3)
	within(time.Minute, func() bool { return s.isGreen(3) })
	time.Sleep(5 * time.Second)
	if s.isGreen(3) && !s.has(t, 3, saved) {
		t.Errorf("the server lacks a saved batch, and says %+v", s.nodes[3].Status())
	}
	eventually(t, "the new disk has the saved batch", func() bool { return s.has(t, 3, saved) })
}
