package journald

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// Whoever chooses a part of a message pads it with control characters, whose escapes take six bytes each.
func TestPaddingCannotHideAMessageFromGrep(t *testing.T) {
	const text = "the intruder logs in"
	read := func(padding string) *spool {
		f, s := newFolder(t), newSpool()
		message := "MESSAGE=" + text + padding
		f.write("system.journal", madeFile{records: []madeRecord{{number: 1, boot: 1, second: 1, fields: []string{message}}}})
		s.run(t, f.folders())
		return s
	}
	hasText := func(s *spool) bool { return strings.Contains(strings.Join(s.entries, "\n"), text) }
	for _, padding := range []int{170_000, 180_000, 500_000} {
		if s := read(strings.Repeat("\x01", padding)); !hasText(s) || len(s.notes) > 0 {
			t.Errorf("with %d bytes of padding, the text is not found, or the notes are %q", padding, s.notes)
		}
	}
	// No copy of this fits beside its bytes.
	if s := read(strings.Repeat("a\x01", 200_000)); len(s.entries) != 1 || len(s.notes) != 1 {
		t.Errorf("there are %d entries, and the notes %q", len(s.entries), s.notes)
	}
}

// R25, and a limit of the threat model. The emitter does not run during a boot whose records stay in memory.
// That boot leaves no file, so a finding for it would be one for every honest restart of the machine.
func TestABootThatLeftNoRecordCannotBeToldFromNone(t *testing.T) {
	for name, hasUnseenBoot := range map[string]bool{"honest": false, "unseen boot": true} {
		disk, memory, s := newFolder(t), newFolder(t), newSpool()
		folders := Folders{Memory: memory.dir, Disk: []string{disk.dir}}
		before := madeFile{}.add(1, 0, 2)
		disk.write("system.journal", before)
		s.run(t, folders)
		if hasUnseenBoot {
			memory.write("system.journal", madeFile{id: 9, numbering: 9}.add(2, 100, 103))
			memory.remove("system.journal")
		}
		disk.write("system.journal", before.add(3, 2, 4))
		s.run(t, folders)
		s.expect(t, name, numbered(0, 4))
	}
}

const fromAClient = "_TRANSPORT=stdout"

// says appends a record of journald's own.
func (m madeFile) says(boot, second int, message string, fields ...string) madeFile {
	m = m.add(boot, second, second+1)
	m.records[len(m.records)-1].fields = append([]string{"MESSAGE=" + message, "_TRANSPORT=" + fromJournald}, fields...)
	return m
}

// R25. The emitter is down while journald has records in memory, and no number skips afterwards, as with systemd 257.
func TestABootThatLacksEitherEndOnTheDiskIsNoted(t *testing.T) {
	read := madeFile{}.says(1, 0, saysStarted).add(1, 1, 3, fromAClient)
	stopped := read.says(1, 3, saysStopped)
	kernelFirst := stopped.add(2, 4, 5, "_TRANSPORT="+fromKernel)
	ownFirst := stopped.says(2, 4, "Runtime Journal is 8M", "_PID=400000")
	const flushed = "Time spent on flushing to /var/log/journal is 1ms for 1 entries."
	for name, c := range map[string]struct {
		before madeFile
		notes  []string
	}{
		"whole":                       {stopped.says(2, 4, saysStarted), nil},
		"the kernel's come first":     {kernelFirst.says(2, 5, saysStarted), nil},
		"its own come first":          {ownFirst.says(2, 5, saysStarted, "_PID=400000"), nil},
		"only a later start is left":  {ownFirst.says(2, 5, saysStarted, "_PID=400001"), []string{lost(0)}},
		"a boot takes the memory":     {read.says(2, 4, saysStarted), []string{lost(0)}},
		"removed before the flush":    {stopped, []string{lost(0)}},
		"only the kernel's were left": {kernelFirst.says(2, 5, flushed).says(2, 6, saysStarted), []string{lost(0)}},
	} {
		f, s := newFolder(t), newSpool()
		f.write("system.journal", read)
		s.run(t, f.folders())
		f.write("system.journal", c.before.add(2, 10, 12, fromAClient))
		for s.killAfter = 1; s.run(t, f.folders()); s.killAfter = 1 {
		}
		first := newSpool()
		first.run(t, f.folders())
		s.expect(t, name, first.messages(t), c.notes...)
		if len(first.notes) > 0 {
			t.Errorf("%s: a first start has the notes %q", name, first.notes)
		}
	}
}

// R25. In the middle of a boot, while the emitter is down, journald keeps
// records in memory and flushes them again. systemd 257 numbers the copies from the last on the disk.
func TestARemovalFromMemoryInTheMiddleOfABootCannotBeToldFromNone(t *testing.T) {
	moments := unpack(t, "systemd-257")
	onDisk, inMemory, flushed := moments[2], moments[4], moments[5]
	numbersOf := func(m moment, notes ...string) (numbers []string) {
		s := newSpool()
		s.run(t, onDisk.folders())
		s.entries = nil
		s.run(t, m.folders())
		s.expect(t, m, s.messages(t), notes...)
		for _, entry := range s.entries {
			numbers = append(numbers, regexp.MustCompile(`"__SEQNUM":"(\d+)"`).FindStringSubmatch(entry)[1])
		}
		return numbers
	}
	if originals, copies := numbersOf(inMemory), numbersOf(flushed, lost(0)); originals[0] != "23" || copies[0] != "14" {
		t.Errorf("the copies have the numbers %v, and may tell of those of the originals, %v", copies, originals)
	}
}

// R25. While the emitter is down, journald takes records in memory and flushes two. In one history it had taken a
// third, whose file was removed first. The disk is the same in both, so both have a note.
func TestAnUnseenFlushGetsTheSameAnswerWithOrWithoutARemoval(t *testing.T) {
	for name, hasRemoval := range map[string]bool{"honest": false, "removed": true} {
		disk, memory, s := newFolder(t), newFolder(t), newSpool()
		folders := Folders{Memory: memory.dir, Disk: []string{disk.dir}}
		read := madeFile{}.says(1, 0, saysStarted).add(1, 1, 3, fromAClient)
		disk.write("system.journal", read)
		s.run(t, folders)
		if hasRemoval {
			memory.write("system.journal", madeFile{id: 9, numbering: 9}.add(1, 3, 4, fromAClient))
			memory.remove("system.journal")
		}
		disk.write("system.journal", read.add(1, 4, 6, fromAClient).says(1, 6, "Time spent on flushing to /var/log/journal is 1ms for 2 entries."))
		s.run(t, folders)
		s.expect(t, name, append(numbered(1, 3), numbered(4, 6)...), lost(0))
	}
}

// R25. A machine sends its last record again, and the collector adds it to the same file. Or a program has
// written one line twice at once, which leaves the same file. The stream has what the file has.
func TestALastRecordThatIsUploadedAgainCannotBeToldFromAnEqualOne(t *testing.T) {
	f, s := newFolder(t), newSpool()
	f.write("remote-a.journal", madeFile{}.add(1, 0, 2, "_MACHINE_ID=a").add(1, 1, 3, "_MACHINE_ID=a"))
	s.run(t, f.folders())
	if len(s.entries) != 4 || len(s.notes) > 0 {
		t.Errorf("the stream has %q, and the notes %q", s.messages(t), s.notes)
	}
}

// The later boot's first two numbers have gone to the system's file, without which they are missing.
func TestAUsersRotatedFileWithLowerNumbersOfALaterBootIsRead(t *testing.T) {
	before := madeFile{}.add(1, 0, 7)
	f, s := newFolder(t), newSpool()
	f.write("user-1000@1.journal", before.part(0, 5))
	f.write("user-1000@6.journal", before.part(5, 7))
	s.run(t, f.folders())
	f.write("user-1000@3.journal", before.part(0, 2).add(2, 7, 9).part(2, 4))
	without := s.clone()
	without.run(t, f.folders())
	without.expect(t, "no file of the system", numbered(0, 9), dropped(2))

	f.write("system.journal", madeFile{id: 99}.says(2, 5, "Runtime Journal is 8M").says(2, 6, saysStarted))
	s.runWithKills(t, f.folders())
	s.expect(t, "a later boot", numbered(0, 9))
}

// The user's first archive has been vacuumed, so only the system's file shows which boot came first.
func TestTheSystemsBootsSayWhetherAUsersFileWithLowerNumbersIsNew(t *testing.T) {
	highest := madeFile{}.add(1, 0, 7).part(5, 7)
	lower := madeFile{}.add(2, 5, 9).part(2, 4)
	for firstBoot, want := range map[int][]string{1: numbered(7, 9), 2: nil} {
		f, s := newFolder(t), newSpool()
		f.write("system.journal", madeFile{id: 99}.says(firstBoot, 0, saysStopped).says(3-firstBoot, 1, saysStarted))
		f.write("user-1000@1.journal", madeFile{}.add(1, 0, 5))
		f.write("user-1000@6.journal", highest)
		s.run(t, f.folders())
		s.entries = nil
		f.remove("user-1000@1.journal")
		f.write("user-1000@3.journal", lower)
		s.runWithKills(t, f.folders())
		s.expect(t, firstBoot, want)
	}
}

// The last record before the rotation is a user's, so the numbers of the system's files skip. In one history journald's
// count had also gone back, and the vacuumed file had a record of that number. Both leave the same files, and the
// note says only what was seen: that a file had gone before it was known to have ended. It counts no missing record.
func TestAVacuumRightAfterAUsersRecordIsNotedAsAFileThatHasGone(t *testing.T) {
	for name, hasUnreadRecord := range map[string]bool{"honest": false, "unread record": true} {
		all := madeFile{}.add(1, 0, 4)
		f, s := newFolder(t), newSpool()
		f.write("system.journal", all.part(0, 2))
		f.write("user-1000.journal", all.part(2, 3))
		s.run(t, f.folders())
		if hasUnreadRecord {
			f.write("system.journal", all.part(0, 2).add(1, 100, 101))
		}
		f.write("system.journal", all.part(3, 4))
		s.run(t, f.folders())
		s.expect(t, name, numbered(0, 4), lost(0))
		if !slices.Equal(s.causes, []chain.Cause{chain.Gone}) {
			t.Errorf("%s: the causes are %v", name, s.causes)
		}
	}
}
