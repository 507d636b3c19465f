// Package host has the command that runs on a host.
package host

import "github.com/spf13/cobra"

// Commands returns the commands of this group.
func Commands() []*cobra.Command {
	return []*cobra.Command{
		newEmitCommand(),
	}
}
