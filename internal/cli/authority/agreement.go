package authority

import (
	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func newSwitchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "switch-to-agreement",
		Short: "Have the servers of an older cluster agree before they store",
		Long: `Sign the cluster file from which on servers agree on a record before they store
it. A thief who has copied a host can then no longer lose, replace or withhold
what that host saves. Only a cluster from a release without agreement needs
this, as the last step of its upgrade.

Run it once every server, relay, host and investigator has this release.
'shardwitness status' says when the servers do. Earlier releases cannot read the
new file, so such a host saves nothing until it is upgraded, and keeps its
entries as far as its buffer allows. The switch cannot be undone.`,
		Example: "  shardwitness switch-to-agreement --authority /media/vault/authority",
		Args:    cobra.NoArgs,
	}
	confirmation := command.ConfirmationFlag(cmd)
	return amending(cmd, func(a *authority.Authority, _ []string) (*trust.Cluster, error) {
		current, err := a.Cluster()
		if err != nil || current.Agreement {
			return current, err
		}
		command.Say(cmd, "This CANNOT BE UNDONE. Every server, relay, host and investigator that lacks this release will stop working until it has it.")
		if err := confirmation.Ask(); err != nil {
			return nil, err
		}
		return a.SwitchToAgreement()
	})
}
