package sim

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"
)

// This file makes the test program into bin/sim. Only a test may open a synctest
// bubble, or seed crypto/rand.

// -logs and -everything make a story say more, and are off because it then gets very long. -until-failure saves
// the time of the later schedules, and is off so that a run counts all its failures. Turn them on when chasing one
// failure. Their gains were not measured. No journal entry is about them; the nearest is journal/simulator.md.
var (
	seedsFlag      = flag.String("seeds", "", "play these schedules, such as 1-200, and sum them up")
	replayFlag     = flag.Uint64("replay", 0, "play the schedule of this seed, and tell its story")
	logsFlag       = flag.Bool("logs", false, "put the logs of the servers and the emitters into the story")
	everythingFlag = flag.Bool("everything", false, "put every packet and every sync into the story")
	withoutFlag    = flag.String("without", "", "leave out these kinds of fault, with commas between: "+strings.Join(FaultNames(), ", ")+"; or "+withoutRelays)
	workersFlag    = flag.Int("workers", runtime.GOMAXPROCS(0), "how many schedules to play at once")
	firstFlag      = flag.Bool("until-failure", false, "stop at the first schedule that fails")
	patienceFlag   = flag.Duration("patience", 3*time.Minute, "the processor time, or the time asleep, after which a schedule counts as hung")
	childFlag      = flag.Uint64("child", 0, "play this seed as one process of a Runner")
)

func TestMain(m *testing.M) {
	flag.Parse()
	for _, name := range without() {
		if !slices.Contains(FaultNames(), name) && name != withoutRelays {
			fmt.Fprintf(os.Stderr, "no fault is called %q: choose from %s\n", name, strings.Join(FaultNames(), ", "))
			os.Exit(2)
		}
	}
	switch {
	case isSet("seeds"):
		os.Exit(playSeeds())
	case isSet("replay"):
		os.Exit(replay())
	}
	os.Exit(m.Run())
}

func isSet(name string) (set bool) {
	flag.Visit(func(f *flag.Flag) { set = set || f.Name == name })
	return set
}

func without() []string {
	return strings.FieldsFunc(*withoutFlag, func(r rune) bool { return r == ',' })
}

// newRunner returns a runner that starts this very program for each schedule.
func newRunner() *Runner {
	program, err := os.Executable()
	check(err)
	return newRunnerOf(program, exactReplay)
}

func newRunnerOf(program string, isExact bool) *Runner {
	command := func(seed uint64) []string {
		return []string{
			program, "-test.run=^TestOneSchedule$", fmt.Sprint("-child=", seed), "-without=" + *withoutFlag,
			fmt.Sprint("-logs=", *logsFlag), fmt.Sprint("-everything=", *everythingFlag),
		}
	}
	return &Runner{Command: command, Exact: isExact, Workers: max(*workersFlag, 1), Patience: *patienceFlag}
}

func playSeeds() (exitCode int) {
	const storiesShown = 3
	first, last, err := ParseSeeds(*seedsFlag)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 2
	}
	var summary Summary
	newRunner().PlayAll(first, last, func(report Report) bool {
		summary.Add(report)
		if report.Violation == nil {
			return true
		}
		if summary.Failed <= storiesShown {
			fmt.Fprintf(os.Stderr, "\n%s", shortened(report.Story))
		}
		fmt.Printf("seed %d FAILED %s: %s\n", report.Seed, report.Violation.Rule, report.Violation.Detail)
		fmt.Printf("    to replay it: %s\n", replayCommand(os.Args[0], report.Seed))
		return !*firstFlag
	})
	fmt.Fprintf(os.Stderr, "\n%s", summary.Coverage())
	fmt.Println(&summary)
	return min(summary.Failed, 1)
}

func replayCommand(program string, seed uint64) string {
	command := fmt.Sprintf("%s -replay %d -logs", program, seed)
	if *withoutFlag != "" {
		command += " -without " + *withoutFlag
	}
	return command
}

// shortened leaves out the goroutines of a crash or a hang, but for the first and
// those that wait for a mutex. There are about two thousand.
func shortened(story string) string {
	paragraphs := strings.SplitAfter(story, "\n\n")
	var kept strings.Builder
	for i, paragraph := range paragraphs {
		heading, _, _ := strings.Cut(paragraph, "\n")
		isIdle := strings.HasPrefix(heading, "goroutine ") && !strings.Contains(heading, "Mutex") && !strings.Contains(heading, "runn")
		if i < 2 || !isIdle {
			kept.WriteString(paragraph)
		}
	}
	return kept.String()
}

func replay() (exitCode int) {
	report := newRunner().Play(context.Background(), *replayFlag, os.Stdout)
	var summary Summary
	summary.Add(report)
	if report.Violation != nil {
		fmt.Printf("seed %d FAILED %s: %s\n", report.Seed, report.Violation.Rule, report.Violation.Detail)
	}
	fmt.Println(&summary)
	return summary.Failed
}

// TestOneSchedule is what a Runner's processes run. Among the other tests it plays
// two schedules at once. Anything global in the product, such as a pool of channels
// or a goroutine that is started once, would tie their bubbles together, and the
// runtime would end the test.
func TestOneSchedule(t *testing.T) {
	if isSet("child") {
		playAsChild(t)
		return
	}
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("beside another, with seed ", seed), func(t *testing.T) {
			t.Parallel()
			broken := func(v Violation, _ Result) { t.Errorf("%s: %s", v.Rule, v.Detail) }
			synctest.Test(t, func(t *testing.T) { Run(Options{Seed: seed, Story: t.Output(), Broken: broken}) })
		})
	}
}

func playAsChild(t *testing.T) {
	options := Options{Seed: *childFlag, Without: without(), Story: os.Stderr, Logs: *logsFlag, Everything: *everythingFlag}
	options.Broken = func(v Violation, result Result) {
		printReport(Report{Result: result, Violation: &v})
		os.Exit(1)
	}
	if exactReplay {
		// The collector is off. At this moment it cannot change who runs next.
		options.AtRest = func() {
			synctest.Wait()
			runtime.GC()
		}
	}
	cryptotest.SetGlobalRandom(t, options.Seed)
	seedRuntime(options.Seed)
	var result Result
	synctest.Test(t, func(*testing.T) { result = Run(options) })
	printReport(Report{Result: result})
}

func printReport(report Report) { check(json.NewEncoder(os.Stdout).Encode(report)) }
