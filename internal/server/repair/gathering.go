package repair

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A gathering is what peers have served of one epoch. It does no I/O.
type gathering struct {
	stream      chain.Stream
	epoch       uint32
	from        disperse.Set
	suspects    disperse.Set
	checkpoints map[chain.Hash]*servedCheckpoint
	batches     map[chain.Hash]*servedBatch

	highestIndex [disperse.Servers]uint32 // that each peer has served
}

type servedCheckpoint struct {
	copies  [disperse.Servers]*chain.Checkpoint // they may differ in their signatures
	from    disperse.Set
	tried   disperse.Set
	checked *chain.Checkpoint
}

type servedBatch struct {
	copies  [disperse.Servers]*chain.Share
	from    disperse.Set
	vouched *chain.SignedHeader
	done    bool
}

// rebuilt is this server's own part of one candidate checkpoint's epoch.
type rebuilt struct {
	checkpoint *chain.Checkpoint
	shares     []chain.Share
}

func newGathering(stream chain.Stream, epoch uint32) *gathering {
	return &gathering{stream: stream, epoch: epoch, checkpoints: map[chain.Hash]*servedCheckpoint{}, batches: map[chain.Hash]*servedBatch{}}
}

// add takes one peer's answer to a Fetch.
func (g *gathering) add(peer int, frames []wire.Frame) error {
	for _, f := range frames {
		var err error
		if f.Kind == wire.KindHeldCheckpoint {
			err = g.addCheckpoint(peer, f)
		} else {
			err = g.addRun(peer, f)
		}
		if err != nil {
			return err
		}
	}
	g.from = g.from.With(peer)
	return nil
}

func (g *gathering) addCheckpoint(peer int, f wire.Frame) error {
	var m wire.HeldCheckpoint
	if err := f.Decode(&m); err != nil {
		return err
	}
	c, err := chain.ParseCheckpoint(m.Checkpoint)
	if err != nil {
		return err
	}
	if c.Stream() != g.stream || c.Epoch != g.epoch {
		return errors.New("a checkpoint of another epoch")
	}
	hash := c.Hash()
	if g.checkpoints[hash] == nil {
		g.checkpoints[hash] = new(servedCheckpoint)
	}
	served := g.checkpoints[hash]
	served.copies[peer], served.from = c, served.from.With(peer)
	return nil
}

func (g *gathering) addRun(peer int, f wire.Frame) error {
	var m wire.HeldRun
	if err := f.Decode(&m); err != nil {
		return err
	}
	shares, err := chain.ParseRun(nil, m.Run)
	for i := range shares {
		s := &shares[i]
		g.highestIndex[peer] = max(g.highestIndex[peer], s.Index)
		if g.batches[s.Fingerprint] == nil {
			g.batches[s.Fingerprint] = new(servedBatch)
		}
		served := g.batches[s.Fingerprint]
		served.copies[peer], served.from = s, served.from.With(peer)
	}
	return err
}

func (b *servedBatch) header() *chain.SignedHeader {
	for peer := range b.from.All() {
		return &b.copies[peer].SignedHeader
	}
	return nil
}

// rebuild returns server's share of every signed candidate that four peers have
// served (R15) and that it has not returned before, and the peers whose shares
// were wrong. Check says whether the server can accept a checkpoint.
func (g *gathering) rebuild(server int, check func(*chain.Checkpoint) error) (all []rebuilt, wrong disperse.Set) {
	under := map[chain.Hash][]*servedBatch{}
	for _, b := range g.batches {
		if b.from.Len() >= disperse.Needed {
			under[b.header().Checkpoint] = append(under[b.header().Checkpoint], b)
		}
	}
	for hash, served := range g.checkpoints {
		// Four shares under it show four holders, even if one has lost its copy.
		if served.from.Len() < disperse.Needed && len(under[hash]) == 0 {
			continue
		}
		for peer := range (served.from &^ served.tried).All() {
			if served.checked == nil && check(served.copies[peer]) == nil {
				served.checked = served.copies[peer]
			}
		}
		if served.tried = served.from; served.checked != nil {
			vouch(served.checked, hash, under[hash])
			all = append(all, rebuilt{served.checked, g.decode(server, under[hash])})
		}
	}
	return all, g.suspects
}

// vouch sorts batches and finds a good signature for each. A signature on which
// four peers agree is the one that the emitter sent, so a stretch of those needs
// only its last checked, which vouches for the rest through the hash chain.
func vouch(c *chain.Checkpoint, hash chain.Hash, batches []*servedBatch) {
	slices.SortFunc(batches, func(a, b *servedBatch) int { return cmp.Compare(a.header().Index, b.header().Index) })
	followed := map[chain.Hash]bool{}
	for _, b := range slices.Backward(batches) {
		var tried disperse.Set
		for peer := range b.from.All() {
			if b.vouched != nil || tried.Has(peer) {
				continue
			}
			h, agree := &b.copies[peer].SignedHeader, b.signedLike(peer)
			if tried |= agree; agree.Len() >= disperse.Needed && followed[h.Fingerprint] && h.Within(c.FirstSeq) || h.SignedUnder(c, hash) {
				b.vouched = h
			}
		}
		if b.vouched != nil {
			followed[b.vouched.Prev] = true
		}
	}
}

// signedLike returns the peers that served the same signature as one.
func (b *servedBatch) signedLike(one int) (peers disperse.Set) {
	for peer := range b.from.All() {
		if b.copies[peer].Signature == b.copies[one].Signature {
			peers = peers.With(peer)
		}
	}
	return peers
}

var decoders = sync.Pool{New: func() any { return new(disperse.Decoder) }}

func (g *gathering) decode(server int, batches []*servedBatch) (own []chain.Share) {
	d := decoders.Get().(*disperse.Decoder)
	defer decoders.Put(d)
	batches = slices.DeleteFunc(batches, func(b *servedBatch) bool { return b.vouched == nil || b.done })
	keep := func(b *servedBatch, t *disperse.Target) {
		b.done, g.suspects = true, g.suspects|t.Wrong
		own = append(own, chain.Share{SignedHeader: *b.vouched, Data: slices.Clone(d.Share(t, server))})
	}
	var shares [decodeTogether][disperse.Servers][]byte
	for some := range slices.Chunk(batches, decodeTogether) {
		targets := make([]disperse.Target, len(some))
		clear(shares[:])
		for i, b := range some {
			for peer := range b.from.All() {
				shares[i][peer] = b.copies[peer].Data
			}
			targets[i] = disperse.Target{Root: b.vouched.Root, Size: int(b.vouched.Size), Shares: &shares[i]}
		}
		d.Guess(targets, g.suspects)
		for i, b := range some {
			if targets[i].Found {
				keep(b, &targets[i])
			}
		}
		for i, b := range some {
			if !b.done && d.Search(&targets[i], g.suspects) {
				keep(b, &targets[i])
			}
		}
	}
	slices.SortStableFunc(own, func(a, b chain.Share) int { return cmp.Compare(a.Index, b.Index) })
	return own
}
