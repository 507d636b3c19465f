package emitter_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// The program gives no logger, so the warning has to find its own way to stderr.
func TestAProgramWithoutKeyErasureIsToldSo(t *testing.T) {
	t.Parallel()
	for experiment, wantWarning := range map[string]bool{"": true, "runtimesecret": false} {
		program := labtest.Command(t.Context(), "go", "run", "./testdata/opener")
		program.Env = append(os.Environ(), "GOEXPERIMENT="+experiment)
		output, err := program.CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		if bytes.Contains(output, []byte("GOEXPERIMENT=runtimesecret")) != wantWarning {
			t.Errorf("built with the experiment %q, it says %q", experiment, output)
		}
	}
}
