package investigate

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/rebuild"
)

func newVerifyCommand() *cobra.Command {
	var cluster string
	var output outputOptions
	cmd := &cobra.Command{
		Use:   "verify EVIDENCE",
		Short: "Repeat a rebuild offline, from its evidence",
		Long: `Verify proves everything in a file from 'rebuild --evidence' again, and writes
the same entries and the same verdict. It needs no server and no secret: only a
cluster file that you know to be the authority's. Evidence that was changed
ends in an error, with exit code 1.

` + verdictHelp,
		Example: "  shardwitness verify --cluster cluster.json web-1.evidence --report report.json > web-1.jsonl",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := checkResultNames([]string{output.report, output.apart}, args[0], cluster); err != nil {
				return err
			}
			evidence, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer evidence.Close()
			return output.produce(cmd, func(each func(rebuild.Entry) error, apart func(rebuild.Entry, string)) (*rebuild.Report, error) {
				return rebuild.VerifyApart(cmd.Context(), cluster, evidence, each, apart)
			})
		},
	}
	command.ClusterFlag(cmd, &cluster)
	output.flags(cmd)
	return cmd
}
