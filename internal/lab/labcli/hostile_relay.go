package labcli

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/badrelay"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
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
	flags.StringVar(&config.How, "how", "", strings.Join(badrelay.Hows, ", "))
	orders := flags.String("orders", "", "a `file` that says how it lies from moment to moment, and is empty while it does not")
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
		if *orders != "" {
			go followOrders(cmd.Context(), front, *orders, config.Relay.Log)
		}
		return front.Serve(cmd.Context(), listener)
	}
	return cmd
}

func followOrders(ctx context.Context, front *badrelay.Front, file string, log *slog.Logger) {
	const lookEvery = 20 * time.Millisecond
	for {
		how, err := os.ReadFile(file)
		if err == nil {
			err = front.Turn(string(how))
		}
		if err != nil {
			log.Error("cannot follow the orders", "error", err)
		}
		if cluster.Sleep(ctx, lookEvery) != nil {
			return
		}
	}
}
