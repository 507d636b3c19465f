package agree

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/hex"
	"fmt"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// smallRecords returns every record of three epochs with two checkpoints each, three indexes and four numbers.
func smallRecords() (all []Vote) {
	for epoch := uint32(1); epoch <= 3; epoch++ {
		for branch := range byte(2) {
			checkpoint := chain.Hash{byte(epoch), branch}
			for first := uint64(1); first <= 4; first++ {
				name := chain.Hash{byte(epoch), branch, byte(first)}
				all = append(all, Vote{Position: chain.Position{Epoch: epoch}, Name: name, Checkpoint: checkpoint, Fingerprint: name, FirstSeq: first, NextSeq: first})
				for index := uint32(1); index <= 3; index++ {
					for next := first; next <= 4; next++ {
						name := chain.Hash{byte(epoch), branch, byte(first), byte(index), byte(next)}
						all = append(all, Vote{Position: chain.Position{Epoch: epoch, Index: index}, Name: name, Checkpoint: checkpoint, Fingerprint: name, FirstSeq: first, NextSeq: next})
					}
				}
			}
		}
	}
	return all
}

func TestRecordsThatAreNoRivalsShareNoNumber(t *testing.T) {
	records := smallRecords()
	for _, a := range records {
		for _, b := range records {
			areRivals := Rivals(&a, &b)
			if areRivals != Rivals(&b, &a) {
				t.Fatalf("it matters which comes first of %+v and %+v", a, b)
			}
			shareANumber := max(a.FirstSeq, b.FirstSeq) < min(a.NextSeq, b.NextSeq)
			if a != b && shareANumber && !areRivals {
				t.Fatalf("%+v and %+v could both be agreed", a, b)
			}
			span := a.Span()
			if _, inSpan := RivalIn(&span, a.Position.Epoch, &b); a.Position != b.Position && inSpan != areRivals {
				t.Fatalf("storing %+v changes whether it is a rival of %+v", a, b)
			}
		}
	}
}

func TestAnHonestChainHasNoRivals(t *testing.T) {
	world := fixture.NewWith(true)
	host := world.Enroll("web-1", 1)
	var votes []Vote
	for epoch := uint32(1); epoch <= 3; epoch++ {
		votes = append(votes, ForCheckpoint(host.Begin()))
		for _, batch := range []*chain.Batch{host.Batch(chain.More, []byte("a")), host.Batch(chain.More), host.Batch(chain.Turn, []byte("b"))} {
			vote := ForBatch(host.Stream(), epoch, &batch.SignedHeader)
			for _, isMarked := range []bool{false, true} {
				if vote.ReceiptHash(isMarked) != batch.ReceiptHash(isMarked) {
					t.Errorf("a server signs another hash than the host expects, where marked is %v", isMarked)
				}
			}
			votes = append(votes, vote)

			batch.Signature[0]++
			if spoiled := ForBatch(host.Stream(), epoch, &batch.SignedHeader); !Rivals(&vote, &spoiled) {
				t.Error("a copy with another signature is no rival")
			}
		}
	}
	for _, a := range votes {
		for _, b := range votes {
			if Rivals(&a, &b) {
				t.Fatalf("%v and %v are rivals", a.Position, b.Position)
			}
		}
	}

	twin := world.Enroll("web-1", 1)
	twin.Tree.EraseThrough(5)
	twin.Tip = host.Tip
	if other := ForCheckpoint(twin.Begin()); !Rivals(&votes[0], &other) {
		t.Error("a later epoch of another enrollment is no rival")
	}
}

// The value is the one in docs/formats/wire.md.
func TestAnEchoIsALocatorAndACBCMAC(t *testing.T) {
	var key Key
	var name chain.Hash
	for i := range name {
		key[i%len(key)] = byte(i % len(key))
		name[i] = byte(0x20 + i)
	}
	block, err := aes.NewCipher(key[:])
	if err != nil {
		t.Fatal(err)
	}
	var encrypted chain.Hash
	cipher.NewCBCEncrypter(block, make([]byte, aes.BlockSize)).CryptBlocks(encrypted[:], name[:])

	echo := NewEchoer(key).Echo(&name, Alone)
	got := fmt.Sprintf("%08x%016x", echo.Locator, echo.Tag)
	if want := hex.EncodeToString(name[:4]) + hex.EncodeToString(encrypted[16:24]); got != want || got != "202122232506b7d83eb9978a" {
		t.Errorf("the echo is %s, want %s", got, want)
	}
}
