package authority

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func newRetainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retain DAYS",
		Short: "Change how long servers keep what they receive",
		Long: `Change the retention. If it gets shorter, the next cuts delete what is older and
not on hold: see 'shardwitness expire'. If it gets longer, that does not undo a
cut that is already signed.

The command shows the effect, and asks before it signs.`,
		Example: "  shardwitness retain --authority /media/vault/authority 180",
		Args:    cobra.ExactArgs(1),
	}
	confirm := command.ConfirmationFlag(cmd)
	return amending(cmd, func(a *authority.Authority, args []string) (*trust.Cluster, error) {
		number, err := parseNumber(args[0], "DAYS")
		if err != nil {
			return nil, err
		}
		days := uint32(number)
		if err := trust.CheckRetention(days); err != nil {
			return nil, err
		}
		c, err := a.Cluster()
		if err != nil {
			return nil, err
		}
		if days == c.RetentionDays {
			command.Say(cmd, "The retention is already %d days.", days)
			return a.Retain(days)
		}
		holds, err := a.Holds()
		if err != nil {
			return nil, err
		}
		command.Say(cmd, "%s", describeRetention(c, holds, days, time.Now()))
		if err := confirm.Ask(); err != nil {
			return nil, err
		}
		return a.Retain(days)
	})
}

func describeRetention(c *trust.Cluster, holds []authority.Hold, days uint32, now time.Time) string {
	change := fmt.Sprintf("The retention goes from %d to %d days.\n", c.RetentionDays, days)
	if days > c.RetentionDays {
		return change + fmt.Sprintf("Nothing is deleted by this, and no cut that is already signed is undone.\n"+
			"The servers will need %.1f times the room.", float64(days)/float64(c.RetentionDays))
	}

	newOldest := now.AddDate(0, 0, -int(days))
	change += fmt.Sprintf("The next cuts will DELETE up to %d days of every host's entries, for good: all that the servers received before %s.\n",
		c.RetentionDays-days, command.Day(newOldest))
	if len(holds) == 0 {
		return change + "No legal hold keeps any of it."
	}
	change += "Only these legal holds keep some of it:"
	for _, hold := range holds {
		change += "\n  " + command.DescribeOwnHold(hold)
	}
	return change
}
