package keys

import (
	"bytes"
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
			mendEnrollment(id, c, file)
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
			if e := id.Enrollment; e != nil && !e.NotAfter.IsZero() {
				command.Say(cmd, "Its enrollment ends at %s, the latest end that it was given.", command.TimeOr(e.NotAfter, ""))
			}
			return nil
		},
	}
	command.ClusterFlag(cmd, &clusterFile)
	command.IdentityFlag(cmd, &dir)
	return cmd
}

// mendEnrollment replaces a host's enrollment, in memory, if it is a damaged copy of one in a file.
// No other may take its place, since the host's checkpoints under the two would be rivals (R49).
func mendEnrollment(id *identity.Identity, cluster *trust.Cluster, file []byte) {
	if id.Enrollment == nil || id.Enrollment.Verify(cluster) == nil {
		return
	}
	given, _ := identity.DecodeEnrollments(file) // Adopt reports a bad file
	for _, e := range given {
		if sharesBodyOrSignature(*e, *id.Enrollment) && e.Verify(cluster) == nil {
			id.Enrollment = e
			return
		}
	}
}

func sharesBodyOrSignature(a, b trust.Enrollment) bool {
	if a.Signature == b.Signature {
		return true
	}
	a.Signature = b.Signature
	return bytes.Equal(a.Append(nil), b.Append(nil))
}
