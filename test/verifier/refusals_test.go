//go:build integration

package verifier

import (
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

func TestBothVerifiersPlaceARefusalAmongTheEntriesOfItsBatch(t *testing.T) {
	d := newDocket(t, "web")
	const entry, unfit = "YQ==\n", "not base64\n"
	out := labtest.Emit(t, d.c, "web", strings.NewReader(entry+unfit+entry+entry+unfit+entry+unfit), "--base64")
	if out.Exit != 65 {
		t.Fatalf("%s", out.Stderr)
	}
	d.expect(intact, "whole", "web")
	d.expect(intact, "before", "web", "--to=1")
	d.expect(intact, "around", "web", "--to=2")
	d.expect(intact, "after", "web", "--from=3")
	d.compare("refused")
}
