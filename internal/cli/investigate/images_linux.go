package investigate

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/images"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/tune/process"
	"github.com/shardwitness/shardwitness/rebuild"
)

// patiencesToOpen is how many times --patience the last three images get to open, at least.
const patiencesToOpen = 3

func openImages(cmd *cobra.Command, clusterFile string, foldersOfEach [][]string) (*rebuild.Investigator, io.Closer, error) {
	patience, err := cmd.Flags().GetDuration("patience")
	if err != nil {
		patience = rebuild.DefaultPatience // the command has no such flag
	}
	request := images.Request{
		ClusterFile: clusterFile,
		Since:       command.TimeOf(cmd, "since"),
		Until:       command.TimeOf(cmd, "until"),
		Patience:    patiencesToOpen * patience,
		Warn:        func(format string, args ...any) { command.Say(cmd, "WARNING: "+format, args...) },
	}
	for _, folders := range foldersOfEach {
		request.Images = append(request.Images, images.InFolders(folders))
	}
	set, err := images.Open(cmd.Context(), request)
	if err != nil {
		return nil, nil, err
	}
	command.Say(cmd, "reading the images of servers %v", set.Servers)
	if len(set.Servers) < disperse.Quorum {
		command.Say(cmd, "a verdict takes the images of %d servers: with %d, what comes is proven but incomplete, however often you try", disperse.Quorum, len(set.Servers))
	}
	return set.Investigator, openSet{set: set, cmd: cmd}, nil
}

// An openSet says, after the verdict, what that does not cover.
type openSet struct {
	set *images.Set
	cmd *cobra.Command
}

func (o openSet) Close() error {
	unheard := o.set.Unheard()
	if unheard != "" {
		unheard = ", and without the word of " + unheard
	}
	command.Say(o.cmd, "this comes from reading the images, which may lack all that was saved after %s%s", images.DescribeEnd(o.set.End), unheard)
	return o.set.Close()
}

func newServeImageCommand() *cobra.Command {
	return &cobra.Command{
		Use:    images.ServeCommand + " KEYS DATA [DISK]...",
		Short:  "Answer for one image; only --image runs this",
		Hidden: true,
		Args:   cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, folders []string) error {
			if err := process.LimitImageMemory(); err != nil {
				return err
			}
			return images.Serve(images.InFolders(folders), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
}
