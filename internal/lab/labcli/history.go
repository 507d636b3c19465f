package labcli

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/history"
)

func newHistoryCommand() *cobra.Command {
	var config history.Config
	var keep bool
	cmd := &cobra.Command{
		Use:   "history",
		Short: "Write months of one host on a fast clock, then rebuild them with three servers hostile",
		Long: `Writes one host's epochs through the real emitter and servers, among other
hosts' data, with the first and the last hour at 50 entries a second. Then it
rebuilds both hours and the whole stream, and checks every byte. It needs about
1.2 kB of disk in $TMPDIR for each entry, and 50 MB for each day.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			self, err := os.Executable()
			if err != nil {
				return err
			}
			if config.Dir, err = os.MkdirTemp("", "swlab-history-"); err != nil {
				return err
			}
			if keep {
				fmt.Fprintln(cmd.ErrOrStderr(), "the cluster is in", config.Dir)
			} else {
				defer os.RemoveAll(config.Dir)
			}
			config.Programs, config.Logger = cluster.Programs(filepath.Dir(self)), slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			result, err := history.Run(cmd.Context(), config)
			if err != nil {
				return err
			}
			if result.Violations > 0 {
				err = errors.New("a rebuild gave a wrong answer")
			}
			return errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(result))
		},
	}
	cmd.Flags().IntVar(&config.Days, "days", 90, "days of epochs")
	cmd.Flags().IntVar(&config.Entries, "entries", 20_000_000, "entries in all; at least the two hours' 360,000 are written")
	// A history that is kept need not be written again. This is off because it leaves ten servers' data on the disk.
	// Turn it on to run further commands against it. The gain was not measured. It is used in journal/baseline.md.
	cmd.Flags().BoolVar(&keep, "keep", false, "leave the cluster's folder, for 'swlab up'")
	return cmd
}
