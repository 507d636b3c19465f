package investigate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/investigate/export"
	"github.com/shardwitness/shardwitness/internal/investigate/search"
	"github.com/shardwitness/shardwitness/internal/investigate/tail"
	"github.com/shardwitness/shardwitness/internal/tune/process"
	"github.com/shardwitness/shardwitness/rebuild"
)

type tailOptions struct {
	cluster, identity string
	patternOptions
	picker            *search.Search
	since             time.Time
	cursor, slice     string
	format            string
	post, postHeaders string
	once              bool
	patience          time.Duration
	monitor           *command.Monitor
	newLog            func() *slog.Logger
}

func newTailCommand() *cobra.Command {
	var o tailOptions
	cmd := &cobra.Command{
		Use:   "tail [HOST...]",
		Short: "Write proven entries and findings as hosts save them",
		Long: `Tail follows the hosts that are named, also by globs such as 'web-*', or else all
that the grant covers. It picks up new hosts and lives. It writes each proven
entry that matches, and every finding, in its host's order. Patterns are as in
'search'. It waits at a hole that may still fill, so it skips nothing.

It begins now, or at --since. With --cursor it resumes where it had got to, and
--since counts only the first time. A kill may repeat lines, and a clean end
repeats none. With --post the lines go to a web address in place of standard
output, again and again until it answers with 2xx.

With --once, which needs --since or --cursor, it ends when it has caught up. It
then exits with 4 if it has met damage, with 3 if servers that are away may have
more or the grant's dates have kept entries from it, with 5 if a first run has
met no entry of some --source, or it has no cursor and a name fits no host, and
otherwise with 0.`,
		Example: `  shardwitness tail web-1
  shardwitness tail --hosts 'db-*' -w -e 203.0.113.66 --since 1h
  shardwitness tail --cursor /var/lib/feed --post https://siem.example.net/ingest`,
		RunE: o.run,
	}
	command.ClusterFlag(cmd, &o.cluster)
	command.IdentityFlag(cmd, &o.identity)
	o.patternFlags(cmd, "follow")
	command.SinceFlag(cmd, &o.since)
	flags := cmd.Flags()
	flags.StringVar(&o.cursor, "cursor", "", "keep in `DIR` how far each host has been delivered, and resume from there")
	flags.BoolVar(&o.once, "once", false, "catch up, and exit")
	command.ChoiceFlag(cmd, &o.format, "format", "how to write the lines; on a terminal the default is text", export.JSONL, "text")
	flags.StringVar(&o.post, "post", "", "send JSON lines to `URL`")
	flags.StringVar(&o.postHeaders, "post-headers", "", "a `FILE` of headers for those requests, such as 'Authorization: Bearer ...', one on each line")
	sliceFlag(cmd, &o.slice)
	patienceFlag(cmd, &o.patience)
	o.monitor = command.MonitorFlags(cmd)
	o.newLog = command.LogFlags(cmd)
	cmd.MarkFlagsMutuallyExclusive("once", "metrics")
	return cmd
}

func (o *tailOptions) run(cmd *cobra.Command, hosts []string) error {
	config, err := o.configure(cmd, hosts)
	if err != nil {
		return err
	}
	investigator, err := rebuild.Connect(o.cluster, o.identity)
	if err != nil {
		return err
	}
	defer investigator.Close()
	investigator.Patience = o.patience
	config.Investigator = investigator
	hadACursor := isResumed(o.cursor)
	t, err := tail.Open(config)
	if err != nil {
		return err
	}
	defer t.Close()

	investigator.Refresh(cmd.Context())
	signal.Ignore(syscall.SIGPIPE) // the cursor is still to be saved
	if o.once {
		if err = catchUp(cmd, t); err == nil {
			err = doubtSources(cmd, o.picker, hadACursor)
		}
	} else {
		err = o.follow(cmd.Context(), t, config)
	}
	// To a reader such as head, that is the usual end. A feed that keeps a cursor has broken.
	if errors.Is(err, syscall.EPIPE) && o.cursor == "" {
		return nil
	}
	return err
}

// configure checks the flags. Its result lacks the investigator.
func (o *tailOptions) configure(cmd *cobra.Command, hosts []string) (config tail.Config, err error) {
	config = tail.Config{Since: o.since, CursorDir: o.cursor, Disk: durable.OS, Log: o.newLog()}
	if config.Since.IsZero() {
		config.Since = time.Now().Truncate(time.Microsecond)
	}
	given := cmd.Flags().Changed
	switch {
	case o.patience < time.Second:
		return config, errImpatient
	case given("cursor") && o.cursor == "":
		return config, command.UsageError("--cursor needs the name of a folder")
	case given("post") && o.format != export.JSONL:
		return config, command.UsageError("--post sends JSON lines: leave out --format")
	case given("post-headers") && !given("post"):
		return config, command.UsageError("--post-headers goes with --post")
	case o.once && !given("since") && o.cursor == "":
		return config, command.UsageError("--once would begin now, and so write nothing: give --since, or --cursor to go on from one run to the next")
	}
	if config.Slice, err = parseSlice(o.slice); err != nil {
		return config, err
	}
	if err := o.completePatterns(cmd, nil); err != nil {
		return config, err
	}
	o.question.Hosts = slices.Concat(hosts, o.question.Hosts)
	config.Hosts = o.question.Hosts
	if o.picker, err = search.New(o.question); err != nil {
		return config, command.UsageError("%w", err)
	}

	isText := o.format == "text" || !given("format") && !given("post") && command.IsTerminal(cmd.OutOrStdout())
	config.NewEncoder = func() tail.Encoder { return &tailEncoder{filter: o.picker.NewFilter(), isText: isText} }
	if given("post") {
		config.To, err = o.newPoster(cmd, config.Log)
	} else {
		config.To = newLineWriter(cmd.Context(), cmd.OutOrStdout(), o.cursor != "")
	}
	return config, err
}

func (o *tailOptions) newPoster(cmd *cobra.Command, log *slog.Logger) (*tail.Poster, error) {
	var header http.Header
	if cmd.Flags().Changed("post-headers") {
		file, err := command.ReadInput(cmd, o.postHeaders)
		if err != nil {
			return nil, err
		}
		if header, err = tail.ParseHeaders(file); err != nil {
			return nil, fmt.Errorf("%s: %w", o.postHeaders, err)
		}
	}
	poster, err := tail.NewPoster(o.post, header, log)
	if err != nil {
		return nil, command.UsageError("--post: %w", err)
	}
	return poster, nil
}

func catchUp(cmd *cobra.Command, t *tail.Tail) error {
	process.ShapeRebuildHeap() // a tail that runs on keeps something of every life, so no fixed limit suits it
	bar := newProgressBar(cmd, "tail", "hosts")
	if command.IsTerminal(cmd.OutOrStdout()) {
		bar.close() // it would be drawn over the lines
		bar = nil
	}
	outcome, err := t.CatchUp(cmd.Context(), bar.show)
	bar.close()
	if err != nil {
		return err
	}
	if len(outcome.Barred) > 0 {
		command.Say(cmd, "incomplete: the grant's dates do not open all epochs of %s, and another try will not bring those: the findings say which entries", nameSome(outcome.Barred))
	}
	if outcome.AwaitsServers {
		command.Say(cmd, "incomplete: servers that are away may have more: see 'shardwitness status', and try again")
	}
	if outcome.IsDamaged {
		command.Say(cmd, "damaged: the findings say where, and 'shardwitness rebuild --report' says more")
	}
	return exitOn(outcome.Verdict())
}

// nameSome names the first of some hosts, and counts the others.
func nameSome(hosts []string) string {
	if len(hosts) == 1 {
		return hosts[0]
	}
	return fmt.Sprintf("%d hosts, such as %s", len(hosts), slices.Min(hosts))
}

func (o *tailOptions) follow(ctx context.Context, t *tail.Tail, config tail.Config) error {
	metrics := tailMetrics{tail: t}
	metrics.poster, _ = config.To.(*tail.Poster)
	o.monitor.Registry.MustRegister(metrics)
	o.monitor.WatchGrant(config.Investigator.GrantEnds())
	stop, err := o.monitor.Start(config.Log, metrics.checkReady)
	if err != nil {
		return err
	}
	defer stop()
	daemon.SdNotify(false, daemon.SdNotifyReady)
	return t.Follow(ctx)
}
