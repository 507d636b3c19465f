package identity_test

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func TestAWatchWarnsOnceOfABadClusterFileAndTakesTheNextGoodOne(t *testing.T) {
	world, disk := fixture.New(), faultfs.New()
	next := world.Cluster.Successor()
	if err := next.Sign(world.Authority); err != nil {
		t.Fatal(err)
	}
	var log strings.Builder
	watch := identity.ClusterWatch{Disk: disk, Name: "/cluster.json", Log: slog.New(slog.NewTextHandler(&log, nil))}
	known := trust.Known{Own: world.Cluster}

	for i, step := range []struct {
		file              []byte
		warnings, version int
	}{
		{world.Cluster.Marshal(), 0, 1},
		{[]byte("{"), 1, 1},
		{next.Marshal(), 1, 2},
		{world.Cluster.Marshal(), 1, 2},
		{[]byte("{"), 2, 2},
	} {
		if err := durable.WriteFile(disk, watch.Name, step.file); err != nil {
			t.Fatal(err)
		}
		for range 3 {
			watch.Reread(known, func(c *trust.Cluster) { known = known.With(c) })
		}
		if strings.Count(log.String(), "\n") != step.warnings || int(known.Own.Version) != step.version {
			t.Fatalf("after file %d, version %d is in force, and the log is:\n%s", i, known.Own.Version, log.String())
		}
	}
}
