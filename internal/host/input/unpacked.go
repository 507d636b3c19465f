package input

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"

	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// wasUnpacked reports whether a rotated file has the text of a gzip file beside it that has been dealt
// with. Its times are new if zcat has made it, but the gzip file ends in the checksum and the size of that text.
func (f *follower) wasUnpacked(file *os.File, v version) bool {
	packed, isRegular := versionAt(v.path + ".gz")
	if head := f.head(); !isRegular || head == nil || packed.modified > head.horizon {
		return false
	}
	packedFile, err := f.openChecked(packed)
	if err != nil {
		return false
	}
	defer packedFile.Close()
	var end struct{ Sum, Size uint32 }
	endSize := int64(binary.Size(end))
	err = binary.Read(io.NewSectionReader(packedFile, packed.size-endSize, endSize), binary.LittleEndian, &end)
	if err != nil || v.size == 0 || end.Size != uint32(v.size) {
		return false
	}
	sum, buf := crc32.NewIEEE(), make([]byte, 64<<10)
	defer clear(buf)
	seal.Erasing(func() { _, err = io.CopyBuffer(sum, io.NewSectionReader(file, 0, v.size), buf) })
	return err == nil && sum.Sum32() == end.Sum
}
