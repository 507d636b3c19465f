package test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

// purgeWeb1 revokes web-1, purges it from epoch 2 on, and publishes that. The
// investigator's own cluster file stays as it was.
func purgeWeb1(t *testing.T, c *cluster.Cluster) {
	a, err := authority.Open(c.Authority())
	must(t, err)
	keys, err := a.Find(identity.Host, "web-1", 1)
	must(t, err)
	_, err = a.Revoke(keys...)
	must(t, err)
	_, err = a.Purge(trust.Purge{Host: "web-1", Life: 1, FromEpoch: 2, Ordered: time.Now().UTC().Truncate(time.Second)})
	must(t, err)
	out := labtest.Run(t, nil, c.Programs.Shardwitness(), "publish", "--cluster", a.ClusterPath(), "--identity", c.Investigator(), "--timeout", "3m")
	if out.Exit != 0 {
		t.Fatalf("publish: %s", out.Stderr)
	}
}

func TestAnInvestigatorWithAnOldClusterFileLearnsOfAPurge(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	for _, line := range []string{"kept\n", "purged\n"} {
		if out := labtest.Emit(t, c, "web-1", strings.NewReader(line)); out.Exit != 0 {
			t.Fatalf("emit: %s", out.Stderr)
		}
	}
	investigator, err := rebuild.Connect(c.File(), c.Investigator())
	must(t, err)
	defer investigator.Close()

	// The order comes while a rebuild is under way, and another question meets it.
	report, err := investigator.Rebuild(t.Context(), rebuild.Request{Host: "web-1"}, func(e rebuild.Entry) error {
		if e.Seq > 1 {
			return nil
		}
		purgeWeb1(t, c)
		_, err := investigator.Hosts(t.Context())
		return err
	})
	must(t, err)
	isPurged := func(f rebuild.Finding) bool { return f.Kind == rebuild.Purged }
	if report.Verdict != rebuild.Damaged || !slices.ContainsFunc(report.Findings, isPurged) {
		t.Errorf("the rebuild that the purge overtook is %s: %+v", report.Verdict, report.Findings)
	}

	// What is left ends in a clean stop, and three liars would like it to pass for all.
	must(t, c.StartHostile(t.Context(), "mixed", 0, 4, 7))
	out := labtest.Rebuild(t, c, "web-1", "--format", "raw")
	if out.Exit != 4 || string(out.Stdout) != "kept\n" || !strings.Contains(string(out.Stderr), "purged: life 1, from 2") {
		t.Errorf("exit %d:\n%s%s", out.Exit, out.Stdout, out.Stderr)
	}
}
