//go:build integration && !race

package sim

import (
	"os/exec"
	"strings"
	"testing"
)

// This test has the tag because it compiles the whole standard library once more. What it builds has no race detector.
func TestMakeSimRepeatsBitForBit(t *testing.T) {
	t.Parallel()
	lastLine := func(variables ...string) string {
		command := exec.Command("make", append([]string{"--silent", "sim"}, variables...)...)
		command.Dir = "../../.."
		output, err := command.Output()
		if err != nil {
			t.Fatalf("%v: %v\n%s", command, err, output)
		}
		lines := strings.Split(strings.TrimSpace(string(output)), "\n")
		return lines[len(lines)-1]
	}
	first := lastLine("SEEDS=1-12")
	if !strings.HasPrefix(first, `{"schedules": 12, "failed": 0, "faults": `) {
		t.Errorf("the last line is %s", first)
	}
	if again := lastLine("SEEDS=1-12", "SIMFLAGS=-logs -workers 3"); again != first {
		t.Errorf("two runs differ:\n%s\n%s", first, again)
	}

	// Two runs seldom show a dependence on addresses, so bin/sim has a test that brings one about.
	const test = "TestASelectDoesNotDependOnWhereItsTimersLie"
	output, err := exec.Command("../../../bin/sim", "-test.v", "-test.run=^"+test+"$").CombinedOutput()
	if err != nil || !strings.Contains(string(output), "--- PASS: "+test) {
		t.Errorf("%s did not pass in bin/sim: %v\n%s", test, err, output)
	}
}
