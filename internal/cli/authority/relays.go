package authority

import (
	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func newAddRelaysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add-relays RELAYS",
		Short: "List relays in the cluster file",
		Long: `List relays in the cluster file. Hosts learn of them by themselves, and each new
relay takes an even share of those in its site.

RELAYS is a text file with a line for each relay: its address, its site, and the
file with its request, relative to RELAYS.

  relay-a.example.net:7410  frankfurt  relay-a.json

A relay that is listed already gets this address and site, and is no longer
drained. Relays that the file does not name stay as they are.`,
		Example: "  shardwitness add-relays --authority /media/vault/authority relays.txt",
		Args:    cobra.ExactArgs(1),
	}
	return amending(cmd, func(a *authority.Authority, args []string) (*trust.Cluster, error) {
		relays, err := readMachines(cmd, args[0])
		if err != nil {
			return nil, err
		}
		return a.AddRelays(relays...)
	})
}

func newDrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain RELAY...",
		Short: "Have hosts stop using some relays",
		Long: `Mark relays as drained. Their hosts move to other relays, and what is under way is
finished. 'add-relays' puts a drained relay back to use, and 'revoke relay' takes
it out of the cluster file for good.`,
		Example: "  shardwitness drain --authority /media/vault/authority relay-a",
		Args:    cobra.MinimumNArgs(1),
	}
	return amending(cmd, func(a *authority.Authority, names []string) (*trust.Cluster, error) {
		return a.DrainRelays(names...)
	})
}
