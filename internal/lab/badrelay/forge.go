package badrelay

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// One answer in so many is forged. The true ones in between keep a host from leaving
// before it has asked what the servers hold.
const forgeEvery = 8

// A forger makes false answers for one host. It signs with the keys of the hostile servers
// where it has them, and otherwise with the relay's own.
type forger struct {
	front    *Front
	random   *rand.Rand
	previous []chain.Receipt // good, but for another request
}

func (f *forger) replace(frame wire.Frame) []wire.Message {
	var saved wire.Saved
	var held wire.RelayHeld
	switch {
	case frame.Kind == wire.KindRelayHeld && frame.Decode(&held) == nil && len(held.Words) > 0:
		return []wire.Message{f.allHoldEverything(held)}
	case frame.Kind == wire.KindSaved && frame.Decode(&saved) == nil && len(saved.Receipts) > 0:
		previous := f.previous
		f.previous = slices.Clone(saved.Receipts)
		if f.random.IntN(forgeEvery) == 0 {
			return f.insteadOf(&saved, previous)
		}
	}
	return []wire.Message{frame.Raw()}
}

// insteadOf returns answers that have no seven good receipts.
func (f *forger) insteadOf(saved *wire.Saved, previous []chain.Receipt) []wire.Message {
	one := &saved.Receipts[f.random.IntN(len(saved.Receipts))]
	switch f.random.IntN(10) {
	case 0:
		one.Signature[f.random.IntN(len(one.Signature))] ^= 1
	case 1:
		one.Load = ^one.Load // to make the host linger, or hurry
	case 2:
		one.Time += time.Hour.Microseconds()
	case 3:
		saved.Receipts = slices.Repeat([]chain.Receipt{*one}, disperse.Quorum)
	case 4:
		saved.Receipts = saved.Receipts[:min(len(saved.Receipts), disperse.Quorum-1)]
	case 5:
		saved.Receipts = previous
	case 6:
		receipt := *one
		for i := range saved.Receipts {
			receipt.Server = uint8(i)
			saved.Receipts[i] = receipt
		}
	case 7:
		return []wire.Message{&wire.Error{Code: wire.CodeDenied, Text: trust.ErrRevoked.Error()}}
	case 8:
		file := slices.Clone(f.front.config.Cluster.Marshal())
		file[len(file)/2] ^= 1
		return []wire.Message{&wire.ClusterFile{File: file}}
	default:
		return f.allRefuse(saved.ID, oneOf(f.random, wire.CodeDenied, wire.CodeExpired, wire.CodeRival, wire.CodeOverAllowance))
	}
	return []wire.Message{saved}
}

// allRefuse tries to make the host stop, give its entries up or slow down.
func (f *forger) allRefuse(id uint64, code wire.Code) (refusals []wire.Message) {
	for server := range disperse.Servers {
		refusal := wire.Refusal{ID: id, Reason: wire.Error{Code: code, Text: "no"}}
		if code == wire.CodeOverAllowance {
			refusal.Word = f.word(server, chain.Word{Kind: chain.WordOverAllowance, Time: time.Now().UnixMicro()})
		}
		refusals = append(refusals, &wire.RelayRefusal{Server: uint8(server), Refusal: refusal})
	}
	return refusals
}

// allHoldEverything tries to make the host drop what the servers that we starve still lack (R31).
func (f *forger) allHoldEverything(held wire.RelayHeld) *wire.RelayHeld {
	var answered disperse.Set
	for _, word := range held.Words {
		answered = answered.With(int(word.Server))
	}
	for server := range disperse.Servers {
		if !answered.Has(server) {
			held.Words = append(held.Words, *f.word(server, held.Words[0]))
		}
	}
	return &held
}

// word returns a word like the model, in a server's name, about a whole epoch.
func (f *forger) word(server int, model chain.Word) *chain.Word {
	model.Server = uint8(server)
	model.Indexes = []chain.Range{{First: 0, Last: chain.MaxEpochBatches}}
	model.Sign(f.front.config.Cluster.ID(), f.keyFor(server))
	return &model
}

func (f *forger) keyFor(server int) ed25519.PrivateKey {
	if key, isStolen := f.front.config.Ring.Key(server); isStolen {
		return key
	}
	return f.front.config.Relay.Identity.Link()
}
