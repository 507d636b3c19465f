//go:build integration

package verifier

import (
	"encoding/json"
	"flag"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

var seeds = flag.Int("bundles", 300, "how many random bundles to compare the verifiers on")

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestTheVectors(t *testing.T) {
	t.Parallel()
	_, err := os.ReadDir("../../testdata")
	must(t, err)
	out, err := script(t.Context(), "vectors.py", "../../testdata")
	must(t, err)
	t.Logf("%s", out)
}

// Real runs reach few of the verdict's branches. These bundles are made with every key
// at hand, by a program that has nothing in common with the product.
func TestRandomBundles(t *testing.T) {
	t.Parallel()
	const group = 150
	for first := 0; first < *seeds; first += group {
		t.Run(strconv.Itoa(first), func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			_, err := script(t.Context(), "forge.py", dir, strconv.Itoa(first), strconv.Itoa(group))
			must(t, err)
			bundles, err := filepath.Glob(filepath.Join(dir, "*.evidence"))
			must(t, err)
			got, err := Compare(t.Context(), labtest.Programs(t).Shardwitness(), filepath.Join(dir, "cluster.json"), bundles...)
			must(t, err)
			if first > 0 {
				return
			}
			for _, exit := range []int{intact, refused, incomplete, damaged, open} {
				if !slices.Contains(got.Exits, exit) {
					t.Errorf("no bundle gave exit code %d", exit)
				}
			}
			if len(got.Kinds) != 15 {
				t.Errorf("there are fifteen kinds of finding, and the bundles had %v", got.Kinds)
			}
		})
	}
}

// Each of these bundles has a stop or a crash that a wrong clock has dated, and a verdict that is known beforehand.
func TestBundlesOfWrongClocks(t *testing.T) {
	t.Parallel()
	checkKnownBundles(t, t.TempDir(), "clocks.py")
}

// R38. Some of these bundles have a verdict that is known beforehand, and the others are drawn at random.
func TestBundlesWithLaterNotes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	checkKnownBundles(t, dir, "uptimes.py", strconv.Itoa(*seeds/2))
	drawn, err := filepath.Glob(filepath.Join(dir, "*.drawn"))
	must(t, err)
	got, err := Compare(t.Context(), labtest.Programs(t).Shardwitness(), filepath.Join(dir, "cluster.json"), drawn...)
	must(t, err)
	if !slices.Contains(got.Exits, intact) || !slices.Contains(got.Exits, open) || len(got.Kinds) != 4 {
		t.Errorf("the bundles gave the exit codes %v, and the findings %v", got.Exits, got.Kinds)
	}
}

func checkKnownBundles(t *testing.T, dir, writer string, args ...string) {
	out, err := script(t.Context(), writer, append([]string{dir}, args...)...)
	must(t, err)
	var cases []struct {
		Name, Bundle string
		Exit         int
		Kinds        []string
	}
	must(t, json.Unmarshal(out, &cases))
	if len(cases) == 0 {
		t.Fatal("there are no bundles")
	}
	for _, want := range cases {
		t.Run(want.Name, func(t *testing.T) {
			got, err := Compare(t.Context(), labtest.Programs(t).Shardwitness(), filepath.Join(dir, "cluster.json"), want.Bundle)
			must(t, err)
			kinds := slices.Sorted(maps.Keys(got.Kinds))
			if got.Exits[0] != want.Exit || !slices.Equal(kinds, want.Kinds) {
				t.Errorf("the exit code is %d with the findings %v, want %d with %v", got.Exits[0], kinds, want.Exit, want.Kinds)
			}
		})
	}
}
