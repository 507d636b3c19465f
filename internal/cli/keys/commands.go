// Package keys has the commands that make keys, install credentials and show files.
package keys

import "github.com/spf13/cobra"

// Commands returns the commands of this group.
func Commands() []*cobra.Command {
	return []*cobra.Command{
		newKeygenCommand(),
		newPassphraseCommand(),
		newInstallCommand(),
		newShowCommand(),
	}
}
