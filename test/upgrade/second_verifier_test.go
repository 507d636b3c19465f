//go:build integration

package upgrade

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/test/verifier"
)

func TestBothVerifiersAgreeOnOldEvidence(t *testing.T) {
	t.Parallel()
	forEachRelease(t, func(f fixture) {
		var bundles []string
		for _, bundle := range f.list("bundles/*.evidence") {
			bundles = append(bundles, bundle+".evidence")
		}
		_, err := verifier.Compare(f.Context(), labtest.Programs(f).Shardwitness(), f.path("lab/cluster.json"), bundles...)
		f.must(err)
	})
}
