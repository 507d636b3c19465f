package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A checker finds the shares of one connection's portions that are proven.
type checker struct {
	replayer *Replayer
	meter    wire.Meter
	slots    []*slot

	// These are of the portion in hand.
	spent         budget.Work
	lacksUnproven bool
	*workspace
}

// A workspace is the memory that one portion takes. It is used again for other relays' portions.
type workspace struct {
	portion []byte

	// Of one frame.
	offered  []wire.OfferedShare
	arrivals []chain.Arrival
	slotOf   []*slot

	agreed []agreedShare // in the order in which they came
	used   []*slot       // that have any of those
	bySlot []chain.Share
}

type agreedShare struct {
	chain.Share
	slot *slot
}

// A slot has a checkpoint, as the relay claims it.
type slot struct {
	claimed *chain.Checkpoint
	hash    chain.Hash
	trail   wire.Trail

	last *chain.Share // of the frame in hand, whose fingerprint the trail still lacks

	// Of the portion in hand.
	count    int
	agreed   []chain.Share
	signedAt int64

	// A checkpoint is judged with the first agreed share under it, so a relay cannot have any other checked.
	judgement judgement
}

type judgement uint8

const (
	notJudged judgement = iota
	wasHeld
	hasPassed
	hasFailed
)

// A provenPortion has the shares of a portion that may be stored.
type provenPortion struct {
	runs          []Proven
	shares, bytes int
	lacksUnproven bool // it has other shares too, and the server could still want one of those
}

// check goes through a portion. Its result aliases that. It fails only for what no honest relay sends:
// one whose signers have got new keys since has shares that are not proven, and those are left out.
func (c *checker) check(ctx context.Context, portion []byte) (provenPortion, error) {
	c.agreed, c.used, c.lacksUnproven = c.agreed[:0], c.used[:0], false
	for len(portion) > 0 {
		frame, rest, err := wire.CutFrame(portion)
		if err != nil {
			return provenPortion{}, err
		}
		portion = rest
		if frame.Kind == wire.KindOfferCheckpoint {
			err = c.bind(frame)
		} else {
			err = c.checkShares(ctx, frame)
		}
		if err != nil {
			return provenPortion{}, err
		}
	}
	return c.collect(), nil
}

func (c *checker) pay(work budget.Work) {
	c.spent += work
	c.replayer.config.Holder.Pay(work)
}

var errNoMemory = errors.New("there is no memory to spare for a replay")

func (c *checker) bind(frame wire.Frame) error {
	var m wire.OfferCheckpoint
	if err := frame.Decode(&m); err != nil {
		return err
	}
	if int(m.Slot) > len(c.slots) || m.Slot >= wire.MaxReplaySlots {
		return errors.New("it binds a slot out of turn")
	}
	claimed, err := chain.ParseCheckpoint(m.Checkpoint)
	if err != nil {
		return err
	}
	// A server may have signed for an unmarked record that was never agreed (R37).
	if !claimed.Marked {
		return errors.New("it replays an unmarked epoch")
	}

	if int(m.Slot) == len(c.slots) {
		// To take the last of the memory would cost some relay its connection for live offers.
		if !c.meter.Ample() {
			return errNoMemory
		}
		if err := c.meter.Hold(slotMemory); err != nil {
			return err
		}
		c.slots = append(c.slots, nil)
	}
	c.slots[m.Slot] = &slot{claimed: claimed, hash: claimed.Hash()}
	c.pay(price.OfShare(len(frame.Body)))
	return nil
}

// checkShares notes those shares of a frame that were agreed.
func (c *checker) checkShares(ctx context.Context, frame wire.Frame) error {
	var m wire.Replayed
	if err := frame.Decode(&m); err != nil {
		return err
	}
	c.pay(shareWork*budget.Work(m.Count) + budget.Work(len(frame.Body)/2))
	names, err := c.name(&m)
	if err != nil {
		return fmt.Errorf("a replayed share: %w", err)
	}

	terms, err := c.replayer.config.Holder.AwaitTerms(ctx)
	if err != nil {
		return err
	}
	var signatures budget.Work
	vouched := quorum.CheckVouchers(names, m.Vouchers, terms.Signers, func(commit *chain.Commit, root chain.Hash) bool {
		counts, wasChecked := c.replayer.commits.counts(terms.Cluster, commit, root)
		if wasChecked {
			signatures += price.Signature
		}
		return counts
	})
	for i, s := range c.slotOf {
		share := &c.offered[i].Share
		isProven := vouched[i].WasAgreed() && share.Within(s.claimed.FirstSeq)
		if !isProven || min(vouched[i].Time(), s.claimed.Time) < terms.Since {
			c.noteUnproven(s, share)
			continue
		}
		if s.count == 0 {
			c.used = append(c.used, s)
		}
		s.count++
		s.signedAt = max(s.signedAt, vouched[i].Time())
		c.agreed = append(c.agreed, agreedShare{*share, s})
	}
	c.pay(signatures)
	return nil
}

// noteUnproven is for a share that is left out. The relay need not keep it if repair has brought it meanwhile.
func (c *checker) noteUnproven(s *slot, share *chain.Share) {
	if c.lacksUnproven {
		return
	}
	c.pay(price.ComparedStretch)
	c.lacksUnproven = c.replayer.config.Holder.Lacks(s.claimed, share)
}

// name reads the shares of a frame, and computes their names. Each name covers the share's bytes, through
// the root to which its path leads, and the checkpoint in its slot. So no hash of the relay's takes part.
func (c *checker) name(m *wire.Replayed) ([]chain.Hash, error) {
	server := c.replayer.config.Index
	c.offered = slices.Grow(c.offered[:0], m.Count)[:m.Count]
	c.arrivals, c.slotOf = c.arrivals[:0], c.slotOf[:0]
	r := codec.NewReader(m.Shares)
	for i := range c.offered {
		offered := &c.offered[i]
		number, follows := offered.Read(r, server)
		if r.Err() != nil || int(number) >= len(c.slots) {
			return nil, codec.ErrMalformed
		}
		s := c.slots[number]
		arrival := chain.Arrival{Share: &offered.Share, Path: offered.Path}
		if !arrival.PathFits(server) || follows && !s.trail.Place(&offered.Share.Header) {
			return nil, codec.ErrMalformed
		}
		if follows {
			arrival.After = s.last
		}
		offered.Share.Checkpoint = s.hash
		s.trail.Advance(&offered.Share.SignedHeader)
		s.last = &offered.Share
		c.arrivals = append(c.arrivals, arrival)
		c.slotOf = append(c.slotOf, s)
	}
	if err := r.Done(); err != nil {
		return nil, err
	}

	for some := range slices.Chunk(c.arrivals, namedAtOnce) {
		chain.NameArrivals(server, some)
	}
	names := make([]chain.Hash, m.Count)
	for i, s := range c.slotOf {
		names[i] = c.arrivals[i].Name
		s.trail.Advance(&c.offered[i].Share.SignedHeader)
		s.last = nil
	}
	return names, nil
}

// sortBySlot gives each slot its agreed shares. The store takes a run of them for little more than one.
func (c *checker) sortBySlot() {
	c.bySlot = slices.Grow(c.bySlot[:0], len(c.agreed))
	start := 0
	for _, s := range c.used {
		s.agreed = c.bySlot[start:start]
		start += s.count
	}
	for i := range c.agreed {
		s := c.agreed[i].slot
		s.agreed = append(s.agreed, c.agreed[i].Share)
	}
}

// collect returns the agreed shares whose checkpoints pass.
//
// The checkpoints were agreed too, since no honest server signs for a batch before it has stored that (R8).
func (c *checker) collect() (proven provenPortion) {
	c.sortBySlot()
	for _, s := range c.used {
		shares, signedAt := s.agreed, s.signedAt
		s.agreed, s.count, s.signedAt = nil, 0, 0
		if s.judgement == notJudged {
			s.judgement = c.judge(s.claimed)
		}
		if s.judgement == hasFailed {
			for i := range shares {
				c.noteUnproven(s, &shares[i])
			}
			continue
		}
		slices.SortFunc(shares, func(a, b chain.Share) int { return cmp.Compare(a.Index, b.Index) })
		proven.runs = append(proven.runs, Proven{Checkpoint: s.claimed, IsUnchecked: s.judgement == wasHeld, Shares: shares, SignedAt: signedAt})
		proven.shares += len(shares)
		for i := range shares {
			proven.bytes += wire.MaxShareOverhead + len(shares[i].Data)
		}
	}
	proven.lacksUnproven = c.lacksUnproven
	return proven
}

func (c *checker) judge(claimed *chain.Checkpoint) judgement {
	config := &c.replayer.config
	if config.Holder.Holds(claimed) {
		c.pay(price.ComparedStretch)
		return wasHeld
	}
	c.pay(price.Checkpoint)
	if err := config.Holder.Check(claimed); err != nil {
		config.Logger.Debug("passing over a replayed epoch", "stream", claimed.Stream(), "epoch", claimed.Epoch, "error", err)
		return hasFailed
	}
	return hasPassed
}
