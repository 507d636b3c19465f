package wire_test

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/tune/lanes"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func addBodies(f *testing.F, kind wire.Kind) {
	for _, m := range samples() {
		if m.Kind() == kind {
			f.Add(m.Append(nil))
		}
	}
}

// FuzzParcel computes the root of whatever is decoded, as a server does.
func FuzzParcel(f *testing.F) {
	addBodies(f, wire.KindParcel)
	f.Add([]byte{0, 0, 0, 0, 1}) // no items
	f.Add([]byte{0, 1, 0, 0, 1}) // none that is carried
	f.Add([]byte{0, 1, 2, 0, 1}) // one beyond the size
	f.Add([]byte{0, 1, 1, 2, 1}) // an urgent one that is not carried

	h := lanes.Get() // outside the limit, which a new one nearly fills whatever the input
	defer h.Close()
	fuzz.Run(f, func(t *testing.T, body []byte) {
		var m wire.Parcel
		if (wire.Frame{Kind: wire.KindParcel, Body: body}).Decode(&m) != nil {
			return
		}
		if m.Carried == 0 || m.Carried&^parcel.First(m.Size) != 0 || m.Urgent&^m.Carried != 0 {
			t.Fatalf("of %d items, %b are carried and %b urgent", m.Size, m.Carried, m.Urgent)
		}
		new(parcel.Tree).RootOf(h, make([]chain.Hash, m.Size), &m.Column)
	})
}

func FuzzParcelAck(f *testing.F) {
	addBodies(f, wire.KindParcelAck)
	fuzz.Run(f, func(t *testing.T, body []byte) {
		var m wire.ParcelAck
		if (wire.Frame{Kind: wire.KindParcelAck, Body: body}).Decode(&m) != nil {
			return
		}
		ids := m.AppendIDs(nil)
		if len(ids) < len(m.Parts) || len(ids) > chain.MaxCommit {
			t.Fatalf("%d parts answer %d items", len(m.Parts), len(ids))
		}
	})
}
