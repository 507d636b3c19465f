package search

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A Hit is a proven entry that matches, or that is a neighbour of one. Its Data is valid only during the call that passes it.
type Hit struct {
	rebuild.Entry
	IsContext bool
	// IsAfterStop means that it was sealed soon after a time in which the host was not recording, and may have been logged then.
	IsAfterStop bool
	// MayNotMatch means that it has too many views to tell. Only a feed passes those on, so no file of hits has this.
	MayNotMatch bool
}

// A file of hits has, for each, its length in four bytes and its encoding.
const (
	maxName       = 4 << 10
	maxEncodedHit = chain.MaxEntry + 4*maxName
)

func (h *Hit) appendHead(b []byte) []byte {
	b = codec.Bytes(b, h.Host)
	b = codec.U32(b, h.Life)
	b = codec.U64(b, h.Seq)
	b = codec.I64(b, h.Time.UnixMicro())
	b = codec.I64(b, h.Witnessed.UnixMicro())
	b = codec.Bytes(b, h.Source)
	b = codec.Bytes(b, h.Sender)
	b = codec.Bool(b, h.IsContext)
	return codec.Bool(b, h.IsAfterStop)
}

func (h *Hit) decode(b []byte) error {
	r := codec.NewReader(b)
	readName(r, &h.Host)
	h.Life = r.U32()
	h.Seq = r.U64()
	h.Time = time.UnixMicro(r.I64()).UTC()
	h.Witnessed = time.UnixMicro(r.I64()).UTC()
	readName(r, &h.Source)
	readName(r, &h.Sender)
	h.IsContext = r.Bool()
	h.IsAfterStop = r.Bool()
	h.Data = r.Rest()
	return r.Err()
}

// readName makes no new string for a name that is the same as before.
func readName(r *codec.Reader, name *string) {
	if read := r.Bytes(maxName); string(read) != *name {
		*name = string(read)
	}
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A hitsFile is made at its first hit, since most hosts have none.
type hitsFile struct {
	path string
	key  scratchKey
	file *os.File
	out  *bufio.Writer
	head []byte
	sum  uint32
}

func (f *hitsFile) write(h *Hit) (err error) {
	if f.file == nil {
		if f.file, err = durable.OpenPrivate(f.path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC); err != nil {
			return err
		}
		to, err := f.key.writer(f.file)
		f.out = bufio.NewWriterSize(to, fileBuffer)
		if err != nil {
			return err
		}
	}
	f.head = h.appendHead(append(f.head[:0], 0, 0, 0, 0))
	binary.BigEndian.PutUint32(f.head, uint32(len(f.head)-4+len(h.Data)))
	f.sum = crc32.Update(crc32.Update(f.sum, castagnoli, f.head), castagnoli, h.Data)
	f.out.Write(f.head) // the next write returns its error
	_, err = f.out.Write(h.Data)
	return err
}

// finish closes the file, and reports whether there is one.
func (f *hitsFile) finish() (exists bool, err error) {
	if f.file == nil {
		return false, nil
	}
	return true, cmp.Or(f.out.Flush(), f.file.Close())
}

// discard removes the file, unless it has been renamed. The next hit would begin a new one.
func (f *hitsFile) discard() {
	if f.file != nil {
		f.file.Close()
		os.Remove(f.path)
	}
	f.file, f.sum = nil, 0
}

func sumOf(path string, key scratchKey) (uint32, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	hits, err := key.reader(file)
	if err != nil {
		return 0, err
	}
	sum := crc32.New(castagnoli)
	_, err = io.Copy(sum, hits)
	return sum.Sum32(), err
}

// A hitsReader reads one file of hits.
type hitsReader struct {
	hit      placedHit
	timeOf   func(*Hit) time.Time
	in       *bufio.Reader
	encoded  []byte
	backlogs []span
	host     string // see strand
}

// next reads the next hit, or returns io.EOF.
func (r *hitsReader) next() error {
	var head [4]byte
	if _, err := io.ReadFull(r.in, head[:]); err != nil {
		return err
	}
	length := int(binary.BigEndian.Uint32(head[:]))
	if length > maxEncodedHit {
		return codec.ErrMalformed
	}
	if length > cap(r.encoded) {
		r.encoded = make([]byte, length)
	}
	if _, err := io.ReadFull(r.in, r.encoded[:length]); err != nil {
		return fmt.Errorf("%w: a file of hits ends early", codec.ErrMalformed)
	}
	if err := r.hit.decode(r.encoded[:length]); err != nil {
		return err
	}
	r.hit.Host = cmp.Or(r.host, r.hit.Host)
	for _, backlog := range r.backlogs {
		if backlog.has(r.hit.Time) {
			r.hit.IsAfterStop = true
		}
	}
	r.hit.at = r.timeOf(&r.hit.Hit)
	return nil
}
