package input

import "testing"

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
		{"s=other;i=50;b=1", 0}, // another machine's journal, in between
		{"s=a;i=10;b=1", 5},
		{"s=a;i=10;b=1", 0},
		{"s=a;i=99;b=2", 0}, // another boot
		{"s=other;i=52;b=1", 1},
	} {
		if got := numbers.missingBefore(step.cursor); got != step.missing {
			t.Errorf("before %q, %d are missing, want %d", step.cursor, got, step.missing)
		}
	}
}
