package journald

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/ulikunitz/xz"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

var (
	errTooLarge = errors.New("a journal record is larger than 1 MiB, and entries are never cut")
	errDamaged  = errors.New("a journal record is damaged")
)

// How a field is compressed.
const (
	withXZ   = 1
	withLZ4  = 2
	withZstd = 4
)

// fields holds those of one record at a time. Its methods are called inside seal.Erasing, so
// that what the decompressors allocate is wiped too, once it is collected.
type fields struct {
	list   []field
	text   []byte // has them one after another, as NAME=value
	packed []byte
	zstd   *zstd.Decoder
}

// A field says where text has its name and its value.
type field struct{ start, equals, end int }

func (fs *fields) name(f field) []byte  { return fs.text[f.start:f.equals] }
func (fs *fields) value(f field) []byte { return fs.text[f.equals+1 : f.end] }

func (fs *fields) wipe() {
	clear(fs.text)
	clear(fs.packed)
	fs.list, fs.text, fs.packed = fs.list[:0], fs.text[:0], fs.packed[:0]
}

// load reads the fields of r, or says why r cannot be an entry.
func (fs *fields) load(r record) error {
	fs.wipe()
	itemSize := uint64(16) // an offset and a hash
	if r.file.isCompact {
		itemSize = 4
	}
	count := (r.size - recordHead) / itemSize
	if count > mostFields {
		return errTooLarge
	}
	for i := range count {
		start := len(fs.text)
		err := fs.appendField(r.file, r.file.offsetAt(r.offset+recordHead+i*itemSize))
		if err != nil {
			return err
		}
		name, _, hasValue := bytes.Cut(fs.text[start:], []byte("="))
		if !hasValue || !utf8.Valid(name) {
			return errDamaged
		}
		fs.list = append(fs.list, field{start, start + len(name), len(fs.text)})
	}
	return nil
}

func (fs *fields) appendField(f *file, offset uint64) error {
	var head [objectHead]byte
	size, isSound := f.object(offset, kindField, head[:])
	headSize := uint64(64)
	if f.isCompact {
		headSize = 72
	}
	if !isSound || size < headSize {
		return errDamaged
	}
	room := chain.MaxEntry - len(fs.text)
	if size-headSize > uint64(room) {
		return errTooLarge // journald keeps a field compressed only if that makes it shorter
	}
	length := int(size - headSize)
	if head[atFlags] == 0 {
		if !f.read(fs.extend(length), offset+headSize) {
			return errDamaged
		}
		return nil
	}
	clear(fs.packed)
	fs.packed = slices.Grow(fs.packed[:0], length)[:length]
	if !f.read(fs.packed, offset+headSize) {
		return errDamaged
	}
	return fs.appendUnpacked(head[atFlags], room)
}

// extend returns n more bytes of text.
func (fs *fields) extend(n int) []byte {
	start := len(fs.text)
	fs.text = slices.Grow(fs.text, n)[:start+n]
	return fs.text[start:]
}

// appendUnpacked never unpacks much more than fits. Any user can log a field of many megabytes.
func (fs *fields) appendUnpacked(how byte, room int) error {
	var unpacked []byte
	var err error
	switch how {
	case withZstd:
		unpacked, err = fs.unpackZstd()
	case withLZ4:
		unpacked, err = unpackLZ4(fs.packed)
	case withXZ:
		unpacked, err = unpackXZ(fs.packed)
	default:
		err = errDamaged
	}
	defer clear(unpacked)
	if err == errTooLarge || len(unpacked) > room {
		return errTooLarge
	}
	if err != nil {
		return errDamaged
	}
	copy(fs.extend(len(unpacked)), unpacked)
	return nil
}

func (fs *fields) unpackZstd() (unpacked []byte, err error) {
	if fs.zstd == nil {
		fs.zstd, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(chain.MaxEntry))
	}
	if err != nil {
		return nil, err
	}
	unpacked, err = fs.zstd.DecodeAll(fs.packed, nil)
	if errors.Is(err, zstd.ErrDecoderSizeExceeded) || errors.Is(err, zstd.ErrWindowSizeExceeded) {
		err = errTooLarge
	}
	return unpacked, err
}

// unpackLZ4 takes a length of eight bytes, and a block.
func unpackLZ4(packed []byte) ([]byte, error) {
	const lengthSize = 8
	if len(packed) < lengthSize {
		return nil, errDamaged
	}
	length := le.Uint64(packed)
	if length > chain.MaxEntry {
		return nil, errTooLarge
	}
	unpacked := make([]byte, length)
	n, err := lz4.UncompressBlock(packed[lengthSize:], unpacked)
	if err == nil && n != len(unpacked) {
		err = errDamaged
	}
	return unpacked, err
}

func unpackXZ(packed []byte) ([]byte, error) {
	r, err := xz.ReaderConfig{DictCap: chain.MaxEntry}.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(r, chain.MaxEntry+1))
}

// first returns the value of the first field with a name, or nil.
func (fs *fields) first(name string) []byte {
	for _, f := range fs.list {
		if string(fs.name(f)) == name {
			return fs.value(f)
		}
	}
	return nil
}

// number returns the value of a field as a number, or -1.
func (fs *fields) number(name string) int {
	value := fs.first(name)
	if value == nil {
		return -1 // without the error that Atoi would allocate
	}
	n, err := strconv.Atoi(string(value))
	if err != nil {
		return -1
	}
	return n
}
