package input

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// sizeStep is how coarsely a position gives a file's size. It is four times the
// padding of a batch, so it tells less of a line's length than the batch does.
const sizeStep = 1 << 10

// A position is what the spool keeps of a place.
//
// A thief gets the spool, perhaps long after the file is gone, and can run any
// check that the emitter can. So a position has nothing that is computed from the
// file's text, under whatever hash or key. Nor has it the offset, since two offsets
// give the length of the lines between them. It counts lines, as batches' headers
// do anyway, and the offset is found again by counting them in the file.
type position struct {
	fileFacts
	Lines   int64
	Unended bool // the last of them had no newline

	// Size is the offset, rounded up to sizeStep. Only at a clean stop is it Exact:
	// one length, of all that was read, by which a small file that was emptied and
	// filled again while the emitter was away is told from one that grew.
	Size  int64
	Exact bool
}

// coarse returns the position that is spooled with an entry.
func (p place) coarse() position {
	return position{fileFacts: p.fileFacts, Lines: p.Lines, Unended: p.Unended, Size: roundUp(p.Offset)}
}

// exact returns the position that is spooled at a clean stop.
func (p place) exact() position {
	stored := p.coarse()
	stored.Size, stored.Exact = p.Offset, true
	return stored
}

func roundUp(offset int64) int64 { return (offset + sizeStep - 1) / sizeStep * sizeStep }

func (p position) encode() []byte {
	b := codec.U64(make([]byte, 0, 64), p.Inode)
	for _, n := range [...]int64{p.Born, p.Modified, p.NewestRotated, p.LeftModified, p.Lines, p.Size} {
		b = codec.I64(b, n)
	}
	return codec.Bool(codec.Bool(b, p.Unended), p.Exact)
}

func decodePosition(b []byte) (p position, err error) {
	r := codec.NewReader(b)
	p.Inode = r.U64()
	for _, n := range [...]*int64{&p.Born, &p.Modified, &p.NewestRotated, &p.LeftModified, &p.Lines, &p.Size} {
		*n = r.I64()
	}
	p.Unended = r.Bool()
	p.Exact = r.Bool()
	if r.Done() != nil || p.Lines < 0 || p.Size < p.Lines {
		return p, errors.New("the position in the spool is not one of a followed file")
	}
	return p, nil
}

// find counts p's lines in f, and returns the place after them. It reports
// whether that is where p says it should be.
func (p position) find(f *os.File) (_ place, fits bool, _ error) {
	offset, lines, err := countLines(f, p.Lines, p.Size)
	if err != nil {
		return place{}, false, err
	}
	if p.Unended && lines == p.Lines-1 {
		lines++
	}
	sizeFits := offset == p.Size || !p.Exact && roundUp(offset) == p.Size
	if lines != p.Lines || !sizeFits {
		return place{}, false, nil
	}
	found := place{fileFacts: p.fileFacts, Offset: offset, Lines: lines, Unended: p.Unended}
	size := min(offset, sampleSize)
	found.Head, err = sampleOf(f, 0, size)
	if err == nil {
		found.Tail, err = sampleOf(f, offset-size, size)
	}
	return found, err == nil, err
}

// countLines reads f until it has passed the wanted number of newlines, or limit
// bytes, or the file's end. It returns how far it got.
func countLines(f *os.File, wanted, limit int64) (offset, lines int64, err error) {
	buf := make([]byte, min(limit, 256<<10))
	defer clear(buf)
	for lines < wanted && offset < limit && err == nil {
		var n int
		n, err = f.ReadAt(buf[:min(int64(len(buf)), limit-offset)], offset)
		seal.Erasing(func() { // a search leaves text in registers
			for rest := buf[:n]; len(rest) > 0 && lines < wanted; {
				line, _, ended := bytes.Cut(rest, newline)
				length := len(line)
				if ended {
					length++
					lines++
				}
				rest, offset = rest[length:], offset+int64(length)
			}
		})
	}
	if err == io.EOF {
		err = nil
	}
	return offset, lines, err
}

// locate finds a position of an earlier run among the versions of a file. If it
// is in none of them, it says what has become of the file instead.
func locate(all []version, p position) (place, emitter.Trouble, error) {
	if p.Inode == 0 {
		return place{fileFacts: p.fileFacts}, 0, nil // the last run was between two files
	}
	v, trouble, err := holderOf(all, p)
	if trouble != 0 || err != nil {
		return place{}, trouble, err
	}
	f, err := v.open()
	if err != nil {
		return place{}, 0, err
	}
	defer f.Close()
	found, fits, err := p.find(f)
	if err != nil {
		return place{}, 0, err
	}
	// A log changes only by growing. This one has had its end cut off, or has been
	// rewritten to the same length.
	changedInPlace := v.current && v.size == found.Offset && found.Offset > 0 && v.modified != p.Modified
	if !fits || changedInPlace {
		return place{}, emitter.SourceCut, nil
	}
	found.Inode, found.Born = v.inode, v.born
	return found, 0, nil
}

// holderOf returns the version that should have the lines which were being read:
// the same file under whatever name, or the copy made before it was truncated.
func holderOf(all []version, p position) (version, emitter.Trouble, error) {
	same := slices.IndexFunc(all, p.isOf)
	if same >= 0 && !all[same].current {
		return all[same], 0, nil
	}
	if same < 0 {
		return version{}, emitter.SourceLost, nil
	}
	for _, v := range all {
		if v.current || v.made() <= p.NewestRotated {
			continue
		}
		// The file has kept its name, so a rotated one that is new is a copy of it.
		untouched, err := beginsWith(all[same], v)
		if err != nil || !untouched {
			return v, 0, err
		}
	}
	return all[same], 0, nil
}

// beginsWith reports whether a file still begins with a copy that was made of it,
// going by both ends of the copy.
func beginsWith(file, copied version) (bool, error) {
	if file.size < copied.size {
		return false, nil
	}
	var samples [2][2]sample
	size := min(copied.size, sampleSize)
	for i, v := range []version{file, copied} {
		f, err := v.open()
		if err != nil {
			return false, err
		}
		defer f.Close()
		for j, offset := range []int64{0, copied.size - size} {
			samples[i][j], err = sampleOf(f, offset, size)
			if err != nil {
				return false, err
			}
		}
	}
	return samples[0] == samples[1], nil
}
