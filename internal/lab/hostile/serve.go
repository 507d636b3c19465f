package hostile

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Config says which server is taken over, and how it lies.
type Config struct {
	ClusterFile string
	Identity    string // the real server's folders
	Data        string
	Listen      string // default: its address in the cluster file
	How         string // one of Hows
	Collusion   string // a folder that all hostile servers of the cluster share
	ClockOffset time.Duration
	Logger      *slog.Logger
}

// Serve runs a hostile server until ctx ends.
func Serve(ctx context.Context, c Config) (err error) {
	cluster, err := identity.LoadCluster(c.ClusterFile)
	if err != nil {
		return err
	}
	id, err := identity.Load(c.Identity)
	if err != nil {
		return err
	}
	config := server.Config{Cluster: cluster, ClusterFile: c.ClusterFile, Identity: id, Data: c.Data, Logger: c.Logger}
	if c.ClockOffset != 0 {
		config.Now = func() time.Time { return time.Now().Round(0).Add(c.ClockOffset) }
	}
	if c.How == "ack-and-drop" || c.How == OnlyVouch {
		config.Cluster, config.ClusterFile = withoutPeers(cluster), ""
	}
	s, err := server.Open(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	ring, membership, err := joinRing(c.Collusion, s.Index(), id)
	if err != nil {
		return err
	}
	defer membership.Close()
	story, err := Named(c.How, ring, s.Index())
	if err != nil {
		return err
	}
	l, err := net.Listen("tcp", cmp.Or(c.Listen, cluster.Servers[s.Index()].Address))
	if err != nil {
		return err
	}
	return NewFront(s, id, ring, func(*wire.Caller, string) *Story { return story }).Serve(ctx, l)
}

// withoutPeers returns a cluster in which no server can be reached, so that the
// real server cannot repair what its front has dropped.
func withoutPeers(cluster *trust.Cluster) *trust.Cluster {
	alone := *cluster // which keeps the signed bytes, and so their digest
	alone.Servers = slices.Clone(cluster.Servers)
	for i := range alone.Servers {
		alone.Servers[i].Address = "127.0.0.1:0"
	}
	return &alone
}
