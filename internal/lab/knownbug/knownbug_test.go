package knownbug

import (
	"fmt"
	"strings"
	"testing"
)

// A watchedTest stands for the real test, and keeps what reaches it.
type watchedTest struct {
	testing.TB
	log      string
	failures int
}

func (w *watchedTest) Logf(format string, args ...any) { w.log += fmt.Sprintf(format, args...) }

func (w *watchedTest) Errorf(string, ...any) { w.failures++ }

func TestAKnownBugIsReportedAndFailsNothing(t *testing.T) {
	t.Setenv("KNOWN_BUGS", "")
	test := &watchedTest{TB: t}
	Expect(test, "the sum is wrong", func(t testing.TB) {
		t.Errorf("got %d", 5)
		t.Fatalf("got %d", 6)
		t.Errorf("got %d", 7)
	})
	if want := "KNOWN BUG, still there: the sum is wrong\ngot 5\ngot 6"; test.log != want || test.failures != 0 {
		t.Errorf("%d failures and the log %q, want none and %q", test.failures, test.log, want)
	}
}

func TestABugThatDoesNotShowIsNotReportedAsThere(t *testing.T) {
	t.Setenv("KNOWN_BUGS", "")
	test := &watchedTest{TB: t}
	ExpectAtTimes(test, "the sum is wrong", func(testing.TB) {})
	if !strings.Contains(test.log, "not seen") || test.failures != 0 {
		t.Errorf("%d failures and the log %q", test.failures, test.log)
	}
}

func TestAMarkThatHasOutlivedItsBugFailsItsTest(t *testing.T) {
	t.Setenv("KNOWN_BUGS", "")
	test := &watchedTest{TB: t}
	Expect(test, "the sum is wrong", func(testing.TB) {})
	if test.failures != 1 {
		t.Errorf("%d failures, want 1", test.failures)
	}
}

func TestAFailureOfTheSetUpIsNotExcused(t *testing.T) {
	t.Setenv("KNOWN_BUGS", "")
	test := &watchedTest{TB: t}
	Expect(test, "the sum is wrong", func(t testing.TB) {
		test.Errorf("no server started")
		t.Errorf("got 5")
	})
	if test.failures != 1 {
		t.Errorf("%d failures, want 1", test.failures)
	}
}

func TestAKnownBugFailsItsTestOnRequest(t *testing.T) {
	t.Setenv("KNOWN_BUGS", "fail")
	test := &watchedTest{TB: t}
	Expect(test, "the sum is wrong", func(t testing.TB) { t.Errorf("got 5") })
	if test.failures != 1 {
		t.Errorf("%d failures, want 1", test.failures)
	}
}
