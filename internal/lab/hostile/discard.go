package hostile

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A haul is offers that wait for their false promise.
type haul struct {
	live, backfill []uint64
	hashes         []chain.Hash
	words          []wire.Message
	pings          int
}

// discard gives good receipts for whatever a carrier offers, and keeps nothing. It says
// that it holds everything.
// Reading goes on while a signature is waited for.
func (f *Front) discard(ctx context.Context, conn *wire.Conn) error {
	hauls := make(chan *haul, 256)
	go f.haulIn(ctx, conn, hauls)
	for h := range hauls {
		for len(hauls) > 0 && len(h.live)+len(h.backfill) < maxGroup {
			more := <-hauls
			h.live, h.backfill = append(h.live, more.live...), append(h.backfill, more.backfill...)
			h.hashes, h.pings = append(h.hashes, more.hashes...), h.pings+more.pings
			h.words = append(h.words, more.words...)
		}
		answers := slices.Repeat([]wire.Message{&wire.Ping{}}, h.pings)
		answers = append(answers, h.words...)
		if ack := (&wire.Ack{IDs: h.live}); len(h.live) > 0 && f.notarize(ctx, h.hashes, ack) {
			answers = append(answers, ack)
		}
		if len(h.backfill) > 0 {
			answers = append(answers, &wire.Kept{IDs: h.backfill})
		}
		if err := cmp.Or(queue(conn, answers), conn.Flush()); err != nil {
			return err
		}
	}
	return nil
}

func (f *Front) haulIn(ctx context.Context, conn *wire.Conn, hauls chan<- *haul) {
	defer close(hauls)
	reader := offers.NewReader(f.index)
	var requests []offers.Request
	seen := &claims{last: map[chain.Hash]uint32{}, marks: map[place]chain.Mark{}}
	for h := new(haul); ; {
		frame, err := conn.Receive()
		if err != nil {
			return
		}
		if frame.Kind == wire.KindPing {
			h.pings++
		}
		requests, err = reader.Read(requests[:0], frame)
		if err != nil {
			return
		}
		for i := range requests {
			f.addToHaul(h, &requests[i], seen)
		}
		if !conn.Buffered() {
			select {
			case hauls <- h:
				h = new(haul)
			case <-ctx.Done():
				return
			}
		}
	}
}

// claims is what the server says that it holds, when it is asked with a nonce: all of an epoch, up to the
// highest batch which the connection has brought. It remembers the marks only of the latest batches.
type claims struct {
	last              map[chain.Hash]uint32 // by checkpoint
	marks, olderMarks map[place]chain.Mark
}

type place struct {
	checkpoint chain.Hash
	index      uint32
}

const marksRemembered = 1 << 14

func (c *claims) note(r *offers.Request) {
	if len(c.marks) >= marksRemembered {
		c.olderMarks = c.marks
		c.marks = map[place]chain.Mark{}
	}
	c.marks[place{r.CheckpointHash, r.Share.Index}] = r.Share.Mark()
	c.last[r.CheckpointHash] = max(c.last[r.CheckpointHash], r.Share.Index)
}

func (c *claims) answer(word *chain.Word, nonce chain.WordNonce) {
	all := chain.Span{Indexes: chain.Range{Last: c.last[word.Checkpoint]}}
	word.SetHeldNow(nonce, []chain.Span{all}, func(index uint32) chain.Mark {
		at := place{word.Checkpoint, index}
		return cmp.Or(c.marks[at], c.olderMarks[at])
	})
}

func (f *Front) addToHaul(h *haul, r *offers.Request, seen *claims) {
	seen.note(r)
	switch {
	case r.Kind == wire.KindAskHeld:
		everything := []chain.Range{{First: 0, Last: chain.MaxEpochBatches}}
		word := chain.Word{Server: uint8(f.index), Time: time.Now().UnixMicro(), Checkpoint: r.CheckpointHash, Indexes: everything}
		if r.Nonce.Answer() == chain.WordHeldNow {
			seen.answer(&word, r.Nonce)
		}
		word.Sign(f.server.Cluster().ID(), f.key)
		h.words = append(h.words, &wire.Held{ID: r.ID, Word: word})
	case r.Priority == wire.Backfill:
		h.backfill = append(h.backfill, r.ID)
	default:
		h.live = append(h.live, r.ID)
		h.hashes = append(h.hashes, r.Hash)
	}
}

const (
	maxGroup = 4096 // about how many hashes one connection adds to a commit
	// commitWait lets connections share a signature, and still beats any disk.
	commitWait = 500 * time.Microsecond
)

// A group is the hashes that will go under one signature.
type group struct {
	hashes []chain.Hash
	signed chan struct{}
	tree   *merkle.Tree
	commit chain.Commit
}

// notarize fills in the commit and the proof of an Ack for hashes.
func (f *Front) notarize(ctx context.Context, hashes []chain.Hash, ack *wire.Ack) bool {
	f.mu.Lock()
	if f.group == nil || len(f.group.hashes)+len(hashes) > chain.MaxCommit {
		g := &group{signed: make(chan struct{})}
		f.group = g
		time.AfterFunc(commitWait, func() { f.sign(g) })
	}
	g, first := f.group, len(f.group.hashes)
	g.hashes = append(g.hashes, hashes...)
	f.mu.Unlock()
	select {
	case <-ctx.Done():
		return false
	case <-g.signed:
	}
	ack.Commit, ack.First = g.commit, uint32(first)
	ack.Proof = g.tree.AppendProof(ack.Proof[:0], first, first+len(hashes))
	return true
}

func (f *Front) sign(g *group) {
	f.mu.Lock()
	if f.group == g {
		f.group = nil
	}
	f.mu.Unlock()
	g.tree = merkle.Build(g.hashes)
	g.commit = chain.Commit{Server: uint8(f.index), Time: time.Now().UnixMicro(), ClusterVersion: f.server.Cluster().Version, Size: uint32(len(g.hashes)),
		Keys: f.server.Cluster().KeysDigest()}
	g.commit.Sign(f.server.Cluster().ID(), g.tree.Root(), f.key)
	close(g.signed)
}
