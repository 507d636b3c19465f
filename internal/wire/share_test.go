package wire_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// someBatches returns an epoch's ticket keys and its batches, whose times run forwards and backwards.
func someBatches() ([disperse.Servers]seal.TicketRatchet, []*chain.Batch) {
	h := fixture.New().Enroll("web-1", 1)
	h.Begin()
	keys := h.Epoch.Signer.Tickets
	var batches []*chain.Batch
	for i, step := range []int64{80_000, 80_000, -5000, 0, 1 << 40} {
		h.Now += step
		batches = append(batches, h.Batch(chain.More, make([]byte, 300*i)))
	}
	return keys, append(batches, h.Batch(chain.Turn))
}

func encodeShares(slot uint32, server int, batches ...*chain.Batch) (encoded []byte) {
	var trail wire.Trail
	var share wire.OfferedShare
	for _, b := range batches {
		share.Set(b, server)
		encoded = trail.Append(encoded, slot, &share)
	}
	return encoded
}

func TestSharesComeBackWholeWhetherOrNotTheyFollow(t *testing.T) {
	_, all := someBatches()
	sent := []*chain.Batch{all[0], all[1], all[2], all[4], all[5], all[3], all[3], all[4]}
	wantFollows := []bool{false, true, true, false, true, false, false, true}
	for server := range disperse.Servers {
		r := codec.NewReader(encodeShares(wire.MaxSlots-1, server, sent...))
		var trail wire.Trail
		var got wire.OfferedShare
		for i, b := range sent {
			slot, follows := got.Read(r, server)
			if slot != wire.MaxSlots-1 || follows != wantFollows[i] || !trail.Complete(&got, follows, b.Checkpoint, server) {
				t.Fatalf("server %d, share %d: slot %d, follows %v", server, i, slot, follows)
			}
			isSame := got.Share.SignedHeader == b.SignedHeader && got.Ticket == b.Tickets[server]
			if !isSame || !bytes.Equal(got.Share.Data, b.Codeword.Share(server)) {
				t.Fatalf("server %d, share %d came back changed", server, i)
			}
		}
		if err := r.Done(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAShareThatFollowsNoneIsNotCompleted(t *testing.T) {
	_, all := someBatches()
	second := encodeShares(0, 3, all[0], all[1])[len(encodeShares(0, 3, all[0])):]
	var share wire.OfferedShare
	_, follows := share.Read(codec.NewReader(second), 3)
	if new(wire.Trail).Complete(&share, follows, all[1].Checkpoint, 3) {
		t.Error("it was completed")
	}
}

func TestAShareThatFollowsTakesAbout200BytesBesidesItsData(t *testing.T) {
	_, all := someBatches()
	overhead := 0
	for server := range disperse.Servers {
		overhead += len(encodeShares(1000, server, all[0], all[1])) - len(encodeShares(1000, server, all[0]))
		overhead -= len(all[1].Codeword.Share(server))
	}
	if mean := overhead / disperse.Servers; mean > 200+len(all[1].Stamp) {
		t.Errorf("it takes %d", mean)
	}
}

func TestSharesAreEncodedAndDecodedWithoutAllocating(t *testing.T) {
	_, all := someBatches()
	var sent, received wire.OfferedShare
	var buffer []byte
	allocations := testing.AllocsPerRun(10, func() {
		var carriers, servers wire.Trail
		for _, b := range all {
			sent.Set(b, 3)
			buffer = carriers.Append(buffer[:0], 7, &sent)
			if _, follows := received.Read(codec.NewReader(buffer), 3); follows {
				servers.Place(&received.Share.Header)
			}
			servers.Advance(&b.SignedHeader)
		}
	})
	if allocations > 0 {
		t.Errorf("%v allocations for %d shares", allocations, len(all))
	}
}

func TestATicketCoversEveryByteOfAnOffer(t *testing.T) {
	keys, all := someBatches()
	passes := func(encoded []byte, server int) bool {
		var trail wire.Trail
		var share wire.OfferedShare
		r := codec.NewReader(encoded)
		for range 2 {
			slot, follows := share.Read(r, server)
			if slot != 0 || r.Err() != nil || !trail.Complete(&share, follows, all[0].Checkpoint, server) {
				return false
			}
			ratchet := keys[server]
			ratchet.Advance(share.Share.Index)
			arrivals := []chain.Arrival{{Share: &share.Share, Path: share.Path, Ticket: share.Ticket, Key: *ratchet.Key()}}
			chain.NameArrivals(server, arrivals)
			chain.CheckArrivals(server, arrivals)
			if !arrivals[0].Good {
				return false
			}
		}
		return r.Done() == nil
	}
	encoded := encodeShares(0, 3, all[0], all[1])
	if !passes(encoded, 3) || passes(encoded, 2) {
		t.Fatal("an offer must pass at its own server only")
	}
	for i := range encoded {
		changed := slices.Clone(encoded)
		changed[i] ^= 1
		if passes(changed, 3) {
			t.Fatalf("byte %d can be changed", i)
		}
	}
}

// FuzzShares does what a relay does with a host's Resend: it decodes the shares, and encodes
// them again for a server. That server must find them well formed, and the same.
func FuzzShares(f *testing.F) {
	_, all := someBatches()
	f.Add(encodeShares(0, 3, all...))
	f.Add(encodeShares(0, 3, all[3], all[1]))
	fuzz.Run(f, func(t *testing.T, encoded []byte) {
		var fromHost, toServer, atServer wire.Trail
		var share, again wire.OfferedShare
		var forwarded []byte
		for r := codec.NewReader(encoded); r.Len() > 0; {
			_, follows := share.Read(r, 3)
			if r.Err() != nil || !fromHost.Complete(&share, follows, chain.Hash{1}, 3) {
				return
			}
			forwarded = toServer.Append(forwarded[:0], wire.MaxSlots-1, &share)
			if len(forwarded) > wire.MaxShareOverhead+len(share.Share.Data) {
				t.Fatalf("%d bytes for %d of data", len(forwarded), len(share.Share.Data))
			}
			received := codec.NewReader(forwarded)
			_, follows = again.Read(received, 3)
			if received.Done() != nil || !atServer.Complete(&again, follows, chain.Hash{1}, 3) {
				t.Fatal("the server cannot read what the relay has passed on")
			}
			if again.Share.SignedHeader != share.Share.SignedHeader {
				t.Fatal("the server reads another header")
			}
		}
	})
}
