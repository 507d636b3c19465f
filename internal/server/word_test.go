package server_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// challenge returns the server's word on a checkpoint's epoch, as a host of release 42feac1f asks for it.
func (l *line) challenge(c *chain.Checkpoint) *chain.Word {
	l.b.t.Helper()
	return l.challengeAbout(c, chain.Range{Last: chain.MaxEpochBatches})
}

func (l *line) challengeAbout(c *chain.Checkpoint, indexes chain.Range) *chain.Word {
	l.b.t.Helper()
	l.conn.SetDeadline(time.Now().Add(patience))
	if err := l.conn.Send(&wire.AskHeld{Slot: l.slots.Of(c.Hash()), Nonce: chain.NewWordNonce(indexes)}); err != nil {
		l.b.t.Fatal(err)
	}
	var held wire.Held
	f, err := l.conn.Receive()
	if err == nil {
		err = f.Decode(&held)
	}
	if err != nil {
		l.b.t.Fatal(err)
	}
	return &held.Word
}

// digestOf returns what a host expects in a word for some batches, which follow each other.
func digestOf(batches ...*chain.Batch) chain.Hash {
	first := batches[0].Index
	indexes := chain.Range{First: first, Last: batches[len(batches)-1].Index}
	return chain.DigestOfMarks(indexes, func(index uint32) chain.Mark { return batches[index-first].Mark() })
}

// R37. Seven words save an unmarked batch as seven receipts do. Repair brings a server whatever four peers hold,
// and what is secured is known only by its position. So a word must not pass a rival off as secured.
func TestAChallengeIsNotAnsweredForAPositionThatHasARival(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.withOldHosts()
		b.start(all...)
		b.ready(all...)
		h := b.Enroll("web-1", 1)
		checkpoint := h.Begin()
		rivals := []any{checkpoint, clone(h).Batch(chain.More, []byte("rival"))}

		l := b.dial(h, 0)
		l.takes(checkpoint, h.Batch(chain.More, []byte("own")))
		if word := l.challenge(checkpoint); !word.Has(0) || !word.Has(1) {
			t.Fatalf("without a rival, the word lists only %v", word.Indexes)
		}
		b.write(h, all[3:], rivals...)
		b.eventually("repair has brought the rival", func() bool { return b.missing(0, h.Stream(), rivals) == 0 })
		if word := l.challenge(checkpoint); word.Has(1) {
			t.Errorf("beside a rival, the word lists %v", word.Indexes)
		}
	})
}

// A host's memory is copied, and the thief has its network. He lets a batch reach one server at a time, each
// just before it gets a new disk, and so collects seven stale receipts. He then gives those servers an unsigned
// copy. If seven words list that, the host calls a batch saved whose signature is nowhere (R10, R36).
func TestSevenWordsAreNeverForAnUnsignedCopy(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all...)
		h := b.Enroll("web-1", 1)
		checkpoint := h.Begin()
		ratchets := h.Epoch.Signer.Tickets
		batch := h.Batch(chain.More, []byte("own"))
		unsigned := *batch
		unsigned.Signature[0]++
		for i := range unsigned.Tickets {
			unsigned.Tickets[i] = unsigned.Ticket(&ratchets[i])
		}

		b.write(h, all, checkpoint)
		b.dir = "/new"
		for _, i := range all[:disperse.Quorum] {
			b.write(h, []int{i}, checkpoint, batch)
			b.stop(i)
			b.start(i)
			b.ready(all...)
			time.Sleep(20 * time.Second) // its probation ends
		}

		words := 0
		for _, i := range all[:disperse.Quorum] {
			l := b.dial(h, i)
			l.takes(checkpoint)
			l.offer(&unsigned) // it may be refused
			word := l.challenge(checkpoint)
			if slices.Contains(word.Digests, digestOf(batch)) && b.missing(i, h.Stream(), []any{batch}) > 0 {
				words++
			}
		}
		if words >= disperse.Quorum {
			t.Errorf("%d servers speak for a batch that they hold without its signature", words)
		}
	})
}

// A word must let an honest host save whatever it has offered again, also after a restart, beside
// holes, and between the epochs that its crashes have left without a close (R37).
func TestAChallengeIsAnsweredForAllThatAnHonestHostAsksAbout(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all...)
		b.ready(all...)
		h := b.Enroll("web-1", 1)
		before := epoch(h, 2, chain.More)
		checkpoint := h.Begin()
		batches := []*chain.Batch{nil} // by index
		for range 7 {
			batches = append(batches, h.Batch(chain.More, []byte("own")))
		}
		after := epoch(h, 0, chain.More)
		b.write(h, all[:1], before...)
		b.write(h, all[:1], checkpoint, batches[1], batches[2], batches[3], batches[5], batches[6], batches[7])
		b.write(h, all[:1], after...)

		for _, when := range []string{"from memory", "after a restart"} {
			l := b.dial(h, 0)
			l.takes(checkpoint, batches[1], batches[2], batches[3], batches[5], batches[6], batches[7])
			word := l.challengeAbout(checkpoint, chain.Range{First: 2, Last: 6})
			indexes := []chain.Range{{First: 2, Last: 3}, {First: 5, Last: 6}}
			digests := []chain.Hash{digestOf(batches[2:4]...), digestOf(batches[5:7]...)}
			if !slices.Equal(word.Indexes, indexes) || !slices.Equal(word.Digests, digests) {
				t.Errorf("%s, the word lists %v with %x, want %v with %x", when, word.Indexes, word.Digests, indexes, digests)
			}
			if word := l.challengeAbout(checkpoint, chain.Range{First: 6, Last: 2}); len(word.Indexes) > 0 {
				t.Errorf("%s, it lists %v when it is asked about nothing", when, word.Indexes)
			}
			b.stop(0)
			b.start(0)
			b.ready(0)
		}
	})
}

// R16 and R36. The six peers that a checkpoint needs are just those that are up.
func TestSevenServersOnProbationSaveAHostsNextEpochs(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all...)
		h := b.Enroll("web-1", 1)
		b.write(h, all, epoch(h, 2, chain.Turn)...)
		b.write(h, all[3:], epoch(h, 2, chain.More)...)
		b.stop(all...)

		b.start(all[:7]...)
		began := time.Now()
		for range 30 {
			b.write(h, all[:7], epoch(h, 2, chain.Turn)...)
			time.Sleep(time.Second)
		}
		if waited := time.Since(began) - 30*time.Second; waited > 5*time.Second {
			t.Errorf("the host has waited for %v", waited)
		}
	})
}
