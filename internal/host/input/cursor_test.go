package input

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
)

func TestACursorLosesItsHash(t *testing.T) {
	got := withoutHash("s=ab;i=1f;b=cd;m=12;t=34;x=9e3779b97f4a7c15")
	if want := "s=ab;i=1f;b=cd;m=12;t=34"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestRecordsThatAreMissingFromAJournalAreCounted(t *testing.T) {
	numbers := journalNumbers{}
	for _, step := range []struct {
		cursor  string
		missing uint64
	}{
		{"", 0},
		{"s=a;i=9;b=1", 0},
		{"s=a;i=a;b=1", 0},
		{"s=other;i=50;b=other", 0x4f}, // another machine's journal, in between, which lacks its start
		{"s=a;i=10;b=1", 5},
		{"s=a;i=10;b=1", 0},
		{"s=a;i=11;b=2", 0}, // another boot
		{"s=a;i=99;b=3", 0x87},
		{"s=other;i=52;b=other", 1},
		{"s=user;i=9a;b=3", 0},
		{"s=user;i=9b;b=3", 0},
		{"s=a;i=9a;b=3", 0}, // journald was started again, and goes by each file's own last number
		{"s=user;i=9c;b=3", 0},
		{"s=a;i=9f;b=3", 2},
		{"s=wiped;i=1;b=3", 0},
		{"s=wiped;i=3;b=3", 1},
	} {
		if got := numbers.missingBefore(parseCursor(step.cursor)); got != step.missing {
			t.Errorf("before %q, %d are missing, want %d", step.cursor, got, step.missing)
		}
	}
}

// Root and a user log by turns. The user's file has an "s" of its own, and both take their numbers from one counter.
func TestAUsersRecordsAreNotMissingFromTheSystemsJournal(t *testing.T) {
	t.Parallel()
	numbers := journalNumbers{}
	var missing uint64
	for _, cursor := range []string{"s=system;i=1;b=1", "s=user;i=2;b=1", "s=system;i=3;b=1", "s=user;i=4;b=1", "s=system;i=5;b=1"} {
		missing += numbers.missingBefore(parseCursor(cursor))
	}
	if missing > 0 {
		t.Errorf("all five records were read, and %d are said to be missing", missing)
	}
}

func TestAJournalPositionKeepsItsNumbersOrSaysThatItCannot(t *testing.T) {
	p := journalPosition{at: parseCursor("s=a;i=9;b=1;m=2;t=3"), together: 17, latest: 8, numbers: journalNumbers{"sa": 9, "b1": 9}}
	got, hadTooMany := decodeJournalPosition(p.encode(nil))
	if !reflect.DeepEqual(got, p) || hadTooMany {
		t.Errorf("%+v became %+v", p, got)
	}
	for i := range 1000 {
		p.numbers[fmt.Sprint("s", i)] = 1
	}
	encoded := p.encode(nil)
	got, hadTooMany = decodeJournalPosition(encoded)
	if len(encoded) > spool.MaxSource || got.at != p.at || !hadTooMany {
		t.Errorf("%d bytes give %+v", len(encoded), got)
	}
	if got, _ = decodeJournalPosition([]byte(p.at.text)); got.at != p.at {
		t.Errorf("a bare cursor gives %+v", got)
	}
}

func TestTheDatesOfUploadsNeverCrowdTheNumbersOutOfAPosition(t *testing.T) {
	p := journalPosition{at: parseCursor("s=a;i=9;b=1;m=2;t=3"), together: 1, latest: 3, numbers: journalNumbers{"sa": 9}}
	p.setUploadDate("m0", 1)
	if got, _ := decodeJournalPosition(p.encode(nil)); !reflect.DeepEqual(got, p) {
		t.Errorf("%+v became %+v", p, got)
	}
	for i := range uint64(2 * mostUploadDates) {
		p.setUploadDate(fmt.Sprint("m", i+1), 1<<50+i)
	}
	if len(p.uploads) != mostUploadDates || p.uploads["m0"] != 0 {
		t.Errorf("%d machines are remembered, and the oldest has the date %d", len(p.uploads), p.uploads["m0"])
	}
	encoded := p.encode(nil)
	got, hadTooMany := decodeJournalPosition(encoded)
	if len(encoded) > spool.MaxSource || hadTooMany || !reflect.DeepEqual(got.numbers, p.numbers) || len(got.uploads) == 0 {
		t.Errorf("%d bytes give %+v", len(encoded), got)
	}
}

func TestAPositionKeepsTheDateOfEachMachineThatItHasANumberFor(t *testing.T) {
	machinesKept := func(machines int) int {
		p := journalPosition{at: parseCursor("s=a;i=9;b=1;m=2;t=3"), numbers: journalNumbers{}}
		for i := range machines {
			p.numbers[seriesKey(fmt.Sprintf("%032x", i))] = 1_000_000
			p.setUploadDate(fmt.Sprintf("%s%08x", machinePrefix, i), 1_700_000_000_000_000)
		}
		got, _ := decodeJournalPosition(p.encode(nil))
		return len(got.uploads)
	}
	if kept := machinesKept(90); kept != 90 {
		t.Errorf("%d of 90 dates are kept", kept)
	}
	knownbug.Expect(t, "a start forgets how far some machines had uploaded, and their repeats get no note", func(t testing.TB) {
		if kept := machinesKept(150); kept != 150 {
			t.Errorf("%d of 150 dates are kept", kept)
		}
	})
}
