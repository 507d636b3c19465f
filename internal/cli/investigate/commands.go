// Package investigate has the commands of an investigator.
package investigate

import "github.com/spf13/cobra"

// Commands returns the commands of this group.
func Commands() []*cobra.Command {
	commands := []*cobra.Command{
		newHostsCommand(),
		newWatchCommand(),
		newAuditCommand(),
		newSearchCommand(),
		newMergeSearchesCommand(),
		newTailCommand(),
		newRebuildCommand(),
		newExhibitCommand(),
		newVerifyCommand(),
	}
	return append(commands, commandsOfThisSystem()...)
}
