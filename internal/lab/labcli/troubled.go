package labcli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/lab/troubled"
)

func newTroubledCommand() *cobra.Command {
	var c troubled.Config
	cmd := &cobra.Command{
		Use:   "troubled",
		Short: "Run one honest server whose clock and disk follow a file",
		Long: `Run one honest server whose clock and disk follow a file, which may be replaced
while it runs. This one sets the clock an hour back, and fills the disk:

  {"clock_offset_ns": -3600000000000, "disk_full": true}`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			return troubled.Serve(cmd.Context(), c)
		},
	}
	f := cmd.Flags()
	f.StringVar(&c.ClusterFile, "cluster", "", "the cluster file")
	f.StringVar(&c.Identity, "identity", "", "the server's keys")
	f.StringVar(&c.Data, "data", "", "the server's data")
	f.StringVar(&c.Listen, "listen", "", "where to listen (default: its address in the cluster file)")
	f.StringVar(&c.TroubleFile, "trouble", "", "the `file` that says what is wrong")
	f.Int64Var(&c.MemoryLimit, "memory-limit", 0, "the most `bytes` of memory that it uses")
	for _, name := range []string{"cluster", "identity", "data", "trouble"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}
