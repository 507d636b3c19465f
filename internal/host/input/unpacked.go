package input

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// wasUnpacked reports whether a rotated file has the text of a gzip file beside it that has been dealt
// with. Its times are new if zcat has made it, but the gzip file ends in the checksum and the size of that text.
func (f *follower) wasUnpacked(file *os.File, v version) bool {
	packed, isRegular := versionAt(v.path + ".gz")
	if head := f.head(); !isRegular || head == nil || packed.modified > head.horizon {
		return false
	}
	return f.endOf(packed).fits(file, v.size)
}

// A gzipEnd is zero if it cannot be read.
type gzipEnd struct{ Sum, Size uint32 }

func (f *follower) endOf(packed version) (end gzipEnd) {
	f.peek(packed, func(file *os.File) {
		size := int64(binary.Size(end))
		binary.Read(io.NewSectionReader(file, packed.size-size, size), binary.LittleEndian, &end)
	})
	return end
}

func (end gzipEnd) fits(file *os.File, size int64) bool {
	if size == 0 || end.Size != uint32(size) {
		return false
	}
	var err error
	sum, buf := crc32.NewIEEE(), make([]byte, 64<<10)
	defer clear(buf)
	seal.Erasing(func() { _, err = io.CopyBuffer(sum, io.NewSectionReader(file, 0, size), buf) })
	return err == nil && sum.Sum32() == end.Sum
}

// An arrival is a file that has come with a member's name in this run. The log of that name may have been read
// and compressed long ago, and a member's log goes without a note. So unpacking it would repeat it in silence (R25).
type arrival struct {
	isSuspect bool
	end       gzipEnd // of an older gzip file of the same name, until the file has had that size
}

func (f *follower) arrivalOf(v version) arrival {
	a := arrival{isSuspect: f.isMember && v.current && v.born != 0}
	if packed, isRegular := versionAt(v.path + ".gz"); a.isSuspect && isRegular && packed.born <= v.born {
		a.end = f.endOf(packed)
	}
	return a
}

// noteOldText comes before each turn of l. Most programs that unpack or restore a file date it back, but only once it is whole.
func (f *follower) noteOldText(l *logFile) {
	a := &l.arrival
	if !a.isSuspect {
		return
	}
	isOld := false
	if l.modified < l.born-int64(rotationQuiet) {
		var status unix.Stat_t
		isOld = unix.Fstat(int(l.file.Fd()), &status) == nil && status.Ctim.Nano() >= l.born // or the clock was put back
	}
	if a.end.Size != 0 && a.end.Size == uint32(l.size) {
		isOld = isOld || a.end.fits(l.file, l.size)
		a.end = gzipEnd{}
	}
	if isOld {
		f.out.warn("the file was unpacked or restored, so its lines are old, and may have been sealed before")
		f.out.input.Report(emitter.SourceDropped, 0)
		a.isSuspect = false
	}
}
