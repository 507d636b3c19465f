//go:build integration

package test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/rebuild"
)

// R25. Containers have the boot id of their host.
func TestJournalsThatShareABootAreReadWhole(t *testing.T) {
	runOnHosts(t, map[string]func(*emitRig){
		"late":           aContainersUploadIsLate,
		"gap-hidden":     aContainersNumbersHideNoGap,
		"uploaded-twice": recordsAreUploadedTwice,
		"same-instant":   recordsOfOneInstantAreUploadedTwice,
		"sent-again":     aMachineSendsItsRecordsAgain,
	})
}

// upload adds records of the one boot to a file. Each is the numbered entry of its second.
func (r *emitRig) upload(file string, seconds ...int) {
	var export strings.Builder
	for _, second := range seconds {
		export.WriteString(exportedRecord(second, entryOf(second)))
	}
	r.uploadExport(file, export.String())
}

func exportedRecord(second int, message string) string {
	return fmt.Sprintf("__REALTIME_TIMESTAMP=%d\n__MONOTONIC_TIMESTAMP=%d\n_BOOT_ID=%032d\nMESSAGE=%s\n\n",
		(1_700_000_000+second)*1_000_000, second*1_000_000, 1, message)
}

func (r *emitRig) uploadExport(file, export string) {
	must(r, os.MkdirAll(r.path("journal"), 0o700))
	r.program(export, "/lib/systemd/systemd-journal-remote", "-o", r.path("journal/remote-"+file+".journal"), "-")
}

func entryOf(second int) string { return numberedEntries(second, second+1)[0] }

// expectUploads stops the emitter once it has read the last second, and checks that it has all up to that once.
func (r *emitRig) expectUploads(last int) {
	r.Helper()
	r.untilRebuilt(entryOf(last))
	r.stop()
	got, report := r.collected(0)
	r.same(slices.Sorted(slices.Values(got)), numberedEntries(1, last+1))
	if r.countTroubles(report, rebuild.SourceDropped)+r.countTroubles(report, rebuild.SourceLost) > 0 {
		r.Errorf("all was read, and the report is %s", report)
	}
}

func aContainersUploadIsLate(r *emitRig) {
	r.upload("a", 1)
	r.upload("b", 4)
	r.start("--journal-dir", r.path("journal"))
	r.untilSaved(2)
	r.stop()
	r.upload("a", 2, 3, 5)
	r.start("--journal-dir", r.path("journal"))
	r.expectUploads(5)
}

// journalctl passes over the late record of a. The next has a number that b has passed already.
func aContainersNumbersHideNoGap(r *emitRig) {
	r.upload("a", 1)
	r.upload("b", 3, 4, 5, 6)
	r.start("--journal-dir", r.path("journal"))
	r.untilSaved(5)
	r.betweenTwoLooks(func() { r.upload("a", 2, 7) })
	r.expectUploads(7)
}

func recordsAreUploadedTwice(r *emitRig) {
	r.upload("a", 1, 2, 4)
	r.upload("b", 1, 2)
	r.start("--journal-dir", r.path("journal"))
	r.untilSaved(3)
	r.stop()
	r.upload("c", 1, 2, 3, 4, 5)
	r.upload("b", 4, 6)
	r.upload("a", 7)
	r.start("--journal-dir", r.path("journal"))
	r.expectUploads(7)
}

// journalctl orders the records of one instant by their hashes, so it prints some of the copies.
func recordsOfOneInstantAreUploadedTwice(r *emitRig) {
	const together = 30
	var export strings.Builder
	for _, message := range numberedEntries(2, 2+together) {
		export.WriteString(exportedRecord(2, message))
	}
	r.upload("a", 1)
	r.upload("b", 1)
	r.uploadExport("a", export.String())
	r.start("--journal-dir", r.path("journal"))
	r.untilSaved(1 + together)
	r.uploadExport("b", export.String())
	r.upload("b", 2+together)
	r.expectUploads(2 + together)
}

// The second container is behind the first, which is no repeat. Then the first sends two records again, into the same file.
func aMachineSendsItsRecordsAgain(r *emitRig) {
	upload := func(machine int, seconds ...int) {
		for _, second := range seconds {
			export := fmt.Sprintf("_MACHINE_ID=%032d\n%s", machine, exportedRecord(second, entryOf(second)))
			r.uploadExport(fmt.Sprint(machine), export)
		}
	}
	upload(1, 2, 3)
	r.start("--journal-dir", r.path("journal"))
	r.untilSaved(2)
	r.stop()
	upload(2, 1, 4)
	r.start("--journal-dir", r.path("journal"))
	r.expectUploads(4)

	upload(1, 2, 3, 5)
	r.start("--journal-dir", r.path("journal"))
	r.untilRebuilt(entryOf(5))
	r.stop()
	got, report := r.collected(0)
	r.same(got[4:], []string{entryOf(2), entryOf(3), entryOf(5)})
	notes := slices.DeleteFunc(r.sourceFindings(report), func(f rebuild.Finding) bool { return f.Trouble != rebuild.SourceDropped })
	if len(notes) != 1 || notes[0].First != 5 {
		r.Errorf("the repeats begin at entry 5, and the report is %s", report)
	}
}

// An uploader that has lost its state sends all again, and the collector has removed the old file.
func TestARecordThatIsUploadedAgainAfterItsOriginalIsGoneIsNotRepeatedInSilence(t *testing.T) {
	r := oneHostRig(t)
	r.upload("a", 1, 2)
	r.upload("b", 3)
	r.start("--journal-dir", r.path("journal"))
	r.untilSaved(3)
	r.stop()
	must(r, os.Remove(r.path("journal/remote-a.journal")))
	r.upload("a", 1, 2, 4)
	r.start("--journal-dir", r.path("journal"))
	r.untilRebuilt(entryOf(4))
	r.stop()
	got, report := r.collected(0)
	if len(got) != 4 && len(r.sourceFindings(report)) == 0 {
		t.Errorf("the stream is %q, and has no source finding", got)
	}
}
