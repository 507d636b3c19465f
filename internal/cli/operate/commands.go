// Package operate has the commands that run the servers and relays, and that look after them.
package operate

import "github.com/spf13/cobra"

// Commands returns the commands of this group.
func Commands() []*cobra.Command {
	return []*cobra.Command{
		newServeCommand(),
		newRelayCommand(),
		newStatusCommand(),
		newPublishCommand(),
		newExpireCommand(),
		newUsageCommand(),
	}
}
