package journald

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// forEachVersion gives a test the moments of one journald, and how many messages were logged in all.
func forEachVersion(t *testing.T, test func(t *testing.T, moments []moment, logged int)) {
	for version, logged := range map[string]int{"systemd-252": 186, "systemd-254": 186, "systemd-255": 40, "systemd-257": 186} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			test(t, unpack(t, version), logged)
		})
	}
}

// notesAfter returns those that runs at some moments give. systemd 257 leaves no trace of what was
// removed from memory, so its second flush gets a note if it comes between two runs and neither saw its originals.
func notesAfter(ranAt ...moment) []string {
	const inMemoryAgain, flushedAgain = "3", "5"
	for i, m := range ranAt[1:] {
		if strings.Contains(string(m), "systemd-257") && ranAt[i].String() < inMemoryAgain && m.String() > flushedAgain {
			return []string{lost(0) + " journald has kept records in memory unseen"}
		}
	}
	return nil
}

// R25. Nothing was lost in these journals. The emitter runs at any choice of their moments, and at the last.
func TestEachRecordOfEachSystemdIsReadOnceWithoutANote(t *testing.T) {
	forEachVersion(t, func(t *testing.T, moments []moment, logged int) {
		last := moments[len(moments)-1]
		whole := newSpool()
		whole.run(t, last.folders())
		var goOn func(before *spool, ranAt, later []moment)
		goOn = func(before *spool, ranAt, later []moment) {
			for i, m := range later {
				s, ranAt := before.clone(), append(slices.Clone(ranAt), m)
				s.run(t, m.folders())
				if m != last {
					goOn(s, ranAt, later[i+1:])
					continue
				}
				s.expect(t, ranAt, numbered(0, logged), notesAfter(ranAt...)...)
				if len(s.entries) != len(whole.entries) {
					t.Fatalf("%v: with journald's own there are %d records, want %d", ranAt, len(s.entries), len(whole.entries))
				}
			}
		}
		goOn(newSpool(), nil, moments)
	})
}

// R25. The emitter is killed after every write, and is there for every moment or for every second one.
func TestNoKillRepeatsARecordOrCausesANote(t *testing.T) {
	forEachVersion(t, func(t *testing.T, moments []moment, logged int) {
		for _, c := range []struct{ first, step int }{{0, 1}, {0, 2}, {1, 2}} {
			s := newSpool()
			for i, m := range moments {
				if i%c.step != c.first && i < len(moments)-1 {
					continue
				}
				for s.killAfter = 1; s.run(t, m.folders()); s.killAfter = 1 {
				}
			}
			s.expect(t, c, numbered(0, logged))
		}
	})
}

// The first run is killed when it has spooled a position, and has read no record.
func TestASeriesInMemoryThatIsFlushedUnreadIsNoLoss(t *testing.T) {
	forEachVersion(t, func(t *testing.T, moments []moment, logged int) {
		s := newSpool()
		s.killAfter = 1
		s.run(t, moments[0].folders())

		removed := s.clone()
		removed.run(t, Folders{Memory: t.TempDir(), Disk: []string{t.TempDir()}})
		removed.expect(t, "without a flush", nil, lost(0))

		s.run(t, moments[len(moments)-1].folders())
		s.expect(t, "after a flush", numbered(0, logged))
	})
}

// The emitter of e74b3cf8 has read up to one moment, and this one goes on at that or at any later one.
func TestAPositionOfTheLastReleaseResumesExactly(t *testing.T) {
	forEachVersion(t, func(t *testing.T, moments []moment, logged int) {
		read := newSpool()
		for i, stopped := range moments {
			earlier, err := os.ReadFile(string(stopped) + "/earlier-position")
			if os.IsNotExist(err) {
				return
			}
			must(t, err)
			read.run(t, stopped.folders())
			for _, resumed := range moments[i:] {
				s := read.clone()
				s.positions = map[string][]byte{earlierKey: earlier}
				for s.killAfter = 1; len(s.entries) == len(read.entries) && s.run(t, resumed.folders()); s.killAfter = 1 {
				}
				s.killAfter = 0
				s.run(t, resumed.folders())
				s.run(t, moments[len(moments)-1].folders())
				s.expect(t, []moment{stopped, resumed}, numbered(0, logged), notesAfter(stopped, resumed, moments[len(moments)-1])...)
			}
		}
	})
}

// R25. Any one file is removed, with records that were never read.
func TestAFileThatIsRemovedUnreadIsNotedWithEachSystemd(t *testing.T) {
	forEachVersion(t, func(t *testing.T, moments []moment, logged int) {
		last := moments[len(moments)-1]
		files, err := filepath.Glob(string(last) + "/var/log/journal/*/*.journal")
		must(t, err)
		read := newSpool()
		for _, stopped := range moments[:len(moments)-1] {
			read.run(t, stopped.folders())
			for _, file := range files {
				must(t, os.Rename(file, file+".away"))
				s := read.clone()
				s.run(t, last.folders())
				must(t, os.Rename(file+".away", file))
				got := s.messages(t)
				if len(got) == 0 {
					continue
				}
				// Nothing can show records after the last one that is left, unless their series was known.
				isWhole := slices.Equal(got, numbered(0, len(got)))
				if !isWhole && len(s.notes) == 0 {
					t.Errorf("after %v, without %s, the stream has %d of %d messages and no note", stopped, filepath.Base(file), len(got), logged)
				}
			}
		}
	})
}

// The machine boots before journald has flushed what it had in memory.
func TestRecordsThatWereOnlyInMemoryAreNoted(t *testing.T) {
	moments := unpack(t, "systemd-257")
	s := newSpool()
	s.run(t, moments[0].folders())
	nextBoot := moments[7].folders()
	nextBoot.Disk = nil
	for range 2 {
		s.run(t, nextBoot)
	}
	s.expect(t, "a boot", append(numbered(0, 3), numbered(55, 58)...), lost(0))
}

func TestEachKindOfCompressionIsRead(t *testing.T) {
	moments := unpack(t, "formats")
	for _, m := range moments {
		s := newSpool()
		s.run(t, m.folders())
		s.expect(t, m, []string{"entry " + strings.Repeat("long ", 1000) + "0", "entry 1"})
		if s.refused != 1 {
			t.Errorf("%v: %d records were refused, and one is too large", m, s.refused)
		}
	}
	if len(moments) != 3 {
		t.Errorf("the kinds are %v", moments)
	}
}
