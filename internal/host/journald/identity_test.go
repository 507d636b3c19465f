package journald

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// part returns a file of m's series that has some of its records.
func (m madeFile) part(first, end int) madeFile {
	m.id, m.records = 1000*m.numbering+first, m.records[first:end]
	return m
}

func machineID(machine int) string { return fmt.Sprintf("%02x%030x", machine, 0) }

func (f folder) sub(name string) folder {
	must(f, os.MkdirAll(f.dir+"/"+name, 0o700))
	return folder{f.TB, f.dir + "/" + name}
}

// runWithKills kills the emitter after every write, until it has read all that there is.
func (s *spool) runWithKills(t testing.TB, folders Folders) {
	for s.killAfter = 1; s.run(t, folders); s.killAfter = 1 {
	}
	s.killAfter = 0
}

// follow starts an emitter that runs on. The function that it returns lets that read all that there is.
func (s *spool) follow(t testing.TB, folders Folders) (read func()) {
	r, err := NewReader(folders, s.positions, s)
	must(t, err)
	t.Cleanup(r.Close)
	return func() {
		for range 2 {
			_, err := r.Read(t.Context(), time.Hour)
			must(t, err)
		}
	}
}

// reader returns a function that reads all that there is, in one long run or with a kill after every write.
func (s *spool) reader(t testing.TB, folders Folders, hasKills bool) (read func()) {
	if hasKills {
		return func() { s.runWithKills(t, folders) }
	}
	return s.follow(t, folders)
}

func (s *spool) expectInAnyOrder(t testing.TB, when any, want []string) {
	t.Helper()
	if got := s.messages(t); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		t.Fatalf("%v: the stream has %q, want %q", when, got, want)
	}
}

// R25. The first start finds three files, and two others had been removed before it.
func TestARemovalFromTheFirstBacklogIsNoted(t *testing.T) {
	all := madeFile{}.add(1, 0, 15)
	for name, c := range map[string]struct {
		read    int
		removed string
		want    []string
		notes   []string
	}{
		"nothing":    {1, "", slices.Concat(numbered(3, 9), numbered(12, 15)), nil},
		"the oldest": {0, "system@3.journal", slices.Concat(numbered(6, 9), numbered(12, 15)), []string{dropped(3)}},
		"the middle": {1, "system@6.journal", slices.Concat(numbered(3, 6), numbered(12, 15)), []string{dropped(3)}},
		"the newest": {1, "system@12.journal", numbered(3, 9), []string{dropped(3)}},
	} {
		f, s := newFolder(t), newSpool()
		for _, first := range []int{3, 6, 12} {
			f.write(fmt.Sprint("system@", first, ".journal"), all.part(first, first+3))
		}
		s.killAfter = 2 + c.read
		s.run(t, f.folders())
		if c.removed != "" {
			f.remove(c.removed)
		}
		s.runWithKills(t, f.folders())
		s.expect(t, name, c.want, c.notes...)
	}
}

func TestARemovalFromTheFirstBacklogInMemoryIsNoted(t *testing.T) {
	all := madeFile{}.add(1, 0, 6)
	f, s := newFolder(t), newSpool()
	f.write("system@0.journal", all.part(0, 3))
	f.write("system.journal", all.part(3, 6))
	s.killAfter = 2
	s.run(t, Folders{Memory: f.dir})
	f.remove("system@0.journal")
	s.runWithKills(t, Folders{Memory: f.dir})
	s.expect(t, "removed", numbered(3, 6), lost(0))
}

// R25. Root and a user have logged by turns. Their files are copied in any order, and the first start comes at any time.
func TestFilesThatComeInAnyOrderAreReadOnce(t *testing.T) {
	const logged, perFile = 24, 3
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		owners := map[string]*madeFile{"system": {numbering: 1}, "user-1000": {numbering: 2}}
		hasUser := seed%3 == 0
		for _, record := range (madeFile{}).add(1, 0, logged).records {
			owner := owners["system"]
			if hasUser && random.IntN(2) == 0 {
				owner = owners["user-1000"]
			}
			owner.records = append(owner.records, record)
		}
		files := map[string]madeFile{}
		for whose, all := range owners {
			for first := 0; first < len(all.records); first += perFile {
				files[fmt.Sprint(whose, "@", first, ".journal")] = all.part(first, min(first+perFile, len(all.records)))
			}
		}
		names := slices.Sorted(maps.Keys(files))
		f, s := newFolder(t), newSpool()
		read := s.reader(t, f.folders(), seed%2 == 0)
		hasNewest := false
		for _, i := range random.Perm(len(names)) {
			f.write(names[i], files[names[i]])
			hasNewest = hasNewest || names[i] == "system@21.journal"
			if (hasUser || hasNewest) && random.IntN(2) == 0 {
				read()
			}
		}
		read()
		s.expectInAnyOrder(t, seed, numbered(0, logged))
		// With a user, files come after the first start whose numbers skip, and that is noted.
		if !hasUser && len(s.notes) > 0 {
			t.Fatalf("%d: the notes are %q", seed, s.notes)
		}
	}
}

// A copy of a journal is brought up to date after a rotation, with the newest file first.
func TestTheRestOfAFileThatComesLateIsRead(t *testing.T) {
	all := madeFile{}.add(1, 0, 6)
	f, s := newFolder(t), newSpool()
	f.write("system.journal", all.part(0, 2))
	s.run(t, f.folders())
	f.write("system.journal", all.part(4, 6))
	s.run(t, f.folders())
	f.write("system@0.journal", all.part(0, 4))
	s.runWithKills(t, f.folders())
	s.expectInAnyOrder(t, "late", numbered(0, 6))
}

func TestALateFileThatIsCopiedSlowlyIsReadWhole(t *testing.T) {
	all := madeFile{}.add(1, 0, 12)
	f, s := newFolder(t), newSpool()
	read := s.follow(t, f.folders())
	f.write("system.journal", all.part(10, 12))
	read()
	late := all.part(0, 10).encode()
	le.PutUint64(late[atArenaSize:], uint64(len(late)))
	fifth := le.Uint64(late[le.Uint64(late[atFirstArray:])+arrayHead+4*8:])
	for _, size := range []int{int(fifth), len(late)} {
		f.writeBytes("system@0.journal", late[:size])
		read()
	}
	s.expectInAnyOrder(t, "late", numbered(0, 12))
}

func TestAFileThatIsHalfCopiedWhenTheNextIsReadIsFinished(t *testing.T) {
	all := madeFile{}.add(1, 0, 12)
	half := all.part(2, 10).encode()
	le.PutUint64(half[atArenaSize:], uint64(len(half)))
	for _, copied := range []uint64{0, 4} {
		for _, hasKills := range []bool{false, true} {
			f, s := newFolder(t), newSpool()
			read := s.reader(t, f.folders(), hasKills)
			f.write("system@0.journal", all.part(0, 2))
			f.write("system.journal", all.part(10, 12))
			cut := le.Uint64(half[le.Uint64(half[atFirstArray:])+arrayHead+copied*8:])
			for _, size := range []int{int(cut) + recordHead, len(half)} {
				f.writeBytes("system@2.journal", half[:size])
				read()
			}
			s.expectInAnyOrder(t, copied, numbered(0, 12))
		}
	}
}

func TestAFileThatWasReadAndIsPutBackIsNotLate(t *testing.T) {
	all := madeFile{}.add(1, 0, 6)
	f, s := newFolder(t), newSpool()
	f.write("system.journal", all.part(4, 6))
	for range 2 {
		f.write("system@2.journal", all.part(2, 4))
		s.run(t, f.folders())
		f.write("system@0.journal", all.part(0, 2))
		s.run(t, f.folders())
		f.remove("system@0.journal")
		f.remove("system@2.journal")
		s.run(t, f.folders())
	}
	s.expect(t, "put back", slices.Concat(numbered(2, 6), numbered(0, 2)))
}

func TestASkipThatAPositionHasNoRoomForIsNoted(t *testing.T) {
	all := madeFile{}.add(1, 0, 2*mostSkips+2)
	f, s := newFolder(t), newSpool()
	var want []string
	for n := 1; n < len(all.records); n += 2 {
		f.write(fmt.Sprint("system@", n, ".journal"), all.part(n, n+1))
		want = append(want, numbered(n, n+1)...)
	}
	s.run(t, f.folders())
	s.expect(t, "one too many", want, dropped(1))

	const most = math.MaxUint64
	largest := position{
		stretches:      slices.Repeat([]stretch{{instant{id{}, most, most}, most, most, most, most}}, mostBoots),
		skips:          slices.Repeat([]skip{{after: most, before: most}}, mostSkips),
		backlogThrough: most, backlogLeft: most,
	}
	if size := len(largest.append(nil)); size > 4000 {
		t.Errorf("a position can have %d bytes", size)
	}
}

// R25. The folder is copied, the original is rotated and vacuumed some boots later, and the copy is removed.
func TestACopyOfTheFolderRepeatsNothingAndCausesNoNote(t *testing.T) {
	all := madeFile{}.add(1, 0, 3)
	for n := 3; n < 12; n++ {
		all = all.add(n, n, n+1)
	}
	for _, hasKills := range []bool{false, true} {
		top, s := newFolder(t), newSpool()
		original, backup := top.sub(machineID(0)), top.sub(machineID(0)+".bak")
		read := s.reader(t, top.folders(), hasKills)
		begun := all.part(0, 3).encode()
		le.PutUint64(begun[atArenaSize:], uint64(len(begun)))
		for _, step := range []func(){
			func() { original.writeBytes("system.journal", begun) },
			func() { backup.writeBytes("system.journal", begun[:len(begun)/2]) },
			func() { backup.writeBytes("system.journal", begun) },
			func() { backup.remove("system.journal") },
			func() { backup.writeBytes("system.journal", begun) },
			func() { original.write("system.journal", all.part(0, 10)) },
			func() { must(t, os.Rename(original.dir+"/system.journal", original.dir+"/system@0.journal")) },
			func() { original.remove("system@0.journal") },
			func() { original.write("system.journal", all.part(10, 12)) },
			func() { backup.remove("system.journal") },
		} {
			step()
			read()
		}
		s.expect(t, hasKills, numbered(0, 12))
	}
}

// The release of 93b3c97c kept a second position for a folder that was renamed, and journald wrote on to it.
func TestTwoPositionsOfOneSeriesBecomeOne(t *testing.T) {
	all := madeFile{}.add(1, 0, 6)
	top, s := newFolder(t), newSpool()
	f := top.sub(machineID(0) + ".bak")
	key := seriesName{numbering: machineID(0), whose: ofSystem, journald: machineID(0)}.key()
	through := func(n uint64) []byte {
		var p position
		p.pass(record{instant: instant{id{1}, n * 1e6, n * 1e6}, number: n}, n)
		return p.append(nil)
	}
	s.positions = map[string][]byte{begunKey: {1}, key: through(2), key + ".bak": through(4)}
	f.write("system.journal", all)
	s.runWithKills(t, top.folders())
	s.expect(t, "upgraded", numbered(4, 6))
	if len(s.positions) != 2 {
		t.Errorf("the positions are %q", slices.Collect(maps.Keys(s.positions)))
	}
}

// R25. The initrd has a machine id of its own. So has a container, which logs at the same times of the same boot.
func TestTheInitrdsRecordsAreReadOnce(t *testing.T) {
	early := madeFile{id: 1, numbering: 1, machine: 1}.add(1, 0, 3, "_MACHINE_ID="+machineID(1))
	flushed := early.add(1, 3, 5, "_MACHINE_ID="+machineID(2))
	flushed.id, flushed.numbering, flushed.machine = 2, 2, 2
	container := madeFile{id: 3, numbering: 3, machine: 3}.add(1, 5, 6, "_MACHINE_ID="+machineID(3))
	container.records[0].second = 2
	for _, steps := range []string{"flush read remove read", "read flush remove read"} {
		for _, hasKills := range []bool{false, true} {
			memory, disk, s := newFolder(t), newFolder(t), newSpool()
			memory.sub(machineID(1)).write("system.journal", early)
			do := map[string]func(){
				"read":   s.reader(t, Folders{Memory: memory.dir, Disk: []string{disk.dir}}, hasKills),
				"remove": func() { memory.sub(machineID(1)).remove("system.journal") },
				"flush": func() {
					disk.sub(machineID(2)).write("system.journal", flushed)
					disk.sub(machineID(3)).write("system.journal", container)
				},
			}
			for step := range strings.FieldsSeq(steps) {
				do[step]()
			}
			s.expectInAnyOrder(t, steps, numbered(0, 6))
			if len(s.notes) > 0 {
				t.Errorf("%s: the notes are %q", steps, s.notes)
			}
		}
	}
}

// As with systemd 257, a flush takes journald's count back to the last number of the system's file.
func TestAUsersNewFileWithLowerNumbersIsRead(t *testing.T) {
	before := madeFile{numbering: 1}.add(1, 0, 7)
	after := madeFile{id: 1, numbering: 1, records: before.records[:2]}.add(1, 7, 12)
	for _, readsAt := range [][]int{{0, 1, 2}, {1, 2}, {0, 2}, {2}} {
		f, s := newFolder(t), newSpool()
		for i, step := range []func(){
			func() {
				f.write("user-1000@1.journal", before.part(0, 5))
				f.write("user-1000@6.journal", before.part(5, 7))
			},
			func() { f.write("user-1000.journal", after.part(2, 4)) },
			func() { f.write("user-1000.journal", after.part(2, 7)) },
		} {
			step()
			if slices.Contains(readsAt, i) {
				s.runWithKills(t, f.folders())
			}
		}
		s.expect(t, readsAt, numbered(0, 12))
	}
}

func TestRecordsWithoutAMachineThatAreSentAgainAreNoted(t *testing.T) {
	f, s := newFolder(t), newSpool()
	f.write("remote-a.journal", madeFile{}.add(1, 0, 4).add(1, 1, 4))
	s.run(t, f.folders())
	s.expect(t, "sent again", slices.Concat(numbered(0, 4), numbered(1, 4)), dropped(0))
}

// A vacuum frees the blocks of the file that it removes, so whoever has that open reads zeros.
func TestAFileThatIsVacuumedAfterItWasReadIsNoDamage(t *testing.T) {
	all := madeFile{}.add(1, 0, 6)
	f, s := newFolder(t), newSpool()
	read := s.follow(t, f.folders())
	f.write("system@0.journal", all.part(0, 3))
	read()
	f.writeBytes("system@0.journal", make([]byte, len(all.part(0, 3).encode())))
	f.remove("system@0.journal")
	f.write("system.journal", all.part(3, 6))
	read()
	s.expect(t, "vacuumed", numbered(0, 6))
}

// A user's file is rotated and vacuumed at once. The new one has no record yet, and has the last number of the old one.
func TestAnEmptyFileShowsWhetherTheOneBeforeItHadMore(t *testing.T) {
	for handedOn, notes := range map[uint64][]string{3: nil, 4: {lost(0)}} {
		f, s := newFolder(t), newSpool()
		b := madeFile{}.add(1, 0, 3).encode()
		f.writeBytes("user-1000.journal", b)
		s.run(t, f.folders())
		le.PutUint64(b[atRecords:], 0)
		le.PutUint64(b[atLastNumber:], handedOn)
		f.writeBytes("user-1000.journal", b)
		s.runWithKills(t, f.folders())
		s.expect(t, handedOn, numbered(0, 3), notes...)
	}
}
