package labcli

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/attack"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

type attackOptions struct {
	attack.Config
	from        []string
	hosts       int
	hostPrefix  string
	servers     []int
	cores       int
	behindProxy bool
}

func newAttackCommand() *cobra.Command {
	var o attackOptions
	cmd := &cobra.Command{
		Use:   "attack DIR KIND[,KIND...] ADDRESS...",
		Short: "Attack servers or relays of a lab cluster for a while, and print what came of it",
		Long: `Attack servers or relays of the lab cluster in DIR, in several ways at once, and
print what came of it as JSON. It refuses an address that is not in DIR's cluster
file, and a cluster whose authority's key is not in DIR. workloads/README.md explains the kinds:

  ` + strings.Join(attack.Kinds(), " "),
		Example: `  swlab attack lab idle,slow server0.example:7400 --connections 9000 --for 1m
  swlab attack lab flood,fragments server{0..6}.example:7400 --hosts 100 --rate 50000000
  swlab attack lab welcomes,questions server{0..6}.example:7400 --servers 9`,
		Args: cobra.MinimumNArgs(3),
	}
	f := cmd.Flags()
	f.DurationVar(&o.For, "for", 30*time.Second, "stop after this long; an hour at most")
	f.IntVar(&o.hosts, "hosts", 0, "use the keys of this many stolen hosts, and enroll those that have none")
	f.StringVar(&o.hostPrefix, "host-prefix", "stolen", "how their names begin; give each attacker its own")
	f.IntSliceVar(&o.servers, "servers", nil, "use the keys of these `servers`; \"welcomes\" also listens at their addresses")
	f.StringSliceVar(&o.from, "from", nil, "call from these `addresses` of this machine, such as 127.66.0.1 (default: the usual one)")
	f.IntVar(&o.Connections, "connections", workload.DefaultConnections, "how many the kinds that hold connections have together")
	f.Float64Var(&o.Focus, "focus", 0, "the `share` of those that go to the first address; the rest are spread over all")
	f.Int64Var(&o.BytesPerSecond, "rate", workload.DefaultAttackRate, "the `bytes` a second that all kinds send together")
	f.IntVar(&o.cores, "cores", workload.DefaultAttackCores, "use at most this many processors")
	// An attacker that takes a server's place can then listen behind that server's proxy. It is off because a plain
	// lab has no proxies. The lab turns it on when it has put them in. The gain was not measured. No journal entry is
	// about this switch; the nearest is journal/attacking-the-lab.md.
	f.BoolVar(&o.behindProxy, "behind-proxy", false, "the lab's proxies have the servers' addresses")
	cobra.CheckErr(f.MarkHidden("behind-proxy"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		o.Kinds, o.Targets = strings.Split(args[1], ","), args[2:]
		if err := o.load(cmd, args[0]); err != nil {
			return err
		}
		runtime.GOMAXPROCS(max(o.cores, 1))
		counts, err := attack.Run(cmd.Context(), o.Config)
		if err != nil {
			return err
		}
		return json.NewEncoder(cmd.OutOrStdout()).Encode(counts)
	}
	return profiled(cmd)
}

// load reads the cluster and the attacker's keys.
func (o *attackOptions) load(cmd *cobra.Command, dir string) error {
	c, err := cluster.Open(dir)
	if err != nil {
		return err
	}
	if err := expectOwnCluster(c); err != nil {
		return err
	}
	o.Cluster = c.Trust
	if o.behindProxy {
		o.Listen = c.BehindProxy
	}
	for _, text := range o.from {
		address, err := netip.ParseAddr(text)
		if err != nil {
			return fmt.Errorf("--from: %w", err)
		}
		o.From = append(o.From, address)
	}
	names := workload.StolenNames(o.hostPrefix, o.hosts)
	if err := c.Enroll(cmd.Context(), names...); err != nil {
		return err
	}
	for _, name := range names {
		id, err := identity.Load(c.Host(name))
		if err != nil {
			return err
		}
		o.Hosts = append(o.Hosts, id)
	}
	for _, n := range o.servers {
		id, err := identity.Load(c.Identity(n))
		if err != nil {
			return err
		}
		o.Servers = append(o.Servers, id)
	}
	return nil
}

// expectOwnCluster keeps attacks inside the lab. A real cluster's file is no secret,
// but only a lab keeps the key that signed it in the same folder.
func expectOwnCluster(c *cluster.Cluster) error {
	refusal := errors.New("the authority in this folder did not sign its cluster file, and only a lab's own cluster may be attacked")
	a, err := authority.Open(c.Authority())
	if err != nil {
		return errors.Join(refusal, err)
	}
	own, err := a.Cluster()
	if err != nil || own.ID() != c.Trust.ID() {
		return errors.Join(refusal, err)
	}
	return nil
}
