package investigate

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/investigate/export"
	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/investigate/search"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file has what search does with --index.

func (o *searchOptions) indexFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&o.index.Dir, "index", "", "leave out the hours in which, by the index in `DIR`, nothing can match")
	flags.StringVar(&o.index.Indexer, "indexer", "", "the `HOST` that has sealed that index, and is trusted for it")
	flags.BoolVar(&o.leads, "leads", false, "only list the hosts and hours that may match, by the index alone")
	cmd.MarkFlagDirname("index")
	cmd.MarkFlagsRequiredTogether("index", "indexer")
	cmd.MarkFlagsMutuallyExclusive("leads", "estimate")
	cmd.MarkFlagsMutuallyExclusive("leads", "out")
}

// addIndex completes the question, if --index was given.
func (o *searchOptions) addIndex(cmd *cobra.Command) error {
	switch hasIndex := cmd.Flags().Changed("index"); {
	case o.leads && !hasIndex:
		return command.UsageError("--leads needs --index and --indexer")
	case o.leads && isPage(o.output.report):
		return command.UsageError("the report of --leads is JSON: give it a name that does not end in .html")
	case !hasIndex:
		return nil
	case o.index.Dir == "":
		return command.UsageError("--index needs the name of a folder")
	}
	if err := trust.CheckName(o.index.Indexer); err != nil {
		return command.UsageError("--indexer takes the name under which the indexer is enrolled: %w", err)
	}
	o.index.Disk = durable.OS
	o.question.Index = &o.index
	if command.IsRelative(cmd, "since") { // or a part of an hour would have to be read of every host
		o.question.Since = o.question.Since.Truncate(time.Hour)
	}
	return nil
}

func (o *searchOptions) writeLeads(cmd *cobra.Command, s *search.Search, round fleet.Round, read []string) error {
	if err := checkResultNames([]string{o.output.report}, read...); err != nil {
		return err
	}
	reportFile, err := createResult(o.output.report)
	if err != nil {
		return err
	}
	defer reportFile.discard()
	if command.IsTerminal(cmd.OutOrStdout()) {
		o.index.Progress = nil // its bar would be drawn over the lines
	}

	out := bufio.NewWriter(cmd.OutOrStdout())
	report, err := s.Leads(cmd.Context(), round, func(lead search.Lead) error {
		if o.output.format == export.JSONL {
			return json.NewEncoder(out).Encode(lead)
		}
		_, err := fmt.Fprintf(out, "%s  %s  (unproven)  %s\n", stampOrDash(lead.Hour), lead.Host, command.Printable(lead.Pattern))
		return err
	})
	if err := cmp.Or(err, out.Flush()); err != nil {
		return err
	}
	if reportFile != nil {
		if err := writeIndented(reportFile, report); err != nil {
			return err
		}
	}
	if err := reportFile.keep(); err != nil {
		return err
	}
	sayBlindSpots(cmd, &search.Report{BlindSpots: report.BlindSpots})
	command.Say(cmd, "%s: %d leads among %d hosts, by the word of %s alone, and %d files of the index were missing or damaged: a search without --leads proves them, and reads what the index lacks",
		report.Verdict, report.Leads, report.Hosts, report.Index.Indexer, report.Index.UnusableFiles)
	return exitOn(report.Verdict)
}
