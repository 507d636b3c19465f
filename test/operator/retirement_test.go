//go:build integration

package operator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/retiring"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// The week's file retires two hosts at their first epochs. One of them has come back since the servers were asked.
func TestTheWeeklyExpiryDoesNotStopAHostThatHasComeBack(t *testing.T) {
	p := newProvisioner(t)
	must(t, p.Up(t.Context()))
	p.delegate()
	var orders []trust.Retirement
	for _, host := range []string{"web-back", "web-gone"} {
		p.live(host, 1, "before\n")
		orders = append(orders, trust.Retirement{Host: host, Life: 1, Epoch: 1, Date: time.Now().Truncate(time.Second)})
	}
	signer, err := authority.Open(p.Authority())
	must(t, err)
	orders, err = signer.SignOrders(orders)
	must(t, err)
	current, err := signer.Cluster()
	must(t, err)
	cuts := filepath.Join(p.dir, "cuts")
	must(t, os.WriteFile(cuts, append(retiring.MarshalOrders(orders), expiry.MarshalCuts(current.Digest(), nil)...), 0o644))

	back, gone := filepath.Join(p.dir, "web-back-1"), filepath.Join(p.dir, "web-gone-1")
	p.as(back, []byte("back\n"), "emit", "--timeout", "5m")
	p.as(p.Investigator(), nil, "status", "--wait", "3m")
	p.as(p.Identity(3), nil, "expire", "publish", cuts, "--timeout", "1m")

	p.as(back, []byte("after\n"), "emit", "--timeout", "5m")
	p.expectRebuilt("web-back", "before\nback\nafter\n")
	out := labtest.Run(t, strings.NewReader("after\n"), p.Programs.Shardwitness(), "emit", "--cluster", p.File(), "--identity", gone)
	if !strings.Contains(string(out.Stderr), "has retired this life") {
		t.Errorf("the host that stayed silent exits with %d: %s", out.Exit, out.Stderr)
	}
}
