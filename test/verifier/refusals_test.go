//go:build integration

package verifier

import (
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/emitter"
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

// Only the first few of these get a batch cut for them.
func TestBothVerifiersPlaceADropAmongTheEntriesOfItsBatch(t *testing.T) {
	d := newDocket(t, "web")
	e, err := emitter.Open(t.Context(), emitter.Config{ClusterFile: d.c.File(), Identities: []string{d.c.Host("web")}})
	must(t, err)
	in := e.Hosts()[0].Input("journal")
	for seq := 1; seq <= 60; seq++ {
		if seq%2 == 0 {
			in.Report(emitter.SourceDropped, 1)
		}
		_, err = in.AppendAt(t.Context(), []byte("a"), "journal", []byte{byte(seq)})
		must(t, err)
	}
	must(t, e.Close(t.Context()))
	d.expect(intact, "whole", "web")
	d.expect(intact, "at", "web", "--from=50", "--to=50")
	d.expect(intact, "between", "web", "--from=51", "--to=51")
	d.compare("source")
}
