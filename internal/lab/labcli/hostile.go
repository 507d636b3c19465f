package labcli

import (
	"log/slog"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
)

func newHostileCommand() *cobra.Command {
	var c hostile.Config
	cmd := &cobra.Command{
		Use:    "hostile",
		Short:  "Run one server that lies; 'swlab start --hostile' does this for you",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			return hostile.Serve(cmd.Context(), c)
		},
	}
	f := cmd.Flags()
	f.StringVar(&c.ClusterFile, "cluster", "", "the cluster file")
	f.StringVar(&c.Identity, "identity", "", "the real server's keys")
	f.StringVar(&c.Data, "data", "", "the real server's data")
	f.StringVar(&c.Listen, "listen", "", "where to listen (default: its address in the cluster file)")
	f.StringVar(&c.How, "how", "mixed", strings.Join(hostile.Hows, ", ")+", or "+hostile.Overflow)
	f.StringVar(&c.Collusion, "collusion", "", "a folder that all hostile servers of the cluster share")
	f.DurationVar(&c.ClockOffset, "clock-offset", 0, "what is added to the clock by which it dates its records")
	for _, name := range []string{"cluster", "identity", "data", "collusion"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}
