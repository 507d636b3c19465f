package main

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
)

// timesFile has what each job has taken. It says when a job runs, on how many cores, and in
// which suite, but never whether .ci/run runs a test. So it may be out of date.
const timesFile = ".ci/times"

// A cost is what a job takes, in seconds.
type cost struct{ wall, processor float64 }

// unknownCost is taken for a job that is new. It may be long and have servers, so it starts early, on four cores.
var unknownCost = cost{wall: 60, processor: 150}

const mostOwnCores = 12

// busyCores returns how many cores the job keeps busy on average.
func (c cost) busyCores() float64 { return c.processor / max(c.wall, 0.1) }

// ownCores returns how many cores a job with deadlines should have: its average, and room for its bursts.
// One that is over in a few seconds is all burst, and no deadline is that short.
func (c cost) ownCores() int {
	const shortJob = 4 // seconds
	average := c.processor / max(c.wall, shortJob)
	wanted := min(2.5*average, average+0.5)
	return min(max(int(math.Ceil(wanted)), 1), mostOwnCores)
}

func readTimes(name string) (map[string]cost, error) {
	text, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	known := map[string]cost{}
	for line := range strings.Lines(string(text)) {
		var job string
		var c cost
		if _, err := fmt.Sscan(line, &job, &c.wall, &c.processor); err != nil {
			return nil, fmt.Errorf("%s: %q is not a job, its seconds and its processor seconds: %w", name, line, err)
		}
		known[job] = c
	}
	return known, nil
}

// recordTimes puts the times of the jobs that have passed into a file, and takes out those of tests that are gone.
func recordTimes(name string, results []result) error {
	known, err := readTimes(name)
	if errors.Is(err, fs.ErrNotExist) {
		known = map[string]cost{}
	} else if err != nil {
		return err
	}
	for _, r := range results {
		if r.err == nil {
			known[r.name] = r.took
		}
	}
	var text strings.Builder
	sources := map[string]*source{}
	for _, job := range slices.Sorted(maps.Keys(known)) {
		if _, dir, label, isTest := splitName(job); isTest {
			if sources[dir] == nil {
				if sources[dir], err = readSource(dir); err != nil {
					return err
				}
			}
			if !sources[dir].hasJob(label) {
				continue
			}
		}
		fmt.Fprintf(&text, "%s %.1f %.1f\n", job, max(known[job].wall, 0.1), known[job].processor)
	}
	return os.WriteFile(name, []byte(text.String()), 0o644)
}
