// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
// docs/known-issues.md lists those bugs. Once one is fixed, its test loses the mark and keeps its checks.
package knownbug

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
)

// Expect runs check, which fails for as long as the bug is there, and logs its failures in place
// of failing the test. With KNOWN_BUGS=fail in the environment, they fail the test like any other.
//
// Only what is reported to check's own argument is excused. So a test does its set-up with t,
// and a failure of that is still a failure. A Fatal ends check, and the test goes on after it.
//
// A check that passes fails the test, so that no mark outlives its bug.
func Expect(t testing.TB, bug string, check func(t testing.TB)) {
	t.Helper()
	if !shows(t, bug, check) {
		t.Errorf("this test is marked for a bug that is gone, so take the mark off: %s", bug)
	}
}

// ExpectAtTimes is Expect for a bug that is a race, which a run can miss.
func ExpectAtTimes(t testing.TB, bug string, check func(t testing.TB)) {
	t.Helper()
	if !shows(t, bug, check) {
		t.Logf("KNOWN BUG, not seen in this run: %s", bug)
	}
}

// shows runs check, and reports whether it has failed. If bugs are to fail their tests, it always reports true.
func shows(t testing.TB, bug string, check func(t testing.TB)) bool {
	t.Helper()
	// This shows which open bugs are still there. It is off because CI could not pass while any is open. Turn it on
	// when working on one. The gain was not measured. No journal entry is about this switch.
	if os.Getenv("KNOWN_BUGS") == "fail" {
		check(t)
		return true
	}

	// Fatal has to end the goroutine that calls it, so check gets one of its own.
	excused := &recorder{TB: t}
	done := make(chan struct{})
	go func() {
		defer close(done)
		check(excused)
	}()
	<-done

	if excused.Failed() {
		t.Logf("KNOWN BUG, still there: %s\n%s", bug, excused.report())
	}
	return excused.Failed()
}

// A recorder collects failures, and leaves all else to the real test.
type recorder struct {
	testing.TB

	mu       sync.Mutex
	failures []string
}

func (r *recorder) Error(args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failures = append(r.failures, strings.TrimSuffix(fmt.Sprintln(args...), "\n"))
}

func (r *recorder) Errorf(format string, args ...any) { r.Error(fmt.Sprintf(format, args...)) }

func (r *recorder) Fail() { r.Error("failed") }

func (r *recorder) Fatal(args ...any) {
	r.Error(args...)
	runtime.Goexit()
}

func (r *recorder) Fatalf(format string, args ...any) { r.Fatal(fmt.Sprintf(format, args...)) }

func (r *recorder) FailNow() { r.Fatal("failed") }

func (r *recorder) Failed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.failures) > 0
}

func (r *recorder) report() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return strings.Join(r.failures, "\n")
}
