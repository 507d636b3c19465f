package investigate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/investigate/watch"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

// maxHostSeries bounds the hosts that have a series of their own. A whole site can go dark at once.
const maxHostSeries = 1000

type watchOptions struct {
	cluster, identity, inventory string
	cursor                       string
	limits                       watch.Limits
	once                         bool
	monitor                      *command.Monitor
	newLog                       func() *slog.Logger
}

func newWatchCommand() *cobra.Command {
	var o watchOptions
	cmd := &cobra.Command{
		Use:   "watch",
		Short: "Say which hosts have gone dark, by what the servers hold of them",
		Long: `Watch writes a line of JSON for each host, and then one for each change of its
state. Three servers that lie can neither raise an alert nor silence one. Give it
a grant with --no-entries. The states are:

  running     entries of it have come lately
  quiet       it seals checkpoints, but no entries
  silent      nothing of it comes, and it did not stop cleanly
  stopped     its emitter stopped cleanly
  never-seen  it is in the inventory, and the servers hold nothing of it
  retired     all its lives are retired, or the authority has revoked the last

All but the first need a look, and the last only if the host is in the inventory.
With --once, watch exits with 5 if a host needs a look, and with 3 if fewer than
seven servers have answered.

While it runs it also writes a line for each event that a host has signed:

  trouble     such as an emptied log, refused entries or a pause; a rebuild says which
  restarted   its emitter has started after a clean stop
  crashed     its emitter has started without one

With --cursor it also tells of those that came while it was not running.`,
		Example: `  shardwitness watch --inventory hosts.txt --metrics 10.0.0.5:7405
  shardwitness watch --inventory hosts.txt --once`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	command.ClusterFlag(cmd, &o.cluster)
	command.IdentityFlag(cmd, &o.identity)
	flags := cmd.Flags()
	flags.StringVar(&o.inventory, "inventory", "", "a `FILE` of the hosts that ought to write, one on each line; it is read at each look")
	silenceFlag(cmd, &o.limits.SilentAfter)
	flags.DurationVar(&o.limits.QuietAfter, "quiet-after", 15*time.Minute, "how long no entry of a host may come; 0 is for ever")
	flags.StringVar(&o.cursor, "cursor", "", "keep in `DIR` how far each host's events have been told, and resume from there")
	flags.BoolVar(&o.once, "once", false, "look once, and exit")
	o.monitor = command.MonitorFlags(cmd)
	o.newLog = command.LogFlags(cmd)
	cmd.MarkFlagsMutuallyExclusive("once", "metrics")
	cmd.MarkFlagsMutuallyExclusive("once", "cursor")
	return cmd
}

// A watching is one run of the command.
type watching struct {
	*watchOptions
	cmd     *cobra.Command
	out     *lineWriter
	grant   *trust.Grant
	watcher *watch.Watcher
	kept    *watch.Cursor // nil without --cursor

	expected []string
	told     map[string]watch.Status
	last     atomic.Pointer[look]
	events   recentEvents
}

// A look is the outcome of the last one.
type look struct {
	statuses []watch.Status // of the last that went well
	at       time.Time      // likewise
	failure  error
}

func (o *watchOptions) run(cmd *cobra.Command) error {
	switch {
	case o.limits.SilentAfter <= 0 || o.limits.QuietAfter < 0:
		return command.UsageError("--silent-after must be more than zero, and --quiet-after no less")
	case cmd.Flags().Changed("inventory") && (o.inventory == "" || o.inventory == "-"):
		return command.UsageError("--inventory needs the name of a file")
	case cmd.Flags().Changed("cursor") && o.cursor == "":
		return command.UsageError("--cursor needs the name of a folder")
	}
	cluster, id, err := command.LoadClusterAndIdentity(o.cluster, o.identity)
	if err != nil {
		return err
	}
	if err := id.Expect(identity.Investigator); err != nil {
		return err
	}
	me, err := command.CredentialsOf(cluster, id)
	if err != nil {
		return err
	}
	client := wire.NewClient(cluster, me)
	defer client.Close()
	w := &watching{watchOptions: o, cmd: cmd, grant: id.Grant, watcher: watch.New(client, o.limits)}
	defer w.watcher.Close()
	w.out = newLineWriter(cmd.Context(), cmd.OutOrStdout(), o.cursor != "")
	if err := w.readInventory(); err != nil {
		return err
	}
	if o.once {
		return w.lookOnce(cmd.Context())
	}
	if o.cursor != "" {
		if w.kept, err = w.watcher.OpenCursor(durable.OS, o.cursor); err != nil {
			return err
		}
		defer w.kept.Close()
	}
	return w.keepLooking(cmd.Context(), o.newLog())
}

func (w *watching) readInventory() error {
	if w.inventory == "" {
		return nil
	}
	names, err := readInventory(w.cmd, w.inventory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := trust.CheckName(name); err != nil {
			return fmt.Errorf("in the inventory: %w", err)
		}
		if !w.grant.Covers(name) {
			return fmt.Errorf("the grant of %s does not cover %s, which is in the inventory: ask the authority for one that does", w.grant.Holder, name)
		}
	}
	w.expected = names
	return nil
}

func (w *watching) look(ctx context.Context) ([]watch.Status, error) {
	statuses, err := w.watcher.Look(ctx, w.expected)
	if err == nil && len(statuses) == 0 {
		err = errors.New("the servers hold no host that the grant covers, so there is nothing to watch")
	}
	return statuses, err
}

func (w *watching) tellChanges(statuses []watch.Status) error {
	var changes []watch.Status
	told := make(map[string]watch.Status, len(statuses))
	for _, s := range statuses {
		before := w.told[s.Host]
		if s.State != before.State || s.Life != before.Life || s.NeedsLook != before.NeedsLook {
			changes = append(changes, s)
		}
		told[s.Host] = s
	}
	w.told = told
	return writeAsLines(w.out, changes)
}

func (w *watching) lookOnce(ctx context.Context) error {
	statuses, err := w.look(ctx)
	if errors.Is(err, watch.ErrTooFew) {
		command.Say(w.cmd, "%v: see 'shardwitness status'", err)
		return exitOn(rebuild.Incomplete)
	}
	if err != nil {
		return err
	}
	if err := w.tellChanges(statuses); err != nil {
		return err
	}
	if slices.ContainsFunc(statuses, func(s watch.Status) bool { return s.NeedsLook }) {
		return exitOn(rebuild.Open)
	}
	return nil
}

func (w *watching) keepLooking(ctx context.Context, log *slog.Logger) error {
	w.last.Store(&look{failure: errors.New("the first look is not over")})
	w.monitor.Registry.MustRegister(w, &w.events)
	w.monitor.WatchGrant(w.grant.Holder, w.grant.NotAfter)
	stop, err := w.monitor.Start(log, func() error { return w.last.Load().failure })
	if err != nil {
		return err
	}
	defer stop()
	daemon.SdNotify(false, daemon.SdNotifyReady)

	ticks := time.NewTicker(min(watch.UsualInterval, max(w.limits.SilentAfter/4, time.Second)))
	defer ticks.Stop()
	var unsaved error // a full disk must not end the watching
	for {
		next := *w.last.Load()
		// A bad inventory must not blind the watcher to the hosts that it has, nor pass unnoticed.
		badInventory := w.readInventory()
		statuses, err := w.look(ctx)
		var events []watch.Event
		if err == nil {
			next.statuses, next.at = statuses, time.Now()
			events, err = w.watcher.Events(ctx)
		}
		w.events.add(events, time.Now())
		if ctx.Err() != nil {
			if err := w.tellEvents(events); err != nil {
				return err
			}
			return w.saveCursor(w.out.Secure)
		}
		next.failure = errors.Join(err, badInventory, unsaved)
		w.last.Store(&next)
		if next.failure != nil {
			log.Warn("cannot watch all hosts", "error", next.failure)
		}
		if err := errors.Join(w.tellChanges(next.statuses), w.tellEvents(events)); err != nil {
			return err
		}
		unsaved = w.saveCursor(w.secureBriefly)
		if unsaved == errUnread {
			unsaved = nil // the next look tries again
		}
		select {
		case <-ctx.Done():
			return w.saveCursor(w.out.Secure)
		case <-ticks.C:
		}
	}
}

// secureBriefly lets no reader of a pipe hold up the looks, on which the alerts rest.
func (w *watching) secureBriefly() error {
	began := time.Now()
	return w.out.secureWhile(func() bool { return time.Since(began) < time.Second })
}

// saveCursor follows the writing of all events that were found.
func (w *watching) saveCursor(secure func() error) error {
	if w.kept == nil {
		return nil
	}
	if err := secure(); err != nil {
		return err
	}
	return w.kept.Save()
}

var (
	hostsMetric    = prometheus.NewDesc("shardwitness_watch_hosts", "Hosts by their state.", []string{"state"}, nil)
	troubledMetric = prometheus.NewDesc("shardwitness_watch_troubled_hosts", "Hosts that need a look.", nil, nil)
	hostMetric     = prometheus.NewDesc("shardwitness_watch_host_troubled", "1 for each of the first 1,000 hosts that need a look.", []string{"host", "state"}, nil)
	seeingMetric   = prometheus.NewDesc("shardwitness_watch_seeing", "1 if the last look went well, and was in the last two minutes.", nil, nil)
)

// Describe is for prometheus.Collector.
func (w *watching) Describe(to chan<- *prometheus.Desc) {
	for _, metric := range []*prometheus.Desc{hostsMetric, troubledMetric, hostMetric, seeingMetric} {
		to <- metric
	}
}

// Collect is for prometheus.Collector.
func (w *watching) Collect(to chan<- prometheus.Metric) {
	gauge := func(metric *prometheus.Desc, value float64, labels ...string) {
		to <- prometheus.MustNewConstMetric(metric, prometheus.GaugeValue, value, labels...)
	}
	last := w.last.Load()
	// Its age counts too, since a reader of the output can hold up all looks.
	gauge(seeingMetric, command.OneIf(last.failure == nil && time.Since(last.at) < 2*time.Minute))
	counts, troubled := map[watch.State]float64{}, 0.0
	for _, s := range last.statuses {
		counts[s.State]++
		troubled += command.OneIf(s.NeedsLook)
		if s.NeedsLook && troubled <= maxHostSeries {
			gauge(hostMetric, 1, s.Host, string(s.State))
		}
	}
	gauge(troubledMetric, troubled)
	for _, state := range watch.States {
		gauge(hostsMetric, counts[state], string(state))
	}
}
