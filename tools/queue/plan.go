package main

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
)

// The tests of these packages have servers, or crowds of callers, in their own process, and some weigh
// their heap. So each gets a process of its own, as each slow test does.
var crowded = []string{
	"emitter", "rebuild", "internal/server", "internal/relay", "internal/lab/sim",
	"test", "test/attack", "test/callers", "test/operator", "test/refill",
}

// onlyComputes matches the long tests that have no deadline on the real clock, and so run in the background.
var onlyComputes = regexp.MustCompile(`^(internal/protocol/\w+:|internal/host/outbound:|internal/investigate/export:|internal/lab/sim:Test(Schedules|RacingSchedule\d+)$)`)

// Most tests of these packages only drive the two programs, in which their race detector sees nothing.
var driveThePrograms = []string{"test", "test/callers", "test/operator"}

// These tests, in the package test, run once more on programs that were built with the race detector.
var onRacingPrograms = []string{
	"TestEntriesComeBackAndNoServerCanReadThem", "TestEmitStdin", "TestNetworkInputs", "TestFollowedFiles",
	"TestAllTenDisksAreReplacedInTurnAndThreeServersThenLie", "TestAnInvestigatorWithAnOldClusterFileLearnsOfAPurge",
}

// This case of one of them weighs a program, which the detector makes several times as heavy.
const weighsAProgram = "TestNetworkInputs/unpacking"

// This job has ten servers under the race detector in one process. Their repair takes over 100 processor seconds,
// and has 90 s. Among other jobs it gets less than one core.
const needsTheMachine = "race:internal/server:TestCatchingUpAsksEachPeerOneQuestionForFiftyHosts"

// A plan makes the jobs for what was asked.
type plan struct {
	suites   []string
	packages []string
	pattern  *regexp.Regexp
	repeats  int    // how often each test runs
	work     string // a temporary folder
}

func (p *plan) has(suite string) bool { return slices.Contains(p.suites, suite) }

// firstJobs builds the two programs, and all else follows from that.
func (p *plan) firstJobs() []*job {
	build := &job{
		name:    "build:programs",
		command: []string{"go", "build", "-trimpath", "-buildvcs=false", "-o", p.programs() + "/", "./cmd/..."},
		env:     []string{"CGO_ENABLED=0"},
	}
	build.then = func() (jobs []*job, _ error) {
		if p.has("plain") || p.has("integration") || p.has("slow") {
			jobs = append(jobs, p.buildTests(false))
		}
		if p.has("race") {
			jobs = append(jobs, p.buildRacingPrograms())
		}
		if p.has("checks") {
			jobs = append(jobs, p.checks()...)
		}
		return jobs, nil
	}
	return []*job{build}
}

func (p *plan) programs() string       { return filepath.Join(p.work, "programs") }
func (p *plan) racingPrograms() string { return filepath.Join(p.work, "racing-programs") }

func (p *plan) checks() []*job {
	return []*job{
		{name: "check:lint", command: []string{"make", "-j", "--output-sync", "lint"}, isBackground: true},
		{name: "check:dist", command: []string{"make", "build", "dist"}, isBackground: true},
		// Nothing may go host by host: 40,000 hosts, three servers away for a while, and a rebuild of
		// them all past three liars. It fails on any broken promise, and if a server never catches up.
		{
			name:       "check:many-hosts",
			command:    []string{p.programs() + "/swlab", "run", "workloads/many-hosts.json"},
			aloneUntil: "comparing the servers' files", // from then on nothing has a deadline
		},
	}
}

func (p *plan) buildRacingPrograms() *job {
	return &job{
		name:         "build:racing-programs",
		command:      []string{"scripts/race", "build", "-buildvcs=false", "-o", p.racingPrograms() + "/", "./cmd/..."},
		isBackground: true,
		then:         func() ([]*job, error) { return []*job{p.buildTests(true)}, nil },
	}
}

// buildTests has 'go test' hand each package's test program to keepProgram, in place of running it.
func (p *plan) buildTests(isRace bool) *job {
	mode, command := "plain", []string{"go", "test", "-trimpath"}
	if isRace {
		mode, command = "race", []string{"scripts/race"}
	}
	var tags []string
	if isRace || p.has("integration") || p.has("slow") {
		tags = append(tags, "integration")
	}
	if !isRace && p.has("slow") {
		tags = append(tags, "slow")
	}
	kept := filepath.Join(p.work, mode)
	keep := fmt.Sprintf("%q %s %q", os.Args[0], keepCommand, kept)
	command = append(command, "-count=1", "-vet=off", "-tags", strings.Join(tags, ","), "-exec", keep)
	return &job{
		name:         "build:" + mode,
		command:      append(command, p.packages...),
		isBackground: true,
		then:         func() ([]*job, error) { return p.testJobs(mode, kept) },
	}
}

const (
	keepCommand = "keep-program"
	keptName    = "package.test"
)

// keepProgram copies a test program into a folder under kept. That has the path of the working
// directory, which 'go test' sets to the package's.
func keepProgram(kept, program string) error {
	dir, err := os.Getwd()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(kept, dir), 0o755); err != nil {
		return err
	}
	return exec.Command("cp", program, filepath.Join(kept, dir, keptName)).Run()
}

func (p *plan) testJobs(mode, kept string) (jobs []*job, _ error) {
	root, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	programs := os.DirFS(filepath.Join(kept, root))
	err = fs.WalkDir(programs, ".", func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.Name() != keptName {
			return err
		}
		more, err := p.jobsOf(testProgram{mode: mode, dir: filepath.Dir(path), path: filepath.Join(kept, root, path)})
		for _, j := range slices.Repeat(more, p.repeats) {
			jobs = append(jobs, j.again())
		}
		return err
	})
	return jobs, err
}

// A testProgram has the tests of one package.
type testProgram struct{ mode, dir, path string }

func (p *plan) jobsOf(program testProgram) (jobs []*job, _ error) {
	list := exec.Command(program.path, "-test.list", "^(Test|Fuzz|Example)")
	list.Dir = program.dir
	names, err := list.Output()
	if err != nil {
		return nil, fmt.Errorf("listing the tests of %s: %w", program.dir, err)
	}
	source, err := readSource(program.dir)
	if err != nil {
		return nil, err
	}
	isRace := program.mode == "race"
	var together []string
	for _, name := range strings.Fields(string(names)) {
		switch {
		case !p.pattern.MatchString(name):
		case !isRace && !source.isSlow[name] && !p.has("plain") && !p.has("integration"):
		case isRace && program.dir == "test" && slices.Contains(onRacingPrograms, name):
			jobs = append(jobs, p.onRacingPrograms(p.testJob(program, name, name)))
		case isRace && slices.Contains(driveThePrograms, program.dir) && !source.runsTheProduct(name):
			// Its plain run has checked all that this one would.
		case source.isSlow[name] || slices.Contains(crowded, program.dir):
			jobs = append(jobs, p.testJob(program, name, name))
		default:
			together = append(together, name)
		}
	}
	if len(together) > 0 {
		jobs = append(jobs, p.testJob(program, "all", together...))
	}
	return jobs, nil
}

// The detector forgets the past of a large allocation by mapping fresh pages, which interrupts
// every core. Up to this size it overwrites the old ones instead.
const raceOptions = "GORACE=clear_shadow_mmap_threshold=33554432"

// Among other jobs a test gets no more cores than these, and the detector pays for each further thread.
const raceThreads = 8

func (p *plan) testJob(program testProgram, label string, tests ...string) *job {
	j := &job{
		name:         strings.Join([]string{program.mode, program.dir, label}, ":"),
		dir:          program.dir,
		command:      []string{program.path, "-test.paniconexit0", "-test.timeout=30m", "-test.run=^(" + strings.Join(tests, "|") + ")$"},
		env:          []string{"SHARDWITNESS_TEST_PROGRAMS=" + p.programs(), raceOptions},
		isBackground: onlyComputes.MatchString(program.dir + ":" + label),
	}
	if program.mode == "race" {
		j.env = append(j.env, fmt.Sprint("GOMAXPROCS=", min(raceThreads, runtime.GOMAXPROCS(0))))
	}
	if j.name == needsTheMachine {
		j.aloneUntil = "PASS"
	}
	return j
}

// onRacingPrograms makes a test drive programs that have the race detector. Tests kill programs and
// discard their messages, so the detector writes its reports to files, and any such file fails the job.
func (p *plan) onRacingPrograms(j *job) *job {
	prefix := filepath.Join(p.work, "report-"+strings.ReplaceAll(j.name, ":", "-"))
	j.env = append(j.env, "SHARDWITNESS_TEST_PROGRAMS="+p.racingPrograms(), raceOptions+" log_path="+prefix)
	j.command = append(j.command, "-test.skip="+weighsAProgram)
	j.then = func() ([]*job, error) {
		reports, err := filepath.Glob(prefix + ".*")
		if len(reports) == 0 {
			return nil, err
		}
		report, _ := os.ReadFile(reports[0]) // the job fails with or without it
		return nil, fmt.Errorf("the race detector has written %d reports, such as:\n%s", len(reports), report)
	}
	return j
}
