// Package authority has the commands of the offline authority.
package authority

import "github.com/spf13/cobra"

// Commands returns the commands of this group.
func Commands() []*cobra.Command {
	return []*cobra.Command{
		newInitCommand(),
		newEnrollCommand(),
		newRecallCommand(),
		newGrantCommand(),
		newDelegateCommand(),
		newRevokeCommand(),
		newStopCommand(),
		newRekeyCommand(),
		newMoveCommand(),
		newAddRelaysCommand(),
		newDrainCommand(),
		newHoldCommand(),
		newReleaseCommand(),
		newRetainCommand(),
		newAllowanceCommand(),
		newPurgeCommand(),
		newJoinCommand(),
		newSwitchCommand(),
	}
}
