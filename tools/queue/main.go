// Command queue runs the project's tests and checks from one queue: the longest first, and as many at
// once as the machine can bear. Run it from the root of the repository, or by 'make test'.
//
//	queue [-suites LIST] [-run REGEXP] [-repeat N] [-record FILE] [PACKAGES]
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"syscall"
)

var allSuites = []string{"plain", "integration", "slow", "race", "checks"}

func main() {
	log.SetFlags(0)
	if len(os.Args) > 3 && os.Args[1] == keepCommand {
		if err := keepProgram(os.Args[2], os.Args[3]); err != nil {
			log.Fatal(err)
		}
		return
	}
	suites := flag.String("suites", "plain", "what to run, with commas between: "+strings.Join(allSuites, ", ")+"; or all")
	pattern := flag.String("run", "", "run only the tests whose names match this")
	record := flag.String("record", "", "write each job's times to this file, in the form of "+timesFile)
	repeats := flag.Uint("repeat", 1, "run each test this often, side by side; every run must pass")
	flag.Parse()
	if *repeats == 0 {
		log.Fatal("-repeat must be at least 1")
	}
	if err := run(*suites, *pattern, *record, int(*repeats), flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func run(suites, pattern, record string, repeats int, packages []string) error {
	p := plan{suites: strings.Split(suites, ","), packages: packages, repeats: repeats}
	if suites == "all" {
		p.suites = allSuites
	}
	for _, suite := range p.suites {
		if !slices.Contains(allSuites, suite) {
			return fmt.Errorf("no suite is called %q: choose from %s", suite, strings.Join(allSuites, ", "))
		}
	}
	if len(packages) == 0 {
		p.packages = []string{"./..."}
	}
	var err error
	if p.pattern, err = regexp.Compile(pattern); err != nil {
		return err
	}
	known, err := readTimes(timesFile)
	if err != nil {
		return err
	}
	if p.work, err = os.MkdirTemp("", "queue"); err != nil {
		return err
	}
	defer os.RemoveAll(p.work)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	q := queue{known: known, gauge: newGauge(), out: os.Stdout}
	results := q.run(ctx, p.firstJobs())
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if record != "" {
		if err := writeTimes(record, results); err != nil {
			return err
		}
	}
	return sumUp(os.Stdout, results)
}
