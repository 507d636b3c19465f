// Build makes bin/sim, the simulator that repeats bit for bit. With -planted it
// also makes one for each planted bug, and shows that each is caught. Run it
// from the root of the repository.
package main

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"

	"github.com/shardwitness/shardwitness/internal/lab/sim/overlay"
	"github.com/shardwitness/shardwitness/internal/lab/sim/planted"
)

var (
	output  = flag.String("o", filepath.Join("bin", "sim"), "where to put the simulator")
	bugs    = flag.String("planted", "", "hunt the planted bugs whose names match this pattern")
	seeds   = flag.String("seeds", "1-1000", "the schedules in which each planted bug must be caught")
	without = flag.String("without", "", "leave out these kinds of fault, to show that the others catch a bug too")
	workers = flag.Int("workers", runtime.GOMAXPROCS(0), "how many schedules to play at once")
)

func main() {
	flag.Parse()
	err := build(*output, nil)
	if err == nil && *bugs != "" {
		err = huntAll()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// build makes the simulator, with a bug in the product unless that is nil.
func build(program string, bug *planted.Bug) error {
	files, err := overlay.Runtime()
	if err != nil {
		return err
	}
	_, err = goTest(files, bug, "-c", "-tags=exactreplay", "-o", program, "./internal/lab/sim")
	return err
}

// goTest runs "go test" with some files replaced, and with a bug unless that is nil. It returns what was printed.
func goTest(files overlay.Files, bug *planted.Bug, args ...string) ([]byte, error) {
	root, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	if bug != nil {
		if err := bug.Plant(root, files); err != nil {
			return nil, err
		}
	}
	copies, err := os.MkdirTemp("", "overlay")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(copies)
	index, err := files.Write(copies)
	if err != nil {
		return nil, err
	}
	command := exec.Command("go", "test", "-vet=off", "-trimpath", "-overlay="+index)
	command.Args = append(command.Args, args...)
	// Erasing dead keys costs time, and a thief in the simulator reads only the live ones. Fixing
	// the experiments here also gives everyone the same traces.
	command.Env = append(os.Environ(), "CGO_ENABLED=0", "GOEXPERIMENT=")
	command.Stderr = os.Stderr
	return command.Output()
}

func huntAll() error {
	pattern, err := regexp.Compile(*bugs)
	if err != nil {
		return err
	}
	hunted := 0
	count := map[outcome]int{}
	for _, bug := range planted.Bugs {
		if !pattern.MatchString(bug.Name) {
			continue
		}
		hunted++
		result, detail := try(&bug)
		count[result]++
		fmt.Printf("%s %s: %s\n    %s\n", result, bug.Name, bug.Story, detail)
	}
	fmt.Printf(`{"planted": %d, "caught": %d, "only_by_a_test": %d}`+"\n", hunted, count[caught], count[tested]+count[unreached])
	if count[caught]+count[tested] < hunted || hunted == 0 {
		return errors.New("not every planted bug was caught as it should be, or none has such a name")
	}
	return nil
}

// An outcome says what became of a planted bug. Those in capitals are failures.
type outcome string

const (
	caught    outcome = "caught"    // by a schedule
	tested    outcome = "tested"    // by the test to which it is left
	unreached outcome = "UNREACHED" // caught by a test, but a schedule should have caught it too
	missed    outcome = "MISSED"
)

func try(bug *planted.Bug) (result outcome, detail string) {
	if test, isLeftToIt := bug.OnlyTest(); isLeftToIt {
		if !failsOnlyWith(bug, test) {
			return missed, fmt.Sprintf("%s in %s must fail with it, and pass without it", test.Name, test.Package)
		}
		return tested, fmt.Sprintf("%s in %s fails", test.Name, test.Package)
	}
	catch, err := hunt(bug)
	if err == nil {
		return caught, catch
	}
	test, hasTest := bug.OrdinaryTest()
	if errors.Is(err, errAllPassed) && hasTest && failsOnlyWith(bug, test) {
		return unreached, fmt.Sprintf("%v, but %s in %s fails", err, test.Name, test.Package)
	}
	return missed, err.Error()
}

var errAllPassed = errors.New("all passed")

var failure = regexp.MustCompile(`(?m)^seed (\d+) FAILED .*`)

// hunt plays schedules with a bug until one fails. That counts only if the same
// schedule passes without the bug.
func hunt(bug *planted.Bug) (catch string, err error) {
	program := *output + "-planted"
	if err := build(program, bug); err != nil {
		return "", err
	}
	printed, _ := exec.Command(program, "-seeds", *seeds, "-without", *without, "-workers", fmt.Sprint(*workers), "-until-failure", "-patience=1m").Output() // it fails if all goes well
	found := failure.FindStringSubmatch(string(printed))
	if found == nil {
		return "", fmt.Errorf("the schedules %s %w", *seeds, errAllPassed)
	}
	if exec.Command(*output, "-seeds", found[1], "-without", *without).Run() != nil {
		return "", fmt.Errorf("seed %s fails in bin/sim too, without the bug", found[1])
	}
	return found[0], nil
}

// failsOnlyWith reports whether an ordinary test fails with a bug, and passes without it.
func failsOnlyWith(bug *planted.Bug, test planted.Test) bool {
	args := []string{"-run", "^" + test.Name + "$", test.Package}
	printed, _ := goTest(overlay.Files{}, bug, args...) // it fails if all goes well
	_, err := goTest(overlay.Files{}, nil, args...)
	return err == nil && bytes.Contains(printed, []byte("--- FAIL: "+test.Name))
}
