package journald

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A spool is a Stream that keeps all that it is given, until it is killed.
type spool struct {
	entries   []string
	notes     []string
	causes    []chain.Cause // of those that are losses
	refused   int
	positions map[string][]byte
	killAfter int // so many more writes, if not zero
}

var errKilled = errors.New("killed")

func newSpool() *spool { return &spool{positions: map[string][]byte{}} }

func (s *spool) clone() *spool {
	return &spool{entries: slices.Clone(s.entries), notes: slices.Clone(s.notes), causes: slices.Clone(s.causes), positions: maps.Clone(s.positions)}
}

func (s *spool) Append(ctx context.Context, entry Entry, key string, position []byte) error {
	s.entries = append(s.entries, string(entry.JSON))
	return s.SetPosition(ctx, key, position)
}

func (s *spool) Refuse(ctx context.Context, _ error, key string, position []byte) error {
	s.refused++
	return s.SetPosition(ctx, key, position)
}

func (s *spool) SetPosition(_ context.Context, key string, position []byte) error {
	s.positions[key] = bytes.Clone(position)
	if len(position) == 0 {
		delete(s.positions, key)
	}
	s.killAfter--
	if s.killAfter == 0 {
		return errKilled
	}
	return nil
}

func (s *spool) Note(trouble chain.SourceTrouble, count uint64, why string) {
	s.notes = append(s.notes, fmt.Sprint(trouble, " ", count, ": ", why))
}

func (s *spool) NoteLoss(seen chain.Cause, why string) {
	s.Note(chain.SourceLost, 0, why)
	s.causes = append(s.causes, seen)
}

// run is one run of an emitter, which reads all that there is unless it is killed.
func (s *spool) run(t testing.TB, folders Folders) (isKilled bool) {
	t.Helper()
	r, err := NewReader(folders, s.positions, s)
	must(t, err)
	defer r.Close()
	for range 2 {
		_, err := r.Read(context.Background(), time.Hour)
		if err == errKilled {
			return true
		}
		must(t, err)
	}
	return false
}

// messages returns those that the tests have logged. journald's own do not begin so.
func (s *spool) messages(t testing.TB) (messages []string) {
	t.Helper()
	for _, entry := range s.entries {
		var record struct{ Message string }
		must(t, json.Unmarshal([]byte(entry), &record))
		if strings.HasPrefix(record.Message, "entry ") {
			messages = append(messages, record.Message)
		}
	}
	return messages
}

func (s *spool) expect(t testing.TB, when any, want []string, notes ...string) {
	t.Helper()
	if got := s.messages(t); !slices.Equal(got, want) {
		t.Fatalf("%v: the stream has %q, want %q", when, got, want)
	}
	if !slices.EqualFunc(s.notes, notes, strings.HasPrefix) {
		t.Fatalf("%v: the notes are %q, want %q", when, s.notes, notes)
	}
}

func numbered(first, end int) (messages []string) {
	for n := first; n < end; n++ {
		messages = append(messages, fmt.Sprint("entry ", n))
	}
	return messages
}

func lost(count int) string    { return fmt.Sprint(chain.SourceLost, " ", count, ":") }
func dropped(count int) string { return fmt.Sprint(chain.SourceDropped, " ", count, ":") }

// A moment is a folder with what one machine had of its journal at one time.
type moment string

func (m moment) folders() Folders {
	return Folders{Memory: string(m) + "/run/log/journal", Disk: []string{string(m) + "/var/log/journal"}}
}

func (m moment) String() string { return filepath.Base(string(m)) }

// unpack returns the moments of one of the archives in testdata.
func unpack(t testing.TB, name string) (moments []moment) {
	packed, err := os.ReadFile("testdata/" + name + ".tar.zst")
	must(t, err)
	unpacked, err := zstd.NewReader(bytes.NewReader(packed))
	must(t, err)
	defer unpacked.Close()
	top := t.TempDir()
	for archive := tar.NewReader(unpacked); ; {
		member, err := archive.Next()
		if err == io.EOF {
			return moments
		}
		must(t, err)
		path := filepath.Join(top, member.Name)
		if member.Typeflag == tar.TypeDir {
			must(t, os.MkdirAll(path, 0o700))
			if filepath.Dir(path) == top {
				moments = append(moments, moment(path))
			}
			continue
		}
		text, err := io.ReadAll(archive)
		must(t, err)
		must(t, os.WriteFile(path, bytes.TrimRight(text, "\x00"), 0o600))
		must(t, os.Truncate(path, member.Size))
	}
}

// A madeFile is a journal file of a test's own making, with only the parts that a Reader looks at.
type madeFile struct {
	id, numbering, machine int
	records                []madeRecord
}

type madeRecord struct {
	number, boot, second int
	fields               []string
}

// add appends the numbered entries up to end, each with the next number and in the second after its own.
func (m madeFile) add(boot, first, end int, fields ...string) madeFile {
	m.records = slices.Clone(m.records)
	for n := first; n < end; n++ {
		number := 1
		if len(m.records) > 0 {
			number += m.records[len(m.records)-1].number
		}
		m.records = append(m.records, madeRecord{number, boot, n + 1, append([]string{fmt.Sprint("MESSAGE=entry ", n)}, fields...)})
	}
	return m
}

func (m madeFile) encode() []byte {
	b := make([]byte, 256)
	object := func(kind byte, size int) (offset uint64) {
		offset = uint64(len(b))
		b = append(b, make([]byte, (size+7)/8*8)...)
		b[offset] = kind
		le.PutUint64(b[offset+atObjectSize:], uint64(size))
		return offset
	}
	put := func(at uint64, values ...uint64) {
		for i, value := range values {
			le.PutUint64(b[at+8*uint64(i):], value)
		}
	}
	list := object(kindArray, arrayHead+8*len(m.records))
	for i, r := range m.records {
		var items []uint64
		var hash uint64
		for _, field := range r.fields {
			offset := object(kindField, 64+len(field))
			copy(b[offset+64:], field)
			items = append(items, offset, 0)
			for _, c := range []byte(field) {
				hash = 31*hash + uint64(c)
			}
		}
		offset := object(kindRecord, recordHead+8*len(items))
		micros := uint64(r.second) * 1e6
		put(offset+objectHead, uint64(r.number), micros, micros, uint64(r.boot), 0, hash)
		put(offset+recordHead, items...)
		put(list+arrayHead+8*uint64(i), offset)
	}
	first, last := m.records[0], m.records[len(m.records)-1]
	copy(b, signature)
	put(atFileID, uint64(m.id))
	put(atMachine, uint64(m.machine))
	put(atNumbering+8, uint64(m.numbering)<<32)
	put(atRecords, uint64(len(m.records)), uint64(last.number), uint64(first.number), list, uint64(first.second)*1e6, uint64(last.second)*1e6)
	return b
}

// A folder has files of a test's own making.
type folder struct {
	testing.TB
	dir string
}

func newFolder(t testing.TB) folder { return folder{t, t.TempDir()} }

func (f folder) folders() Folders { return Folders{Disk: []string{f.dir}} }

func (f folder) write(name string, m madeFile) { f.writeBytes(name, m.encode()) }

func (f folder) writeBytes(name string, b []byte) {
	must(f, os.WriteFile(filepath.Join(f.dir, name), b, 0o600))
}

func (f folder) remove(name string) { must(f, os.Remove(filepath.Join(f.dir, name))) }
