package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/relay"
	"github.com/shardwitness/shardwitness/internal/relay/backlog"
	"github.com/shardwitness/shardwitness/internal/tune/lanes"
	"github.com/shardwitness/shardwitness/internal/tune/process"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func newRelayCommand() *cobra.Command {
	var config relay.Config
	var dir, listen string
	cmd := &cobra.Command{
		Use:   "relay",
		Short: "Run a relay, which carries many hosts' batches to the servers",
		Long: `Run a relay, until SIGTERM or SIGINT. The cluster file must list its key.

A relay takes each batch once from a host, divides it among the ten servers, and
brings back seven receipts. It sees only ciphertext, and is not trusted: the host
checks every receipt itself. Give it about 1,000 hosts.

While a server is away or slow, the relay keeps the shares that it misses on disk,
and replays them when it is back. That backlog ends with the process, and the
server then catches up from its peers alone. After four servers have lost their
disks it may have the only fourth share of an entry, so stop no relay then.

When it is told to stop, it sends its hosts to other relays and finishes what is
open. /readyz succeeds while it reaches seven servers. It ends with exit code 1
once it learns that it has been revoked.`,
		Example: `  shardwitness relay --cluster /etc/shardwitness/cluster.json --identity /etc/shardwitness/relay \
      --listen :7410 --metrics 127.0.0.1:7411`,
		Args: cobra.NoArgs,
	}
	command.ClusterFlag(cmd, &config.ClusterFile)
	command.IdentityFlag(cmd, &dir)
	cmd.Flags().StringVar(&listen, "listen", "", "the `ADDR` to listen on (default its address in the cluster file)")
	command.BytesFlag(cmd, &config.Limits.Memory, "memory-limit", "the memory that it may use; at least 512MiB\n"+
		"(0 for 18GiB, or half of what the machine or its control group has if that is less)")
	cmd.Flags().StringVar(&config.BacklogDir, "backlog-dir", "", "keep what servers have missed in this `DIR` (default $TMPDIR, or "+relay.DefaultBacklogDir+")")
	command.BytesFlag(cmd, &config.BacklogLimit, "backlog-limit", "the most that it keeps there; it also leaves a tenth of that disk free (0 for 16GiB)")
	monitor, openLog := command.MonitorFlags(cmd), command.ServiceLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		config.Identity, err = identity.Load(dir)
		if err != nil {
			return err
		}
		config.Limits, err = process.RelayLimits(config.Limits.Memory)
		if err != nil {
			return err
		}
		process.LimitRelayHeap(cmd.Context(), config.Limits.Memory)
		lanes.UseAssembly()
		if config.BacklogDir != "" {
			if err := backlog.CheckDir(durable.OS, config.BacklogDir); err != nil {
				return fmt.Errorf("%w: give --backlog-dir a folder that the relay may write to", err)
			}
		}
		config.BacklogDir = cmp.Or(config.BacklogDir, os.Getenv("TMPDIR"))
		config.Log = openLog().Logger
		return runRelay(cmd.Context(), config, listen, monitor)
	}
	return cmd
}

func runRelay(ctx context.Context, config relay.Config, listen string, monitor *command.Monitor) error {
	r, err := relay.Open(config)
	if err != nil {
		return err
	}
	monitor.Registry.MustRegister(r)
	stop, err := monitor.Start(config.Log, func() error {
		if !r.Ready() {
			return errors.New("it reaches fewer than seven servers")
		}
		return nil
	})
	if err != nil {
		return err
	}
	defer stop()
	listener, err := wire.ListenForHosts(ctx, cmp.Or(listen, r.Address()))
	if err != nil {
		return fmt.Errorf("%w: free that address, or choose another with --listen", err)
	}
	defer listener.Close()
	config.Log.Info("listening", "relay", config.Identity.Name, "address", listener.Addr().String(), "version", command.Version(),
		"memory_limit", config.Limits.Memory, "open_files", config.Limits.OpenFiles, "room_for_emitters", budget.Divide(config.Limits).Hosts())
	daemon.SdNotify(false, daemon.SdNotifyReady)
	defer daemon.SdNotify(false, daemon.SdNotifyStopping)
	return r.Serve(ctx, listener)
}
