package test

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

func runAsInvestigator(t *testing.T, c *cluster.Cluster, args ...string) labtest.Output {
	t.Helper()
	return labtest.Run(t, nil, c.Programs.Shardwitness(), append(args, "--cluster", c.File(), "--identity", c.Investigator())...)
}
