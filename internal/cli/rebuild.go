package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/export"
	"github.com/shardwitness/shardwitness/rebuild"
)

const verdictHelp = `The exit code is the verdict:
  0  intact      everything asked for is proven, edges included
  3  incomplete  too few servers answered: try again
  4  damaged     at least one gap, alteration, insertion, truncation or fork
  5  open        all is valid, but the stream or an epoch in it has no sealed end`

type rebuildOptions struct {
	cluster, identity  string
	evidence, receipts string
	request            rebuild.Request
	output             outputOptions
}

func newRebuildCommand() *cobra.Command {
	var o rebuildOptions
	cmd := &cobra.Command{
		Use:   "rebuild HOST",
		Short: "Get a host's entries back from the servers, and prove them",
		Long: `Rebuild writes a host's proven entries to standard output, in order, and nothing
else. Whatever cannot be proven is reported with its sequence numbers. Ranges
are inclusive, and apply to each life of the host.

` + verdictHelp,
		Example: `  shardwitness rebuild --cluster cluster.json --identity me web-1 > web-1.jsonl
  shardwitness rebuild --cluster cluster.json --identity me web-1 --format raw \
      --since 2027-01-31T09:00:00Z --until 2027-01-31T10:00:00Z \
      --report web-1.html --evidence web-1.evidence`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			o.request.Host = args[0]
			return o.run(cmd)
		},
	}
	clusterFlag(cmd, &o.cluster)
	identityFlag(cmd, &o.identity)
	flags := cmd.Flags()
	flags.Uint64Var(&o.request.From, "from", 0, "the first sequence number `N`")
	flags.Uint64Var(&o.request.To, "to", 0, "the last sequence number `N`")
	timeFlag(cmd, &o.request.Since, "since", "the earliest time, by the host's clock")
	timeFlag(cmd, &o.request.Until, "until", "the latest time, by the host's clock")
	flags.StringVar(&o.evidence, "evidence", "", "write a `FILE` that 'verify' checks offline; it is as confidential as the entries")
	flags.StringVar(&o.receipts, "receipts", "", "the host's receipts.pem `FILE`, to tell a cut tail from an open end")
	o.output.flags(cmd)
	return cmd
}

func (o *rebuildOptions) run(cmd *cobra.Command) (err error) {
	req := o.request
	req.SkipWitnessed = o.output.format == export.Raw && o.output.apart == ""
	if cmd.Flags().Changed("to") && req.To < max(req.From, 1) || !req.Until.IsZero() && req.Until.Before(req.Since) {
		return usageError("the range ends before it begins; sequence numbers start at 1")
	}
	investigator, err := rebuild.Connect(o.cluster, o.identity)
	if err != nil {
		return err
	}
	defer investigator.Close()
	if o.receipts != "" {
		if req.Receipts, err = os.ReadFile(o.receipts); err != nil {
			return fmt.Errorf("reading the receipts: %w", err)
		}
	}
	var evidence *resultFile
	if o.evidence != "" {
		if evidence, err = createResult(o.evidence); err != nil {
			return err
		}
		defer evidence.discard()
		req.Evidence = evidence
	}
	return o.output.produce(cmd, func(each func(rebuild.Entry) error, apart func(rebuild.Entry, string)) (*rebuild.Report, error) {
		bar := newProgressBar(cmd, req.Host)
		defer bar.close()
		req.Apart, req.Progress = apart, bar.show
		report, err := investigator.Rebuild(cmd.Context(), req, each)
		if err != nil {
			return nil, err
		}
		return report, evidence.keep()
	})
}
