package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func sourceOf(t *testing.T, files map[string]string) *source {
	dir := t.TempDir()
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return mustRead(t, dir)
}

func mustRead(t *testing.T, dir string) *source {
	s, err := readSource(dir)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestWhichTestsRunTheProductAndWhichAreOnAFakeClock(t *testing.T) {
	s := sourceOf(t, map[string]string{"a_test.go": `package p
		func TestPrograms(t *testing.T) { labtest.Up(t); rig{}.run(t) }
		func (r rig) open() { emitter.Open(r.ctx, r.config) }
		func (r other) run(t *testing.T) { synctest.Test(t, nil) }
		var cases = []func(){rig{}.open}
		func onFakeClock(t *testing.T) { synctest.Test(t, nil) }
		func TestLibrary(t *testing.T) { onFakeClock(t, cases) }`})
	for test, want := range map[string]bool{"TestPrograms": false, "TestLibrary": true} {
		if s.isOnAFakeClock(test) != want || s.runsTheProduct(test) != want {
			t.Errorf("%s: on a fake clock is %v and running the product is %v, want both %v", test, s.isOnAFakeClock(test), s.runsTheProduct(test), want)
		}
	}
}

// Whatever the file of times says, or lacks, the quick suite and the rest run every test between them.
func TestTheQuickSuiteAndTheRestRunEveryTest(t *testing.T) {
	s := sourceOf(t, map[string]string{
		"a_test.go": "package p\nfunc TestCheap()\nfunc TestDear()\nfunc TestHeavy()\nfunc TestNew()",
		"b_test.go": "//go:build integration\n\npackage p\nfunc TestCheapProgram()",
		"c_test.go": "//go:build integration && slow\n\npackage p\nfunc TestSlow()",
		"d_test.go": "// A comment.\n\n//go:build !race\n\npackage p\nfunc TestWeighs()",
	})
	known := map[string]cost{"race:emitter:TestHeavy": {10, mostRacingSeconds + 1}, "plain:internal/gate:all": {1, 1}}
	for _, dir := range []string{"emitter", "test"} {
		known[jobName("plain", dir, "TestCheap")] = cost{1, 1}
		known[jobName("plain", dir, "TestCheapProgram")] = cost{1, 1}
		known[jobName("plain", dir, "TestDear")] = cost{1000, 1000}
	}
	for _, c := range []struct{ dir, name, want string }{
		{"test", "TestCheap", "[quick:plain]"},
		{"test", "TestDear", "[rest:plain]"},
		{"test", "TestNew", "[rest:plain]"},
		{"test", "TestCheapProgram", "[rest:plain]"},
		{"test", "TestSlow", "[rest:plain]"},
		{"emitter", "TestCheap", "[quick:plain rest:race]"},
		{"emitter", "TestDear", "[rest:race]"},
		{"emitter", "TestNew", "[rest:race]"},
		{"emitter", "TestCheapProgram", "[rest:race]"},
		{"emitter", "TestHeavy", "[rest:plain]"},
		{"emitter", "TestSlow", "[rest:plain]"},
		{"emitter", "TestWeighs", "[rest:plain]"},
		{"internal/gate", "TestNew", "[quick:plain]"},
		{"internal/gate", "TestCheapProgram", "[rest:plain]"},
		{"internal/new", "TestNew", "[rest:plain]"},
	} {
		var runs []string
		for _, suite := range []string{"quick", "rest"} {
			p := &plan{suites: []string{suite}, known: known, quick: quickJobs(known)}
			for _, mode := range []string{"plain", "race"} {
				if p.wants(mode, test{dir: c.dir, name: c.name, source: s}) {
					runs = append(runs, suite+":"+mode)
				}
			}
		}
		if got := fmt.Sprint(runs); got != c.want {
			t.Errorf("%s of %s runs in %s, want %s", c.name, c.dir, got, c.want)
		}
	}
}

func TestFurtherTestsDoNotMakeTheQuickSuiteSlow(t *testing.T) {
	known, err := readTimes("../../" + timesFile)
	if err != nil {
		t.Fatal(err)
	}
	for i := range 10_000 {
		known[fmt.Sprint("plain:test:TestFurther", i)] = cost{0.2, 0.2}
	}
	quick, seconds := quickJobs(known), 0.0
	for _, name := range slices.Sorted(maps.Keys(quick)) {
		seconds += secondsOnTwoCores(name, known[name])
	}
	if seconds > quickSeconds+0.01 {
		t.Errorf("the quick suite takes %.0f s, of %d: its tour or its packages have grown too dear", seconds, quickSeconds)
	}
	for _, name := range tour {
		_, dir, label, _ := splitName(name)
		if !quick[name] || !mustRead(t, "../../"+dir).builds[label].untagged {
			t.Errorf("%s is in the tour, but is gone, has a build tag, or has no time in %s", name, timesFile)
		}
	}
}

func TestTheTestsOnRacingProgramsExist(t *testing.T) {
	s := mustRead(t, "../../test")
	for _, test := range onRacingPrograms {
		if !s.builds[test].race {
			t.Errorf("%s would not run", test)
		}
	}
}

func TestARecordKeepsOtherJobsAndDropsTestsThatAreGone(t *testing.T) {
	file := filepath.Join(t.TempDir(), "times")
	old := "check:lint 5.0 6.0\nplain:.:TestGone 1.0 1.0\nplain:.:all 7.0 8.0\nplain:gone:all 1.0 1.0\n"
	if err := os.WriteFile(file, []byte(old), 0o600); err != nil {
		t.Fatal(err)
	}
	err := recordTimes(file, []result{
		{job: &job{name: "plain:.:all"}, took: cost{2, 3}},
		{job: &job{name: "check:lint"}, took: cost{1, 1}, err: os.ErrInvalid},
	})
	if got, _ := os.ReadFile(file); err != nil || string(got) != "check:lint 5.0 6.0\nplain:.:all 2.0 3.0\n" {
		t.Errorf("the record is %q, with the error %v", got, err)
	}
}
