package hostile

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/internal/merkle"
	"github.com/shardwitness/shardwitness/internal/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A Forger makes false answers for one emitter's connection. Each of its
// exported methods fits Story.Receipts, and gives no good receipt for the offers
// in the Ack, except where it says so.
type Forger struct {
	front    *Front
	acks     int
	rivals   int
	previous *wire.Ack

	mu         sync.Mutex
	checkpoint []byte       // the last one offered
	past       []wire.Rival // the first few headers offered
}

func (f *Forger) signed(ack wire.Ack, root chain.Hash, key ed25519.PrivateKey) *wire.Ack {
	ack.Commit.Sign(f.front.server.Cluster().ID(), root, key)
	return &ack
}

// OtherRoot signs, with the real key, for other fingerprints than the emitter's.
func (f *Forger) OtherRoot(ack *wire.Ack) []wire.Message {
	return []wire.Message{f.signed(*ack, chain.Hash{1}, f.front.key)}
}

// OtherKey signs with a key that is not in the cluster file.
func (f *Forger) OtherKey(ack *wire.Ack) []wire.Message {
	return []wire.Message{f.signed(*ack, chain.Hash{}, forgersKey)}
}

// InOthersNames gives the real signature once under each other server's index.
func (f *Forger) InOthersNames(ack *wire.Ack) (forged []wire.Message) {
	for server := range uint8(disperse.Servers) {
		if other := *ack; server != ack.Commit.Server {
			other.Commit.Server = server
			forged = append(forged, &other)
		}
	}
	return forged
}

// Replayed answers with the connection's previous commit, which was good for
// other offers.
func (f *Forger) Replayed(ack *wire.Ack) []wire.Message {
	if f.previous == nil {
		return nil
	}
	replay := *f.previous
	replay.IDs = ack.IDs
	return []wire.Message{&replay}
}

// Duplicated gives the good receipt, seven times over.
func (f *Forger) Duplicated(ack *wire.Ack) []wire.Message {
	return slices.Repeat([]wire.Message{ack}, disperse.Quorum)
}

// OnlyKept answers live offers as if they were backfill.
func (f *Forger) OnlyKept(ack *wire.Ack) []wire.Message {
	return []wire.Message{&wire.Kept{IDs: ack.IDs}}
}

// FalseRevocation claims that the host may no longer write.
func (f *Forger) FalseRevocation(ack *wire.Ack) []wire.Message {
	return []wire.Message{&wire.Refusal{ID: ack.IDs[0], Reason: wire.Error{Code: wire.CodeDenied, Text: trust.ErrRevoked.Error()}}}
}

// FalseRival tries to make the emitter think that it was cloned. It shows it its
// own past, its checkpoint with a header that it did not sign, and a later one.
func (f *Forger) FalseRival(ack *wire.Ack) (forged []wire.Message) {
	f.mu.Lock()
	own, rivals := f.checkpoint, slices.Clone(f.past)
	f.mu.Unlock()
	c, err := chain.ParseCheckpoint(own)
	if err != nil {
		return nil
	}
	e := &Epoch{Number: c.Epoch, Checkpoints: []Checkpoint{{Checkpoint: c}}, loot: new(loot)}
	e.Extend()
	rivals = append(rivals, wire.Rival{Checkpoint: own}, wire.Rival{Checkpoint: own, Header: &e.Shares[0].SignedHeader})
	if later := e.sequel(); later != nil {
		rivals = append(rivals, wire.Rival{Checkpoint: later.Checkpoints[0].Append(nil), Header: &later.Shares[0].SignedHeader})
	}
	for _, id := range ack.IDs {
		f.rivals++
		forged = append(forged, &wire.Refusal{ID: id, Rival: rivals[f.rivals%len(rivals)], Reason: wire.Error{Code: wire.CodeRival, Text: "you are a clone"}})
	}
	return forged
}

// remember keeps what FalseRival needs of an offer.
func (f *Forger) remember(frame wire.Frame) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if frame.Kind == wire.KindOfferCheckpoint {
		if offer := new(wire.OfferCheckpoint); frame.Decode(offer) == nil {
			f.checkpoint = slices.Clone(offer.Checkpoint)
		}
	} else if frame.Kind == wire.KindOfferShare && len(f.past) < 3 {
		if offer := new(wire.OfferShare); frame.Decode(offer) == nil && offer.Complete(f.front.index) {
			f.past = append(f.past, wire.Rival{Checkpoint: f.checkpoint, Header: &offer.Share.SignedHeader})
		}
	}
}

// relay passes an emitter's offers to the real server, and lets the story
// replace its receipts.
func (f *Front) relay(conn, inner *wire.Conn, story *Story) error {
	forger := &Forger{front: f}
	go func() {
		defer inner.Close()
		forger.forward(conn, inner)
	}()
	for {
		frame, err := inner.Receive()
		if err != nil {
			return err
		}
		answers := []wire.Message{frame.Raw()}
		if ack := new(wire.Ack); story.Receipts != nil && frame.Kind == wire.KindAck && frame.Decode(ack) == nil {
			answers = story.Receipts(forger, ack)
			forger.acks, forger.previous = forger.acks+1, ack
		}
		for _, m := range answers {
			if err := conn.Queue(m); err != nil {
				return err
			}
		}
		if !inner.Buffered() {
			if err := conn.Flush(); err != nil {
				return err
			}
		}
	}
}

func (f *Forger) forward(conn, inner *wire.Conn) {
	for {
		frame, err := conn.Receive()
		if err != nil {
			return
		}
		f.remember(frame)
		if inner.Queue(frame.Raw()) != nil || !conn.Buffered() && inner.Flush() != nil {
			return
		}
	}
}

// discard gives good receipts for whatever an emitter offers, and keeps nothing.
func (f *Front) discard(ctx context.Context, conn *wire.Conn) error {
	var (
		ack    wire.Ack
		kept   wire.Kept
		hashes []chain.Hash
		share  wire.OfferShare
	)
	for {
		frame, err := conn.Receive()
		if err != nil {
			return err
		}
		if frame.Kind == wire.KindPing {
			err = conn.Queue(&wire.Ping{})
		} else if offer, hash, ok := f.readOffer(frame, &share); ok && offer.Priority == wire.Backfill {
			kept.IDs = append(kept.IDs, offer.ID)
		} else if ok {
			ack.IDs, hashes = append(ack.IDs, offer.ID), append(hashes, hash)
		}
		if err == nil && conn.Buffered() && len(ack.IDs)+len(kept.IDs) < maxGroup {
			continue
		}
		if err == nil && len(hashes) > 0 && f.notarize(ctx, hashes, &ack) {
			err = conn.Queue(&ack)
		}
		if err == nil && len(kept.IDs) > 0 {
			err = conn.Queue(&kept)
		}
		if err != nil || conn.Flush() != nil {
			return err
		}
		ack.IDs, kept.IDs, hashes = ack.IDs[:0], kept.IDs[:0], hashes[:0]
	}
}

func (f *Front) readOffer(frame wire.Frame, share *wire.OfferShare) (wire.Offer, chain.Hash, bool) {
	if frame.Kind == wire.KindOfferShare {
		ok := frame.Decode(share) == nil && share.Complete(f.index)
		return share.Offer, share.Share.Fingerprint, ok
	}
	var offer wire.OfferCheckpoint
	if frame.Decode(&offer) == nil {
		if c, err := chain.ParseCheckpoint(offer.Checkpoint); err == nil {
			return offer.Offer, c.Hash(), true
		}
	}
	return wire.Offer{}, chain.Hash{}, false
}

const (
	maxGroup = 4096 // hashes that one connection adds to a commit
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
	g.commit = chain.Commit{Server: uint8(f.index), Time: time.Now().UnixMicro(), Size: uint32(len(g.hashes))}
	g.commit.Sign(f.server.Cluster().ID(), g.tree.Root(), f.key)
	close(g.signed)
}
