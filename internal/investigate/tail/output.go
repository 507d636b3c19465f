package tail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A Receiver takes the lines. One goroutine calls it.
type Receiver interface {
	// Deliver takes whole lines, and may wait for as long as it likes. Once ctx has ended, it begins no further try.
	Deliver(ctx context.Context, lines []byte) error
	// Secure has what was delivered outlast a power cut of this machine.
	Secure() error
}

// A chunk is some lines, and the marks that hold once those and all earlier ones are delivered.
type chunk struct {
	lines        []byte
	index        []line // of lines
	marks        []reached
	completeUpTo time.Time // see Status; it may be zero
	listedAt     time.Time // see cursorHead; it may be zero
}

type reached struct {
	stream chain.Stream
	mark   verdict.Mark
}

// buffers has the lines of chunks that were delivered.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// An output delivers chunks in the order in which they are sent. They wait with their
// senders, so a slow receiver holds up the readings, and nothing piles up.
type output struct {
	to     Receiver
	cursor *cursor
	chunks chan *chunk
}

func newOutput(to Receiver, cursor *cursor) *output {
	return &output{to: to, cursor: cursor, chunks: make(chan *chunk)}
}

// during delivers what read sends, and then saves the cursor. A failure to deliver ends read's context.
func (o *output) during(ctx context.Context, read func(context.Context) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	readErr := make(chan error, 1)
	go func() {
		defer close(o.chunks)
		readErr <- read(ctx)
	}()
	deliveryErr := o.deliverAll(ctx)
	stop(deliveryErr)
	saveErr := o.cursor.save(o.to.Secure)
	return cmp.Or(saveErr, deliveryErr, <-readErr)
}

// send fails once ctx has ended. So if a chunk is lost, no later one of its lives is sent.
func (o *output) send(ctx context.Context, c *chunk) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	select {
	case o.chunks <- c:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (o *output) deliverAll(ctx context.Context) error {
	saves := time.NewTicker(saveEvery)
	defer saves.Stop()
	var lines []byte
	for {
		var err error
		select {
		case <-saves.C:
			err = o.cursor.save(o.to.Secure)
		case first, isOpen := <-o.chunks:
			if !isOpen {
				return nil
			}
			lines, err = o.deliver(ctx, first, lines[:0])
		}
		if err != nil {
			return err
		}
	}
}

// deliver joins a chunk with those that are waiting, and returns the buffer that it has used.
func (o *output) deliver(ctx context.Context, first *chunk, lines []byte) ([]byte, error) {
	var joined []*chunk
	for c := first; c != nil; c = o.nextIfWaiting(len(lines)) {
		joined = append(joined, c)
		lines = append(lines, c.lines...)
		if c.lines != nil {
			buffers.Put(new(c.lines))
		}
	}
	if len(lines) > 0 {
		if err := o.to.Deliver(ctx, lines); err != nil {
			if partial, isOne := errors.AsType[*partialError](err); isOne {
				o.advancePartly(joined, partial.bytes)
			}
			return nil, fmt.Errorf("delivering the lines: %w", err)
		}
	}
	for _, c := range joined {
		o.cursor.advance(c)
	}
	return lines, nil
}

// advancePartly takes chunks of which only the first bytes were delivered.
func (o *output) advancePartly(chunks []*chunk, bytes int) {
	for _, c := range chunks {
		if len(c.lines) > bytes {
			o.cursor.takeEarly(slices.DeleteFunc(c.index, func(l line) bool { return l.end > bytes }))
			return
		}
		o.cursor.advance(c)
		bytes -= len(c.lines)
	}
}

func (o *output) nextIfWaiting(bytesSoFar int) *chunk {
	if bytesSoFar >= deliveryBytes {
		return nil
	}
	select {
	case c := <-o.chunks:
		return c
	default:
		return nil
	}
}

// A writer makes chunks of what followers tell. It is the verdict.Listener of one life at a time.
//
// It sends a chunk only at a mark. So a tail that is stopped has delivered nothing beyond its cursor.
type writer struct {
	tail    *Tail
	ctx     context.Context
	encoder Encoder

	stream  chain.Stream
	early   *takenEarly // of that life
	open    chunk
	entries uint64
}

func (t *Tail) newWriter(ctx context.Context) *writer {
	return &writer{tail: t, ctx: ctx, encoder: t.config.NewEncoder()}
}

func (w *writer) listenTo(l *life) {
	w.stream, w.early = l.stream, &l.early
	l.follower.To = w
}

func (w *writer) Entry(e *rebuild.Entry) {
	w.entries++
	if e.Seq > w.early.Through {
		w.add(w.encoder.AppendEntry(w.lines(), e), line{seq: e.Seq})
	}
}

func (w *writer) Finding(f rebuild.Finding) {
	w.tail.counts.addFinding(f.Kind)
	if !w.early.hasFinding(&f) {
		w.add(w.encoder.AppendFinding(w.lines(), w.stream.Host, f), line{finding: &f})
	}
}

// add takes what the encoder has made of the chunk's lines.
func (w *writer) add(lines []byte, l line) {
	if len(lines) > len(w.open.lines) {
		l.stream, l.end = w.stream, len(lines)
		w.open.index = append(w.open.index, l)
	}
	w.open.lines = lines
}

func (w *writer) lines() []byte {
	if w.open.lines == nil {
		return (*buffers.Get().(*[]byte))[:0]
	}
	return w.open.lines
}

func (w *writer) Reached(mark verdict.Mark) error {
	if w.early.isBehind(mark.Next) {
		*w.early = takenEarly{}
	}
	marks := w.open.marks
	if len(marks) > 0 && marks[len(marks)-1].stream == w.stream {
		marks = marks[:len(marks)-1]
	}
	w.open.marks = append(marks, reached{w.stream, mark})
	if len(w.open.lines) < chunkBytes && w.entries < chunkEntries {
		return nil
	}
	return w.flush()
}

// flush may be called only at a mark.
func (w *writer) flush() error {
	if len(w.open.marks) == 0 && len(w.open.lines) == 0 {
		return nil
	}
	full := w.open
	w.tail.counts.entries.Add(w.entries)
	w.open, w.entries = chunk{}, 0
	return w.tail.output.send(w.ctx, &full)
}
