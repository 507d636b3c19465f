package investigate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"
	"time"
)

// A lineWriter is standard output for a tail or a watcher, and a tail.Receiver. A later run may write to the same file or pipe.
type lineWriter struct {
	to      io.Writer
	running context.Context // ends once the command is to stop
	// pipe is nil unless to is one, and a cursor rests on what becomes of the lines in it.
	pipe *os.File
	// lacksNewline means that to is a file in which an earlier run has left a line unfinished.
	lacksNewline bool

	// isShared means that the pipe has another writer. It may then never be empty, and nothing shows whose lines are in it.
	isShared            bool
	stoppedAt, lastRead time.Time // as far as they were noticed
}

var errUnread = errors.New("the pipe's reader has not taken the last lines, so the next run will write them again")

const (
	atomicWrite      = 4096 // the most that a pipe takes whole or not at all
	pipePause        = time.Millisecond
	lastPipePatience = 3 * time.Second // once the command is to stop
)

func newLineWriter(running context.Context, to io.Writer, hasCursor bool) *lineWriter {
	widenPipe(to)
	w := &lineWriter{to: to, running: running}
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

func (w *lineWriter) Deliver(_ context.Context, lines []byte) error { return w.write(lines) }

func (w *lineWriter) write(lines []byte) error {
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
// A stop waits for as long as the reader goes on reading.
func (w *lineWriter) Secure() error {
	return w.secureWhile(func() bool {
		if w.running.Err() != nil && w.stoppedAt.IsZero() {
			w.stoppedAt = time.Now()
		}
		return w.stoppedAt.IsZero() || min(time.Since(w.stoppedAt), time.Since(w.lastRead)) < lastPipePatience
	})
}

// secureWhile returns errUnread itself if its patience ends first.
func (w *lineWriter) secureWhile(isPatient func() bool) error {
	if file, info := fileOf(w.to); file != nil && info.Mode().IsRegular() {
		return unlessUnsyncable(file.Sync())
	}
	for before := -1; w.pipe != nil; time.Sleep(pipePause) {
		unread, lacksReader, err := lookIntoPipe(w.pipe)
		if unread < before {
			w.lastRead = time.Now()
		}
		w.isShared = w.isShared || before >= 0 && unread > before
		before = unread
		switch {
		case err != nil || unread == 0:
			return err
		case lacksReader:
			return fmt.Errorf("%w: %w", errUnread, syscall.EPIPE)
		case w.isShared:
			return nil
		case !isPatient():
			return errUnread
		}
	}
	return nil
}
