package journald

import (
	"os"
	"testing"
)

// R25. The folder is moved aside, an older copy is put back, and journald gives out the numbers again.
func TestAJournalThatIsRestoredBesideItsBackupIsRead(t *testing.T) {
	before := madeFile{}.add(1, 0, 9)
	for name, c := range map[string]struct {
		aside   map[string]madeFile
		wasRead bool
	}{
		"rotated":          {map[string]madeFile{"system@0.journal": before.part(0, 5), "system.journal": before.part(5, 9)}, true},
		"rotated, unread":  {map[string]madeFile{"system@0.journal": before.part(0, 5), "system.journal": before.part(5, 9)}, false},
		"one file":         {map[string]madeFile{"system.journal": before}, true},
		"one file, unread": {map[string]madeFile{"system.journal": before}, false},
	} {
		for _, boot := range []int{1, 2} {
			top, s := newFolder(t), newSpool()
			original := top.sub(machineID(0))
			original.write("system.journal", before.part(0, 2))
			s.run(t, top.folders())
			for file, made := range c.aside {
				original.write(file, made)
			}
			if c.wasRead {
				s.run(t, top.folders())
			}
			must(t, os.Rename(original.dir, original.dir+".bak"))
			for _, end := range []int{11, 20} {
				top.sub(machineID(0)).write("system.journal", before.part(0, 2).add(boot, 9, end))
				s.run(t, top.folders())
				s.expectInAnyOrder(t, name, numbered(0, end))
			}
			if len(s.notes) == 0 {
				t.Errorf("%s: there is no note", name)
			}
		}
	}
}

// R25. The original may have had more records than its backup when it was removed.
func TestABackupDoesNotHideTheRemovalOfItsOriginal(t *testing.T) {
	for _, copied := range []int{3, 5} {
		top, s := newFolder(t), newSpool()
		original := top.sub(machineID(0))
		original.write("system.journal", madeFile{}.add(1, 0, 3))
		s.run(t, top.folders())
		top.sub(machineID(0)+".bak").write("system.journal", madeFile{}.add(1, 0, copied))
		original.remove("system.journal")
		s.runWithKills(t, top.folders())
		s.expect(t, copied, numbered(0, copied), lost(0))
	}
}

func TestABackupWhoseOriginalWasNeverSeenCausesNoNote(t *testing.T) {
	top, s := newFolder(t), newSpool()
	top.sub(machineID(0)+".bak").write("system.journal", madeFile{}.add(1, 0, 3))
	s.runWithKills(t, top.folders())
	s.expect(t, "first start", numbered(0, 3))
}
