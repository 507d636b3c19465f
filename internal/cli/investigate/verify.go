package investigate

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/investigate/export"
	"github.com/shardwitness/shardwitness/internal/protocol/exhibit"
	"github.com/shardwitness/shardwitness/rebuild"
)

type verifyOptions struct {
	cluster   string
	withExtra bool
	outputOptions
}

func newVerifyCommand() *cobra.Command {
	var o verifyOptions
	cmd := &cobra.Command{
		Use:   "verify EVIDENCE | EXHIBIT",
		Short: "Check a rebuild's evidence or an exhibit, offline",
		Long: `Verify proves everything in a file from 'rebuild --evidence' again, and writes
the same entries and the same verdict. It needs no server and no secret: only a
cluster file that you know to be the authority's. Evidence that was changed
ends in an error, with exit code 1.

Given a file from 'exhibit', it writes the exhibited entries and exits with 0 if all
of them are proven. It writes them and exits with 5 if a batch does not commit to its
key, like those of earlier releases. Otherwise it writes none, and exits with 1. A page
from --report has the lines, and says what they do and do not prove.

` + verdictHelp,
		Example: `  shardwitness verify --cluster cluster.json web-1.evidence --report report.json > web-1.jsonl
  shardwitness verify --cluster cluster.json 42.exhibit --report 42.html`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return o.run(cmd, args[0]) },
	}
	command.ClusterFlag(cmd, &o.cluster)
	o.outputOptions.flags(cmd)
	// This shows an exhibit's recipient all that the file opens. It is off because the output is then no longer
	// what the investigator has chosen. Turn it on to see what was disclosed. See journal/exhibits.md.
	cmd.Flags().BoolVar(&o.withExtra, "with-extra", false, "of an exhibit: also write the entries that only share a batch with the exhibited ones")
	return cmd
}

func (o *verifyOptions) run(cmd *cobra.Command, name string) error {
	if err := checkResultNames([]string{o.report, o.apart}, name, o.cluster); err != nil {
		return err
	}
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	from := bufio.NewReader(file)
	if beginning, _ := from.Peek(len(exhibit.FirstLine)); string(beginning) == exhibit.FirstLine {
		return o.verifyExhibit(cmd, from)
	}
	if o.withExtra {
		return command.UsageError("--with-extra is for an exhibit, and %s is none", name)
	}
	return o.produce(cmd, func(each func(rebuild.Entry) error, apart func(rebuild.Entry, string)) (*rebuild.Report, error) {
		return rebuild.VerifyApart(cmd.Context(), o.cluster, from, each, apart)
	})
}

func (o *verifyOptions) verifyExhibit(cmd *cobra.Command, from io.Reader) error {
	if o.apart != "" {
		return command.UsageError("an exhibit has no entries that are apart: leave out --apart")
	}
	reportFile, err := createResult(o.report)
	if err != nil {
		return err
	}
	defer reportFile.discard()
	file, err := io.ReadAll(io.LimitReader(from, exhibit.MaxSize+1))
	if err != nil {
		return err
	}
	shows, err := rebuild.VerifyExhibit(o.cluster, file)
	if errors.Is(err, rebuild.ErrUncommitted) {
		err = nil // The report says that, with its own exit code.
	}
	if err != nil {
		return err
	}

	out := export.NewWriter(cmd.OutOrStdout(), export.Options{Format: o.format, Terminal: command.IsTerminal(cmd.OutOrStdout())})
	for _, e := range shows.Entries {
		if err == nil && (e.IsChosen || o.withExtra) {
			err = out.Add(e.Entry)
		}
	}
	_, closing := out.Close()
	if err := cmp.Or(err, closing); err != nil {
		return err
	}
	return reportOnExhibit(cmd, shows, reportFile)
}
