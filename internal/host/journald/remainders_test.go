package journald

import (
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
)

// Whoever chooses a part of a message pads it with control characters, whose escapes take six bytes each.
func TestPaddingCannotHideAMessageFromGrep(t *testing.T) {
	const text = "the intruder logs in"
	read := func(padding int) *spool {
		f, s := newFolder(t), newSpool()
		message := "MESSAGE=" + text + strings.Repeat("\x01", padding)
		f.write("system.journal", madeFile{records: []madeRecord{{number: 1, boot: 1, second: 1, fields: []string{message}}}})
		s.run(t, f.folders())
		return s
	}
	hasText := func(s *spool) bool { return strings.Contains(strings.Join(s.entries, "\n"), text) }
	if !hasText(read(170_000)) {
		t.Fatal("a message whose escapes fit into an entry is not found")
	}
	s := read(180_000)
	knownbug.Expect(t, "a long journal message can hide from grep", func(t testing.TB) {
		if !hasText(s) && s.refused == 0 && len(s.notes) == 0 {
			t.Errorf("none of %d entries has the text, and nothing says so", len(s.entries))
		}
	})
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
