package spool

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

const testFileSize = 4 << 10

// history returns three epochs of one stream, and its state after each number of
// their records.
func history() (records []Record, states []State) {
	h := fixture.New().Enroll("web-1", 1)
	state := NewLife(h.Stream())
	states = append(states, state)
	for range 3 {
		c := h.Begin()
		records = append(records, Record{Stream: h.Stream(), Epoch: c.Epoch, Checkpoint: c.Append(nil)})
		state.Advance(c.Epoch, c.Append(nil), &chain.SignedHeader{Header: chain.Header{FirstSeq: c.FirstSeq}, Fingerprint: c.Hash()}, nil)
		states = append(states, state)
		for i := range 3 {
			b := h.Batch(chain.More, make([]byte, 700*i))
			sources := []Source{{fmt.Sprint("file-", i%2), fmt.Append(nil, len(records))}}
			records = append(records, Record{h.Stream(), c.Epoch, nil, false, b.SignedHeader, b.Tickets, b.Codeword.Leaves(), sources, b.Codeword.Ciphertext(), c.Epoch * uint32(i%2)})
			state.Advance(c.Epoch, nil, &b.SignedHeader, sources)
			states = append(states, state)
		}
	}
	return records, states
}

// work recovers the spool, checks it, and appends the rest of the records in
// pairs, saving and removing files behind it. It returns how many records it
// was told are safe.
func work(t *testing.T, disk durable.FS, records []Record, states []State, safe, until int) (int, error) {
	s, found, err := Open(disk, "/spool", testFileSize)
	if err != nil {
		return safe, err
	}
	defer s.Close()
	n, files := 0, map[uint64]int{} // the number of records up to the end of each file
	if st := found.Streams[records[0].Stream]; st != nil {
		n = int(st.Last.Epoch-1)*4 + int(st.Last.Index) + 1
		if !reflect.DeepEqual(st.Last, states[n]) || !reflect.DeepEqual(st.Saved, states[n-len(st.Unsaved)]) {
			t.Fatalf("wrong state after %d records", n)
		}
		for i, p := range st.Unsaved {
			if got, err := s.Read(nil, p.Place); err != nil {
				return safe, err
			} else if !reflect.DeepEqual(*got, records[n-len(st.Unsaved)+i]) {
				t.Fatalf("record %+v has changed", p.Place)
			}
			files[p.Place.File] = n
		}
	}
	if n < safe {
		t.Fatalf("%d records were safe, and %d came back", safe, n)
	}
	for n < until {
		places, err := s.Append(records[n:min(n+2, until)], nil)
		if err != nil {
			return n, err
		}
		n += len(places)
		files[places[0].File] = n
		saved := max(n-3, 1)
		if err := s.Save([]State{states[saved]}); err != nil {
			return n, err
		}
		for file := range places[0].File {
			if last, ok := files[file]; ok && last <= saved {
				delete(files, file)
				err = errors.Join(err, s.Remove(file))
			}
		}
		if err := errors.Join(err, s.Reserve(1000)); err != nil {
			return n, err
		}
	}
	return n, nil
}

func TestWhatWasSyncedSurvivesAFaultAtEveryStep(t *testing.T) {
	records, states := history()
	all := len(records)
	count := faultfs.New()
	if _, err := work(t, count, records, states, 0, all); err != nil {
		t.Fatal(err)
	}
	finish := func(disk *faultfs.FS, safe int, what string) {
		for _, loss := range faultfs.Losses {
			for seed := range uint64(3) {
				after := disk.Crash(loss, seed)
				_, err := work(t, after, records, states, safe, all)
				if err == nil {
					_, err = work(t, after.Crash(faultfs.LoseAll, 0), records, states, all, all)
				}
				if err != nil {
					t.Fatalf("%s, then %v: %v", what, loss, err)
				}
			}
		}
	}
	for step := 1; step <= count.Steps(); step++ {
		for _, persist := range []bool{false, true} {
			disk := faultfs.New()
			disk.Fail(faultfs.Fault{Step: step, Persist: persist})
			safe, err := work(t, disk, records, states, 0, all)
			if err == nil {
				t.Fatalf("%s failed, and no one was told", disk.Failed())
			}
			what := fmt.Sprintf("%s (persist %v)", disk.Failed(), persist)
			killed := disk.Kill()
			finish(disk, safe, what)
			// What a restart finds in the page cache, it may send: so that must be safe too.
			if safe, err = work(t, killed, records, states, safe, 0); err != nil {
				t.Fatalf("%s, then a restart: %v", what, err)
			}
			finish(killed, safe, what+" and a restart")
		}
	}
}

func filled(t testing.TB, records []Record) (*faultfs.FS, []Place) {
	disk := faultfs.New()
	s, _, err := Open(disk, "/spool", testFileSize)
	var places []Place
	for i := 0; i < len(records) && err == nil; i++ {
		places, err = s.Append(records[i:i+1], places)
	}
	if err = errors.Join(err, s.Close()); err != nil {
		t.Fatal(err)
	}
	return disk, places
}

func TestDamageIsNeverTakenForATornEnd(t *testing.T) {
	records, _ := history()
	disk, places := filled(t, records)
	for _, p := range places[:len(places)-1] {
		name := (&Spool{dir: "/spool"}).logName(p.File)
		file, _ := durable.ReadFile(disk, name)
		for _, at := range []uint32{0, 4, 8, 12, 15, 16, p.Size - 1} {
			file[p.Offset+at] ^= 0x40
			durable.WriteFile(disk, name, file)
			if _, _, err := Open(disk, "/spool", testFileSize); !errors.Is(err, ErrDamaged) {
				t.Fatalf("byte %d of %+v: %v", at, p, err)
			}
			file[p.Offset+at] ^= 0x40
		}
		if disk.Remove(name); p.File < places[len(places)-1].File {
			if _, _, err := Open(disk, "/spool", testFileSize); !errors.Is(err, ErrDamaged) {
				t.Fatalf("without file %d: %v", p.File, err)
			}
		}
		durable.WriteFile(disk, name, file)
	}
}

// In format 1, both a checkpoint and a batch are shorter. To call that damage is to have the spool moved aside.
func TestARecordOfAnotherFormatIsNotTakenForDamage(t *testing.T) {
	records, _ := history()
	for _, record := range records[:2] {
		disk, places := filled(t, records[:1])
		frame := record.append(beginFrame(nil))
		frame = frame[:len(frame)-8]
		endFrame(frame, 0)
		name := (&Spool{dir: "/spool"}).logName(places[0].File)
		if err := durable.WriteFile(disk, name, frame); err != nil {
			t.Fatal(err)
		}
		_, _, err := Open(disk, "/spool", testFileSize)
		if errors.Is(err, ErrDamaged) || !errors.Is(err, ErrOtherFormat) {
			t.Errorf("at index %d: %v", record.Header.Index, err)
		}
		if after, _ := durable.ReadFile(disk, name); !bytes.Equal(after, frame) {
			t.Errorf("at index %d, the file has changed", record.Header.Index)
		}
	}
}

// FuzzRecover gives each input to the decoders as a file, and as the body of a
// frame, since a fuzzer rarely gets past a checksum.
func FuzzRecover(f *testing.F) {
	records, states := history()
	var file []byte
	for i := range 3 {
		f.Add(records[i].append(nil))
		f.Add(states[i].append(nil, i%2 == 1))
		start := len(file)
		file = records[i].append(beginFrame(file))
		endFrame(file[start:], int64(start))
	}
	f.Add(file)
	fuzz.Run(f, func(t *testing.T, b []byte) {
		found := &Contents{Streams: map[chain.Stream]*Stream{}}
		group, end, err := scan(b, func(body []byte, _ int) error { return found.add(body, Place{}) }, func(error) error { return nil })
		if err == nil && (group > end || end > len(b)) {
			t.Fatalf("the last group is from %d to %d, of %d bytes", group, end, len(b))
		}
		found.add(b, Place{})
		if rec, err := parseRecord(b); err == nil && !bytes.Equal(rec.append(nil), b) {
			t.Fatal("a record has two encodings")
		}
		if st, err := parseState(b); err == nil && !bytes.Equal(st.append(nil, true), b) {
			t.Fatal("a state has two encodings")
		}
	})
}

// BenchmarkReadBack is what each link pays for a batch of 1.5 kB that has left memory.
func BenchmarkReadBack(b *testing.B) {
	h := fixture.New().Enroll("web-1", 1)
	h.Begin()
	batch := h.Batch(chain.More, make([]byte, 1400))
	s, _, err := Open(durable.OS, b.TempDir(), testFileSize)
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	places, err := s.Append([]Record{{Stream: h.Stream(), Header: batch.SignedHeader, Leaves: batch.Codeword.Leaves(), Ciphertext: batch.Codeword.Ciphertext()}}, nil)
	record, shares := make([]byte, 1<<16), make([]byte, 1<<16)
	for name, encode := range map[string]func(*Record) *disperse.Codeword{
		"hashing again":   func(r *Record) *disperse.Codeword { return disperse.Encode(r.Ciphertext) },
		"from the leaves": func(r *Record) *disperse.Codeword { return disperse.Restore(shares, r.Ciphertext, &r.Leaves) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if r, failed := s.Read(record, places[0]); errors.Join(err, failed) != nil || encode(r).Root() != batch.Root {
					b.Fatal("not the same batch", err, failed)
				}
			}
		})
	}
}
