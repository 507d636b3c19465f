package input

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
)

const (
	// followInterval is how often a file that has nothing new is looked at.
	followInterval = 50 * time.Millisecond
	// rotationQuiet is how long a rotated file may keep the next one waiting, if it
	// does not stand still. Its writers do not all reopen it at the same moment.
	rotationQuiet = time.Second
)

var (
	errRewritten = errors.New("the file was truncated or rewritten")
	errOvertaken = errors.New("the file is still being written to, but the next one cannot wait")
)

// A follower takes each line of a file as an entry, through rotations.
type follower struct {
	path   string
	at     place     // just after the last line handed over; without an inode between two files
	stored *position // of the last run, until it has been looked for

	stop     context.Context
	out      *sink
	file     *os.File
	gone     bool     // file has been removed or replaced, and that is reported
	offset   int64    // of the next read
	modified int64    // the file's time at the last read
	lookAt   int64    // the offset from which to look for a later file again
	next     *os.File // the one after file, once it is time to move on
	lag      lag
	succession

	left       []*leftFile
	leftReadAt time.Time
	hasAdopted bool // the files that earlier runs have left
}

// newFollower does not look at the file. Whoever can write in its folder could otherwise
// keep the emitter from starting, with all its other inputs.
func newFollower(path string) (adapter, string, error) {
	path, err := filepath.Abs(path)
	return &follower{path: path}, path, err
}

func (f *follower) source() string { return "file:" + f.path }

func (f *follower) run(stop context.Context, out *sink) error {
	f.stop, f.out = stop, out
	if encoded := out.host.Position(f.source()); encoded != nil {
		stored, err := decodePosition(encoded)
		if err != nil {
			return err
		}
		f.stored = &stored
	}
	defer f.keepExactPosition()
	defer f.closeLeftFiles()
	defer f.readLeftFilesOnceMore()
	var troubledSince time.Time
	for complained := ""; ; {
		began := time.Now()
		trouble := f.open()
		if trouble == nil {
			var failed error
			if trouble, failed = f.follow(out); failed != nil && stop.Err() == nil {
				return failed
			}
		}
		f.readLeftFiles()
		ranForLong := time.Since(began) >= rotationQuiet
		running := pause(stop, followInterval)
		if trouble == nil || trouble == errStopped || trouble == errRewritten {
			troubledSince, complained = time.Time{}, ""
		} else {
			if troubledSince.IsZero() || ranForLong && trouble == errRotating {
				troubledSince = time.Now()
			}
			// Files are missing, or change their names, for a moment in every rotation.
			// An intruder can keep that up for ever.
			lasts := time.Since(troubledSince) >= rotationQuiet
			isWorthSaying := lasts || trouble != errRotating
			if lasts || !running && isWorthSaying {
				out.input.Report(emitter.SourceUnreadable, 0)
			}
			if isWorthSaying && trouble.Error() != complained {
				complained = trouble.Error()
				out.log.Warn("waiting until the file can be read", "error", trouble)
			}
		}
		if !running {
			return nil
		}
	}
}

// keepExactPosition is for a clean stop. If the disk has no room for it, the
// position of the last entry will do.
func (f *follower) keepExactPosition() {
	if f.stored != nil || f.at.Inode == 0 {
		return
	}
	if f.at.Offset > 0 && f.at.Offset == f.offset {
		f.at.Modified = max(f.at.Modified, f.modified) // it may have been touched since its last line
	}
	f.out.host.SetPosition(f.source(), f.at.exact().encode())
}

// open sets f.file to the version that has f.at. If that place is no longer to be
// found, it seals a note of that and goes on with the next version.
func (f *follower) open() error {
	if f.stored != nil || f.at.Inode != 0 {
		trouble, err := f.findPlace()
		if err != nil {
			return err
		}
		if trouble != 0 {
			f.losePlace(trouble)
		}
	}
	if f.at.Inode != 0 {
		return nil
	}
	file, err := openNext(f.path, f.at.Modified, f.hasLeft)
	if err != nil {
		return err
	}
	f.begin(file)
	return nil
}

func (f *follower) findPlace() (trouble emitter.Trouble, err error) {
	all, err := versions(f.path)
	if err != nil {
		return 0, err
	}
	if f.stored != nil {
		found, trouble, err := locate(all, *f.stored)
		if err != nil {
			return 0, err
		}
		if trouble != 0 {
			found.fileFacts = f.stored.withoutFile()
		}
		// The copy has what the file had when it was copied. Nothing shows what was
		// added after that, nor how often the file was emptied.
		isInCopy := found.Inode != 0 && found.Inode != f.stored.Inode
		if isInCopy {
			f.out.warn("the file was copied and truncated while the emitter was down: lines that are in no copy are lost")
			f.out.input.Report(emitter.SourceCut, 0)
		}
		f.at, f.stored = found, nil
		if f.at.Inode == 0 {
			return trouble, nil
		}
	}
	f.file, f.at, trouble, err = reopen(all, f.at)
	return trouble, err
}

// losePlace seals a note that lines may be missing (R25), and only then moves the
// position. So a crash in between repeats the note, and does not lose it.
func (f *follower) losePlace(trouble emitter.Trouble) {
	f.out.warn("the file last read was truncated, compressed or removed: any lines added to it since are lost")
	f.out.input.Report(trouble, 0)
	f.at = place{fileFacts: f.at.withoutFile()}
	f.out.host.SetPosition(f.source(), f.at.coarse().encode()) // or else the next entry moves it
}

func (f *follower) begin(file *os.File) {
	f.file = file
	f.at = startOf(f.path, file, f.at.fileFacts)
	f.gone = false
	f.overtakenAt = time.Time{}
	if f.at.isOf(f.heir) {
		f.heir = version{}
	}
}

// follow reads file after file, until there is trouble with one or the emitter has failed.
func (f *follower) follow(out *sink) (trouble, failed error) {
	if !f.hasAdopted {
		f.hasAdopted = true
		f.adoptLeftFiles()
	}
	for {
		f.takeBack(f.at.Inode)
		trouble, failed = f.handOver(out)
		file, next := f.file, f.next
		f.file, f.next = nil, nil
		switch trouble {
		case io.EOF:
			f.leave(file, f.offset, time.Now())
		case errOvertaken:
			f.leave(file, f.at.Offset, time.Now()) // half a line waits there for its other half
		default:
			file.Close()
			next.Close()
			return trouble, failed
		}
		f.at.Modified = f.modified
		f.begin(next)
	}
}

// handOver reads one file from f.at on.
func (f *follower) handOver(out *sink) (trouble, failed error) {
	in := newScanner(f, 64<<10)
	defer in.wipe()
	defer f.lag.end(&out.signs)
	f.offset, in.offset = f.at.Offset, f.at.Offset
	f.lookAt = 0
	source, lines := f.source(), f.at.Lines
	for {
		start := in.offset
		line, err := in.line()
		switch {
		case err == errCut: // it is read again from f.at
		case err == errTooLarge && in.err != nil && in.err != io.EOF:
		case err == errTooLarge:
			lines++
			out.refuse(1, err)
		case err != nil:
			return err, nil
		default:
			lines++
			at := f.at.after(start, line[:in.offset-start], lines, f.modified) // with its newline, if it has one
			if err := out.putAt(f.stop, line, source, at.coarse().encode()); err != nil {
				return nil, err
			}
			f.at = at
			out.flushFor(line)
		}
	}
}

// Read waits for the file to grow. It returns io.EOF or errOvertaken only when f.next takes over.
func (f *follower) Read(p []byte) (int, error) {
	for f.stop.Err() == nil {
		f.readLeftFiles()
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
		f.modified = info.ModTime().UnixNano()
		f.lag.update(&f.out.signs, f.offset+int64(n), info.Size(), time.Now())

		// A writer can see to it that the end is never reached. So it is enough to
		// have read what the file had at the last look.
		if f.offset >= min(f.lookAt, info.Size()) {
			f.lookAt = info.Size()
			if err := f.moveOn(info, time.Now()); err != nil {
				clear(p[:n])
				return 0, err
			}
		}
		if n > 0 {
			f.offset += int64(n)
			return n, nil
		}
		pause(f.stop, followInterval)
	}
	return 0, errStopped
}
