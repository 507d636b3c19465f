package fetch

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

type signatures struct{}

func (*signatures) verify(s *chain.Statement, cluster *trust.Cluster) bool {
	return s.Verify(cluster, cluster.Version)
}
