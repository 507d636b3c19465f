package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/rebuild"
)

// defaultSilence is five epochs: even an idle emitter opens one every minute.
const defaultSilence = 5 * time.Minute

type listedLife struct {
	rebuild.Head
	State  string `json:"state"`
	Silent bool   `json:"silent"`
}

func newHostsCommand() *cobra.Command {
	var cluster, identity string
	var silence time.Duration
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "hosts",
		Short: "List every host and life with its last sealed time, and flag the silent ones",
		Long: `Hosts lists all that the grant covers. Each row rests on the host's own
signature, so no server can invent one, and three cannot hide one. The states are:

  running   it has sealed something lately
  silent    it has not, and did not stop cleanly
  stopped   its emitter stopped cleanly; flagged as silent once that is long ago
  ahead     its last time lies in the future, and so shows nothing; flagged as silent
  revoked   the authority has revoked it
  replaced  it has a later life

It exits with 3 if fewer than seven servers answered, and otherwise with 0.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			investigator, err := rebuild.Connect(cluster, identity)
			if err != nil {
				return err
			}
			defer investigator.Close()
			began := time.Now()
			census, err := investigator.Hosts(cmd.Context())
			if err != nil {
				return err
			}
			lives := classify(census.Heads, began.Add(-silence), time.Now().Add(silence))
			if asJSON {
				err = writeIndented(cmd.OutOrStdout(), map[string]any{"complete": census.Complete, "lives": lives})
			} else {
				err = writeLives(cmd.OutOrStdout(), lives)
			}
			if err != nil || census.Complete {
				return err
			}
			say(cmd, sayUnlisted)
			return exitOn(rebuild.Incomplete)
		},
	}
	clusterFlag(cmd, &cluster)
	identityFlag(cmd, &identity)
	silenceFlag(cmd, &silence)
	cmd.Flags().BoolVar(&asJSON, "json", false, "write JSON")
	return cmd
}

func silenceFlag(cmd *cobra.Command, silence *time.Duration) {
	cmd.Flags().DurationVar(silence, "silent-after", defaultSilence, "how long a host may seal nothing and still count as running")
}

// classify calls a life running if its last sealed time lies between two others.
func classify(heads []rebuild.Head, earliest, latest time.Time) []listedLife {
	lives := []listedLife{}
	for i, head := range heads {
		l := listedLife{head, "running", head.Sealed.Before(earliest) || head.Sealed.After(latest)}
		switch {
		case i+1 < len(heads) && heads[i+1].Host == head.Host:
			l.State, l.Silent = "replaced", false
		case head.Revoked:
			l.State, l.Silent = "revoked", false
		case head.Sealed.After(latest):
			l.State = "ahead"
		case head.Stopped:
			l.State = "stopped"
		case l.Silent:
			l.State = "silent"
		}
		lives = append(lives, l)
	}
	return lives
}

func writeLives(w io.Writer, lives []listedLife) error {
	table := newTable(w)
	fmt.Fprintln(table, "HOST\tLIFE\tLAST ENTRY\tLAST SEALED\tSTATE")
	for _, l := range lives {
		if l.Silent && l.State != "silent" {
			l.State += ", silent"
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%s\n", l.Host, l.Life, l.LastSeq, l.Sealed.Format(time.RFC3339), l.State)
	}
	return table.Flush()
}
