package main

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// The suites are:
//
//	quick        what a newcomer runs: see quickJobs
//	rest         each test that quick leaves out, once, and the checks
//	plain        the tests that have no build tag
//	integration  those, and the tests that need other programs
//	slow         the tests that take minutes or gigabytes
//	race         all but the slow tests, under the race detector
//	checks       the linters, the archives, and a run of 40,000 hosts
var allSuites = []string{"quick", "rest", "plain", "integration", "slow", "race", "checks"}

// tour has the quick suite's tests on real processes: each input, the commands, and a breach.
var tour = []string{
	"plain:test:TestEntriesComeBackAndNoServerCanReadThem",
	"plain:test:TestEmitStdin",
	"plain:test:TestFollowedFiles",
	"plain:test:TestNetworkInputs",
	"plain:test:TestRebuildAndVerifyCommands",
	"plain:test:TestSearchNamesWhatItCouldNotSee",
	"plain:test:TestFromASearchToAnExhibitThatIsCheckedOffline",
	"plain:test:TestThreeHostileProcesses",
}

// alwaysQuick matches the packages of the protocol, the inputs and the commands. They are one job each, so a new test in them is quick at once.
var alwaysQuick = regexp.MustCompile(`^plain:internal/(protocol/\w+|wire|host/(input|journald)|cli(/\w+)?):all$`)

// quickSeconds is how long the quick suite may take on two cores, by the recorded times.
const quickSeconds = 200

// quickJobs returns the names of the quick suite's jobs: the tour, those that are alwaysQuick, and then the
// cheapest others until the time is used up. So further tests cannot make the suite slow: they can only
// push dearer ones out of it, and the rest is by definition all that is not in it.
func quickJobs(known map[string]cost) map[string]bool {
	names := slices.Sorted(maps.Keys(known))
	seconds := func(name string) float64 { return secondsOnTwoCores(name, known[name]) }
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(seconds(a), seconds(b)) })

	quick, left := map[string]bool{}, float64(quickSeconds)
	for _, name := range names {
		if slices.Contains(tour, name) || alwaysQuick.MatchString(name) {
			quick[name] = true
			left -= seconds(name)
		}
	}
	for _, name := range names {
		if strings.HasPrefix(name, "plain:") && !quick[name] && seconds(name) <= left {
			quick[name] = true
			left -= seconds(name)
		}
	}
	return quick
}

// secondsOnTwoCores returns how much longer a job makes a run on two cores.
func secondsOnTwoCores(name string, c cost) float64 {
	if onlyComputes.MatchString(name) {
		return c.processor / 2
	}
	return max(c.processor, c.wall*float64(min(c.ownCores(), 2))) / 2
}

// watchedPackages are the server's, the relay's and the emitter's own. The rest runs their tests under the race detector.
var watchedPackages = []string{"emitter", "internal/host", "internal/relay", "internal/server"}

// A test that takes more processor seconds than these under the race detector runs without it, except in the race suite.
const mostRacingSeconds = 60

func isWatched(dir string) bool {
	return slices.ContainsFunc(watchedPackages, func(p string) bool { return dir == p || strings.HasPrefix(dir, p+"/") })
}

// A test is one function in one package.
type test struct {
	dir, name string
	*source
}

// label returns the last part of the name of the job that has the test.
func (t test) label() string {
	if slices.Contains(crowded, t.dir) || !t.builds[t.name].untagged {
		return t.name
	}
	return wholePackage
}

// wants reports whether any of the plan's suites runs the test in this mode.
func (p *plan) wants(mode string, t test) bool {
	builds := t.builds[t.name]
	if mode == "race" {
		return p.has("race") && t.showsRaces() || p.has("rest") && p.racesInRest(t)
	}
	isQuick := builds.untagged && p.quick[jobName("plain", t.dir, t.label())]
	return p.has("quick") && isQuick ||
		p.has("rest") && !isQuick && !p.racesInRest(t) ||
		p.has("plain") && builds.untagged ||
		p.has("integration") && builds.integration ||
		p.has("slow") && !builds.integration
}

func (p *plan) racesInRest(t test) bool {
	isHeavy := t.label() != wholePackage && p.known[jobName("race", t.dir, t.name)].processor > mostRacingSeconds
	return isWatched(t.dir) && t.builds[t.name].race && !isHeavy
}

// Most tests of these packages only drive the two programs, in which their race detector sees nothing.
var driveThePrograms = []string{"test", "test/callers", "test/operator"}

// In the race suite these tests, of the package test, run on programs that were built with the race detector.
var onRacingPrograms = []string{
	"TestEntriesComeBackAndNoServerCanReadThem", "TestEmitStdin", "TestNetworkInputs", "TestFollowedFiles",
	"TestAllTenDisksAreReplacedInTurnAndThreeServersThenLie", "TestAnInvestigatorWithAnOldClusterFileLearnsOfAPurge",
}

func (t test) isOnRacingPrograms() bool {
	return t.dir == "test" && slices.Contains(onRacingPrograms, t.name)
}

// showsRaces reports whether the race detector would watch any of the product in this test.
func (t test) showsRaces() bool {
	return !slices.Contains(driveThePrograms, t.dir) || t.isOnRacingPrograms() || t.runsTheProduct(t.name)
}
