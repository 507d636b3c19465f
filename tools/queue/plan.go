package main

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A plan makes the jobs for what was asked.
type plan struct {
	suites   []string
	packages []string // all, if there are none
	pattern  *regexp.Regexp
	only     string // the name of the one test job or check to run, if any
	repeats  int    // how often each test runs

	known map[string]cost // by the job's name
	quick map[string]bool // likewise
	cores int
	work  string // a temporary folder
}

func (p *plan) has(suites ...string) bool {
	return slices.ContainsFunc(suites, func(suite string) bool { return slices.Contains(p.suites, suite) })
}

// narrowTo makes the plan run one job, and the builds that it needs.
func (p *plan) narrowTo(name string) error {
	p.only = name
	mode, dir, _, isTest := splitName(name)
	switch {
	case isTest && mode == "race":
		p.suites, p.packages = []string{"race"}, []string{"./" + dir}
	case isTest:
		p.suites, p.packages = []string{"integration", "slow"}, []string{"./" + dir}
	case mode == "build":
		p.suites = []string{"rest", "race"}
		return nil
	default:
		p.suites = []string{"checks"}
		if !slices.ContainsFunc(p.checks(), func(j *job) bool { return j.name == name }) {
			return fmt.Errorf("no job is called %q: %s has the names", name, timesFile)
		}
	}
	return nil
}

// asked returns the jobs, of these tests or checks, that are to be run, each as often as it is to be.
func (p *plan) asked(jobs []*job) (asked []*job) {
	for _, j := range slices.Repeat(jobs, p.repeats) {
		if p.only == "" || p.only == j.name {
			run := *j
			run.expected = p.costOf(j.name)
			asked = append(asked, &run)
		}
	}
	return asked
}

func (p *plan) costOf(job string) cost { return cmp.Or(p.known[job], unknownCost) }

// firstJobs builds the two programs, and all else follows from that.
func (p *plan) firstJobs() []*job {
	command := []string{"go", "build", "-trimpath", "-buildvcs=false", "-o", p.programs() + "/", "./cmd/..."}
	build := p.build("programs", command, func() (jobs []*job, _ error) {
		if p.has("quick", "rest", "plain", "integration", "slow") {
			jobs = append(jobs, p.buildTests("plain", p.askedPackages()))
		}
		if p.has("race") {
			jobs = append(jobs, p.buildRacingPrograms())
		} else if watched := p.askedWatchedPackages(); p.has("rest") && len(watched) > 0 {
			jobs = append(jobs, p.buildTests("race", watched))
		}
		isNarrowed := len(p.packages) > 0 || p.pattern.String() != ""
		if p.has("checks") || p.has("rest") && !isNarrowed {
			jobs = append(jobs, p.asked(p.checks())...)
		}
		if p.has("rest") && !isNarrowed {
			jobs = append(jobs, p.buildS3Server())
		}
		return jobs, nil
	})
	build.env = []string{"CGO_ENABLED=0"}
	return []*job{build}
}

func (p *plan) askedPackages() []string {
	if len(p.packages) == 0 {
		return []string{"./..."}
	}
	return p.packages
}

// askedWatchedPackages returns what the rest builds with the race detector. Of packages that
// were named it builds all, since a pattern such as ./internal/... may have watched ones too.
func (p *plan) askedWatchedPackages() (patterns []string) {
	if len(p.packages) > 0 {
		return p.packages
	}
	for _, dir := range watchedPackages {
		patterns = append(patterns, "./"+dir+"/...")
	}
	return patterns
}

func (p *plan) programs() string       { return filepath.Join(p.work, "programs") }
func (p *plan) racingPrograms() string { return filepath.Join(p.work, "racing-programs") }

func (p *plan) checks() []*job {
	return []*job{
		{name: "check:lint", command: []string{"make", "-j", "--output-sync", "lint"}},
		{name: "check:dist", command: []string{"make", "build", "dist"}},
		// Nothing may go host by host: 40,000 hosts, three servers away for a while, and a rebuild of
		// them all past three liars. It fails on any broken promise, and if a server never catches up.
		// Its load fills 32 cores, so it gets all. The tests are being built meanwhile.
		{name: "check:many-hosts", command: []string{p.programs() + "/swlab", "run", "workloads/many-hosts.json"}, ownCores: p.cores},
	}
}

func (p *plan) build(what string, command []string, then func() ([]*job, error)) *job {
	name := "build:" + what
	return &job{name: name, command: command, expected: p.costOf(name), isAwaited: true, then: then}
}

// buildS3Server fills Go's cache. The first test to need that server would otherwise compile it, on its few cores.
func (p *plan) buildS3Server() *job {
	j := p.build("s3-server", []string{"go", "tool", "-n", "versitygw"}, nil)
	j.dir, j.env = "tools/s3", []string{"CGO_ENABLED=0", "GOFLAGS="}
	return j
}

func (p *plan) buildRacingPrograms() *job {
	command := []string{"scripts/race", "build", "-buildvcs=false", "-o", p.racingPrograms() + "/", "./cmd/..."}
	return p.build("racing-programs", command, func() ([]*job, error) {
		return []*job{p.buildTests("race", p.askedPackages())}, nil
	})
}

// buildTests has 'go test' hand each package's test program to keepProgram, in place of running it.
func (p *plan) buildTests(mode string, packages []string) *job {
	command, tags := []string{"go", "test", "-trimpath"}, ""
	switch {
	case mode == "race":
		command, tags = []string{"scripts/race"}, "integration"
	case p.has("rest", "slow"):
		tags = "integration,slow"
	case p.has("integration"):
		tags = "integration"
	}
	kept := filepath.Join(p.work, mode)
	keep := fmt.Sprintf("%q %s %q", os.Args[0], keepCommand, kept)
	command = append(command, "-count=1", "-vet=off", "-tags", tags, "-exec", keep)
	return p.build(mode, append(command, packages...), func() ([]*job, error) { return p.testJobs(mode, kept) })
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
	if err := os.MkdirAll(filepath.Join(kept, root), 0o755); err != nil { // in case no package has tests
		return nil, err
	}
	programs := os.DirFS(filepath.Join(kept, root))
	err = fs.WalkDir(programs, ".", func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.Name() != keptName {
			return err
		}
		more, err := p.jobsOf(testProgram{mode: mode, dir: filepath.Dir(path), path: filepath.Join(kept, root, path)})
		jobs = append(jobs, p.asked(more)...)
		return err
	})
	if err == nil && len(jobs) == 0 && strings.HasPrefix(p.only, mode+":") {
		err = fmt.Errorf("no job is called %q: %s has the names", p.only, timesFile)
	}
	return jobs, err
}
