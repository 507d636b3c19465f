//go:build integration && slow

package test

import (
	"encoding/binary"
	"fmt"
	"os"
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

// Any user can log such a record.
func TestALargeJournalRecordDoesNotKeepLaterOnesFromBeingRead(t *testing.T) {
	r := oneHostRig(t)
	const size = 16 << 20
	r.collect(1, 10, "before")
	r.collect(1, 20, "large\nBLOB\n"+string(binary.LittleEndian.AppendUint64(nil, size))+strings.Repeat("\x01", size))
	r.collect(1, 30, "the intruder logs in")
	r.start("--journal-dir", r.path("journal"))
	r.untilSaved(1)
	const patience = 20 * time.Second
	isRead := r.savesBefore(2, time.Now().Add(patience))
	if !isRead {
		t.Errorf("nothing after the large record is read in %v", patience)
	}
	const mostMiB = 64
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", r.cmd.Process.Pid))
	must(t, err)
	var peakKiB int
	_, after, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(after, &peakKiB)
	must(t, err)
	if peakKiB > mostMiB<<10 {
		t.Errorf("emit took %d KiB", peakKiB)
	}
}
