//go:build integration && slow

package test

import (
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func TestAJournalThatIsRemovedAndMadeAgainIsReadOrNoted(t *testing.T) {
	r := oneHostRig(t)
	r.collect(1, 10, "before")
	r.start("--journal-dir", r.path("journal"))
	r.untilSaved(1)
	must(r, os.RemoveAll(r.path("journal")))
	time.Sleep(time.Second)
	r.collect(1, 20, "the intruder logs in")
	time.Sleep(30 * time.Second)
	r.stop()
	outcome := r.checkEntryOrNote("the intruder logs in", 0)
	must(t, outcome)
}

// The second machine's upload is a few seconds behind the first one's.
func TestALateRecordOfAnotherMachineIsReadOrNoted(t *testing.T) {
	r := oneHostRig(t)
	r.collect(1, 20, "first machine")
	r.start("--journal-dir", r.path("journal"))
	r.untilSaved(1)
	r.collect(2, 15, "the intruder logs in")
	time.Sleep(2 * time.Second)
	r.collect(2, 25, "second machine")
	r.untilRebuilt("second machine")
	r.stop()
	outcome := r.checkEntryOrNote("the intruder logs in", 0)
	must(t, outcome)
}

// Any user can log such a record. As JSON, journalctl needs forty times its size for it.
func TestALargeJournalRecordDoesNotKeepLaterOnesFromBeingRead(t *testing.T) {
	r := oneHostRig(t)
	journalctl, err := exec.LookPath("journalctl")
	must(t, err)
	must(t, os.Mkdir(r.path("bin"), 0o700))
	const spareKiB = 256 << 10
	script := fmt.Sprintf("#!/bin/sh\nulimit -d %d\nexec %s \"$@\"\n", spareKiB, journalctl)
	must(t, os.WriteFile(r.path("bin/journalctl"), []byte(script), 0o700))
	r.env = []string{"PATH=" + r.path("bin") + ":" + os.Getenv("PATH")}

	const size = 16 << 20
	r.collect(1, 10, "before")
	r.collect(1, 20, "large\nBLOB\n"+string(binary.LittleEndian.AppendUint64(nil, size))+strings.Repeat("\x01", size))
	r.collect(1, 30, "the intruder logs in")
	r.start("--journal-dir", r.path("journal"))
	r.untilSaved(1)
	const patience = 20 * time.Second
	isRead := r.savesBefore(2, time.Now().Add(patience))
	if !isRead {
		t.Errorf("with %d KiB to spare, nothing after the large record is read in %v", spareKiB, patience)
	}
}
