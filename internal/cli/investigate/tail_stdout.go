package investigate

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"os"
)

// A tailWriter is the tail.Receiver for standard output. A later run may write to the same file or pipe.
type tailWriter struct {
	to      io.Writer
	running context.Context // ends once the tail is to stop
	// pipe is nil unless to is one, and a cursor rests on what becomes of the lines in it.
	pipe *os.File
	// lacksNewline means that to is a file in which an earlier run has left a line unfinished.
	lacksNewline bool
}

// atomicWrite is the most that a pipe takes whole or not at all.
const atomicWrite = 4096

func newTailWriter(running context.Context, to io.Writer, hasCursor bool) *tailWriter {
	widenPipe(to)
	w := &tailWriter{to: to, running: running}
	switch file, info := fileOf(to); {
	case file == nil:
	case info.Mode().IsRegular():
		w.lacksNewline = info.Size() > 0 && !endsInNewline(file, info.Size())
	case info.Mode()&fs.ModeNamedPipe != 0 && hasCursor:
		w.pipe = file
	}
	return w
}

// fileOf returns nil unless w is an open file.
func fileOf(w io.Writer) (*os.File, fs.FileInfo) {
	file, isFile := w.(*os.File)
	if !isFile {
		return nil, nil
	}
	info, err := file.Stat()
	if err != nil {
		return nil, nil
	}
	return file, info
}

// endsInNewline is false in doubt, since an empty line does less harm than two in one.
func endsInNewline(file *os.File, size int64) bool {
	readable, err := os.Open(descriptorPath(file))
	if err != nil {
		return false
	}
	defer readable.Close()
	var last [1]byte
	_, err = readable.ReadAt(last[:], size-1)
	return err == nil && last[0] == '\n'
}

func (w *tailWriter) Deliver(_ context.Context, lines []byte) error {
	if w.lacksNewline {
		lines, w.lacksNewline = append([]byte{'\n'}, lines...), false
	}
	for len(lines) > 0 {
		size := len(lines)
		if w.pipe != nil {
			size = sizeOfWholeLines(lines)
		}
		if _, err := w.to.Write(lines[:size]); err != nil {
			return err
		}
		lines = lines[size:]
	}
	return nil
}

// sizeOfWholeLines returns how much to write to a pipe at once, so that a kill leaves no part of a line in it.
func sizeOfWholeLines(lines []byte) int {
	if end := bytes.LastIndexByte(lines[:min(len(lines), atomicWrite)], '\n'); end >= 0 {
		return end + 1
	}
	return bytes.IndexByte(lines, '\n') + 1
}

// Secure waits until a pipe's reader has taken all lines, since those in the pipe die with it.
func (w *tailWriter) Secure() error {
	if w.pipe != nil {
		return awaitEmptyPipe(w.running, w.pipe)
	}
	return syncIfRegular(w.to)
}

func syncIfRegular(w io.Writer) error {
	if file, info := fileOf(w); file != nil && info.Mode().IsRegular() {
		return unlessUnsyncable(file.Sync())
	}
	return nil
}
