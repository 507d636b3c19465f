package investigate

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/images"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/rebuild"
)

func openImages(cmd *cobra.Command, clusterFile string, foldersOfEach [][]string) (*rebuild.Investigator, io.Closer, error) {
	var given []images.Image
	for _, folders := range foldersOfEach {
		given = append(given, images.Image{Keys: folders[0], Data: folders[1], Disks: folders[2:]})
	}
	set, err := images.Open(clusterFile, given, func(image images.Image, why error) {
		command.Say(cmd, "WARNING: the image %s,%s is left out: %v", image.Keys, image.Data, why)
	})
	if err != nil {
		return nil, nil, err
	}
	command.Say(cmd, "reading the images of servers %v, which show nothing that was saved after they were taken", set.Servers)
	if len(set.Servers) < disperse.Quorum {
		command.Say(cmd, "a verdict takes the images of %d servers: with %d, what comes is proven but incomplete, however often you try", disperse.Quorum, len(set.Servers))
	}
	return set.Investigator, set, nil
}
