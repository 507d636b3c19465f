package segment

import (
	"io"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// A Sink is what an Output needs of a file. It is written from front to back, and synced once it is whole.
type Sink interface {
	io.WriterAt
	io.Closer
	Sync() error
}

// An Output writes a file from front to back, past the page cache. One chunk is filled while
// the disk takes the one before, so a commit never finds more than one ahead of it.
type Output struct {
	file Sink
	pace func(bytes int, took time.Duration) error
	err  error // the first failure, after which nothing is written

	chunk int
	lent  []*[]byte // by spareChunks

	size    int64        // of all chunks before buf
	buf     []byte       // aligned
	before  []byte       // the disk's, while a write is under way
	writing chan written // nil if none is
}

// NewOutput returns one that calls pace after each write of up to chunk bytes.
func NewOutput(file Sink, chunk int64, pace func(bytes int, took time.Duration) error) *Output {
	o := &Output{file: file, pace: pace, chunk: int(frame.AlignUp(chunk))}
	o.buf = o.newChunk()
	return o
}

// LargestChunk is the most that a segment is written with in one call.
const LargestChunk = 2 << 20

var spareChunks = sync.Pool{New: func() any { return new(durable.Aligned(LargestChunk)) }}

// newChunk returns an empty one. Only those of a busy store are worth using again.
func (o *Output) newChunk() []byte {
	if o.chunk <= LargestChunk/2 || o.chunk > LargestChunk {
		return durable.Aligned(o.chunk)[:0]
	}
	spare := spareChunks.Get().(*[]byte)
	o.lent = append(o.lent, spare)
	return (*spare)[:0:o.chunk]
}

// Close closes the file, once no write is under way.
func (o *Output) Close() error {
	o.awaitWrite()
	for _, spare := range o.lent {
		spareChunks.Put(spare)
	}
	o.lent = nil
	return o.file.Close()
}

type written struct {
	took time.Duration
	err  error
}

func (o *Output) offset() int64 { return o.size + int64(len(o.buf)) }

// Write adds bytes, and returns where they will be. End reports any failure.
func (o *Output) Write(b []byte) frame.Extent {
	at := frame.Extent{Offset: o.offset(), Length: int64(len(b))}
	for len(b) > 0 {
		if len(o.buf) == cap(o.buf) {
			o.beginWrite()
		}
		n := min(len(b), cap(o.buf)-len(o.buf))
		o.buf = append(o.buf, b[:n]...)
		b = b[n:]
	}
	return at
}

// beginWrite gives the disk a full chunk, and goes on in the memory of the one before.
func (o *Output) beginWrite() {
	o.awaitWrite()
	if o.before == nil {
		o.before = o.newChunk()
	}
	chunk, offset := o.buf, o.size
	o.size = o.offset()
	o.buf = o.before[:0]
	o.before = chunk
	if o.err != nil {
		return
	}
	writing := make(chan written, 1)
	o.writing = writing
	go func() {
		began := time.Now()
		_, err := o.file.WriteAt(chunk, offset)
		writing <- written{took: time.Since(began), err: err}
	}()
}

func (o *Output) awaitWrite() {
	if o.writing == nil {
		return
	}
	result := <-o.writing
	o.writing = nil
	o.fail(result.err)
	if o.err == nil {
		o.fail(o.pace(len(o.before), result.took))
	}
}

func (o *Output) fail(err error) {
	if o.err == nil {
		o.err = err
	}
}

// End writes the last chunk, which must be of whole blocks, and syncs the file.
func (o *Output) End() error {
	o.beginWrite()
	o.awaitWrite()
	if o.err != nil {
		return o.err
	}
	return o.file.Sync()
}
