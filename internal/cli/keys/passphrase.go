package keys

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/identity"
)

func newPassphraseCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "passphrase",
		Short: "Give the authority's key a passphrase, or change that",
		Long: `Encrypt the authority's key under a new passphrase. Every command that uses
the key then asks for it. The key itself stays the same, so nothing has to be
published. A passphrase that is lost cannot be recovered.`,
		Example: `  shardwitness passphrase --authority /media/vault/authority
  shardwitness passphrase --authority /media/vault/authority --passphrase-file old --new-passphrase-file new`,
		Args: cobra.NoArgs,
	}
	command.DirFlag(cmd, &dir, "authority", "the authority's `DIR`")
	old, next := command.PassphraseFlag(cmd), command.NewPassphraseFlag(cmd)
	// Earlier releases can then read the key. It is off because whoever copies the folder can then read every host.
	// Turn it on before going back to such a release. The gain was not measured. See journal/passphrase.md.
	remove := cmd.Flags().Bool("remove", false, "write the key in the clear")
	cmd.MarkFlagsMutuallyExclusive("remove", "new-passphrase-file")
	cmd.RunE = func(*cobra.Command, []string) error {
		id, err := old.Unlock(dir)
		if err != nil {
			return err
		}
		if err := id.Expect(identity.Authority); err != nil {
			return err
		}
		var passphrase string
		if !*remove {
			if passphrase, err = next.Choose("New passphrase: "); err != nil {
				return err
			}
			if passphrase == "" {
				return errors.New("nothing was changed: to have no passphrase, use --remove")
			}
		}
		if err := id.SetPassphrase(passphrase); err != nil {
			return err
		}
		keys := filepath.Join(dir, identity.KeysFile)
		if *remove {
			command.Say(cmd, "%s now holds the key in the clear.", keys)
		} else {
			command.Say(cmd, "Encrypted %s. Back it up, and destroy the earlier copies: they still open as before.", keys)
		}
		return nil
	}
	return cmd
}

// makeAuthority asks for a passphrase only if somebody is at the terminal.
func makeAuthority(cmd *cobra.Command, dir, name string, source *command.Passphrase) (identity.Request, error) {
	var passphrase string
	input, _ := cmd.InOrStdin().(*os.File)
	if source.File != "" || input != nil && command.IsTerminal(input) {
		var err error
		if passphrase, err = source.Choose("Passphrase for the authority's key (empty for none): "); err != nil {
			return identity.Request{}, err
		}
	}
	_, request, err := identity.CreateAuthority(dir, name, passphrase)
	if err == nil && passphrase == "" {
		command.Say(cmd, "This key can read every host, and has no passphrase: give it one with 'shardwitness passphrase'.")
	}
	return request, err
}
