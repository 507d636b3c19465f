package operator

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
)

func TestInvestigatorsGuide(t *testing.T) {
	t.Parallel()
	s := deploy(t, 2)
	load, investigator := startLoad(s.on("each host")[0]), s.on("the investigator's machine")[0]
	load.goesOn(t)
	load.pause(t)
	s.follow(openGuide(t, "investigating.md"), "")

	file := func(name string) string { return readFile(t, investigator.root, "case-42", name) }
	entries, page := file("verified.jsonl"), file("web-1.html")
	if got, want := strings.Count(entries, "\n"), strings.Count(load.saved.String(), "\n"); got != want {
		t.Errorf("%d entries were verified, and %d saved", got, want)
	}
	hash := func(s string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(s))) }
	// The deployment guide runs the emitter once by hand, before it starts the service.
	for _, want := range []string{"What was sealed is intact", "(stopped once)", "halden", hash(entries), hash(file("web-1.evidence"))} {
		if !strings.Contains(page, want) {
			t.Errorf("the report lacks %q", want)
		}
	}
	if strings.Contains(page, "hello from") {
		t.Error("the report shows an entry")
	}
}
