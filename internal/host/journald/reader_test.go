package journald

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// R25. Each machine has sent a record that is dated before all of the next one's.
func TestACollectorOfManyMachinesMissesNoLateRecordAndNoRepeat(t *testing.T) {
	const machines = 600
	f, s := newFolder(t), newSpool()
	files := make([]madeFile, machines)
	upload := func(machine, entry int) {
		files[machine].id, files[machine].numbering = machine, machine
		files[machine] = files[machine].add(machine, entry, entry+1, fmt.Sprint("_MACHINE_ID=", machine))
		f.write(fmt.Sprint("remote-", machine, ".journal"), files[machine])
	}
	for round := range 2 {
		for machine := range machines {
			upload(machine, 2*machine+round)
		}
		s.run(t, f.folders())
	}
	got := s.messages(t)
	if want := numbered(0, 2*machines); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) || len(s.notes) > 0 {
		t.Fatalf("the stream has %d of %d messages, and the notes are %q", len(got), len(want), s.notes)
	}

	for machine := range machines {
		upload(machine, 2*machine)
	}
	s.run(t, f.folders())
	if len(s.notes) != machines {
		t.Errorf("%d machines have sent a record again, and there are %d notes", machines, len(s.notes))
	}
}

// R25. The power fails, the next boots have old dates, and they use the lost records' numbers again.
func TestNumbersThatAreGivenOutAgainHideNoRecord(t *testing.T) {
	synced := madeFile{}.add(1, 10, 12)
	for name, c := range map[string]struct {
		before, after madeFile
		want          []string
	}{
		"fewer than were lost":  {synced.add(1, 12, 16), synced.add(2, 0, 2), append(numbered(10, 16), numbered(0, 2)...)},
		"two boots, and more":   {synced.add(1, 12, 14), synced.add(2, 0, 2).add(3, 2, 6), append(numbered(10, 14), numbered(0, 6)...)},
		"a whole boot was lost": {synced.add(2, 12, 14), synced.add(3, 0, 4), append(numbered(10, 14), numbered(0, 4)...)},
		"none yet":              {synced.add(1, 12, 14), synced, numbered(10, 14)},
	} {
		f, s := newFolder(t), newSpool()
		f.write("system.journal", c.before)
		s.run(t, f.folders())
		f.write("system.journal", c.after)
		s.run(t, f.folders())
		s.run(t, f.folders())
		s.expect(t, name, c.want, lost(0))
	}
}

// Root and a user log by turns, with numbers from one counter. A user's file is removed before it is read.
func TestRecordsThatAreMissingFromAJournalAreCounted(t *testing.T) {
	record := func(number, boot, entry int) madeRecord {
		return madeRecord{number, boot, entry + 1, []string{fmt.Sprint("MESSAGE=entry ", entry)}}
	}
	system := madeFile{id: 1, numbering: 1, records: []madeRecord{record(9, 1, 0)}}
	user := madeFile{id: 2, numbering: 2}
	f, s := newFolder(t), newSpool()
	f.write("system.journal", system)
	s.run(t, f.folders())
	var notes []string
	for i, step := range []struct {
		file                  *madeFile
		number, boot, missing int
	}{
		{&user, 10, 1, 0},
		{&system, 11, 1, 0},
		{&system, 17, 1, 5},
		{&system, 18, 2, 0},
		{&system, 153, 3, 134},
		{&user, 154, 3, 0},
		{&user, 155, 3, 0},
		{&system, 154, 3, 0}, // journald was started again, and goes by each file's own last number
		{&user, 156, 3, 0},
		{&system, 159, 3, 2},
	} {
		step.file.records = append(step.file.records, record(step.number, step.boot, i+1))
		f.write("system.journal", system)
		f.write("user-1000.journal", user)
		s.run(t, f.folders())
		if step.missing > 0 {
			notes = append(notes, dropped(step.missing))
		}
		s.expect(t, i, numbered(0, i+2), notes...)
	}

	f.remove("system.journal")
	f.remove("user-1000.journal")
	f.write("system.journal", madeFile{id: 3, numbering: 3, records: []madeRecord{record(1, 3, 11), record(3, 3, 12)}})
	f.write("remote-a.journal", madeFile{id: 4, numbering: 4, records: []madeRecord{record(80, 4, 13), record(82, 4, 14)}})
	s.run(t, f.folders())
	s.expect(t, "a wipe, and an upload without its start", numbered(0, 15), append(notes, lost(0), lost(0), dropped(1), dropped(79), dropped(1))...)
}

func TestOnlyTheRemovalOfAFileThatMayHaveHadMoreIsNoted(t *testing.T) {
	all := madeFile{}.add(1, 0, 6)
	part := func(id, first, end int) madeFile { return madeFile{id: id, records: all.records[first:end]} }
	for name, c := range map[string]struct {
		read  string
		left  madeFile
		want  []string
		notes []string
	}{
		"it was rotated":          {"system@1.journal", madeFile{id: 9, numbering: 9}.add(2, 2, 4), numbered(0, 4), nil},
		"the numbers go on":       {"system.journal", part(2, 2, 4), numbered(0, 4), nil},
		"the numbers skip":        {"system.journal", part(2, 4, 6), append(numbered(0, 2), numbered(4, 6)...), []string{lost(0), dropped(2)}},
		"a later one was removed": {"system@1.journal", part(2, 4, 6), append(numbered(0, 2), numbered(4, 6)...), []string{dropped(2)}},
	} {
		f, s := newFolder(t), newSpool()
		f.write(c.read, part(1, 0, 2))
		s.run(t, f.folders())
		f.remove(c.read)
		f.write("system.journal", c.left)
		s.run(t, f.folders())
		s.expect(t, name, c.want, c.notes...)
	}
}

func TestAFileThatIsRemovedWhileItIsOpenIsReadToItsEnd(t *testing.T) {
	f, s := newFolder(t), newSpool()
	f.write("system.journal", madeFile{}.add(1, 0, 5))
	r, err := NewReader(f.folders(), nil, s)
	must(t, err)
	defer r.Close()
	round, err := r.Read(t.Context(), 0)
	must(t, err)
	must(t, os.Rename(f.dir+"/system.journal", f.dir+"/system@1.journal"))
	f.remove("system@1.journal")
	for round.IsBehind {
		round, err = r.Read(t.Context(), 0)
		must(t, err)
	}
	round, err = r.Read(t.Context(), 0)
	must(t, err)
	s.expect(t, "rotated and removed", numbered(0, 5))
	if len(r.shelf.files) > 0 || round.Trouble != errNoRecords {
		t.Errorf("%d files are still open, and the trouble is %v", len(r.shelf.files), round.Trouble)
	}
}

func TestDamageCostsOnlyTheDamagedRecordsAndIsNotedOnce(t *testing.T) {
	f, s := newFolder(t), newSpool()
	b := madeFile{}.add(1, 0, 8).encode()
	list := b[le.Uint64(b[atFirstArray:])+arrayHead:]
	clear(list[2*8 : 4*8])
	clear(list[7*8 : 8*8])
	fifth := le.Uint64(list[5*8:])
	clear(b[fifth+recordHead:][:8])
	f.writeBytes("system.journal", b)
	s.run(t, f.folders())
	s.run(t, f.folders())
	s.expect(t, "damaged", []string{"entry 0", "entry 1", "entry 4", "entry 6"}, dropped(2), dropped(1))
	if s.refused != 1 {
		t.Errorf("one record has a damaged field, and %d were refused", s.refused)
	}
}

func TestAFileThatCannotBeReadIsATroubleAndHoldsUpNoOther(t *testing.T) {
	newer := madeFile{numbering: 1}.add(1, 5, 6).encode()
	newer[atFeatures+1] = 1
	for name, text := range map[string][]byte{"not a journal file": []byte("junk"), "newer systemd": newer} {
		f, s := newFolder(t), newSpool()
		f.writeBytes("remote-a.journal", text)
		f.write("remote-b.journal", madeFile{}.add(1, 0, 2))
		r, err := NewReader(f.folders(), nil, s)
		must(t, err)
		defer r.Close()
		round, err := r.Read(t.Context(), time.Hour)
		must(t, err)
		s.expect(t, name, numbered(0, 2))
		if round.Trouble == nil || !strings.Contains(round.Trouble.Error(), name) {
			t.Errorf("%s: the trouble is %v", name, round.Trouble)
		}
	}
}

// A disk that fails for a moment must not pass for damage, or for a file that has lost its records.
func TestAFailedReadLosesAndRepeatsNothing(t *testing.T) {
	f, s := newFolder(t), newSpool()
	f.write("system.journal", madeFile{}.add(1, 0, 4))
	r, err := NewReader(f.folders(), nil, s)
	must(t, err)
	defer r.Close()
	_, err = r.Read(t.Context(), 0)
	must(t, err)
	file := r.series[0].files[0]
	sound := file.handle
	file.handle, err = os.Open(f.dir) // which gives an error at each read
	must(t, err)
	for range 2 {
		round, err := r.Read(t.Context(), time.Hour)
		must(t, err)
		if round.Trouble == nil {
			t.Error("there is no trouble")
		}
	}
	file.handle.Close()
	file.handle = sound
	_, err = r.Read(t.Context(), time.Hour)
	must(t, err)
	s.expect(t, "afterwards", numbered(0, 4))
}

func TestAFolderThatCannotBeListedForAMomentLosesNoFile(t *testing.T) {
	f, s := newFolder(t), newSpool()
	f.write("system.journal", madeFile{}.add(1, 0, 2))
	link := t.TempDir() + "/journal"
	r, err := NewReader(Folders{Disk: []string{link}}, nil, s)
	must(t, err)
	defer r.Close()
	for _, target := range []string{f.dir, link, link, f.dir} {
		os.Remove(link)
		must(t, os.Symlink(target, link))
		round, err := r.Read(t.Context(), time.Hour)
		must(t, err)
		if hasTrouble := round.Trouble != nil; hasTrouble != (target == link) {
			t.Errorf("with a link to %s the trouble is %v", target, round.Trouble)
		}
	}
	s.expect(t, "afterwards", numbered(0, 2))
}

func TestALineThatWasLoggedTwiceInAnInstantAndUploadedTwiceIsReadTwice(t *testing.T) {
	f, s := newFolder(t), newSpool()
	once := madeFile{}.add(1, 0, 1)
	twice := once.add(1, 0, 1)
	f.write("remote-a.journal", once)
	twice.id, twice.numbering = 2, 2
	f.write("remote-b.journal", twice)
	s.run(t, f.folders())
	f.write("remote-a.journal", once.add(1, 0, 1))
	s.run(t, f.folders())
	s.expect(t, "uploaded", []string{"entry 0", "entry 0"})
}

func TestPositionsOfSeriesThatAreGoneAreBounded(t *testing.T) {
	f, s := newFolder(t), newSpool()
	for boot := 1; boot <= 2*mostGoneSeries; boot++ {
		f.write("system@1.journal", madeFile{id: boot, numbering: boot}.add(boot, boot-1, boot))
		s.run(t, f.folders())
	}
	s.expect(t, "many boots", numbered(0, 2*mostGoneSeries))
	if len(s.positions) > mostGoneSeries+2 {
		t.Errorf("there are %d positions", len(s.positions))
	}
}

func TestWhatAnEntrySaysOfEachKindOfValue(t *testing.T) {
	binary := strings.Repeat("\x00", chain.MaxEntry/4)
	f, s := newFolder(t), newSpool()
	f.write("system.journal", madeFile{}.
		add(1, 0, 1, "COLOUR=\x1b[0m\r", "TWICE=a", "LATIN=ren\xe9", "TWICE=\xff", "_BOOT_ID=another").
		add(1, 1, 2, "BINARY="+binary))
	s.run(t, f.folders())
	var got map[string]any
	must(t, json.Unmarshal([]byte(s.entries[0]), &got))
	const boot, zeros = "01000000000000000000000000000000", "00000000000000000000000000000000"
	cursor, _, _ := strings.Cut(got["__CURSOR"].(string), ";x=")
	got["__CURSOR"] = cursor
	want := map[string]any{
		"__CURSOR": "s=" + zeros + ";i=1;b=" + boot + ";m=f4240;t=f4240", "__SEQNUM": "1", "__SEQNUM_ID": zeros,
		"__REALTIME_TIMESTAMP": "1000000", "__MONOTONIC_TIMESTAMP": "1000000", "_BOOT_ID": boot,
		"MESSAGE": "entry 0", "COLOUR": "\x1b[0m\r", "TWICE": []any{"a", []any{255.0}}, "LATIN": []any{114.0, 101.0, 110.0, 233.0},
		"__TEXT": []any{"LATIN=ren\ufffd", "TWICE=\ufffd"},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("the entry is %s", s.entries[0])
	}
	s.expect(t, "with escapes the second would be too large", numbered(0, 2))
}

// P4.
func TestAJournalsPositionsTellNothingOfItsText(t *testing.T) {
	positionsAfter := func(message string) map[string][]byte {
		f, s := newFolder(t), newSpool()
		f.write("system.journal", madeFile{id: 1, numbering: 1}.add(1, 0, 1, message))
		f.write("remote-a.journal", madeFile{id: 2, numbering: 2}.add(2, 0, 1, message))
		s.run(t, f.folders())
		return s.positions
	}
	if one, other := positionsAfter("PIN=482913"), positionsAfter("PIN=17"); !reflect.DeepEqual(one, other) {
		t.Errorf("two texts leave\n%x\n%x", one, other)
	}
}

func FuzzFile(f *testing.F) {
	f.Add(madeFile{}.add(1, 0, 3, "A=\xff", "A=b").encode())
	f.Add([]byte("s=a;i=9;b=01;m=2;t=3 1 sa:9 t:8"))
	dir := newFolder(f)
	// A Reader has its cache, and a small file can ask for a field of the largest size in each record.
	fuzz.Limit{Fixed: 16 << 20, PerByte: 32 << 10}.Run(f, func(t *testing.T, b []byte) {
		dir := folder{t, dir.dir}
		dir.writeBytes("system.journal", b)
		s := newSpool()
		s.positions[earlierKey] = b
		s.run(t, dir.folders())
		for _, entry := range s.entries {
			if !json.Valid([]byte(entry)) {
				t.Errorf("a record became %s", entry)
			}
		}
		if _, err := decodePosition(b); err != nil && !errors.Is(err, errBadPosition) {
			t.Error(err)
		}
	})
}

type discard struct{ spool }

func (*discard) Append(context.Context, Entry, string, []byte) error { return nil }

func BenchmarkRecords(b *testing.B) {
	moments := unpack(b, "systemd-257")
	folders := moments[len(moments)-1].folders()
	whole := newSpool()
	whole.run(b, folders)
	for b.Loop() {
		r, err := NewReader(folders, nil, &discard{*newSpool()})
		must(b, err)
		_, err = r.Read(b.Context(), time.Hour)
		must(b, err)
		r.Close()
	}
	b.ReportMetric(float64(b.N*len(whole.entries))/b.Elapsed().Seconds(), "records/s")
}

func TestLookingAtARecordsFieldsAllocatesNothing(t *testing.T) {
	const name, text = "PRIORITY", "PRIORITY=6"
	fs := fields{text: []byte(text), list: []field{{0, len(name), len(text)}}}
	allocations := testing.AllocsPerRun(1000, func() {
		_, namesMachine := fs.machine(record{})
		if namesMachine || fs.number(name) != 6 || fs.number("_UID") != -1 {
			t.Fatal("the fields are misread")
		}
	})
	if allocations > 0 {
		t.Errorf("it allocates %v times", allocations)
	}
}

func TestAnUploadIsInUseWhateverItsName(t *testing.T) {
	const name, ids = "remote-CN=web,EMAIL=ops@karst.example", "0000000000000001-00064b2a9c3d1e5f"
	for ending, notes := range map[string][]string{
		".journal":              {lost(0)},
		"@" + ids + ".journal~": nil,
		"@0123456789abcdef0123456789abcdef-" + ids + ".journal": nil,
	} {
		f, s := newFolder(t), newSpool()
		f.write("remote-other.journal", madeFile{id: 2, numbering: 2}.add(2, 0, 1))
		f.write(name+ending, madeFile{}.add(1, 1, 4))
		s.run(t, f.folders())
		f.remove(name + ending)
		s.run(t, f.folders())
		s.expect(t, ending, numbered(0, 4), notes...)
	}
}

func TestAnUploadThatWasTakenForRotatedIsInUseAgain(t *testing.T) {
	f, s := newFolder(t), newSpool()
	f.write("remote-other.journal", madeFile{id: 2, numbering: 2}.add(2, 0, 1))
	const rotated, inUse = "remote-a@0000000000000001-00064b2a9c3d1e5f.journal~", "remote-a@karst.example.journal"
	f.write(rotated, madeFile{}.add(1, 1, 4))
	s.run(t, f.folders())
	must(t, os.Rename(f.dir+"/"+rotated, f.dir+"/"+inUse))
	s.run(t, f.folders())
	f.remove(inUse)
	s.run(t, f.folders())
	s.expect(t, "removed", numbered(0, 4), lost(0))
}
