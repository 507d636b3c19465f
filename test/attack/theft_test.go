package attack

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"unsafe"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Everything is saved on exactly seven, so that the thief finds three honest
// servers who know nothing, besides three of its own.
var (
	accomplices = servers(0, 1, 2)
	holders     = servers(3, 4, 5, 6)
	laggards    = servers(7, 8, 9)
)

// memory returns an unexported field, as a thief who reads the process has it.
func memory[T any](owner any, field string) *T {
	f := reflect.ValueOf(owner).Elem().FieldByName(field)
	return reflect.NewAt(f.Type(), unsafe.Pointer(f.UnsafeAddr())).Interface().(*T)
}

// clone copies all that a host has in memory and on disk.
func (h *host) clone(t *testing.T) *host {
	c, inner, epoch := *h, *h.Host, *h.Epoch
	tree, err := seal.ParseTree(h.Tree.Append(nil))
	check(t, err)
	epoch.Signer.Key = slices.Clone(epoch.Signer.Key)
	body := memory[[]byte](&epoch.Sealer, "body")
	*body = slices.Clone(*body)
	inner.Tree, inner.Epoch, c.Host, c.parts = tree, &epoch, &inner, slices.Clone(h.parts)
	return &c
}

// A theft is a host that has saved entries 1-20 in epoch 1 and 21-30 in the open
// epoch 2, and whoever has taken it.
type theft struct {
	site          *site
	victim, thief *host
}

func newTheft(t *testing.T, s *site, name string, pending int) *theft {
	h := s.host(name)
	s.noRepair(h.name())
	h.to = accomplices | holders
	h.epoch(t, 4, chain.Turn)
	h.epoch(t, 2, chain.More)
	h.save(t)
	h.log(pending)
	thief := h.clone(t)
	thief.to = everyone
	thief.says = func(seq uint64) string { return fmt.Sprintf("thief %04d", seq) }
	return &theft{s, h, thief}
}

// recoverTicketKeys gives the thief the ticket keys of the whole epoch, which the host has erased.
// He has them if he copied the memory as the epoch began, and the host ran on. With them his rivals
// reach the laggards, and so a test shows that what it checks does not depend on the tickets.
func (f *theft) recoverTicketKeys() {
	for i, server := range f.site.World.Servers {
		_, secret, _ := f.thief.Epoch.Checkpoint.Unwrap(i, server.Keys[0].Unwrap)
		f.thief.Epoch.Signer.Tickets[i] = secret.Ratchet(1)
	}
}

// rewind makes the thief's open batch claim an earlier position.
func (f *theft) rewind(index uint32) {
	f.recoverTicketKeys()
	was := f.victim.at(2, index).batch
	open := memory[chain.Header](&f.thief.Epoch.Sealer, "open")
	open.Index, open.FirstSeq, f.thief.Epoch.Signer.Prev = index, was.FirstSeq, was.Prev
}

// resign returns a saved batch under a header that the thief has changed and signed.
func (f *theft) resign(index uint32, change func(*chain.Header)) *part {
	b, signer := *f.victim.at(2, index).batch, &f.thief.Epoch.Signer
	change(&b.Header)
	b.Fingerprint = b.Sum()
	b.Signature = trust.Sign(signer.Key, b.Fingerprint[:])
	return f.add(&b)
}

// add gives b the tickets that make servers take it, and queues it.
func (f *theft) add(b *chain.Batch) *part {
	f.recoverTicketKeys()
	return f.addWithStolenKeys(b)
}

// addWithStolenKeys queues b with the best tickets that the thief can make from the keys that he has.
// They are good at every index whose key the host had not erased.
func (f *theft) addWithStolenKeys(b *chain.Batch) *part {
	ratchets := f.thief.Epoch.Signer.Tickets
	for i := range b.Tickets {
		b.Tickets[i] = b.Ticket(&ratchets[i])
	}
	p := &part{checkpoint: f.thief.Epoch.Checkpoint, batch: b}
	f.thief.parts = append(f.thief.parts, p)
	return p
}

// plant offers what the thief has sealed to all ten, and returns an investigator
// to whom the accomplices serve it, first, in place of what was there.
func (f *theft) plant(t *testing.T) *investigator {
	return f.site.investigator(t).hears(holders, late).hears(accomplices, f.serving(f.thief.offer(t)...))
}

// serving returns the story of a server that holds parts, given in order.
func (f *theft) serving(parts ...*part) *hostile.Story {
	return &hostile.Story{Planted: func(server int) (epochs []*hostile.Epoch) {
		for _, p := range parts {
			if n := len(epochs); n == 0 || epochs[n-1].Number != p.checkpoint.Epoch {
				epochs = append(epochs, &hostile.Epoch{Server: server, Stream: p.checkpoint.Stream(), Number: p.checkpoint.Epoch,
					Checkpoints: opened(f.site.World, server, p.checkpoint)})
			}
			if e := epochs[len(epochs)-1]; p.batch != nil {
				e.Shares = append(e.Shares, p.shareFor(e))
			}
		}
		return epochs
	}}
}

// opened returns c with a server's key share.
func opened(w *fixture.World, server int, c *chain.Checkpoint) []hostile.Checkpoint {
	share, _, _ := c.Unwrap(server, w.Servers[server].Keys[0].Unwrap) // a test would fail on the zero share
	return []hostile.Checkpoint{{Checkpoint: c, KeyShare: &share}}
}

// refusedByHolders checks R9: no server that holds the original signs for p.
func refusedByHolders(t *testing.T, p *part) {
	t.Helper()
	if p.acked&holders != 0 {
		t.Errorf("servers %010b hold the original, and acknowledged a rival", p.acked&holders)
	}
}

// wasRefusedForItsTicket checks that a thief's offer has reached the servers, and why it has failed.
func wasRefusedForItsTicket(t *testing.T, p *part, by disperse.Set) {
	t.Helper()
	for i := range by.All() {
		if code, wasRefused := p.refusals[i]; !wasRefused || code != wire.CodeInvalid {
			t.Errorf("server %d has not refused the ticket of a position that was signed before the theft", i)
		}
	}
}

// speakAsHost makes the thief's next entries look honest to outcome.is. What it
// appends at new positions is valid: nothing is promised of that.
func (f *theft) speakAsHost() { f.thief.says = f.victim.says }
