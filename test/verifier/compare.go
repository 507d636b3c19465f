//go:build integration

package verifier

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// These hold for a test in any package directly under test.
const (
	program = "../../verifier"
	scripts = "../verifier/testdata"
)

// An Agreement is what both verifiers made of some bundles.
type Agreement struct {
	Exits []int          // for each bundle
	Kinds map[string]int // how many bundles had each kind of finding
}

// Compare gives bundles to the program shardwitness and to the second verifier. It
// fails unless they give the same entries, findings, verdict and exit code for each.
func Compare(ctx context.Context, shardwitness, clusterFile string, bundles ...string) (a Agreement, err error) {
	out, err := script(ctx, "compare.py", append([]string{shardwitness, clusterFile}, bundles...)...)
	if err != nil {
		return a, err
	}
	if err := json.Unmarshal(out, &a); err != nil || len(a.Exits) != len(bundles) {
		return a, fmt.Errorf("comparing %d bundles gave %q", len(bundles), out)
	}
	return a, nil
}

func script(ctx context.Context, name string, args ...string) ([]byte, error) {
	// Listing the folders tells go test that its cached result depends on them.
	for _, dir := range []string{program, scripts} {
		if _, err := os.ReadDir(dir); err != nil {
			return nil, err
		}
	}
	cmd := labtest.Command(ctx, "/usr/bin/python3", append([]string{"-B", filepath.Join(scripts, name)}, args...)...)
	var stderr bytes.Buffer
	cmd.Env, cmd.Stderr = append(os.Environ(), "PYTHONPATH="+program), &stderr
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w\n%s%s", name, err, out, &stderr)
	}
	return out, nil
}
