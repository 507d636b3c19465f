//go:build linux

package investigate

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/investigate/search"
	"github.com/shardwitness/shardwitness/internal/tune/process"
	"github.com/shardwitness/shardwitness/rebuild"
)

// indexersStopTime is how long the indexer's own stream may take to stop cleanly.
const indexersStopTime = 30 * time.Second

type indexOptions struct {
	cluster, identity string
	as                string
	hosts             []string
	indexer           search.Indexer
	newLog            func() *slog.Logger
	roundOptions
}

func newIndexCommand() *cobra.Command {
	var o indexOptions
	cmd := &cobra.Command{
		Use:   "index --as DIR --out DIR --since TIME",
		Short: "Prove each hour once, and keep its words for 'search --index'",
		Long: `Index proves each host's hours, as rebuild does, and keeps encrypted hashes of
their words. 'search --index' then reads only the hours that may match.

It needs two identities: an investigator's, whose grant covers the hosts and the
indexer, and that of an enrolled host, which nothing else may use. As that host it
seals the key and the hash of each file, so the folder need not be trusted.

It takes whole hours of UTC, from the one that has --since, five minutes after each
has ended. Without --until it runs on, and deletes the files that pass the
retention. The same command resumes it. An indexer never goes back before an hour
that it has indexed, so earlier hours need another one.

It exits with 3 if too few servers have answered for some host.`,
		Example: `  shardwitness index --as indexer-1 --out /srv/index --since 90d
  shardwitness search -w -f indicators.txt --since 90d --index /srv/index --indexer indexer-1`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	command.ClusterFlag(cmd, &o.cluster)
	command.IdentityFlag(cmd, &o.identity)
	command.DirFlag(cmd, &o.as, "as", "the identity `DIR` of the host as which the indexer seals its tickets")
	command.DirFlag(cmd, &o.indexer.Dir, "out", "keep the index in `DIR`")
	command.WindowFlags(cmd, &o.indexer.Since, &o.indexer.Until)
	cmd.MarkFlagRequired("since")
	command.ListFlag(cmd, &o.hosts, "hosts", "index only the hosts that match these `GLOBS`")
	o.roundOptions.flags(cmd)
	o.newLog = command.LogFlags(cmd)
	return cmd
}

func (o *indexOptions) check(cmd *cobra.Command) error {
	_, err := fleet.CompileHosts(o.hosts)
	switch x := &o.indexer; {
	case err != nil:
		return command.UsageError("--hosts: %w", err)
	case cmd.Flags().Changed("hosts") && len(o.hosts) == 0:
		return command.UsageError("a glob is empty: leave the flag out to index all")
	case o.as == "" || x.Dir == "":
		return command.UsageError("--as and --out each need the name of a folder")
	case !x.Until.IsZero() && x.Until.Before(x.Since):
		return command.UsageError("the window ends before it begins")
	}
	return nil
}

func (o *indexOptions) run(cmd *cobra.Command) (err error) {
	if err := o.check(cmd); err != nil {
		return err
	}
	x := &o.indexer
	x.Disk, x.Log = durable.OS, o.newLog()
	if x.Round, err = o.round(o.hosts); err != nil {
		return err
	}
	investigator, err := rebuild.Connect(o.cluster, o.identity)
	if err != nil {
		return err
	}
	defer investigator.Close()
	investigator.Refresh(cmd.Context())
	investigator.Patience = o.patience
	x.Round.Investigator = investigator

	x.Emitter, err = emitter.Open(cmd.Context(), emitter.Config{ClusterFile: o.cluster, Identities: []string{o.as}, Logger: x.Log})
	if err != nil {
		return err
	}
	process.ShapeRebuildHeap()
	daemon.SdNotify(false, daemon.SdNotifyReady)
	bar := &passingBar{cmd: cmd, name: "index", unit: "hosts"}
	x.Round.Progress = bar.show
	verdict, err := x.Run(cmd.Context())
	bar.close()
	if x.Until.IsZero() && cmd.Context().Err() != nil { // that is how it ends
		verdict, err = rebuild.Intact, nil
	}

	stopping, cancel := context.WithTimeout(context.WithoutCancel(cmd.Context()), indexersStopTime)
	defer cancel()
	if closing := x.Emitter.Close(stopping); err == nil && !errors.Is(closing, emitter.ErrUnsaved) && !errors.Is(closing, emitter.ErrNotAllSaved) {
		err = closing
	}
	if err != nil {
		return err
	}
	if verdict == rebuild.Incomplete {
		command.Say(cmd, "incomplete: too few servers have answered, so searches will read what the index lacks: see 'shardwitness status'. Run this again to go on from its last hour")
	}
	return exitOn(verdict)
}
