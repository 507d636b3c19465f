package input

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"
)

const (
	// followInterval is how often a file that has nothing new is looked at.
	followInterval = 50 * time.Millisecond
	// rotationQuiet is how long a rotated file must stand still before it is
	// left. Its writers do not all reopen it at the same moment.
	rotationQuiet = time.Second
)

var errRewritten = errors.New("the file was truncated or rewritten")

// A follower takes each line of a file as an entry, through rotations.
type follower struct {
	path string
	at   place // just after the last line handed over

	stop     context.Context
	file     *os.File
	offset   int64    // of the next read
	modified int64    // the file's time at the last read
	next     *os.File // the one after file, once that is finished
}

func newFollower(path string) (adapter, string, error) {
	path, err := filepath.Abs(path)
	if info, _ := os.Stat(path); info != nil && !info.Mode().IsRegular() {
		err = errors.New("only regular files can be followed: pipe anything else into standard input")
	}
	return &follower{path: path}, path, err
}

func (f *follower) source() string { return "file:" + f.path }

func (f *follower) run(stop context.Context, out *sink) error {
	f.stop = stop
	if stored := out.host.Position(f.source()); stored != nil {
		if err := f.at.decode(stored); err != nil {
			return err
		}
	}
	for complained := ""; ; {
		var trouble error
		if f.file, f.at, trouble = resume(f.path, f.at, out.log); trouble == nil {
			var failed error
			if trouble, failed = f.follow(out); failed != nil && stop.Err() == nil {
				return failed
			}
			complained = ""
		}
		if !pause(stop, followInterval) {
			return nil
		}
		if trouble != errRewritten && trouble.Error() != complained {
			complained = trouble.Error()
			out.log.Warn("waiting until the file can be read", "error", trouble)
		}
	}
}

// follow reads file after file, until there is trouble with one or the emitter has failed.
func (f *follower) follow(out *sink) (trouble, failed error) {
	for {
		trouble, failed = f.handOver(out)
		f.file.Close()
		if f.file, f.next = f.next, nil; trouble != io.EOF {
			f.file.Close()
			return trouble, failed
		}
		f.at = place{Inode: inodeOf(f.file), Modified: f.modified}
	}
}

// handOver reads one file from f.at on.
func (f *follower) handOver(out *sink) (trouble, failed error) {
	in := newScanner(f, 64<<10)
	defer in.wipe()
	f.offset, in.offset = f.at.Offset, f.at.Offset
	source := f.source()
	for {
		start := in.offset
		line, err := in.line()
		switch {
		case err == errCut: // it is read again from f.at
		case err == errTooLarge && in.err != nil && in.err != io.EOF:
		case err == errTooLarge:
			out.refuse(1, err)
		case err != nil:
			return err, nil
		default:
			at := f.at.after(start, line[:in.offset-start], f.modified) // with its newline, if it has one
			if _, err := out.host.AppendAt(f.stop, line, source, at.encode()); err != nil {
				return nil, err
			}
			f.at = at
			out.flushFor(line)
		}
	}
}

// Read waits for the file to grow. It returns io.EOF only when f.next takes over.
func (f *follower) Read(p []byte) (int, error) {
	for idle := time.Duration(0); f.stop.Err() == nil; idle += followInterval {
		n, err := f.file.ReadAt(p, f.offset)
		if err != nil && err != io.EOF {
			return 0, err
		}
		info, err := f.file.Stat()
		if err != nil {
			return 0, err
		}
		// Checked after the read, since a file can be truncated and grow past
		// the old offset at any moment before it.
		if info.Size() < f.offset+int64(n) || !f.at.isIn(f.file) {
			clear(p[:n])
			return 0, errRewritten
		}
		if f.modified = info.ModTime().UnixNano(); n > 0 {
			f.offset += int64(n)
			return n, nil
		}
		if info.Size() == f.offset && (idle >= rotationQuiet || time.Since(info.ModTime()) >= rotationQuiet) {
			if f.next, err = successor(f.path, info); err != nil {
				return 0, err
			} else if f.next != nil {
				return 0, io.EOF
			}
		}
		pause(f.stop, followInterval)
	}
	return 0, errStopped
}
