// Package export writes proven entries out, as they are or as JSON lines. In JSON nothing
// in an entry can pass for another record, while a raw entry with a newline looks like two.
// Nothing passes for a terminal's escape. Markup is left as it is, so whoever puts an entry on
// a web page has to escape it.
package export

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/rebuild"
)

// The formats.
const (
	JSONL = "jsonl" // one object a line, as Timesketch imports them
	Raw   = "raw"   // each entry's bytes and a newline
)

// Options say how to write.
type Options struct {
	Format   string
	Terminal bool  // raw entries are shown with their control characters escaped
	Hash     bool  // compute the SHA-256 of all that is written
	Among    int   // so many writers run side by side, and divide the memory that one would have
	Room     *Room // is shared by those writers; nil gives this one a room of its own
}

// A Room has the buffers into which full blocks are formatted, and so bounds the blocks that wait
// to be written. Each of hundreds of writers would otherwise keep a few while the disk is slow,
// and those take several times the memory that their hosts' jobs have booked.
//
// A buffer keeps the size that it has grown to, and one entry of binary data can take 7 MiB in JSON.
// So large blocks have a few buffers of their own, and cannot swell all the others in turn.
type Room struct{ usual, large chan []byte }

// NewRoom returns a room for any number of writers.
func NewRoom() *Room { return newRoom(blocksInRoom) }

func newRoom(blocks int) *Room {
	return &Room{usual: emptyBuffers(blocks), large: emptyBuffers(min(blocks, largeBlocksInRoom))}
}

func emptyBuffers(n int) chan []byte {
	buffers := make(chan []byte, n)
	for range n {
		buffers <- nil
	}
	return buffers
}

func (r *Room) buffersFor(b *block) chan []byte {
	if len(b.data) > largeBlock {
		return r.large
	}
	return r.usual
}

// A Writer formats blocks of entries on all cores, and writes them in order.
type Writer struct {
	options Options
	to      io.Writer
	hash    hash.Hash
	written uint64
	failed  atomic.Pointer[error]

	open   *block // nil until an entry is added
	full   chan *block
	closed chan struct{} // nil until drain has begun
}

type block struct {
	entries   []rebuild.Entry // their data is in data
	data      []byte
	out       []byte // belongs to the room, and is nil while the block is open
	formatted chan struct{}
}

// blocks are passed from one writer to the next. Each of thousands of small hosts would
// otherwise grow its own, which took more memory than all the rest of their rebuilds.
var blocks = sync.Pool{New: func() any { return new(block) }}

// NewWriter returns a Writer, which must be closed.
func NewWriter(to io.Writer, o Options) *Writer {
	ahead := max(min(runtime.GOMAXPROCS(0), maxBlocksAhead)/max(o.Among, 1), 1)
	if o.Room == nil {
		o.Room = newRoom(ahead + 1) // and one that is being written
	}
	w := &Writer{
		options: o,
		to:      to,
		full:    make(chan *block, ahead),
	}
	if o.Hash {
		w.hash = sha256.New()
	}
	return w
}

// Add copies an entry. It returns the error of an earlier write, if one failed.
func (w *Writer) Add(e rebuild.Entry) error {
	if w.open == nil {
		w.open = blocks.Get().(*block)
	}
	b := w.open
	if len(b.data) >= smallBlock && cap(b.data) < blockBytes {
		b.data = slices.Grow(b.data, blockBytes) // in one step, where append would take a dozen
	}
	b.data = append(b.data, e.Data...)
	if w.verbatim() {
		b.data = append(b.data, '\n')
	} else {
		e.Data = b.data[len(b.data)-len(e.Data):]
		b.entries = append(b.entries, e)
	}
	if len(b.data) < blockBytes && len(b.entries) < blockEntries {
		return nil
	}
	w.flush()
	return w.err()
}

func (w *Writer) verbatim() bool { return w.options.Format == Raw && !w.options.Terminal }

// flush hands the open block to drain, once there is room for it.
func (w *Writer) flush() {
	if w.closed == nil {
		// Thousands of writers may be waiting for their first entry, and need no goroutine for that.
		w.closed = make(chan struct{})
		go w.drain()
	}
	b := w.open
	b.out = <-w.options.Room.buffersFor(b)
	b.formatted = make(chan struct{})
	if w.verbatim() {
		close(b.formatted)
	} else {
		go w.format(b)
	}
	w.full <- b
	w.open = nil
}

func (w *Writer) format(b *block) {
	defer close(b.formatted)
	var lines jsonEncoder
	for i := range b.entries {
		if w.options.Format == Raw {
			b.out = appendText(b.out, b.entries[i].Data, true) // raw is formatted only for a terminal
			b.out = append(b.out, '\n')
		} else {
			b.out = lines.appendObject(b.out, &b.entries[i], "message")
			b.out = append(b.out, "}\n"...)
		}
	}
}

// drain writes the blocks in order. After a failure it only takes them, so that they leave the room.
func (w *Writer) drain() {
	defer close(w.closed)
	for b := range w.full {
		<-b.formatted
		out := b.out
		if w.verbatim() {
			out = b.data
		}
		if w.err() == nil && len(out) > 0 {
			w.write(out)
		}
		w.options.Room.buffersFor(b) <- b.out[:0]
		b.entries = b.entries[:0]
		b.data = b.data[:0]
		b.out = nil
		blocks.Put(b)
	}
}

// write hashes and writes side by side, since each of them limits the speed.
func (w *Writer) write(out []byte) {
	if w.hash != nil {
		hashed := make(chan struct{})
		defer func() { <-hashed }()
		go func() {
			w.hash.Write(out)
			close(hashed)
		}()
	}
	w.written += uint64(len(out))
	if _, err := w.to.Write(out); err != nil {
		w.failed.Store(new(fmt.Errorf("writing the entries: %w", err)))
	}
}

func (w *Writer) err() error {
	if err := w.failed.Load(); err != nil {
		return *err
	}
	return nil
}

// Close writes the rest, and describes all that was written.
func (w *Writer) Close() (*rebuild.Output, error) {
	if w.open != nil {
		w.flush()
	}
	close(w.full)
	if w.closed != nil {
		<-w.closed
	}
	output := &rebuild.Output{Format: w.options.Format, Bytes: w.written}
	if w.hash != nil {
		output.SHA256 = hex.EncodeToString(w.hash.Sum(nil))
	}
	return output, w.err()
}
