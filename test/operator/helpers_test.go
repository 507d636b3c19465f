package operator

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

const repository = "../.."

// patience bounds every wait. Nothing here is a test of speed.
const patience = 3 * time.Minute

// eventually repeats try until it succeeds.
func eventually(try func() error) error {
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		if err := try(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readFile(t testing.TB, path ...string) string {
	t.Helper()
	b, err := os.ReadFile(filepath.Join(path...))
	must(t, err)
	return string(b)
}
