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
it. Only a cluster from a release without agreement needs this. Until its
servers have that file, they take no writes.

Run it once no server, relay, host or investigator has such a release any more.
That cannot read the new file, so such a host saves nothing until it is
upgraded, and keeps its entries as far as its buffer allows. Then publish the
file. The switch cannot be undone.`,
		Example: "  shardwitness switch-to-agreement --authority /media/vault/authority",
		Args:    cobra.NoArgs,
	}
	confirmation := command.ConfirmationFlag(cmd)
	return amending(cmd, func(a *authority.Authority, _ []string) (*trust.Cluster, error) {
		current, err := a.Cluster()
		if err != nil || current.Agreement {
			return current, err
		}
		command.Say(cmd, "This CANNOT BE UNDONE. Every server, relay, host and investigator of a release without agreement will stop working until it is upgraded.")
		if err := confirmation.Ask(); err != nil {
			return nil, err
		}
		return a.SwitchToAgreement()
	})
}
