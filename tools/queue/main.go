// Command queue runs the project's tests and checks from one queue. A job with real processes or a real
// clock gets cores of its own, and jobs that only compute take what those leave idle.
// Run it from the root of the repository, or by 'make test'.
//
//	queue [-suites LIST] [-run REGEXP] [-repeat N] [-record FILE] [PACKAGES]
//	queue [-repeat N] -job NAME
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// failuresFolder keeps the output of each job that has failed.
const failuresFolder = "bin/failed"

var (
	suitesFlag = flag.String("suites", "", "what to run, with commas between: "+strings.Join(allSuites, ", ")+
		" (default quick, or plain if -run or a package is given)")
	runFlag    = flag.String("run", "", "run only the tests whose names match this")
	jobFlag    = flag.String("job", "", "run only the job with this name")
	recordFlag = flag.String("record", "", "write the times of the jobs that pass into this file, such as "+timesFile)
	repeatFlag = flag.Uint("repeat", 1, "run each test this often; every run must pass")
)

func main() {
	log.SetFlags(0)
	if len(os.Args) > 3 && os.Args[1] == keepCommand {
		if err := keepProgram(os.Args[2], os.Args[3]); err != nil {
			log.Fatal(err)
		}
		return
	}
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	p, err := planOfFlags()
	if err != nil {
		return err
	}
	if p.known, err = readTimes(timesFile); err != nil {
		return err
	}
	p.quick = quickJobs(p.known)
	cores, err := allowedCores()
	if err != nil {
		return err
	}
	p.cores = len(cores)
	if p.work, err = os.MkdirTemp("", "queue"); err != nil {
		return err
	}
	defer os.RemoveAll(p.work)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	began := time.Now()
	q := queue{cores: cores, isShortOfMemory: isShortOfMemory, out: os.Stdout}
	results := q.run(ctx, p.firstJobs())
	if *recordFlag != "" {
		if err := recordTimes(*recordFlag, results); err != nil {
			return err
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	fmt.Printf("That took %v on %d cores.\n", time.Since(began).Round(time.Second), len(cores))
	return sumUp(os.Stdout, results, failuresFolder)
}

func planOfFlags() (*plan, error) {
	if *repeatFlag == 0 {
		return nil, errors.New("-repeat must be at least 1")
	}
	pattern, err := regexp.Compile(*runFlag)
	if err != nil {
		return nil, err
	}
	p := &plan{packages: flag.Args(), pattern: pattern, repeats: int(*repeatFlag)}
	switch {
	case *jobFlag != "":
		return p, p.narrowTo(*jobFlag)
	case *suitesFlag != "":
		p.suites = strings.Split(*suitesFlag, ",")
	case *runFlag != "" || flag.NArg() > 0:
		p.suites = []string{"plain"}
	default:
		p.suites = []string{"quick"}
	}
	for _, suite := range p.suites {
		if !slices.Contains(allSuites, suite) {
			return nil, fmt.Errorf("no suite is called %q: choose from %s", suite, strings.Join(allSuites, ", "))
		}
	}
	return p, nil
}
