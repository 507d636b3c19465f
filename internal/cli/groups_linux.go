package cli

import (
	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/authority"
	"github.com/shardwitness/shardwitness/internal/cli/host"
	"github.com/shardwitness/shardwitness/internal/cli/investigate"
	"github.com/shardwitness/shardwitness/internal/cli/keys"
	"github.com/shardwitness/shardwitness/internal/cli/operate"
	"github.com/shardwitness/shardwitness/internal/cli/registrar"
)

func addGroups(root *cobra.Command) {
	addGroup(root, "write", "On a host:", append(host.Commands(), keys.NewSetupCommand()))
	addGroup(root, "read", "For an investigator:", investigate.Commands())
	addGroup(root, "operate", "For an operator:", operate.Commands())
	addGroup(root, "registrar", "For a provisioning system:", registrar.Commands())
	addGroup(root, "identity", "On the machine that holds the keys:", keys.Commands())
	addGroup(root, "authority", "For the offline authority:", authority.Commands())
}
