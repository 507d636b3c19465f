package operate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/tune/lanes"
	"github.com/shardwitness/shardwitness/internal/tune/process"
)

func newServeCommand() *cobra.Command {
	var config server.Config
	var dir, listen string
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run one of the ten servers",
		Long: `Run one of the ten servers, until SIGTERM or SIGINT. Its keys say which one.

At every start it first learns what its peers hold. Then it takes writes, and
fetches whatever it lacks behind them, so an empty or an old data folder needs
no other step. /readyz succeeds once it holds all that was saved, and can write.`,
		Example: `  shardwitness serve --cluster /etc/shardwitness/cluster.json --identity /etc/shardwitness/server \
      --data /var/lib/shardwitness --listen :7400 --metrics 127.0.0.1:7401`,
		Args: cobra.NoArgs,
	}
	command.ClusterFlag(cmd, &config.ClusterFile)
	command.IdentityFlag(cmd, &dir)
	command.DirFlag(cmd, &config.Data, "data", "the `DIR` for its shares, apart from its keys")
	cmd.Flags().StringVar(&listen, "listen", "", "the `ADDR` to listen on (default its address in the cluster file)")
	command.BytesFlag(cmd, &config.Limits.Memory, "memory-limit", "the memory that it may use; callers lose connections before it uses more; at least 512MiB\n"+
		"(0 for half of what the machine or its control group has, or for 22.5GiB if that is at least 30GiB)")
	storeFlags(cmd, &config.Store)
	cmd.Flags().BoolVar(&config.ListsAsInAFleet, "lists-as-in-a-fleet", false, "for scale models: compare with peers as seldom as for 40,000 hosts")
	cmd.Flag("lists-as-in-a-fleet").Hidden = true
	monitor, openLog := command.MonitorFlags(cmd), command.ServiceLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if config.Cluster, config.Identity, err = command.LoadClusterAndIdentity(config.ClusterFile, dir); err != nil {
			return err
		}
		if config.Limits, err = process.ServerLimits(config.Limits.Memory); err != nil {
			return err
		}
		lanes.UseAssembly()
		heap := process.LimitServerHeap(cmd.Context(), budget.Divide(config.Limits).Heap)
		log := openLog()
		config.Logger, config.ReadLogger, config.Metrics = log.Logger, log.Patient, monitor.Registry
		config.IsReadLogBroken = log.Queue.IsBroken
		return serve(cmd.Context(), config, listen, monitor, heap)
	}
	return cmd
}

// storeFlags takes no keys for the remote store, since arguments are public.
func storeFlags(cmd *cobra.Command, o *store.Options) {
	flags := cmd.Flags()
	// With disks, a lost one costs only its own bytes, and no RAID is needed. They are off because only the operator
	// knows where they are. Name them when the retention does not fit one disk. See journal/many-disks.md.
	flags.StringArrayVar(&o.Disks, "disk", nil, "move finished segments to this `DIR`, and keep only their indexes under --data; give it once for each disk")
	flags.DurationVar(&o.DiskAfter, "disk-after", 24*time.Hour, "how old a segment is when it moves to a disk although it could still be merged")
	flags.StringArrayVar(&o.Drain, "drain", nil, "move all that is on the disk at this `DIR` to the other disks")
	// This finds holes that have appeared with no new mounting, as under a machine that was resumed from a damaged snapshot.
	// It is off because it takes as long as reading the fullest disk, at each start. See journal/bugs/image-on-the-same-device.md.
	flags.BoolVar(&o.VerifiesAll, "verify-all", false, "read all of --data and of each --disk before being ready; give it once if you doubt them")
	// With a remote store, old segments leave only their indexes on the local disk, which are 0.30% of a merged
	// segment. It is off because it needs a store for each server, and that store can fail too. Turn it on when the
	// retention does not fit the disk. Reading from a real, distant store was not measured. See
	// journal/remote-tier.md.
	flags.StringVar(&o.Remote.URL, "remote", "", "move old segments to this server's own S3 store at `URL`, as in https://HOST/BUCKET/PREFIX;\n"+
		"its keys come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE")
	flags.StringVar(&o.Remote.Region, "remote-region", "", "the remote store's `REGION` (default that in an address of Amazon's, or else us-east-1)")
	flags.DurationVar(&o.Remote.After, "remote-after", 7*24*time.Hour, "how old a segment is when it moves")
	// A rate bounds what a cloud charges for the scrub's traffic. It is off because a low one finds rot later than in 30 days.
	// Set it if that traffic costs money. See journal/remote-tier.md.
	command.BytesFlag(cmd, &o.Remote.ScrubRate, "remote-scrub-rate", "read the remote store for rot at this many bytes a second; 0 reads all of it every 30 days")
	command.BytesFlag(cmd, &o.Reserve, "reserve", "refuse writes when the disk has less than this free; 0 is 1GiB, or less on a small disk")
}

func serve(ctx context.Context, config server.Config, listen string, monitor *command.Monitor, heap *process.ServerHeap) (err error) {
	log := config.Logger
	process.SlackenTimers()
	config.BusyShare = process.WatchBusyShare(ctx)
	config.Store.StaysReady = heap.HasFloor
	s, err := server.Open(config)
	if err != nil {
		return err
	}
	defer func() {
		if err = errors.Join(err, s.Close()); err == nil {
			log.Info("stopped")
		}
	}()
	go process.ServeThrift.Unless(s.HasBusyRelays).Run(ctx)
	go heap.Tend(ctx, s)
	if config.Limits.OpenFiles < budget.MinOpenFiles {
		log.Warn("the limit on open files is too low for a large store: raise it", "limit", config.Limits.OpenFiles, "least", budget.MinOpenFiles)
	}
	warnOfLostKeys(log, s.Cluster().Servers[s.Index()], config.Identity)
	monitor.Registry.MustRegister(statusCollector{s})
	monitor.WatchEnds("delegation", func() map[string]time.Time { return endsOfDelegations(s.Cluster()) })
	stop, err := monitor.Start(log, func() error { return ownAnswer(s).checkReady() })
	if err != nil {
		return err
	}
	defer stop()
	if listen == "" {
		listen = s.Address()
	}
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return fmt.Errorf("%w: free that address, or choose another with --listen", err)
	}
	defer listener.Close()
	log.Info("listening", "server", s.Index(), "address", listener.Addr().String(), "version", command.Version(),
		"memory_limit", config.Limits.Memory, "open_files", config.Limits.OpenFiles, "room_for_emitters", budget.Divide(config.Limits).Hosts())
	if monitor.Address != "" {
		go exportMarginOfWrites(ctx, s, monitor.Registry)
	}
	// For systemd, ready means listening: waiting for peers could outlast its patience.
	daemon.SdNotify(false, daemon.SdNotifyReady)
	defer daemon.SdNotify(false, daemon.SdNotifyStopping)
	return s.Serve(ctx, listener)
}

// warnOfLostKeys gives the reason why such a server stays out of the margin, which its status does not.
func warnOfLostKeys(log *slog.Logger, listed trust.Server, id *identity.Identity) {
	for _, g := range listed.Keys {
		if !slices.ContainsFunc(id.Keys, func(own identity.Generation) bool { return trust.Key(own.Unwrap.PublicKey().Bytes()) == g.Unwrap }) {
			log.Warn("earlier keys of this server are missing, so it counts as lost for the epochs that used them: take them from a backup with 'shardwitness keygen server --add-keys'",
				"since_version", g.Since, "key", g.Sign)
		}
	}
}
