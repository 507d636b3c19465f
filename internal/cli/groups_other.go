//go:build !linux

package cli

import (
	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/investigate"
	"github.com/shardwitness/shardwitness/internal/cli/keys"
)

// addGroups adds what an investigator and a third party need. Hosts, servers and the authority rely on Linux for their disks.
func addGroups(root *cobra.Command) {
	root.Long += "\n\nThis build is for investigators. The commands for hosts, servers and the authority,\nand salvage, run only on Linux."
	addGroup(root, "read", "For an investigator:", investigate.Commands())
	addGroup(root, "identity", "On the machine that holds the keys:", keys.Commands())
}
