//go:build integration

package operator

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
)

func TestAuditsUnderALateAndNarrowGrant(t *testing.T) {
	p := newProvisioner(t)
	must(t, p.Up(t.Context()))
	p.delegate()
	p.live("web-1", 1, "an entry\n")
	late, since := filepath.Join(p.dir, "late"), time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	request := p.run(nil, "keygen", "investigator", "late", "--identity", late)
	p.as(late, p.run(request, "grant", "--authority", p.Authority(), "--hosts", "web-*", "--days", "1", "--since", since, "-"), "install", "-")

	audited, rebuilt := p.try(late, "", "audit", "--since", since), p.try(late, "", "rebuild", "web-1", "--since", since)
	knownbug.Expect(t, "a rebuild cannot see a stop before the grant", func(t testing.TB) {
		if audited.Exit != rebuilt.Exit {
			t.Errorf("the audit exits with %d, and the rebuild with %d", audited.Exit, rebuilt.Exit)
		}
	})
	if !strings.Contains(string(audited.Stderr), "grant covers only") {
		t.Errorf("the audit does not name the narrow grant: %s", audited.Stderr)
	}
}
