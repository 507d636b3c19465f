package labcli

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"net"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/badrelay"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
)

func newHostileRelayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:    "hostile-relay",
		Short:  "Run one relay that lies; 'swlab start --hostile' does this for you",
		Hidden: true,
		Args:   cobra.NoArgs,
	}
	var config badrelay.Config
	flags := cmd.Flags()
	flags.StringVar(&config.Relay.ClusterFile, "cluster", "", "the cluster file")
	flags.StringVar(&config.How, "how", badrelay.Mixed, strings.Join(badrelay.Hows, ", "))
	keys := flags.String("identity", "", "the real relay's key")
	listen := flags.String("listen", "", "where to listen (default: its address in the cluster file)")
	collusion := flags.String("collusion", "", "the folder that the hostile servers share")
	for _, name := range []string{"cluster", "identity", "collusion"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		config.Cluster, err = identity.LoadCluster(config.Relay.ClusterFile)
		if err != nil {
			return err
		}
		config.Relay.Identity, err = identity.Load(*keys)
		if err != nil {
			return err
		}
		config.Relay.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
		config.Ring = hostile.WatchRing(*collusion)
		config.Seed = rand.Uint64()
		front, err := badrelay.Open(config)
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", cmp.Or(*listen, front.Address()))
		if err != nil {
			return err
		}
		return front.Serve(cmd.Context(), listener)
	}
	return cmd
}
