package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

// timesFile has what each job took in one run. It only orders and paces the jobs, so it may be out of date.
const timesFile = ".ci/times"

// A cost is what a job takes, in seconds.
type cost struct{ wall, processor float64 }

// unknownCost is taken for a job that is new. It may be long, so it does not come last.
var unknownCost = cost{wall: 15, processor: 15}

// cores returns how many the job keeps busy. One that mostly waits still has its bursts and its memory.
func (c cost) cores() float64 { return max(c.processor/max(c.wall, 0.1), 0.25) }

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

func writeTimes(name string, results []result) error {
	var lines []string
	for _, r := range results {
		lines = append(lines, fmt.Sprintf("%s %.1f %.1f\n", r.name, max(r.wall, 0.1), r.processor))
	}
	slices.Sort(lines)
	return os.WriteFile(name, []byte(strings.Join(lines, "")), 0o644)
}
