//go:build integration && slow

package verifier

import (
	"path/filepath"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// TestRandomBundles finds these two groups when it is run with -bundles 1200.
func TestTheVerifiersAgreeOnFurtherRandomBundles(t *testing.T) {
	program := labtest.Programs(t).Shardwitness()
	for _, first := range []string{"750", "1050"} {
		t.Run(first, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			_, err := script(t.Context(), "forge.py", dir, first, "150")
			must(t, err)
			bundles, err := filepath.Glob(filepath.Join(dir, "*.evidence"))
			must(t, err)
			_, err = Compare(t.Context(), program, filepath.Join(dir, "cluster.json"), bundles...)
			must(t, err)
		})
	}
}
