package index

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// A file is a tree of encrypted blocks: a head, tables and buckets. Each block is reached by a ref that has its
// hash, and the head's ref is in the ticket. So a file that was changed gives an error, and never another answer.

// Bounds of the format.
const (
	// MaxCells are in one file, and MaxSummary bytes in the summary of each.
	MaxCells   = 256
	MaxSummary = 128 << 10

	maxWidth = 1023
	maxBlock = 64 << 20
	refSize  = 8 + 4 + sha256.Size
	keySize  = 32
)

// ErrDamaged means that a file is not the one that its ticket was sealed for.
var ErrDamaged = errors.New("the file is not the one that was sealed")

// A Cell is one host's hour.
type Cell struct {
	Host    string          `json:"host"`
	Summary json.RawMessage `json:"summary"`
	// Keys are sorted. They are only given to Encode.
	Keys []uint64 `json:"-"`
}

type head struct {
	Cells  []Cell `json:"cells"`
	Tables []byte `json:"tables"` // a ref for each table, which has as many refs to buckets
}

// A Lock opens one file, and fixes all its bytes.
type Lock struct {
	Key  []byte `json:"key"`
	Head []byte `json:"head"` // a ref
}

func newCipher(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// nonceAt never repeats under one key, since each file has its own, and is written once.
func nonceAt(offset uint64) []byte { return codec.U64(make([]byte, 4, 12), offset) }

// bucketOf returns a key's place among width × width buckets.
func bucketOf(key uint64, width int) int { return int(key * uint64(width*width) >> keyBits) }

type encoder struct {
	cipher cipher.AEAD
	file   []byte
}

// addBlock appends a block to the file, and its ref to some others.
func (e *encoder) addBlock(refs, block []byte) []byte {
	offset := uint64(len(e.file))
	e.file = e.cipher.Seal(e.file, nonceAt(offset), block, nil)
	sealed := e.file[offset:]
	sum := sha256.Sum256(sealed)
	refs = codec.U64(refs, offset)
	refs = codec.U32(refs, uint32(len(sealed)))
	return append(refs, sum[:]...)
}

// Encode returns a file of some cells.
func Encode(cells []Cell) (file []byte, lock Lock, err error) {
	lock.Key = make([]byte, keySize)
	rand.Read(lock.Key)
	e := new(encoder)
	if e.cipher, err = newCipher(lock.Key); err != nil {
		return nil, lock, err
	}
	pairs := 0
	unwritten := make([][]uint64, len(cells))
	for i, cell := range cells {
		unwritten[i] = cell.Keys
		pairs += len(cell.Keys)
	}
	width := min(int(math.Sqrt(float64(pairs/pairsInABucket)))+1, maxWidth)

	h := head{Cells: cells}
	for first := 0; first < width*width; first += width {
		var table []byte
		for bucket := first; bucket < first+width; bucket++ {
			e.file = slices.Grow(e.file, 16*pairsInABucket) // Seal would copy all of it for each block
			table = e.addBlock(table, takeBucket(unwritten, bucket, width))
		}
		h.Tables = e.addBlock(h.Tables, table)
	}
	encoded, err := json.Marshal(h)
	lock.Head = e.addBlock(nil, encoded)
	return e.file, lock, err
}

// takeBucket encodes a bucket, and takes its keys off the front of each cell's.
func takeBucket(keys [][]uint64, bucket, width int) (block []byte) {
	pairs := make([]uint64, 0, 2*pairsInABucket)
	for cell, its := range keys {
		for len(its) > 0 && bucketOf(its[0], width) == bucket {
			pairs = append(pairs, its[0]*uint64(len(keys))+uint64(cell))
			its = its[1:]
		}
		keys[cell] = its
	}
	slices.Sort(pairs)
	var last uint64
	for _, pair := range pairs {
		block = binary.AppendUvarint(block, pair-last)
		last = pair
	}
	return block
}

// A File is open for reading.
type File struct {
	head
	from   io.ReaderAt
	cipher cipher.AEAD
}

// Open reads a file's head.
func Open(from io.ReaderAt, lock Lock) (*File, error) {
	aead, err := newCipher(lock.Key)
	if err != nil {
		return nil, err
	}
	f := &File{from: from, cipher: aead}
	block, err := f.read(lock.Head, 0)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(block, &f.head); err != nil {
		return nil, err
	}
	if len(f.Cells) == 0 || len(f.Cells) > MaxCells || f.width() == 0 || f.width() > maxWidth {
		return nil, ErrDamaged
	}
	return f, nil
}

func (f *File) width() int { return len(f.Tables) / refSize }

// read returns the block of one of some refs.
func (f *File) read(refs []byte, place int) ([]byte, error) {
	if len(refs) < (place+1)*refSize {
		return nil, ErrDamaged
	}
	ref := codec.NewReader(refs[place*refSize:][:refSize])
	offset, length, sum := ref.U64(), ref.U32(), ref.Rest()
	if length > maxBlock || offset > math.MaxInt64-maxBlock {
		return nil, ErrDamaged
	}
	sealed := make([]byte, length)
	if _, err := io.ReadFull(io.NewSectionReader(f.from, int64(offset), int64(length)), sealed); err != nil {
		return nil, err
	}
	if sha256.Sum256(sealed) != [sha256.Size]byte(sum) {
		return nil, ErrDamaged
	}
	return f.cipher.Open(sealed[:0], nonceAt(offset), sealed, nil)
}

// find calls found for each cell that has one of some sorted keys, with that key's place among them.
func (f *File) find(keys []uint64, found func(place, cell int)) (err error) {
	width, cells := f.width(), uint64(len(f.Cells))
	var table []byte
	var pairs []uint64
	tableRead, bucketRead := -1, -1
	for place, key := range keys {
		bucket := bucketOf(key, width)
		if bucket/width != tableRead {
			tableRead = bucket / width
			if table, err = f.read(f.Tables, tableRead); err != nil {
				return err
			}
		}
		if bucket != bucketRead {
			bucketRead = bucket
			if pairs, err = f.readBucket(pairs[:0], table, bucket%width); err != nil {
				return err
			}
		}
		at, _ := slices.BinarySearch(pairs, key*cells)
		for ; at < len(pairs) && pairs[at]/cells == key; at++ {
			found(place, int(pairs[at]%cells))
		}
	}
	return nil
}

func (f *File) readBucket(pairs []uint64, table []byte, place int) ([]uint64, error) {
	block, err := f.read(table, place)
	var pair uint64
	for len(block) > 0 {
		step, size := binary.Uvarint(block)
		if size <= 0 {
			return nil, ErrDamaged
		}
		pair += step
		pairs = append(pairs, pair)
		block = block[size:]
	}
	return pairs, err
}
