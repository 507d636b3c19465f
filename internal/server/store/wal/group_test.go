package wal

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

func someRecord(n int) Record {
	size := (1 + rand.N(200)) * disperse.Unit
	r := Record{Stream: chain.Stream{Host: "host", Life: uint32(n + 1)}, Epoch: 1, Received: int64(n)}
	r.Share.Header = chain.Header{Index: 1, FirstSeq: 1, Count: 1, Size: uint32(size)}
	r.Share.Fingerprint = r.Share.Sum()
	r.Share.Data = bytes.Repeat([]byte{byte(n)}, size/disperse.Needed)
	return r
}

// A commit may be tried again in another log, and in memory that an earlier log has been in.
func TestAGroupReadsBackAsItsRecordsWhetherTheyWereLentOrAdded(t *testing.T) {
	var g Group
	for range 50 {
		var want []Entry
		for n := range 1 + rand.N(100) {
			r := someRecord(n)
			want = append(want, EntryOf(&r))
			if rand.N(2) == 0 {
				g.Add(&r)
				continue
			}
			encoded := AppendFrame(nil, &r)
			if parsed, err := ParseFrame(encoded); err != nil || !reflect.DeepEqual(parsed, r) || len(encoded) > FrameBound(&r) {
				t.Fatalf("a frame of %d bytes does not give its record back: %v", len(encoded), err)
			}
			g.Lend(encoded, &want[n])
		}
		var scanned []Entry
		for id := uint64(1); id <= 2; id++ {
			b := durable.Aligned(g.Size())
			copy(b, bytes.Repeat([]byte{0xff}, len(b)))
			g.EncodeIn(b, id, 7)
			scanned = nil
			isSound := Scan(b, id, func(e *Entry) { scanned = append(scanned, *e) }, func(int64) {})
			if !isSound || !bytes.Equal(b, g.Encode(id, 7)) {
				t.Fatalf("attempt %d is not sound, or depends on what the memory had", id)
			}
		}
		for i := range want {
			want[i].At = scanned[i].At
		}
		if !reflect.DeepEqual(scanned, want) || !reflect.DeepEqual(g.HandOver(nil), want) || g.Len() > 0 {
			t.Fatal("the entries differ")
		}
	}
}
