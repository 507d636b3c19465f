package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// started returns the names of the jobs that a queue starts at once.
func started(q *queue, jobs ...*job) (names []string) {
	q.running = map[*job]time.Time{}
	q.add(jobs)
	now := time.Now()
	for j := q.next(now); j != nil; j = q.next(now) {
		q.running[j] = now
		names = append(names, j.name)
	}
	return names
}

func TestWhatStartsWhen(t *testing.T) {
	known := map[string]cost{"short": {1, 4}, "middle": {10, 40}, "long": {100, 400}}
	tests := []*job{{name: "short"}, {name: "long"}, {name: "middle"}}
	others := []*job{{name: "alone", aloneUntil: "done"}, {name: "background", isBackground: true}}
	for name, c := range map[string]struct {
		gauge gauge
		jobs  []*job
		want  []string
	}{
		"the longest, until the cores are taken": {gauge{cores: 8}, tests, []string{"long", "middle"}},
		"one, on a machine that others fill":     {gauge{cores: 8, busy: 8}, tests, []string{"long"}},
		"one, when memory is short":              {gauge{cores: 8, isShortOfMemory: true}, tests, []string{"long"}},
		"no test beside a job that is alone":     {gauge{cores: 8}, slices.Concat(tests, others), []string{"background", "alone"}},
	} {
		if got := started(&queue{known: known, gauge: &c.gauge}, c.jobs...); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v started, want %v", name, got, c.want)
		}
	}
}

func TestEveryFailureFailsTheRunAndStopsNoOtherJob(t *testing.T) {
	follower := &job{name: "follower", command: []string{"sh", "-c", "echo '--- FAIL: TestSum'; exit 1"}}
	results := (&queue{gauge: &gauge{cores: 1}, out: io.Discard}).run(t.Context(), []*job{
		{name: "missing", command: []string{"./no-such-program"}},
		{name: "judged", command: []string{"true"}, then: func() ([]*job, error) { return nil, errors.New("a race") }},
		{name: "good", command: []string{"true"}, then: func() ([]*job, error) { return []*job{follower}, nil }},
	})
	var summary strings.Builder
	err := sumUp(&summary, results)
	if err == nil || err.Error() != "3 of 4 jobs failed" || !strings.Contains(summary.String(), "FAILED follower\n--- FAIL: TestSum") {
		t.Errorf("the run ended with %v, and said:\n%s", err, &summary)
	}
}

func TestWhichTestsAreSlowAndWhichRunTheProduct(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"a_test.go": `package p
			func TestPrograms(t *testing.T) { labtest.Up(t) }
			func (r rig) open() { emitter.Open(r.ctx, r.config) }
			var cases = []func(){rig{}.open}`,
		"b_test.go": "//go:build integration && slow\n\npackage p\nfunc TestLibrary(t *testing.T) { run(cases) }",
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	s, err := readSource(dir)
	if err != nil {
		t.Fatal(err)
	}
	for test, want := range map[string]bool{"TestPrograms": false, "TestLibrary": true} {
		if s.isSlow[test] != want || s.runsTheProduct(test) != want {
			t.Errorf("%s: slow is %v and running the product is %v, want both %v", test, s.isSlow[test], s.runsTheProduct(test), want)
		}
	}
}

func TestTheTestsOnRacingProgramsExistAndAreNotSlow(t *testing.T) {
	s, err := readSource("../../test")
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range onRacingPrograms {
		if isSlow, exists := s.isSlow[test]; !exists || isSlow {
			t.Errorf("%s would not run", test)
		}
	}
}
