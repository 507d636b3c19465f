package keys

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func newInstallCommand() *cobra.Command {
	var clusterFile, dir string
	cmd := &cobra.Command{
		Use:   "install CREDENTIALS",
		Short: "Store a host's enrollment or an investigator's grant beside its keys",
		Long: `Pick the enrollment or grant for this machine's keys out of a file ("-" is
standard input), check it against the cluster file, and store it.`,
		Example: "  shardwitness install --cluster cluster.json --identity /var/lib/shardwitness-emitter/identity web-1.pem",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, id, err := command.LoadClusterAndIdentity(clusterFile, dir)
			if err != nil {
				return err
			}
			if id.Role != identity.Host && id.Role != identity.Investigator {
				return fmt.Errorf("%s holds the keys of %s %s, which needs no credential", dir, id.Role, id.Name)
			}
			file, err := command.ReadInput(cmd, args[0])
			if err != nil {
				return err
			}
			if err := id.Adopt(file); err != nil {
				return err
			}
			if _, err := command.CredentialsOf(c, id); err != nil {
				return err
			}
			if err := asOwnerOf(dir, func() error { return id.Install(file) }); err != nil {
				return err
			}
			role := string(id.Role)
			if c.RegistrarOf(trust.PublicKey(id.Link())) != nil {
				role = "registrar"
			}
			command.Say(cmd, "Installed the credential of %s %s.", role, id.Name)
			return nil
		},
	}
	command.ClusterFlag(cmd, &clusterFile)
	command.IdentityFlag(cmd, &dir)
	return cmd
}
