package record

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// maxPending bounds what a buffered writer holds while its disk is slow.
const maxPending = 256 << 20

// A Writer appends to a record. It is safe for concurrent use. The first error
// sticks, and is returned by Flush and Close.
type Writer struct {
	buffered bool

	mu      sync.Mutex
	pending []byte
	hashes  cache
	until   time.Duration

	fileMu sync.Mutex // taken before mu
	file   *os.File
	spare  []byte
	err    error
}

// Create starts a record. Unless it is buffered, Begin, Offering and Saved
// reach the kernel before they return, with all that came before them, so that
// SIGKILL loses nothing that a checker needs. A buffered record is only for a
// process that will not be killed: its owner calls Flush now and then, and a
// busy disk does not hold up the emitter.
func Create(name string, buffered bool) (*Writer, error) {
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	return &Writer{buffered: buffered, file: file, pending: []byte(magic)}, nil
}

// event appends one event. Body is called with the lock held.
func (w *Writer) event(kind byte, body func([]byte) []byte) (full bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	at := len(w.pending)
	w.pending = body(append(w.pending, 0, 0, 0, 0, kind))
	binary.BigEndian.PutUint32(w.pending[at:], uint32(len(w.pending)-at-4))
	return len(w.pending) > maxPending
}

func (w *Writer) write(kind byte, body func([]byte) []byte) {
	if w.event(kind, body) || !w.buffered {
		w.Flush()
	}
}

func (w *Writer) writeJSON(kind byte, v any) {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err) // the events hold nothing that JSON cannot
	}
	w.write(kind, func(b []byte) []byte { return append(b, text...) })
}

// Begin records v.
func (w *Writer) Begin(v Begin) { w.writeJSON(kindBegin, v) }

// Usage records v.
func (w *Writer) Usage(v Usage) { w.writeJSON(kindUsage, v) }

// End records v.
func (w *Writer) End(v End) { w.writeJSON(kindEnd, v) }

// Offering records v. Times need not come in order: the latest counts.
func (w *Writer) Offering(v Offering) {
	w.write(kindOffering, func(b []byte) []byte {
		w.until = max(w.until, v.Until)
		return codec.I64(b, int64(w.until))
	})
}

// Refused records v.
func (w *Writer) Refused(v Refused) {
	w.write(kindRefused, func(b []byte) []byte { return codec.Uvarint(codec.Uvarint(b, v.Host), v.N) })
}

// Saved records v.
func (w *Writer) Saved(v Saved) {
	w.write(kindSaved, func(b []byte) []byte {
		b = codec.Uvarint(codec.Uvarint(codec.Uvarint(b, v.Host), v.First), v.Count)
		return w.hashes.append(codec.I64(b, v.Time), &v.ReceiptHash)
	})
}

// Ack records v, whose signature has 64 bytes. It matters only once a save
// follows, and is written with that.
func (w *Writer) Ack(v *Ack) {
	w.event(kindAck, func(b []byte) []byte {
		b = codec.U32(codec.I64(append(b, v.Server), v.Time), v.ClusterVersion)
		b = codec.Uvarint(codec.Uvarint(b, v.Size), v.First)
		b = append(b, v.Load)
		b = w.hashes.append(b, &v.Keys)
		b = w.hashes.append(w.hashes.append(b, (*Hash)(v.Signature)), (*Hash)(v.Signature[32:]))
		for _, list := range [][]Hash{v.Leaves, v.Proof} {
			b = codec.Uvarint(b, len(list))
			for i := range list {
				b = w.hashes.append(b, &list[i])
			}
		}
		return b
	})
}

// Flush hands all events so far to the kernel.
func (w *Writer) Flush() error {
	w.fileMu.Lock()
	defer w.fileMu.Unlock()
	w.mu.Lock()
	w.pending, w.spare = w.spare[:0], w.pending
	w.mu.Unlock()
	if w.err == nil && len(w.spare) > 0 {
		_, w.err = w.file.Write(w.spare)
	}
	return w.err
}

// Close flushes and closes the record.
func (w *Writer) Close() error { return errors.Join(w.Flush(), w.file.Close()) }
