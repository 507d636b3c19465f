//go:build linux

package investigate

import (
	"bufio"
	"cmp"
	"errors"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/investigate/export"
	"github.com/shardwitness/shardwitness/internal/investigate/salvage"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

var whyApart = map[salvage.Fate]string{
	salvage.Salvaged: "salvaged from a spool: the host's keys sealed it, but a thief may have had those",
	salvage.Unnamed:  "salvaged from a spool: only a registrar says that its keys are the host's",
}

// mostSalvageLines bounds what is said of a spool that a thief has filled with fragments.
const mostSalvageLines = 100

var fateWords = map[salvage.Fate]string{
	salvage.Salvaged:     "salvaged",
	salvage.Unanswered:   "not opened, since fewer than four servers gave their key shares: try again",
	salvage.OutsideGrant: "not opened, since they claim a time after the grant's end: ask for a grant that ends later",
	salvage.Deleted:      "not opened, since the authority has had them cut or purged",
	salvage.Spoiled:      "not as they were sealed",
	salvage.Unnamed:      "read, but fewer than four servers know this life by these keys, so a registrar's thief may have made them all",
}

func newSalvageCommand() *cobra.Command {
	var clusterFile, identityDir string
	var patience time.Duration
	cmd := &cobra.Command{
		Use:   "salvage SPOOL",
		Short: "Read what a revoked or cloned host had sealed and never saved",
		Long: `Salvage decrypts the entries in a host's spool, from a copy or from its disk.
It changes nothing there. Four servers open their key shares under your grant,
and log that. They open nothing that the authority has cut or purged.

Each entry was sealed with the host's keys, at that number. But a thief who had
those keys may have added entries, and anybody may have removed some. So none is
valid: each is written as 'rebuild --apart' writes it, with "claimed_message".
A spool may also still have entries that were saved, and that a rebuild proves.

The exit code is 0 if all that is there was read or has been deleted, 3 if another
try or a longer grant would open more, and 4 if some of the spool is damaged, or
has keys from a registrar that fewer than four servers know as the host's.`,
		Example: "  shardwitness salvage --cluster cluster.json --identity ~/identity web-1.spool > web-1.salvaged.jsonl",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			cluster, id, err := command.LoadClusterAndIdentity(clusterFile, identityDir)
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
			folder, err := os.OpenRoot(args[0])
			if err != nil {
				return err
			}
			defer folder.Close()
			client := wire.NewClient(cluster, me)
			defer client.Close()
			client.Refresh(cmd.Context())

			out := bufio.NewWriter(cmd.OutOrStdout())
			job := salvage.Job{Spool: folder.FS(), Grant: id.Grant, Client: client, Patience: patience}
			report, err := salvage.Salvage(cmd.Context(), job, func(e rebuild.Entry, fate salvage.Fate) error {
				_, err := out.Write(export.AppendApart(out.AvailableBuffer(), e, whyApart[fate]))
				return err
			})
			if err := cmp.Or(err, out.Flush()); err != nil {
				return err
			}
			return saySalvaged(cmd, report)
		},
	}
	command.ClusterFlag(cmd, &clusterFile)
	command.IdentityFlagFor(cmd, &identityDir, "the investigator's `DIR`")
	cmd.Flags().DurationVar(&patience, "timeout", rebuild.DefaultPatience, "how long to wait for a server whose answer is needed")
	return cmd
}

// saySalvaged accounts for the spool, and returns the error that gives the exit code.
func saySalvaged(cmd *cobra.Command, report *salvage.Report) error {
	counts := map[salvage.Fate]uint64{}
	for i, run := range report.Runs {
		counts[run.Fate] += run.Last - run.First + 1
		if i < mostSalvageLines {
			command.Say(cmd, "%s, life %d, %d to %d: %s", run.Stream.Host, run.Stream.Life, run.First, run.Last, fateWords[run.Fate])
		}
	}
	if left := len(report.Runs) - mostSalvageLines; left > 0 {
		command.Say(cmd, "%d more such lines are left out.", left)
	}
	for _, damage := range report.Damage[:min(len(report.Damage), mostSalvageLines)] {
		command.Say(cmd, "%s", command.Printable(damage.Error()))
	}
	if report.Unknown > 0 {
		command.Say(cmd, "Records that no checkpoint of this cluster vouches for: %d.", report.Unknown)
	}
	if report.Leftovers > 0 {
		command.Say(cmd, "Batches that the host had saved, and whose checkpoint it has removed since: %d. A rebuild has those.", report.Leftovers)
	}
	if len(report.Others) > 0 {
		command.Say(cmd, "The grant does not cover the spool's other hosts: %s.", strings.Join(report.Others, ", "))
	}
	if counts[salvage.Unanswered] > 0 {
		command.Say(cmd, "%s", command.Printable(describeFaults(report.Faults[:])))
	}
	command.Say(cmd, "Entries salvaged: %d. None is proven to be from before a theft, and nothing shows that none is missing.", counts[salvage.Salvaged]+counts[salvage.Unnamed])

	switch {
	case counts[salvage.Spoiled] > 0 || counts[salvage.Unnamed] > 0 || len(report.Damage) > 0 || report.Unknown > 0:
		return exitOn(rebuild.Damaged)
	case counts[salvage.Unanswered] > 0 || counts[salvage.OutsideGrant] > 0:
		return exitOn(rebuild.Incomplete)
	}
	return nil
}

func describeFaults(faults []error) string {
	err := errors.Join(faults...)
	if err == nil {
		return "Every server has answered."
	}
	return strings.ReplaceAll(err.Error(), "\n", "; ")
}
