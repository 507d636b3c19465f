//go:build integration

package operator

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Promises 27 and 80. One host ended two years ago, and the servers no longer list it. Another has just stopped cleanly.
func TestAPeriodThatReachesBackToUnlistedLivesIsOpen(t *testing.T) {
	c := labtest.Up(t, "web-1")
	labtest.Emit(t, c, "web-1", strings.NewReader("one entry\n"))
	run := func(want int, dir string, args ...string) labtest.Output {
		t.Helper()
		out := labtest.Run(t, nil, c.Programs.Shardwitness(), append(args, "--cluster", c.File(), "--identity", dir)...)
		if out.Exit != want {
			t.Errorf("%v exits with %d, and should with %d: %s", args, out.Exit, want, out.Stderr)
		}
		return out
	}
	runAll := func(want int, flags ...string) {
		t.Helper()
		for _, args := range [][]string{{"audit"}, {"rebuild", "--all", "--out", filepath.Join(t.TempDir(), "fleet")}, {"search", "-e", "absent"}} {
			said := string(run(want, c.Investigator(), append(args, flags...)...).Stderr)
			if strings.Contains(said, "no longer listed") != (want != 0) {
				t.Errorf("%v %v says: %s", args, flags, said)
			}
		}
	}
	runAll(0)

	ended := time.Now().AddDate(-2, 0, 0).UTC().Truncate(time.Second)
	signer, err := identity.Load(c.Authority())
	must(t, err)
	cluster, err := identity.LoadCluster(c.File())
	must(t, err)
	cut := trust.Cut{Host: "web-0", Life: 1, Date: ended, Epoch: trust.WholeLife, Checkpoint: trust.EndIsStop.AsCheckpoint(), FirstSeq: 8}
	must(t, cut.Sign(cluster, signer.Link()))
	cuts := filepath.Join(t.TempDir(), "cuts")
	must(t, os.WriteFile(cuts, expiry.MarshalCuts(cluster.Digest(), []trust.Cut{cut}), 0o644))
	run(0, c.Investigator(), "status", "--wait", "3m")
	run(0, c.Identity(0), "expire", "publish", cuts, "--timeout", "1m")

	var list struct {
		LeftOutUpTo time.Time `json:"lives_left_out_up_to"`
		Lives       []struct{ Host string }
	}
	must(t, json.Unmarshal(run(0, c.Investigator(), "hosts", "--json").Stdout, &list))
	if !list.LeftOutUpTo.Equal(ended) || len(list.Lives) != 1 {
		t.Errorf("the list is %+v", list)
	}
	runAll(5)
	runAll(5, "--since", ended.Format(time.RFC3339))
	runAll(0, "--since", ended.Add(time.Second).Format(time.RFC3339))
	run(0, c.Investigator(), "audit", "web-1")
	run(0, c.Investigator(), "search", "-e", "absent", "--hosts", "web-1")
	run(5, c.Investigator(), "search", "-e", "absent", "--hosts", "web-*")
	if said := run(1, c.Investigator(), "search", "-e", "absent", "--hosts", "web-0").Stderr; !strings.Contains(string(said), "no longer listed") {
		t.Errorf("a search of the host that has expired says: %s", said)
	}
	run(0, c.Investigator(), "rebuild", "web-0")
}
