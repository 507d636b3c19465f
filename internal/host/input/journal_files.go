package input

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

const journalInMemory = "/run/log/journal"

// machineJournal lists the folders in which journalctl --merge looks.
var machineJournal = []string{journalInMemory, "/var/log/journal", "/var/log/journal/remote"}

var errNoRecords = errors.New("no journal file with a record was found")

// A journalSeries is what the headers of its files say of one series of records.
type journalSeries struct {
	id                  string
	machine             string // the end of the id of the machine or container that wrote its files
	files               []string
	first, last         uint64 // numbers
	firstTime, lastTime uint64 // of the oldest record that begins a file, and of the last one
	sharesCount         bool   // it is this machine's, so other series may have the numbers that it skips
	isUsers             bool   // journald copies nothing to it
	isInMemory          bool   // journald may copy it to the disk, and remove it
}

// lookAtJournal reads the headers of the journal's files. It returns all the series that it
// has found, by their keys, also if it says why there may be more.
func lookAtJournal(folders []string) (map[string]*journalSeries, error) {
	found := map[string]*journalSeries{}
	var trouble error
	keep := func(err error) {
		if trouble == nil && !errors.Is(err, fs.ErrNotExist) {
			trouble = err
		}
	}
	var lookIn func(folder string, isTop bool)
	lookIn = func(folder string, isTop bool) {
		entries, err := os.ReadDir(folder)
		keep(err)
		for _, entry := range entries {
			path := filepath.Join(folder, entry.Name())
			switch {
			case strings.HasSuffix(path, ".journal"), strings.HasSuffix(path, ".journal~"):
				keep(addJournalFile(found, path))
			case isTop && isMachineID(entry.Name()):
				lookIn(path, false)
			}
		}
	}
	for _, folder := range folders {
		lookIn(folder, true)
	}
	if len(found) == 0 {
		keep(errNoRecords)
	}
	return found, trouble
}

func isMachineID(name string) bool {
	id, err := hex.DecodeString(name)
	return err == nil && len(id) == 16
}

// Where a header has its fields, by systemd's "Journal File Format". They have never moved.
const (
	journalSignature = "LPKSHHRH"
	headerMachine    = 40
	headerSeries     = 72
	headerRecords    = 152
	headerLast       = 160
	headerFirst      = 168
	headerFirstTime  = 184
	headerLastTime   = 192
	headerSize       = 200
)

func addJournalFile(found map[string]*journalSeries, path string) error {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	header := make([]byte, headerSize)
	_, err = file.ReadAt(header, 0)
	if err != nil && err != io.EOF {
		return err
	}
	name := filepath.Base(path)
	if err == io.EOF || !strings.HasPrefix(string(header), journalSignature) {
		if isArchived := strings.Contains(name, "@"); isArchived {
			return nil // nothing more is written to it, and a crash leaves such files
		}
		return fmt.Errorf("%s is not a journal file", path)
	}
	field := func(at int) uint64 { return binary.LittleEndian.Uint64(header[at:]) }
	if field(headerRecords) == 0 {
		return nil
	}

	id := hex.EncodeToString(header[headerSeries:][:16])
	series := found[seriesKey(id)]
	if series == nil {
		series = &journalSeries{id: id, first: field(headerFirst), firstTime: field(headerFirstTime)}
		found[seriesKey(id)] = series
	}
	machine := hex.EncodeToString(header[headerMachine:][:16])
	series.machine = machine[len(machine)-keyDigits:]
	series.files = append(series.files, path)
	series.first = min(series.first, field(headerFirst))
	series.firstTime = min(series.firstTime, field(headerFirstTime))
	if field(headerLast) > series.last {
		series.last = field(headerLast)
		series.lastTime = field(headerLastTime)
	}
	series.isUsers = strings.HasPrefix(name, "user-")
	series.sharesCount = strings.HasPrefix(name, "system") || series.isUsers
	series.isInMemory = strings.HasPrefix(path, journalInMemory+"/")
	return nil
}
