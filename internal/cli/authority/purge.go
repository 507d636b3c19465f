package authority

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func newPurgeCommand() *cobra.Command {
	var order trust.Purge
	cmd := &cobra.Command{
		Use:   "purge HOST",
		Short: "Have the servers drop what a revoked life wrote from an epoch on",
		Long: `Order the servers to drop one life of a host from an epoch on, to get back the
room that a flood has taken. 'shardwitness usage' shows which hosts take the room,
and at which epoch a flood began.

The life must be revoked, and no legal hold may name the host. The order cannot
be taken back. Every later rebuild shows it, reports the range as purged, and
calls the life damaged. An intruder may flood in order to have you delete their
traces, so rebuild what you need first.

A life that may have begun before the switch to agreement keeps one epoch more.
The command shows the effect, and asks before it signs.`,
		Example: "  shardwitness purge --authority /media/vault/authority web-2 --life 1 --from-epoch 4711",
		Args:    cobra.ExactArgs(1),
	}
	cmd.Flags().Uint32Var(&order.Life, "life", 0, "the life of the host")
	cmd.MarkFlagRequired("life")
	cmd.Flags().Uint32Var(&order.FromEpoch, "from-epoch", 0, "the first epoch to drop")
	cmd.MarkFlagRequired("from-epoch")
	cmd.Flags().TextVar(&order.Enrollment, "enrollment", trust.Digest{}, "the enrollment's `DIGEST`, if a restored authority gave the life's number out twice")
	cmd.Flags().Lookup("enrollment").DefValue = ""
	confirm := command.ConfirmationFlag(cmd)
	return amending(cmd, func(a *authority.Authority, args []string) (*trust.Cluster, error) {
		order.Host = args[0]
		order.Ordered = time.Now().UTC().Truncate(time.Second)
		asked, err := a.PreparePurge(order)
		if err != nil {
			return nil, err
		}
		order, err := a.SpareOldEpoch(asked)
		if err != nil {
			return nil, err
		}

		if order.FromEpoch != asked.FromEpoch {
			command.Say(cmd, "This life may have begun before the switch to agreement, and then the last epoch that stays comes only with 'rebuild --apart'. "+
				"So epoch %d stays too, to keep those before it valid.", asked.FromEpoch)
			if asked.FromEpoch > 2 { // an order from epoch 1 spares nothing
				command.Say(cmd, "If it must go, name epoch %d.", asked.FromEpoch-1)
			}
		}
		command.Say(cmd, "The servers will DELETE, for good, epoch %d of %s, life %d, and every later epoch of that life.", order.FromEpoch, order.Host, order.Life)
		command.Say(cmd, "The order names the enrollment %s.", order.Enrollment)
		if order.FromEpoch == 1 {
			command.Say(cmd, "That is ALL that this life ever wrote. The host's other lives stay.")
		} else {
			command.Say(cmd, "Its epochs up to %d stay, and so do the host's other lives.", order.FromEpoch-1)
		}
		command.Say(cmd, "Every rebuild will show this order, and call the life damaged.")
		if err := confirm.Ask(); err != nil {
			return nil, err
		}
		if holds, err := a.SealedHolds(); err == nil && len(holds) > 0 {
			command.Say(cmd, "Carry %s BESIDE the cluster file. A quiet hold on the servers stops every purge until they have that.", a.SealedHoldsPath())
		}
		return a.Purge(order)
	})
}
