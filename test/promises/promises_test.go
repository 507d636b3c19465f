//go:build integration && slow

// Package promises runs the promise check's shortest scenario. See README.md for the others.
package promises

import (
	"os"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// The self-test plays the scenario "outage", and demands that no promise is broken.
// It then plants faults in that record, and demands that the judge finds each.
func TestThePromisesHoldInAnOutageAndTheJudgeSeesPlantedFaults(t *testing.T) {
	// Listing the folder tells go test that its cached result depends on it.
	if _, err := os.ReadDir("."); err != nil {
		t.Fatal(err)
	}
	programs := string(labtest.Programs(t))
	check := labtest.Command(t.Context(), "/usr/bin/python3", "test/promises/check.py", "--self-test", "--programs", programs)
	check.Dir = "../.."
	check.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
	if said, err := check.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
}
