package journald

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/descriptors"
)

// Folders says where a journal's files are: in these folders, or in one of theirs that is named after a machine.
type Folders struct {
	Memory string // from which journald flushes them, or empty
	Disk   []string
}

// ThisMachine has the folders in which journalctl --merge looks.
var ThisMachine = Folders{Memory: "/run/log/journal", Disk: []string{"/var/log/journal", "/var/log/journal/remote"}}

var (
	errNoJournal = errors.New("not a journal file")
	errNoRecords = errors.New("no journal file with a record was found")
	errRotating  = errors.New("the journal's files keep changing their names")
	errTooMany   = fmt.Errorf("the journal has more than %d files: remove old ones", mostFiles)
)

// A shelf has a journal's files open. So a file that is removed can still be read to its end.
type shelf struct {
	Folders
	files map[inode]*file
	cache blocks

	listed   listing
	listedAt time.Time
}

type inode struct{ device, number uint64 }

func inodeOf(info fs.FileInfo) inode {
	status := info.Sys().(*syscall.Stat_t)
	return inode{status.Dev, status.Ino}
}

// A listing is what the folders had at one moment.
type listing struct {
	paths   []string
	times   map[string]time.Time // of the folders, just before. That of a missing one is zero.
	trouble error                // why there may be more
}

func (l *listing) keep(err error) {
	if !errors.Is(err, fs.ErrNotExist) {
		l.trouble = cmp.Or(l.trouble, err)
	}
}

// look opens new files and reads the headers. It returns why some records may be out of reach.
// With errRotating, files may be missing that are there.
func (s *shelf) look() error {
	s.cache.wipe()
	isNew := s.needsListing()
	if isNew && !s.openListed() {
		return errRotating
	}
	var trouble error
	var hasRecords bool
	for _, f := range s.files {
		f.due, f.failure = f.records, nil
		if isNew || !f.isArchived {
			trouble = cmp.Or(trouble, f.unlessHarmless(f.readHeader()))
		}
		hasRecords = hasRecords || f.records > 0
	}
	if !hasRecords {
		return cmp.Or(s.listed.trouble, trouble, errNoRecords)
	}
	return cmp.Or(s.listed.trouble, trouble)
}

// unlessHarmless passes over what a crash leaves of a file that was just being made.
func (f *file) unlessHarmless(err error) error {
	if errors.Is(err, errNoJournal) && f.isFinished() {
		return nil
	}
	return err
}

// isFinished reports whether journald has rotated f, and so adds nothing more to it.
func (f *file) isFinished() bool {
	return f.isArchived || f.wasRotated || isRotatedName(f.path)
}

// rotatedName fits journald's own files by their @. An upload is named after a certificate, which may have one too.
var rotatedName = regexp.MustCompile(`^(system|user-[0-9]+)@|@([0-9a-f]{32}-)?[0-9a-f]{16}-[0-9a-f]{16}\.journal~?( \(deleted\))?$`)

func isRotatedName(path string) bool {
	name := filepath.Base(path)
	return strings.Contains(name, "@") && rotatedName.MatchString(name)
}

func (s *shelf) needsListing() bool {
	for folder, listed := range s.listed.times {
		mayHideChange := s.listedAt.Sub(listed).Abs() < folderTimeStep
		if mayHideChange || !timeOf(folder).Equal(listed) {
			return true
		}
	}
	return time.Since(s.listedAt) >= listEvery
}

func timeOf(folder string) time.Time {
	info, err := os.Stat(folder)
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

// openListed reports false if a rotation has come in between, since it may then have missed a file.
func (s *shelf) openListed() bool {
	began := time.Now()
	s.listedAt = time.Time{}
	found := s.list()
	present := map[*file]bool{}
	for _, path := range found.paths {
		f, err := s.open(path)
		found.keep(err)
		present[f] = true
	}
	if !slices.Equal(found.paths, s.list().paths) {
		return false
	}
	for _, f := range s.files {
		// A listing that has failed shows nothing of a file that it lacks.
		f.isGone = !present[f] && (found.trouble == nil || !f.hasName())
		if f.isGone {
			f.learnLastName()
		}
	}
	s.listed, s.listedAt = found, began
	return true
}

func (f *file) hasName() bool {
	info, err := f.handle.Stat()
	return err == nil && info.Sys().(*syscall.Stat_t).Nlink > 0
}

// learnLastName is for a file that may have been rotated and removed between two looks.
func (f *file) learnLastName() {
	last, err := os.Readlink(fmt.Sprint("/proc/self/fd/", f.handle.Fd()))
	if err == nil && isRotatedName(last) {
		f.wasRotated = true
	}
}

func (s *shelf) list() listing {
	found := listing{times: map[string]time.Time{}}
	for _, folder := range append([]string{s.Memory}, s.Disk...) {
		if folder != "" {
			found.add(folder, true)
		}
	}
	return found
}

func (l *listing) add(folder string, isTop bool) {
	l.times[folder] = timeOf(folder)
	entries, err := descriptors.ReadDir(folder)
	l.keep(err)
	for _, entry := range entries {
		path := filepath.Join(folder, entry.Name())
		_, isOfMachine := namespaceOf(path)
		switch {
		case strings.HasSuffix(path, ".journal"), strings.HasSuffix(path, ".journal~"):
			l.paths = append(l.paths, path)
		case isTop && isOfMachine:
			l.add(path, false)
		}
	}
}

// namespaceOf takes a folder that may be named MACHINE or MACHINE.NAMESPACE. Each namespace has a journald of its own.
func namespaceOf(folder string) (namespace string, isOfMachine bool) {
	digits, namespace, _ := strings.Cut(filepath.Base(folder), ".")
	machine, err := hex.DecodeString(digits)
	if err != nil || len(machine) != len(id{}) {
		return "", false
	}
	return namespace, true
}

// folderSuffix returns what follows the machine in the name of f's folder.
func (f *file) folderSuffix() string {
	suffix, _ := namespaceOf(filepath.Dir(f.path))
	return suffix
}

// open returns the file that a path leads to, which may be open already.
func (s *shelf) open(path string) (*file, error) {
	defer descriptors.Borrow()()
	// A plain open of a named pipe would never return.
	handle, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	info, err := handle.Stat()
	if err != nil {
		handle.Close()
		return nil, err
	}
	f := s.files[inodeOf(info)]
	switch {
	case f != nil:
		handle.Close()
	case len(s.files) >= mostFiles:
		handle.Close()
		return nil, errTooMany
	case descriptors.CheckFile(handle) != nil:
		handle.Close()
		return nil, descriptors.ErrTooMany
	default:
		f = &file{handle: handle, cache: &s.cache}
		s.files[inodeOf(info)] = f
	}
	if f.path != path {
		f.path, f.hasChanged = path, true
	}
	return f, nil
}

func (s *shelf) isInMemory(f *file) bool {
	return s.Memory != "" && strings.HasPrefix(f.path, s.Memory+"/")
}

// closeIf closes the files that isSpent is true of, and reports whether there were any.
func (s *shelf) closeIf(isSpent func(*file) bool) bool {
	before := len(s.files)
	maps.DeleteFunc(s.files, func(_ inode, f *file) bool {
		if !isSpent(f) {
			return false
		}
		f.handle.Close()
		return true
	})
	return len(s.files) < before
}
