//go:build integration

package operator

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	library "github.com/shardwitness/shardwitness/rebuild"
)

func TestAuditsUnderALateAndNarrowGrant(t *testing.T) {
	p := newProvisioner(t)
	must(t, p.Up(t.Context()))
	p.delegate()
	p.live("web-1", 1, "an entry\n")
	late, since := filepath.Join(p.dir, "late"), time.Now().Add(time.Hour).UTC().Truncate(time.Second)
	request := p.run(nil, "keygen", "investigator", "late", "--identity", late)
	p.as(late, p.run(request, "grant", "--authority", p.Authority(), "--hosts", "web-*", "--days", "1", "--since", since.Format(time.RFC3339), "-"), "install", "-")

	// The commands refuse a window that has not begun, so this asks the library.
	investigator, err := library.Connect(p.File(), late)
	must(t, err)
	defer investigator.Close()
	audited, err := investigator.Audit(t.Context(), "web-1", since, time.Time{})
	must(t, err)
	rebuilt, err := investigator.Rebuild(t.Context(), library.Request{Host: "web-1", Since: since}, func(library.Entry) error { return nil })
	must(t, err)
	knownbug.Expect(t, "a rebuild cannot see a stop before the grant", func(t testing.TB) {
		if audited.Verdict.ExitCode() != rebuilt.Verdict.ExitCode() {
			t.Errorf("the audit is %s, and the rebuild %s", audited.Verdict, rebuilt.Verdict)
		}
	})
	if said := p.try(late, "", "audit", "--since", "now").Stderr; !strings.Contains(string(said), "grant covers only") {
		t.Errorf("the audit does not name the narrow grant: %s", said)
	}
}
