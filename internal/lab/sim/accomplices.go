package sim

import (
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// accompliceLie is that of a server which was taken over for a robbery. It lies about no other host.
const accompliceLie = "accomplice"

// A loot is what all liars say of a host that was robbed, whatever their other lies.
type loot struct {
	host  string
	story *hostile.Story
}

// script returns what a liar tells about each host. The product's goroutines call it, without w.mu.
func (n *node) script() hostile.Script {
	w, own := n.world, new(hostile.Story)
	if n.lie == accuserLie {
		own.Receipts = func(f *hostile.Forger, ack *wire.Ack) []wire.Message { return append(f.FalseRival(ack), ack) }
	} else if n.lie != accompliceLie {
		var err error
		own, err = hostile.Named(n.lie, &w.ring, n.index)
		check(err)
	}
	if w.plan.liesAboutStoring {
		own.Votes = hostile.StoringForSome
	}
	// Once there is a thief to help, it vouches for every record, and so for both of any two rivals.
	helping := new(*own)
	helping.Votes = hostile.ToAll(hostile.ClaimAtOnce)
	return func(_ *wire.Caller, host string) *hostile.Story {
		shared := w.loot.Load()
		if shared != nil && shared.host == host {
			return shared.story
		}
		if shared != nil && host == "" {
			return helping
		}
		return own
	}
}

// shareLoot has the liars sign for whatever they are offered of a stream, and serve some branches in
// place of what they hold. Each branch must be of a later epoch than the one before.
func (w *world) shareLoot(s *stream, branches []branch) {
	var epochs [disperse.Servers][]hostile.Epoch
	for _, n := range w.nodes {
		for _, b := range branches {
			epochs[n.index] = append(epochs[n.index], n.shareOf(b))
		}
	}
	planted := func(server int) (copies []*hostile.Epoch) {
		for _, e := range epochs[server] {
			e.Shares = append([]chain.Share(nil), e.Shares...) // a liar changes them as it answers
			copies = append(copies, &e)
		}
		return copies
	}
	w.loot.Store(&loot{host: s.name, story: &hostile.Story{Planted: planted, Discard: true}})
}

// shareOf returns what n would hold, had it taken all of a branch.
func (n *node) shareOf(b branch) hostile.Epoch {
	c := b[0].item.checkpoint
	held := hostile.Checkpoint{Checkpoint: c}
	for _, generation := range n.keys.Keys {
		if keyShare, _, err := c.Unwrap(n.index, generation.Unwrap); err == nil {
			held.KeyShare = &keyShare
		}
	}
	e := hostile.Epoch{Server: n.index, Stream: c.Stream(), Number: c.Epoch, Checkpoints: []hostile.Checkpoint{held}}
	for _, f := range b[1:] {
		e.Shares = append(e.Shares, chain.Share{SignedHeader: f.batch.SignedHeader, Data: f.batch.Codeword.Share(n.index)})
	}
	return e
}
