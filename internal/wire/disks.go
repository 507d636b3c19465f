package wire

import "github.com/shardwitness/shardwitness/internal/protocol/codec"

const (
	maxDisks     = 512
	maxDiskPath  = 1024
	maxDiskState = 32
)

// A Disk is what a server says of one of its disks.
type Disk struct {
	Path  string
	State string // a word of docs/storage.md
	// NeedsOperator says that something is wrong with it.
	NeedsOperator bool
	// Bytes: free, in all, in the server's segments, and lost and not yet repaired.
	Free, Total, Held, Lost uint64
}

func appendDisks(b []byte, disks []Disk) []byte {
	b = codec.Uvarint(b, len(disks))
	for _, d := range disks {
		b = codec.Bytes(b, []byte(d.Path))
		b = codec.Bytes(b, []byte(d.State))
		b = codec.Bool(b, d.NeedsOperator)
		for _, bytes := range [...]uint64{d.Free, d.Total, d.Held, d.Lost} {
			b = codec.U64(b, bytes)
		}
	}
	return b
}

func readDisks(r *codec.Reader) (disks []Disk) {
	for range r.Count(maxDisks, 3+4*8) {
		disks = append(disks, Disk{Path: string(r.Bytes(maxDiskPath)), State: string(r.Bytes(maxDiskState)), NeedsOperator: r.Bool(),
			Free: r.U64(), Total: r.U64(), Held: r.U64(), Lost: r.U64()})
	}
	return disks
}
