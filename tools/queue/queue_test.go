package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// started returns the jobs that a queue starts at once, each with its own cores.
func started(q *queue, jobs ...*job) (names []string) {
	q.running = map[*job][]int{}
	q.add(jobs)
	for j, cores := q.next(); j != nil; j, cores = q.next() {
		names = append(names, fmt.Sprint(j.name, cores))
	}
	return names
}

func TestWhatStartsWhenAndWhere(t *testing.T) {
	tests := []*job{
		{name: "short", ownCores: 1, expected: cost{1, 1}},
		{name: "long", ownCores: 1, expected: cost{100, 1}},
		{name: "wide", ownCores: 3, expected: cost{10, 20}},
	}
	background := []*job{{name: "small", expected: cost{1, 1}}, {name: "large", expected: cost{10, 40}}}
	build := []*job{{name: "build", isAwaited: true, expected: cost{10, 100}}}
	four := []int{2, 3, 5, 7}
	for name, c := range map[string]struct {
		cores           []int
		isShortOfMemory bool
		jobs            []*job
		want            []string
	}{
		"the widest, then the longest, and no core twice": {four, false, tests, []string{"wide[2 3 5]", "long[7]"}},
		"all cores, if a job wants more":                  {[]int{0, 1}, false, tests, []string{"wide[0 1]"}},
		"one, when memory is short":                       {four, true, tests, []string{"wide[2 3 5]"}},
		"as much background as fills the cores":           {four, false, slices.Concat(background, tests), []string{"wide[2 3 5]", "long[7]", "large[]"}},
		"a build first":                                   {four, true, slices.Concat(background, tests, build), []string{"build[]"}},
	} {
		q := &queue{cores: c.cores, isShortOfMemory: func() bool { return c.isShortOfMemory }}
		if got := started(q, c.jobs...); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v started, want %v", name, got, c.want)
		}
	}
}

func newQueue(t *testing.T) *queue {
	cores, err := allowedCores()
	if err != nil {
		t.Fatal(err)
	}
	return &queue{cores: cores[len(cores)-1:], isShortOfMemory: func() bool { return false }, out: io.Discard}
}

func TestAJobAndItsChildrenStayOnItsCores(t *testing.T) {
	q := newQueue(t)
	script := fmt.Sprintf(`grep -qx 'Cpus_allowed_list:.%d' /proc/self/status || exit 1`, q.cores[0])
	results := q.run(t.Context(), []*job{{name: "pinned", ownCores: 1, command: []string{"sh", "-c", script}}})
	if err := results[0].err; err != nil {
		t.Errorf("the job's child was not held to core %d: %v", q.cores[0], err)
	}
}

func TestEveryFailureFailsTheRunAndStopsNoOtherJob(t *testing.T) {
	follower := &job{name: "plain:a/b:TestSum", command: []string{"sh", "-c", "echo noise; echo '--- FAIL: TestSum'; exit 1"}}
	results := newQueue(t).run(t.Context(), []*job{
		{name: "missing", command: []string{"./no-such-program"}},
		{name: "judged", command: []string{"true"}, then: func() ([]*job, error) { return nil, errors.New("a race") }},
		{name: "good", command: []string{"true"}, then: func() ([]*job, error) { return []*job{follower}, nil }},
	})
	var summary strings.Builder
	folder := t.TempDir()
	err := sumUp(&summary, results, folder)
	if err == nil || !strings.HasPrefix(err.Error(), "3 of 4 jobs failed") {
		t.Errorf("the run ended with %v", err)
	}
	kept, _ := filepath.Glob(folder + "/plain-a-b-TestSum-*.log")
	if len(kept) != 1 {
		t.Fatalf("the output is kept in %q", kept)
	}
	if output, _ := os.ReadFile(kept[0]); !strings.HasPrefix(string(output), "noise\n") {
		t.Errorf("the kept output is %q", output)
	}
	for _, want := range []string{"FAILED plain:a/b:TestSum\n--- FAIL: TestSum", kept[0], "make test JOB=plain:a/b:TestSum"} {
		if !strings.Contains(summary.String(), want) {
			t.Errorf("the summary lacks %q:\n%s", want, &summary)
		}
	}
}
