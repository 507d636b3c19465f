package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// The tests of these packages have servers, or crowds of callers, in their own process, or take long together,
// and some weigh their heap. So each gets a process of its own, as each test with a build tag does.
var crowded = []string{
	"emitter", "rebuild", "internal/host/outbound", "internal/relay", "internal/lab/sim",
	"internal/server", "internal/server/store", "internal/server/voting",
	"test", "test/attack", "test/callers", "test/operator", "test/refill",
}

// wholePackage labels the job that has all tests of a package that is not crowded, but for those with a build tag.
const wholePackage = "all"

// onlyComputes matches the long jobs that have no deadline on the real clock. They run in the background, as tests on a fake clock do.
var onlyComputes = regexp.MustCompile(`^\w+:(internal/(protocol/\w+|host/outbound|investigate/export|lab/sim/planted):|` +
	`internal/lab/sim:Test(Schedules|RacingSchedule\d+|MakeSimRepeatsBitForBit)$)`)

func jobName(mode, dir, label string) string { return mode + ":" + dir + ":" + label }

// splitName undoes jobName. The names of builds and checks have only a first and a second part.
func splitName(name string) (mode, dir, label string, isTest bool) {
	mode, rest, _ := strings.Cut(name, ":")
	dir, label, isTest = strings.Cut(rest, ":")
	return mode, dir, label, isTest
}

// A testProgram has the tests of one package.
type testProgram struct{ mode, dir, path string }

func (p *plan) jobsOf(program testProgram) (jobs []*job, _ error) {
	list := exec.Command(program.path, "-test.list", "^(Test|Fuzz|Example)")
	list.Dir, list.Env = program.dir, append(os.Environ(), raceOptions)
	names, err := list.Output()
	if err != nil {
		return nil, fmt.Errorf("listing the tests of %s: %w", program.dir, err)
	}
	source, err := readSource(program.dir)
	if err != nil {
		return nil, err
	}
	var together []string
	for _, name := range strings.Fields(string(names)) {
		t := test{dir: program.dir, name: name, source: source}
		if !p.pattern.MatchString(name) || !p.wants(program.mode, t) {
			continue
		}
		if t.label() == wholePackage {
			together = append(together, name)
			continue
		}
		j := p.testJob(program, name, t.isOnAFakeClock(name), name)
		if program.mode == "race" && t.isOnRacingPrograms() {
			p.useRacingPrograms(j)
		}
		jobs = append(jobs, j)
	}
	if len(together) > 0 {
		jobs = append(jobs, p.testJob(program, wholePackage, false, together...))
	}
	return jobs, nil
}

// The detector forgets the past of a large allocation by mapping fresh pages, which interrupts every core. Up to
// this size it overwrites the old ones instead. It would also sleep for a second at the end of each process.
const raceOptions = "GORACE=clear_shadow_mmap_threshold=33554432 atexit_sleep_ms=0"

const (
	// A test on a fake clock hands over from one goroutine to the next all the time, and further threads mostly spin.
	fakeClockThreads = 4
	// On one core a test still has two threads, so that its goroutines can interrupt each other anywhere.
	leastThreads = 2
	// A job's cores were counted for all of its cases at once, and most of those wait.
	casesPerCore = 4
)

func (p *plan) testJob(program testProgram, label string, isOnAFakeClock bool, tests ...string) *job {
	j := &job{
		name:    jobName(program.mode, program.dir, label),
		dir:     program.dir,
		command: []string{program.path, "-test.paniconexit0", "-test.timeout=30m", "-test.run=^(" + strings.Join(tests, "|") + ")$"},
		env:     []string{"SHARDWITNESS_TEST_PROGRAMS=" + p.programs(), raceOptions},
	}
	switch {
	case onlyComputes.MatchString(j.name):
	case isOnAFakeClock:
		j.env = append(j.env, fmt.Sprint("GOMAXPROCS=", fakeClockThreads))
	default:
		j.ownCores = p.costOf(j.name).ownCores()
		j.command = append(j.command, fmt.Sprint("-test.cpu=", max(min(j.ownCores, p.cores), leastThreads)))
		if _, isKnown := p.known[j.name]; isKnown && j.ownCores <= p.cores {
			j.command = append(j.command, fmt.Sprint("-test.parallel=", casesPerCore*j.ownCores))
		}
	}
	return j
}

// This case weighs a program, which the race detector makes several times as heavy.
const weighsAProgram = "TestNetworkInputs/unpacking"

// useRacingPrograms makes a test drive programs that have the race detector. Tests kill programs and
// discard their messages, so the detector writes its reports to files, and any such file fails the job.
func (p *plan) useRacingPrograms(j *job) {
	prefix := filepath.Join(p.work, "report-"+fileNameOf(j.name))
	j.env = append(j.env, "SHARDWITNESS_TEST_PROGRAMS="+p.racingPrograms(), raceOptions+" log_path="+prefix)
	j.command = slices.Concat(j.command, []string{"-test.skip=" + weighsAProgram})
	j.then = func() ([]*job, error) {
		reports, err := filepath.Glob(prefix + ".*")
		if len(reports) == 0 {
			return nil, err
		}
		report, _ := os.ReadFile(reports[0]) // the job fails with or without it
		return nil, fmt.Errorf("the race detector has written %d reports, such as:\n%s", len(reports), report)
	}
}
