package input

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// grace is how long a writer gets to finish what it was sending when the inputs are stopped.
const grace = 500 * time.Millisecond

var errStopped = errors.New("stopped")

// stdin takes each line of a stream as an entry.
type stdin struct {
	r      io.Reader
	base64 bool

	stop     context.Context
	signs    *signs
	pipe     *pipe // r, if it may have to be waited for
	midLine  bool
	unfit    atomic.Int64 // lines that were refused for what they are
	unread   atomic.Bool  // the stream had more when the reading ended
	hasEnded atomic.Bool  // it was read to its end
	lastLine lastLine
	readAt   atomic.Pointer[time.Time] // of the lines that are being handed over; nil between them

	endsInALine bool // the writer of a pipe has gone without ending its last line
}

// A lastLine is what has been spent on finishing a line since the stop.
type lastLine struct {
	began  time.Time
	bytes  int
	waited time.Duration // for the writer. The emitter's own time does not count against it.
}

// isGivenUp reports whether the writer is too slow, or its line has no end. A line
// that can be an entry is never given up for its length.
func (l *lastLine) isGivenUp() bool {
	isEndless := l.bytes > longestBase64Line && time.Since(l.began) > listenersStopTime
	return l.waited >= grace || isEndless
}

var longestBase64Line = base64.StdEncoding.EncodedLen(chain.MaxEntry) + len("\r")

func (s *stdin) run(stop context.Context, out *sink) (err error) {
	defer s.readAt.Store(nil)
	s.stop = stop
	s.signs = &out.signs
	stream := streamID(s.r)
	// A change of spool is noted by the files and journals, whose positions it leaves behind.
	cutStream := (*batching.Host)(out.host).Position(cutLineSource)
	mayBeginWithRest := stream != nil && bytes.Equal(cutStream, stream) && !isAtStart(s.r)
	if s.pipe, err = openPipe(s.r); err != nil {
		return err
	} else if s.pipe != nil {
		s.r = s.pipe
		defer s.pipe.Close()
		defer context.AfterFunc(stop, func() { s.pipe.SetReadDeadline(time.Now()) })()
	}
	in := newScanner(s, 64<<10)
	next := in.line
	if s.base64 {
		lines := &base64Lines{in: in}
		defer lines.wipe()
		next = lines.next
	}
	counted := func() ([]byte, error) {
		line, err := next()
		if isRefusal(err) && err != errCut {
			s.unfit.Add(1)
		}
		if mayBeginWithRest && err == nil {
			out.log.Warn("the last run stopped in the middle of a line, so the first entry may be the rest of that")
			out.input.Report(emitter.SourceDropped, 0)
		}
		if mayBeginWithRest && err != errStopped {
			out.host.SetPosition(cutLineSource, nil) // if that fails, the next start only says it again
			mayBeginWithRest = false
		}
		if s.endsInALine && err == nil {
			out.log.Warn("the last line has no newline, so the stream says that it may be incomplete")
			return line, errSeemsCutShort
		}
		return line, err
	}
	err = out.drain(in, counted)
	leavesRestOfLine := err != io.EOF && s.midLine && !s.endsInALine
	if leavesRestOfLine && stream != nil {
		failed := out.host.SetPosition(cutLineSource, stream)
		if failed != nil {
			out.input.Report(emitter.SourceDropped, 0) // the next run cannot say it, so this one does
		}
	}
	s.hasEnded.Store(err == io.EOF)
	if err != io.EOF {
		hasMore := s.hasMore()
		if hasMore {
			out.input.Report(emitter.SourceLost, 0)
		}
		s.unread.Store(hasMore || s.midLine) // half a line is sealed as a refusal
	}
	if err == io.EOF || err == errStopped {
		return nil
	}
	return err
}

// hasMore reports whether a stream that was not read to its end has anything left. It takes
// nothing from the stream, which another emitter may read next.
func (s *stdin) hasMore() bool {
	if s.pipe != nil {
		// A busy writer's pipe is empty now and then, so the writer gets the grace to show itself.
		return s.pipe.getsBytesWithin(grace)
	}
	file, isFile := s.r.(*os.File)
	if !isFile {
		return true
	}
	offset, err := file.Seek(0, io.SeekCurrent)
	if err == nil {
		_, err = file.ReadAt(make([]byte, 1), offset)
	}
	return err != io.EOF
}

// isLeftUnread also counts what a writer has added to the pipe since the reading ended.
func (s *stdin) isLeftUnread() bool {
	if s.hasEnded.Load() {
		return s.hasGoneOn()
	}
	return s.unread.Load() || s.pipe != nil && s.pipe.hasBytes()
}

// hasGoneOn reports whether a named pipe has been written to since its end. That takes another
// process which holds it open, as sudo and timeout do for the command that they run.
func (s *stdin) hasGoneOn() bool {
	return s.hasEnded.Load() && s.pipe != nil && s.pipe.isNamed() && s.pipe.hasBytes()
}

// cutLineSource has the streamID of a standard input that was left in the middle of a line.
//
// The next emitter on that stream would seal the rest as an entry that nobody wrote (R25). It
// keeps that line and seals a note, since a named pipe may have a new writer and a whole line.
const cutLineSource = "stdin in a line"

// isAtStart reports whether r is a file that is read from its beginning.
func isAtStart(r io.Reader) bool {
	file, canSeek := r.(io.Seeker)
	if !canSeek {
		return false
	}
	offset, err := file.Seek(0, io.SeekCurrent)
	return err == nil && offset == 0
}

// streamID tells a pipe, socket or file from others. It is nil for a reader that no other process can have.
func streamID(r io.Reader) []byte {
	file, isFile := r.(*os.File)
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if err != nil {
		return nil
	}
	return codec.U64(nil, inode(info))
}

func (s *stdin) waiting() time.Duration {
	if at := s.readAt.Load(); at != nil {
		return time.Since(*at)
	}
	return 0
}

// Read never leaves a read in flight, whose bytes a stop would lose. Once
// stopped, it goes byte by byte to the end of the line, so that whoever reads
// the pipe next starts with a whole one.
func (s *stdin) Read(p []byte) (int, error) {
	s.readAt.Store(nil)
	for {
		read := s.readSource
		if s.stop.Err() != nil {
			read = s.readAfterStop
		}
		n, err := read(p)
		if n > 0 {
			s.midLine = p[n-1] != '\n'
			s.readAt.Store(new(time.Now()))
		}
		if err == io.EOF && s.pipe != nil {
			hasEnded := s.pipe.letGoIfEmpty()
			if !hasEnded {
				continue
			}
			return 0, s.endOfPipe()
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
	}
}

// endOfPipe decides what becomes of a last line that has no newline.
//
// A writer that is killed leaves half a line, and one that leaves out its last newline looks the
// same. So such a line gets a note. At a stop it is refused, since Ctrl-C kills the whole pipeline.
func (s *stdin) endOfPipe() error {
	s.endsInALine = s.midLine
	if s.endsInALine && !pause(s.stop, signalLag) {
		return errStopped
	}
	return io.EOF
}

// readAfterStop reads one more byte of the last line.
func (s *stdin) readAfterStop(p []byte) (int, error) {
	last := &s.lastLine
	if last.began.IsZero() {
		last.began = time.Now()
	}
	if !s.midLine || last.isGivenUp() {
		return 0, errStopped
	}
	last.bytes++
	if s.pipe == nil {
		return s.readSource(p[:1])
	}
	if n, _ := s.pipe.readNow(p[:1]); n > 0 { // otherwise the next read says why
		return n, nil
	}
	began := time.Now()
	s.pipe.SetReadDeadline(began.Add(grace - last.waited))
	n, err := s.readSource(p[:1])
	last.waited += time.Since(began)
	return n, err
}

// readSource may wait for a writer for any time. A file has none, so a read of it that lasts is stuck.
func (s *stdin) readSource(p []byte) (int, error) {
	_, isFile := s.r.(*os.File) // run has put a pipe in the place of all that can be waited for
	if !isFile {
		s.signs.beginListening()
	}
	defer s.signs.endListening()
	return s.r.Read(p)
}

// base64Lines decodes entries that may hold newlines.
type base64Lines struct {
	in    *scanner
	entry []byte
}

func (b *base64Lines) wipe() { clear(b.entry) }

func (b *base64Lines) next() ([]byte, error) {
	b.wipe()
	line, err := b.in.lineOf(longestBase64Line)
	if err != nil {
		return nil, err
	}
	b.entry = append(b.entry[:0], make([]byte, base64.StdEncoding.DecodedLen(len(line)))...)
	n, err := base64.StdEncoding.Decode(b.entry, line)
	if err != nil {
		return nil, refusal("a line is not standard, padded base64")
	}
	if n > chain.MaxEntry {
		return nil, errTooLarge
	}
	return b.entry[:n], nil
}
